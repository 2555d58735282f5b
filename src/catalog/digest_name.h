// The encoding of InputFileDigest::name. The index's key is the multiset checksum, which all releases have stored.
// Since that can collide, the name ends with the file's ingest checksum, which needs no second lookup.
#pragma once

#include <optional>
#include <string>

#include "base/error.h"
#include "base/number.h"
#include "catalog/ingest_provenance.h"

namespace tercet {

inline constexpr size_t kDigestNameSuffixBytes = 17;  // A null byte and 16 hexadecimal digits.

struct DigestName {
  std::string path;
  std::optional<uint64_t> ingest_checksum;  // Releases up to 0.3.0 stored none.
};

inline std::string format_digest_name(const DigestName& name) {
  return name.ingest_checksum ? format_text("{}{}{:016x}", name.path, '\0', *name.ingest_checksum) : name.path;
}

inline DigestName parse_digest_name(std::string_view text) {
  const size_t offset = text.find('\0');
  if (offset == text.npos) return {.path = std::string(text)};
  return {std::string(text.substr(0, offset)), try_parse_number<uint64_t>(text.substr(offset + 1), 16)};
}

// Compares the record counts, and each checksum that both digests have.
inline bool may_have_equal_records(const InputFileDigest& left, const InputFileDigest& right) {
  const auto may_be_equal = [](std::optional<uint64_t> first, std::optional<uint64_t> second) {
    return !first || !second || first == second;
  };
  return left.record_count == right.record_count && left.checksum == right.checksum &&
         may_be_equal(left.keyed_checksum, right.keyed_checksum) &&
         may_be_equal(parse_digest_name(left.name).ingest_checksum, parse_digest_name(right.name).ingest_checksum);
}

// For a file that matches a digest without an ingest checksum.
[[noreturn]] inline void refuse_unverified_repeat(const InputFileDigest& file, const std::string& ingest_id) {
  throw_error(
      ErrorCode::kInvalidInput,
      "cannot verify that {} has the same {} records as a file of batch \"{}\", which kept only a weaker checksum, "
      "so nothing is stored; omit it if that batch stored it, and otherwise ingest it alone with a new --batch-id",
      parse_digest_name(file.name).path, file.record_count, ingest_id);
}

}  // namespace tercet
