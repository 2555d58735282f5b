#include "metadata/supervisor/raft_log.h"

#include <fcntl.h>

#include "metadata/etcd_test.h"

namespace tercet {
namespace {

class RaftLogTest : public EtcdTest {
 protected:
  // Returns etcd's own view of its log.
  Json put_value(const std::string& value) {
    call_etcd("kv/txn", {{"success", Json::array({make_put_operation("key", value)})}});
    // A single member replies before it writes its log, but answers a linearizable read only afterwards.
    call_etcd("kv/range", make_barrier_request());
    return call_etcd("maintenance/status", Json::object());
  }
};

TEST_F(RaftLogTest, AgreesWithEtcdAcrossFiles) {
  for (int index = 0; index < 70; ++index) {  // A log file holds 64 MB.
    const Json status = put_value(std::string(index % 7 + kMiB, 'x'));
    if (index > 2 && index < 59) continue;
    const RaftLogSummary summary = read_raft_log(etcd_directory);
    ASSERT_EQ(summary.end.index, get_integer_field(status, "raftIndex"));
    ASSERT_EQ(summary.end.term, get_integer_field(status, "raftTerm"));
    ASSERT_EQ(summary.end.cluster_id, get_integer_field(status["header"], "cluster_id"));
    ASSERT_EQ(summary.member_id, get_integer_field(status["header"], "member_id"));
  }
}

TEST_F(RaftLogTest, EndsBeforeATornRecord) {
  const uint64_t intact_index = get_integer_field(put_value("intact"), "raftIndex");
  const std::string last_value(4 * kKiB, 'z');
  put_value(last_value);
  etcd_process.reset();
  const Path path = etcd_directory / "member/wal/0000000000000000-0000000000000000.wal";
  File(path, O_WRONLY).write_at(read_file(path).find(last_value) + kKiB, Bytes(16 * kKiB));
  EXPECT_EQ(read_raft_log(etcd_directory).end.index, intact_index);
}

TEST_F(RaftLogTest, AMissingDirectoryHasNoLog) { EXPECT_EQ(read_raft_log(directory / "missing").end.index, 0U); }

}  // namespace
}  // namespace tercet
