// A *stored record* is a message with its feature version. Use it for each new kind of etcd value or small file.
#pragma once

#include "base/message.h"

namespace tercet {

inline constexpr uint32_t kStoredRecordMarker = 0xFFFFFFFF;

template <class Record>
Bytes encode_stored_record(const Record& record, FeatureVersion version = get_cluster_feature_version()) {
  Bytes bytes;
  MessageWriter{bytes, version}(kStoredRecordMarker, version, record);
  return bytes;
}

// Returns nothing if `bytes` have no header.
inline std::optional<FeatureVersion> find_stored_record_version(ByteSpan bytes) {
  std::array<uint32_t, 2> header{};
  MessageReader{bytes}(header);
  if (header[0] != kStoredRecordMarker) return std::nullopt;
  check_version_readable("a stored record", header[1]);
  return header[1];
}

template <class Record>
Record decode_stored_record(ByteSpan bytes) {
  const std::optional<FeatureVersion> version = find_stored_record_version(bytes);
  if (!version) throw Error(ErrorCode::kCorrupt, "a stored record has no header");
  return decode_for_version<Record>(bytes.subspan(sizeof(kStoredRecordMarker) + sizeof(FeatureVersion)), *version);
}

}  // namespace tercet
