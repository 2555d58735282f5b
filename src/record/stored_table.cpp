#include "record/stored_table.h"

#include <sys/mman.h>

#include <ranges>

#include "base/hash.h"
#include "record/table_image.h"

namespace tercet {
namespace {

TableLoader& get_table_loader() {
  static TableLoader loader;
  return loader;
}

}  // namespace

TableImage build_table_image(std::string_view text) {
  constexpr size_t kMaxPaddingBytes = 16 * kImageAlignment;
  TableImage image;
  const PrefixTable table = parse_lookup_table(text, image.reference);
  std::vector<uint32_t> label_offsets{0};
  std::string label_text;
  for (const std::string& label : table.labels) label_offsets.push_back(label_text.append(label).size());
  check_input(label_text.size() <= UINT32_MAX, "the labels have {} bytes; the limit is 4 GiB", label_text.size());
  image.bytes.reserve(PrefixIndex::get_memory_bytes(table.prefixes) + view_bytes(label_offsets).size() +
                      label_text.size() + kMaxPaddingBytes);
  PrefixIndex(get_unlimited_budget(), table.prefixes).append_image(image.bytes);
  image.reference.index_bytes = image.bytes.size();
  append_image_array(image.bytes, view_bytes(label_offsets));
  append_image_array(image.bytes, view_bytes(label_text));
  image.reference.label_bytes = image.bytes.size() - image.reference.index_bytes;
  image.reference.label_count = table.labels.size();
  for (const ByteSpan piece : std::views::chunk(image.bytes, kTablePieceBytes))
    image.reference.content_hash = hash_bytes(piece, image.reference.content_hash);
  image.row_count = table.prefixes.ipv4_count + table.prefixes.ipv6_count;
  return image;
}

StoredTable::Mapping::Mapping(size_t size) {
  // RLIMIT_DATA would count a private mapping in full.
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  bytes = {static_cast<uint8_t*>(address), size};
}

StoredTable::Mapping::~Mapping() { munmap(bytes.data(), bytes.size()); }

StoredTable::StoredTable(const TableReference& reference, PieceReader read_piece)
    : read_piece_(std::move(read_piece)),
      mapping_(reference.index_bytes + reference.label_bytes),
      index_image_(mapping_.bytes.first(reference.index_bytes)),
      is_piece_loaded_(divide_rounding_up(mapping_.bytes.size(), kTablePieceBytes)) {
  ByteSpan labels = mapping_.bytes.subspan(reference.index_bytes);
  const auto load_array_size = [&] { load_range(labels.first(std::min(labels.size(), kImageAlignment))); };
  load_array_size();
  label_offsets_ = take_image_array<uint32_t>(labels);
  load_array_size();
  label_text_ = take_image_array<char>(labels);
}

void StoredTable::load_range(ByteSpan range) const {
  const size_t begin = range.data() - mapping_.bytes.data();
  for (size_t index = begin / kTablePieceBytes; index * kTablePieceBytes < begin + range.size(); ++index) {
    if (is_piece_loaded_[index]) continue;
    const std::scoped_lock lock(mutex_);
    if (is_piece_loaded_[index]) continue;
    const MutableByteSpan rest = mapping_.bytes.subspan(index * kTablePieceBytes);
    read_piece_(index, rest.first(std::min(rest.size(), kTablePieceBytes)));
    is_piece_loaded_[index] = true;
  }
}

const PrefixIndex& StoredTable::get_index() const {
  load_range(index_image_);
  const std::scoped_lock lock(mutex_);
  ByteSpan image = index_image_;
  return index_ ? *index_ : index_.emplace(image);
}

std::string_view StoredTable::get_label(size_t index) const {
  check_invariant(index + 1 < label_offsets_.size(), "a table of {} labels has no label {}", label_offsets_.size() - 1,
                  index);
  load_range(view_bytes(label_offsets_.subspan(index, 2)));
  const std::string_view label(label_text_.data() + label_offsets_[index],
                               label_text_.data() + label_offsets_[index + 1]);
  load_range(view_bytes(label));
  return label;
}

std::optional<uint32_t> StoredTable::find_label(std::string_view label) const {
  const auto indexes = std::views::iota(uint32_t{0}, static_cast<uint32_t>(label_offsets_.size() - 1));
  const auto matches = std::ranges::equal_range(indexes, label, {}, [&](uint32_t index) { return get_label(index); });
  return matches.empty() ? std::nullopt : std::optional(matches.front());
}

void set_table_loader(TableLoader loader) { get_table_loader() = std::move(loader); }

std::shared_ptr<const StoredTable> open_stored_table(const TableReference& reference) {
  check_invariant(get_table_loader() != nullptr, "this process cannot read the stored table {:016x}",
                  reference.content_hash);
  return get_table_loader()(reference);
}

}  // namespace tercet
