#include "catalog/dataset_catalog.h"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "catalog/message_compression.h"

namespace tercet {
namespace {

DatasetGroup make_group(GroupId id) {
  return {.info = make_single_segment_group({.id = id, .size = 1, .record_count = 1}),
          .placement = {.replica_count = 3}};
}

DatasetCatalog replay_history(ByteSpan stream) {
  DatasetCatalog catalog = take_checkpoint(stream);
  replay_changes(catalog, stream);
  return catalog;
}

// A catalog with its stream of commit records and the segments that it references.
struct History {
  History() {
    catalog.feature_version = kNewestFeatureVersion;
    append_checkpoint(stream, catalog);
  }

  void append_change(const CatalogChange& change) {
    const Bytes body = encode_message(change);
    catalog.apply_change(change, body, [&](const GroupInfo& info, const GroupPlacement& placement) {
      EXPECT_TRUE(placement.replica_count > 0 ? referenced.insert(info.id).second : referenced.erase(info.id) == 1);
    });
    append_commit_record(stream, catalog.position, body, catalog.feature_version);
  }

  void commit_segment(SegmentId id, int64_t time = 0) {
    append_change(CommitIngest{.dataset = "t",
                               .schema = *find_builtin_schema("edge"),
                               .ingest = {.id = std::to_string(id), .commit_time = time},
                               .groups = {make_group(id)}});
  }

  DatasetCatalog catalog;
  Bytes stream;
  std::set<SegmentId> referenced;
};

std::set<SegmentId> list_snapshot(const DatasetCatalog& catalog, uint64_t sequence) {
  const Dataset* dataset = catalog.find_dataset("t", sequence);
  if (dataset == nullptr) return {};
  return {std::from_range, dataset->make_snapshot(sequence).groups | std::views::transform(&GroupInfo::id)};
}

TEST(DatasetCatalogTest, SnapshotsMatchAModelAndSurviveReplay) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    History history;
    std::vector<std::set<SegmentId>> expected(1);  // By sequence.
    uint64_t purged_sequence = 0;
    std::set<uint64_t> pins;
    const auto purge_history = [&] {
      history.append_change(
          PurgeHistory{.sequence = purged_sequence, .pinned_sequences = {{"t", {std::from_range, pins}}}});
    };
    for (int step = 0; step < 150; ++step) {
      std::set<SegmentId> live = expected.back();
      const SegmentId id = random();
      const uint64_t choice = live.empty() ? 0 : random() % 20;
      if (random() % 16 == 0) pins.insert(expected.size() - 1);
      if (random() % 32 == 0 && !pins.empty()) pins.erase(std::next(pins.begin(), random() % pins.size()));
      if (choice >= 17) {
        purged_sequence += random() % (expected.size() - purged_sequence);
        purge_history();
        continue;
      }
      if (choice < 11) {
        history.commit_segment(*live.insert(id).first);
      } else if (choice < 16) {
        ReplaceGroups change{.dataset = "t", .added = {make_group(id)}};
        std::ranges::sample(live, std::back_inserter(change.removed), 3, random);
        for (const SegmentId removed : change.removed) live.erase(removed);
        live.insert(id);
        history.append_change(change);
      } else {
        live.clear();
        history.append_change(DropDataset{"t"});
      }
      expected.push_back(live);
    }
    purge_history();
    const DatasetCatalog replayed = replay_history(history.stream);
    EXPECT_EQ(encode_message(replayed), encode_message(history.catalog));
    std::set<SegmentId> readable;
    for (uint64_t sequence = 0; sequence < expected.size(); ++sequence) {
      const Dataset* dataset = replayed.find_dataset("t", sequence);
      if (sequence < purged_sequence && !pins.contains(sequence)) {
        EXPECT_TRUE(dataset == nullptr || !dataset->is_readable(sequence) ||
                    list_snapshot(replayed, sequence) == expected[sequence]);
        continue;
      }
      EXPECT_TRUE(dataset == nullptr || dataset->is_readable(sequence));
      EXPECT_EQ(list_snapshot(replayed, sequence), expected[sequence]) << "seed=" << seed << " sequence=" << sequence;
      readable.insert_range(expected[sequence]);
    }
    EXPECT_EQ(history.referenced, readable) << "seed=" << seed;
  }
}

TEST(DatasetCatalogTest, RolledBackHistoryDisagreesEvenAfterCountingPastTheWorker) {
  History original;
  original.append_change(StartTerm{1});
  original.commit_segment(1);
  const HistoryPosition shared_position = original.catalog.position;
  History rolled_back = original;
  original.commit_segment(2);
  original.commit_segment(3);
  rolled_back.append_change(StartTerm{2});
  for (SegmentId id = 2; id < 10; ++id) {
    EXPECT_TRUE(rolled_back.catalog.includes_position(shared_position));
    EXPECT_FALSE(rolled_back.catalog.includes_position(original.catalog.position));
    rolled_back.commit_segment(id);
  }
  rolled_back.append_change(StartTerm{3, 1});
  EXPECT_TRUE(rolled_back.catalog.includes_position(original.catalog.position));
  EXPECT_FALSE(original.catalog.includes_position(rolled_back.catalog.position));
}

TEST(DatasetCatalogTest, RolledBackHistoryDisagreesAfterItsOldTermsAreForgotten) {
  History original;
  original.append_change(StartTerm{1});
  original.commit_segment(1);
  const HistoryPosition shared_position = original.catalog.position;
  History rolled_back = original;
  original.commit_segment(2);
  for (uint64_t nonce = 2; nonce < 1100; ++nonce) rolled_back.append_change(StartTerm{nonce});
  ASSERT_GT(rolled_back.catalog.terms.front().first_index, original.catalog.position.index);
  EXPECT_TRUE(rolled_back.catalog.includes_position(shared_position));
  EXPECT_FALSE(rolled_back.catalog.includes_position(original.catalog.position));
}

TEST(DatasetCatalogTest, ReplayRejectsAnyDamagedByteAndAMissingRecord) {
  History history;
  const size_t checkpoint_size = history.stream.size();
  history.commit_segment(1);
  const size_t first_change_end = history.stream.size();
  history.commit_segment(2);
  for (size_t offset = 0; offset < history.stream.size(); ++offset) {
    Bytes damaged = history.stream;
    damaged[offset] ^= 1;
    EXPECT_THROW(replay_history(damaged), Error) << "offset=" << offset;
  }
  history.stream.erase(history.stream.begin() + checkpoint_size, history.stream.begin() + first_change_end);
  EXPECT_THROW(replay_history(history.stream), Error);
}

TEST(DatasetCatalogTest, PackedGroupListKeepsEveryField) {
  std::mt19937_64 random(1);
  std::vector<DatasetGroup> groups(2 * kMaxBlockRowCount + 1);
  for (DatasetGroup& group : groups) {
    group = {{random(), 7, random(), random(), random(), {random(), random()}, random()},
             {3, 4, 5},
             {random(), random()},
             random(),
             {},
             random(),
             random()};
    group.runs.resize(random() % 3, {random(), random()});
  }
  const auto decoded = decode_message<std::vector<DatasetGroup>>(encode_message(groups));
  EXPECT_TRUE(std::ranges::equal(groups, decoded, {}, encode_message<DatasetGroup>, encode_message<DatasetGroup>));
}

TEST(DatasetCatalogTest, IngestsAreRememberedForTheRetentionTimeAndLittleLonger) {
  constexpr int64_t kHour = 3'600'000;
  constexpr int64_t kRetentionHourCount = int64_t{35} * 24;
  History history;
  for (int64_t hour = 1; hour <= 2 * kRetentionHourCount; ++hour) {
    history.commit_segment(hour, hour * kHour);
    history.append_change(PurgeHistory{.time = hour * kHour});
    const IngestHistory& ingests = history.catalog.get_dataset("t").ingests;
    const auto remembered_count = static_cast<int64_t>(ingests.ingest_count - ingests.forgotten_count);
    ASSERT_GE(remembered_count, std::min(hour, kRetentionHourCount + 1));
    ASSERT_LE(remembered_count, kRetentionHourCount + 5);
    ASSERT_EQ(std::ssize(ingests.buffer), remembered_count);
  }
}

TEST(IngestIndexFileTest, EachEntryIsOnThePageOfItsHashAndDamageIsDetected) {
  std::mt19937_64 random(1);
  ShardLayout layout{.first_hash = UINT64_MAX / 2};
  std::map<IndexKey, IndexValue> entries;
  for (uint64_t ordinal = 0; ordinal < 3000; ++ordinal) {
    const uint64_t hash = ordinal == 0   ? layout.first_hash
                          : ordinal == 1 ? layout.last_hash
                                         : layout.first_hash + random() / 2;
    entries[{hash, ordinal}] = {.content = IngestRecord{.id = std::string(1 + random() % 256, 'x')}};
  }
  const std::vector<IndexEntry> expected(entries.begin(), entries.end());
  Bytes file = encode_index_file(7, expected, layout);
  EXPECT_EQ(encode_message(decode_index_pages(7, 0, file)), encode_message(expected));
  for (uint32_t page = 0; page < layout.page_count; ++page) {
    for (const IndexEntry& entry :
         decode_index_pages(7, page, ByteSpan(file).subspan(page * kIndexPageBytes, kIndexPageBytes))) {
      EXPECT_EQ(layout.get_page_index(entry.first.hash), page);
    }
  }
  EXPECT_THROW(decode_index_pages(8, 0, file), Error);
  file[random() % file.size()] ^= 1;
  EXPECT_THROW(decode_index_pages(7, 0, file), Error);
}

TEST(DatasetUploadTest, SmallIngestIntoALargeDatasetHasLargeSegments) {
  constexpr uint64_t kFileRecordCount = 18'000'000;
  EXPECT_LT(choose_ingest_segment_row_count(kFileRecordCount, 0, 1000), 25'000);
  EXPECT_GT(choose_ingest_segment_row_count(kFileRecordCount, 1'000'000'000'000, 1000), 1'000'000);
}

TEST(DatasetUploadTest, SegmentSizeAdaptsToTheDataset) {
  const auto count_segments_per_worker = [](uint64_t record_count) {
    return static_cast<double>(record_count) / static_cast<double>(16 * choose_segment_row_count(record_count, 16));
  };
  EXPECT_EQ(choose_segment_row_count(0, 16), kMaxBlockRowCount);
  EXPECT_NEAR(count_segments_per_worker(16 * 8192), 1, 0.01);
  EXPECT_NEAR(count_segments_per_worker(100'000'000), 20, 0.5);
  EXPECT_EQ(choose_segment_row_count(30'000'000'000'000, 1000), 1 << 21);
}

TEST(DatasetCatalogTest, BatchArchivesAreReplacedRemovedAndCheckpointed) {
  History history;
  for (const SetBatchArchive change : {SetBatchArchive{9, 1}, {3, 5}, {6, 7}, {9, 11}, {3, 0}, {4, 0}})
    history.append_change(change);
  Bytes checkpoint;
  append_checkpoint(checkpoint, replay_history(history.stream));
  const DatasetCatalog catalog = replay_history(checkpoint);
  EXPECT_EQ(catalog.batch_archives.size(), 2);
  EXPECT_EQ(catalog.find_batch_archive(3), 0);
  EXPECT_EQ(catalog.find_batch_archive(6), 7);
  EXPECT_EQ(catalog.find_batch_archive(9), 11);
}

TEST(DatasetCatalogTest, ACheckpointOfVersion7WithoutBatchArchivesIsRead) {
  History history;
  history.commit_segment(1);
  Bytes body = encode_for_version(history.catalog, 7);
  body.resize(body.size() - encode_message(history.catalog.batch_archives).size() -
              encode_message(history.catalog.missed_publications).size());
  Bytes checkpoint;
  append_commit_record(checkpoint, history.catalog.position, compress_message(body), 7);
  EXPECT_EQ(encode_message(replay_history(checkpoint)), encode_message(history.catalog));
}

}  // namespace
}  // namespace tercet
