#include "migrations/catalog_migration.h"

#include <gmock/gmock.h>

#include "catalog/packed_list.h"

namespace tercet {
namespace {

TEST(CatalogMigrationTest, ReadsCheckpointOfVersion3) {
  const DatasetCatalog catalog{.cluster_seed = 7, .outputs = {{"night.0", {{.info = {.id = 5, .size = 100}}}}}};
  Bytes body = encode_for_version(catalog, 4);
  body.resize(body.size() - 3 * sizeof(uint32_t) - sizeof(bool));  // The empty fields that version 4 appends.
  Bytes stream;
  append_commit_record(stream, {}, body, 3);
  EXPECT_EQ(encode_message(replay_history(stream)), encode_message(catalog));
}

TEST(CatalogMigrationTest, HistoryKeepsItsVersionUntilTheRaise) {
  DatasetCatalog catalog{.feature_version = 5};
  Bytes stream;
  append_checkpoint(stream, catalog);
  EXPECT_EQ(get_first_record_version(stream), 5);
  for (const CatalogChange& change : std::vector<CatalogChange>{OpenUpload{1}, RaiseFeatureVersion{6}, OpenUpload{2}}) {
    const Bytes body = catalog.encode_change(change);
    catalog.apply_change(change, body, ignore_group);
    append_commit_record(stream, catalog.position, body, catalog.feature_version);
    EXPECT_EQ(encode_message(replay_history(stream)), encode_message(catalog));
  }
  Bytes checkpoint;
  append_checkpoint(checkpoint, replay_history(stream));
  EXPECT_EQ(get_first_record_version(checkpoint), 6);
  EXPECT_THROW(DatasetCatalog{.feature_version = 4}.encode_change(StartSequence{}), Error);
}

struct OldPackedItem {
  uint32_t id = 0;
  std::vector<RowRun> runs;
};
struct NewPackedItem {
  uint32_t id = 0;
  std::vector<RowRun> runs;
  SinceVersion<6> since_version_6;
  SequenceRange range;
};

template <class Item>
Bytes pack_item(const Item& item, FeatureVersion version) {
  Bytes bytes;
  MessageWriter writer(bytes, version);
  save_packed_list(writer, std::vector{Item{}, item});
  return bytes;
}

NewPackedItem unpack_item(ByteSpan bytes, FeatureVersion version) {
  MessageReader reader(bytes, version);
  std::vector<NewPackedItem> items;
  load_packed_list(reader, items);
  return items.at(1);
}

TEST(CatalogMigrationTest, PackedListGainsAField) {
  const Bytes old_bytes = pack_item(OldPackedItem{.id = 3}, 5);
  EXPECT_EQ(pack_item(NewPackedItem{.id = 3}, 5), old_bytes);
  EXPECT_EQ(encode_message(unpack_item(old_bytes, 5)), encode_message(NewPackedItem{.id = 3}));
  const NewPackedItem item{.id = 3, .range = {.last = 8}};
  EXPECT_THROW(pack_item(item, 5), Error);
  EXPECT_EQ(encode_message(unpack_item(pack_item(item, 6), 6)), encode_message(item));
}

}  // namespace
}  // namespace tercet
