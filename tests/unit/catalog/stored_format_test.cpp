#include <gmock/gmock.h>

#include "catalog/dataset_catalog.h"

namespace tercet {
namespace {

template <class T>
constexpr bool kIsVariant = false;
template <class... Alternatives>
constexpr bool kIsVariant<std::variant<Alternatives...>> = true;

template <class T>
std::string describe_layout();

template <template <class...> class List, class... Elements>
std::string describe_elements(const List<Elements...>& /*list*/) {
  return (describe_layout<std::remove_cvref_t<Elements>>() + ...);
}

// Returns the nesting and the sizes of the fields of a message type.
template <class T>
std::string describe_layout() {
  if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
    return std::to_string(sizeof(T));
  } else if constexpr (requires { typename T::value_type; }) {
    return "[" + describe_layout<typename T::value_type>() + "]";
  } else if constexpr (kIsVariant<T>) {
    return "<" + describe_elements(T()) + ">";
  } else if constexpr (MessageAggregate<T>) {
    const T value{};
    return "(" + describe_elements(boost::pfr::structure_tie(value)) + ")";
  } else {
    return describe_elements(T());
  }
}

// A failure means that stored catalogs would no longer open. See catalog/dataset_catalog.h.
TEST(StoredFormatTest, LayoutIsThatOfVersion5) {
  ASSERT_EQ(kCommitRecordVersion, 5);
  EXPECT_EQ(describe_layout<DatasetCatalog>(),
            "((88888)[(888)]88(8888888888)([4][4])8([[(44)]]8)8[8][[1](([([1](14))])488[1][4[1]]8[8]88[1][88][((84888"
            "(88)8)(444)(88)8[(88)]88)][((84888(88)8)(444)(88)8[(88)]88)](8888(88))[(([(88)][[1]][1])888)](8888[(888)"
            "][([1]8888881)][(88)(8<([1]8888881)(([1]88)[1])>)][((884)((8888)(444))8)])88[8[1]]8)][[1][((8888)(444))]]"
            "[(888)][4(4[1][1][1][1])][4][8])");
  EXPECT_EQ(describe_layout<CatalogChange>(),
            "<(88)(8)(8)(8)([1]([([1](14))])4([1]8888881)([([1]88)][1][4[1]])([(88)][[1]][1])[((84888(88)8)(444)(88)8"
            "[(88)]88)])([1][8][((84888(88)8)(444)(88)8[(88)]88)]88[1][(88)(8<([1]8888881)(([1]88)[1])>)])([1])(88[[1"
            "][8]])([1][((884)((8888)(444))8)]8)([1][((8888)(444))])([1])(8888888888)([4][4])([[(44)]]8)([1][1])(888)"
            "(4[1][1][1][1])(4)(8)(8)>");
  EXPECT_EQ(describe_layout<GroupMember>(), "((8888)(88)[(88)])");
}

TEST(StoredFormatTest, ReadsCheckpointOfVersion3) {
  const DatasetCatalog catalog{.cluster_seed = 7, .outputs = {{"night.0", {{.info = {.id = 5, .size = 100}}}}}};
  Bytes body = encode_message(catalog);
  body.resize(body.size() - 3 * sizeof(uint32_t) - sizeof(bool));  // The empty fields that version 4 appends.
  CommitRecordHeader header{.body_size = body.size(), .body_hash = hash_commit_record_body(body)};
  std::memcpy(&header.format, "TCTCMT03", sizeof(header.format));
  const ByteSpan header_bytes = view_bytes(std::span(&header, 1));
  header.header_hash = hash_bytes(header_bytes.first(offsetof(CommitRecordHeader, header_hash)));
  Bytes stream(std::from_range, header_bytes);
  stream.append_range(body);
  EXPECT_EQ(encode_message(replay_history(stream)), encode_message(catalog));
}

}  // namespace
}  // namespace tercet
