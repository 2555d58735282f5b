#include "base/message.h"
#include "metadata/etcd_test.h"
#include "metadata/value_reader.h"

namespace tercet {
namespace {

class ValueAuditTest : public EtcdTest {
 protected:
  uint64_t commit_operation(const Json& operation) const {
    return get_revision(call_etcd("kv/txn", {{"success", Json::array({operation})}}));
  }

  // Audits one chunked value. Between the reads of its entry and its chunk, commits `operations` and compacts.
  void run_audit(const std::vector<Json>& operations) const {
    const std::string value = "content";
    const ChunkedValue reference{blob_id, value.size(), hash_bytes(view_bytes(value))};
    commit_operation(make_put_operation(chunk_key, value));
    commit_operation(make_sealed_put("value/key", kChunkedTag + std::string(view_text(encode_message(reference)))));
    ValueReader([&](const Json& request) {
      if (get_bytes_field(request, "key") == chunk_key) {
        for (const Json& operation : operations) commit_operation(operation);
        call_etcd("kv/compaction", {{"revision", commit_operation(make_sealed_put("renewal", ""))}});
      }
      return call_etcd("kv/range", request);
    }).verify_all_entries();
  }

  const std::string blob_id = generate_random_id();
  const std::string chunk_key = make_chunk_key(blob_id, 0, "key");
  const Json chunk_deletion = make_delete_operation(make_key_range(chunk_key));
};

TEST_F(ValueAuditTest, OutlastsACompaction) { EXPECT_NO_THROW(run_audit({})); }

TEST_F(ValueAuditTest, AcceptsAValueThatChangesMeanwhile) {
  EXPECT_NO_THROW(run_audit({make_delete_operation(make_key_range("value/key")), chunk_deletion}));
  EXPECT_NO_THROW(run_audit({make_sealed_put("value/key", "inew"), chunk_deletion}));
}

TEST_F(ValueAuditTest, ReportsAMissingChunk) {
  try {
    run_audit(std::vector(1, chunk_deletion));
    FAIL() << "the audit passed";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace tercet
