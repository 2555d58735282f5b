#include <gmock/gmock.h>

#include "base/stored_record.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr FeatureVersion kNew = kNewestFeatureVersion;
constexpr FeatureVersion kOld = kNew - 1;

struct OldItem {
  std::string name;
};
struct OldRecord {
  std::vector<OldItem> items;
  std::variant<OldItem> choice;
  uint32_t checksum = 0;
};

// The next release adds a field in the middle of the record, and an alternative.
struct NewItem {
  std::string name;
  SinceVersion<kNew> since_new_version;
  uint64_t weight = 7;
  bool operator==(const NewItem&) const = default;
};
struct NewAlternative {
  static constexpr FeatureVersion kSinceVersion = kNew;
  bool operator==(const NewAlternative&) const = default;
};
struct NewRecord {
  std::vector<NewItem> items;
  std::variant<NewItem, NewAlternative> choice;
  uint32_t checksum = 0;
  bool operator==(const NewRecord&) const = default;
};

const OldRecord kOldRecord{{{"a"}, {"b"}}, OldItem{"c"}, 9};
const NewRecord kEqualNewRecord{{{"a"}, {"b"}}, NewItem{"c"}, 9};

TEST(FeatureVersionTest, NewCodeReadsOldBytesWithDefaults) {
  EXPECT_EQ(decode_stored_record<NewRecord>(encode_stored_record(kOldRecord, kOld)), kEqualNewRecord);
}

TEST(FeatureVersionTest, NewCodeWritesOldBytesBeforeTheRaise) {
  EXPECT_EQ(encode_stored_record(kEqualNewRecord, kOld), encode_stored_record(kOldRecord, kOld));
}

TEST(FeatureVersionTest, NewValuesAreRefusedBeforeTheRaiseAndKeptAfterIt) {
  for (const NewRecord& record : {NewRecord{.items = {{}, {.weight = 0}}}, NewRecord{.choice = NewAlternative{}}}) {
    EXPECT_THAT([&] { encode_stored_record(record, kOld); },
                ThrowsMessage<Error>(HasSubstr(format_text("needs feature_version={}", kNew))));
    EXPECT_EQ(decode_stored_record<NewRecord>(encode_stored_record(record, kNew)), record);
  }
}

TEST(FeatureVersionTest, LaterVersionIsRefused) {
  const auto refuses_version = ThrowsMessage<Error>(HasSubstr(format_text("has feature_version={}", kNew + 1)));
  EXPECT_THAT([] { decode_stored_record<OldRecord>(encode_stored_record(kOldRecord, kNew + 1)); }, refuses_version);
  EXPECT_THAT([] { decode_rpc_message<OldRecord>(encode_message(std::pair(kNew + 1, kOldRecord))); }, refuses_version);
}

TEST(FeatureVersionTest, RpcMessageIsReadInItsOwnVersion) {
  EXPECT_EQ(decode_rpc_message<NewRecord>(encode_message(std::pair(kOld, kOldRecord))), kEqualNewRecord);
  EXPECT_GE(get_cluster_feature_version(), kMinRunningFeatureVersion);
}

}  // namespace
}  // namespace tercet
