// Binary encoding of aggregates, for RPC and the catalog. A struct is its own schema: fields are encoded in
// declaration order, little-endian. Supported: arithmetic types, enums, aggregates, string, vector, array, map,
// optional, pair, variant, and classes with a cereal `serialize` member.
//
// A message is encoded for one feature version, which its container records, and omits what later versions added:
//   struct Example {
//     uint64_t old_field = 0;
//     SinceVersion<6> since_version_6;
//     uint64_t new_field = 0;  // Below version 6, decoding gives the default, and encoding refuses any other value.
//   };
// A new record or variant alternative declares `static constexpr FeatureVersion kSinceVersion`, and is refused below
// it.
#pragma once

#include <boost/pfr/core.hpp>
#include <cereal/cereal.hpp>
#include <cereal/details/util.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>
#include <functional>

#include "base/error.h"
#include "base/feature_version.h"
#include "base/types.h"

namespace tercet {

using PieceConsumer = std::function<void(ByteSpan)>;

class MessageWriter : public cereal::OutputArchive<MessageWriter, cereal::AllowEmptyClassElision> {
 public:
  // With `consume_piece`, it passes on and clears `output` whenever that has grown large. The last piece stays in it.
  explicit MessageWriter(Bytes& output, FeatureVersion version = kNewestFeatureVersion,
                         const PieceConsumer* consume_piece = nullptr)
      : OutputArchive(this), output_(output), version_(version), consume_piece_(consume_piece) {}
  FeatureVersion get_version() const { return version_; }
  void write_bytes(const void* data, size_t size) {
    if (consume_piece_ != nullptr && output_.size() >= kMiB) {
      (*consume_piece_)(output_);
      output_.clear();
    }
    const size_t offset = output_.size();
    output_.resize(offset + size);
    if (size > 0) std::memcpy(output_.data() + offset, data, size);
  }

 private:
  Bytes& output_;
  FeatureVersion version_;
  const PieceConsumer* consume_piece_;
};

class MessageReader : public cereal::InputArchive<MessageReader, cereal::AllowEmptyClassElision> {
 public:
  explicit MessageReader(ByteSpan input, FeatureVersion version = kNewestFeatureVersion)
      : InputArchive(this), input_(input), version_(version) {}
  FeatureVersion get_version() const { return version_; }
  size_t get_remaining_size() const { return input_.size(); }
  void check_remaining_size(size_t size) const {
    if (size > input_.size()) {
      throw_error(ErrorCode::kCorrupt, "message needs {} more bytes but has {}", size, input_.size());
    }
  }
  void read_bytes(void* data, size_t size) {
    check_remaining_size(size);
    if (size > 0) std::memcpy(data, input_.data(), size);
    input_ = input_.subspan(size);
  }

 private:
  ByteSpan input_;
  FeatureVersion version_;
};

template <class T>
concept MessageScalar = std::is_arithmetic_v<T> || std::same_as<T, Int128> || std::same_as<T, Uint128>;
template <class T>
concept MessageArchive = std::same_as<T, MessageWriter> || std::same_as<T, MessageReader>;
template <class T>
concept MessageAggregate = std::is_class_v<T> && std::is_aggregate_v<T> && !std::ranges::range<T>;

template <MessageScalar T>
void save(MessageWriter& writer, const T& value) {
  writer.write_bytes(&value, sizeof(T));
}
template <MessageScalar T>
void load(MessageReader& reader, T& value) {
  std::conditional_t<std::same_as<T, bool>, uint8_t, T> stored;
  reader.read_bytes(&stored, sizeof(stored));
  value = static_cast<T>(stored);
}
template <class T>
void save(MessageWriter& writer, const cereal::BinaryData<T>& data) {
  writer.write_bytes(data.data, data.size);
}
template <class T>
void load(MessageReader& reader, cereal::BinaryData<T>& data) {
  reader.read_bytes(data.data, data.size);
}
template <class T>
void save(MessageWriter& writer, const cereal::SizeTag<T>& tag) {
  writer(static_cast<uint32_t>(tag.size));
}
// Every element takes at least one byte, which bounds the allocation for a malformed length.
template <class T>
void load(MessageReader& reader, cereal::SizeTag<T>& tag) {
  uint32_t size = 0;
  reader(size);
  reader.check_remaining_size(size);
  tag.size = size;
}
template <MessageArchive Archive, class T>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}

// Calls `visit(field, version)` with each field and the version that added it, which is 0 before the first marker.
template <class T>
void visit_versioned_fields(T& value, const auto& visit) {
  FeatureVersion version = 0;
  boost::pfr::for_each_field(value, [&]<class Field>(Field& field) {
    if constexpr (constexpr FeatureVersion kVersion = kMarkerVersion<std::remove_const_t<Field>>; kVersion != 0) {
      version = kVersion;
    } else {
      visit(field, version);
    }
  });
}

template <class T>
concept HasVersionMarker = []<size_t... indexes>(std::index_sequence<indexes...>) {
  return ((kMarkerVersion<boost::pfr::tuple_element_t<indexes, T>> != 0) || ...);
}(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());

// Throws kConflict unless the fields that `version` omits have their defaults.
template <class T>
void check_omitted_fields(const T& value, FeatureVersion version) {
  FeatureVersion last_version = 0;
  const auto encode_omitted_fields = [&](const T& source) {
    Bytes bytes;
    visit_versioned_fields(source, [&](const auto& field, FeatureVersion field_version) {
      if (field_version > version) MessageWriter{bytes}(field);
      last_version = field_version;
    });
    return bytes;
  };
  if (encode_omitted_fields(value) != encode_omitted_fields(T{})) {
    check_feature_enabled("a field of " + cereal::util::demangledName<T>(), last_version, version);
  }
}

template <MessageArchive Archive, MessageAggregate T>
void serialize(Archive& archive, T& value) {
  if constexpr (requires { T::kSinceVersion; }) {
    static_assert(T::kSinceVersion <= kNewestFeatureVersion);
    if (archive.get_version() < T::kSinceVersion) {
      check_feature_enabled(cereal::util::demangledName<T>(), T::kSinceVersion, archive.get_version());
    }
  }
  if constexpr (HasVersionMarker<T>) {
    if (archive.get_version() < kNewestFeatureVersion) {
      if constexpr (std::same_as<Archive, MessageWriter>) {
        check_omitted_fields(value, archive.get_version());
      } else {
        value = T{};  // An enclosing struct can have initialized it differently.
      }
    }
    visit_versioned_fields(value, [&](auto& field, FeatureVersion field_version) {
      if (field_version <= archive.get_version()) archive(field);
    });
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { archive(field); });
  }
}

}  // namespace tercet

CEREAL_SETUP_ARCHIVE_TRAITS(tercet::MessageReader, tercet::MessageWriter)

namespace tercet {

// Throws kConflict if `version` cannot represent `value`.
template <class T>
Bytes encode_for_version(const T& value, FeatureVersion version) {
  Bytes output;
  MessageWriter{output, version}(value);
  return output;
}

// Throws kCorrupt unless `input` is exactly one encoded T.
template <class T>
T decode_for_version(ByteSpan input, FeatureVersion version) {
  T value{};
  MessageReader reader(input, version);
  try {
    reader(value);
  } catch (const cereal::Exception& exception) {
    throw_error(ErrorCode::kCorrupt, "malformed message: {}", exception.what());
  }
  if (reader.get_remaining_size() != 0) {
    throw_error(ErrorCode::kCorrupt, "message has {} trailing bytes", reader.get_remaining_size());
  }
  return value;
}

// For bytes that only this release reads, such as a task's parameters and report, or whose fields never change.
template <class T>
Bytes encode_message(const T& value) {
  return encode_for_version(value, kNewestFeatureVersion);
}
template <class T>
T decode_message(ByteSpan input) {
  return decode_for_version<T>(input, kNewestFeatureVersion);
}

// A request or response starts with the cluster's feature version as its sender knows it, so the receiver learns it.
template <class T>
Bytes encode_rpc_message(const T& value) {
  const FeatureVersion version = get_cluster_feature_version();
  Bytes output;
  MessageWriter{output, version}(version, value);
  return output;
}
// Passes the same bytes to `consume_piece`, without holding them all.
template <class T>
void stream_rpc_message(const T& value, FeatureVersion version, const PieceConsumer& consume_piece) {
  Bytes output;
  MessageWriter{output, version, &consume_piece}(version, value);
  consume_piece(output);
}
template <class T>
uint64_t count_rpc_message_bytes(const T& value, FeatureVersion version) {
  uint64_t size = 0;
  stream_rpc_message(value, version, [&](ByteSpan piece) { size += piece.size(); });
  return size;
}
template <class T>
T decode_rpc_message(ByteSpan input) {
  FeatureVersion version = 0;
  MessageReader{input}(version);
  check_version_readable("a message", version);
  T value = decode_for_version<T>(input.subspan(sizeof(version)), version);
  observe_cluster_feature_version(version);
  return value;
}

}  // namespace tercet
