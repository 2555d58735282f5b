#include "metadata/supervisor/member_directory.h"

#include <cstdlib>

#include "base/directory.h"
#include "base/format.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr const char* kGenerationName = "generation";
constexpr const char* kBootstrapName = "bootstrap";
constexpr const char* kReplacedName = "replaced";
constexpr const char* kRelocatedName = "relocated";
constexpr const char* kComparedName = "compared";

std::string format_generation(uint64_t generation) {
  const std::string digits = std::to_string(generation);
  return format_text("{} {:016x}\n", digits, hash_bytes(view_bytes(digits)));
}

void write_generation(const Path& directory, uint64_t generation) {
  const Path path = directory / kGenerationName;
  const std::string text = format_generation(generation);
  if (!std::filesystem::exists(path) || read_file(path) != text) write_file_durably(path, view_bytes(text));
}

}  // namespace

uint64_t MemberDirectory::read_generation() const {
  const Path path = path_ / kGenerationName;
  if (!std::filesystem::exists(path)) return has_bootstrap_marker() ? kFirstGeneration : 0;
  const std::string text = read_file(path);
  const uint64_t generation = std::strtoull(text.c_str(), nullptr, 10);
  // Versions 0.1.0 and 0.2.0 wrote no checksum; mark_serving adds it.
  return text == format_generation(generation) || text == std::to_string(generation) ? generation : 0;
}

bool MemberDirectory::has_bootstrap_marker() const { return std::filesystem::exists(path_ / kBootstrapName); }

// The log leaves before the generation changes, so that an old log never carries a new generation.
void MemberDirectory::replace_state(const std::string& backup_name, uint64_t generation) const {
  create_directories_durably(path_);
  for (const char* name : {kBootstrapName, kRelocatedName, kComparedName}) std::filesystem::remove(path_ / name);
  if (std::filesystem::exists(get_etcd_path())) {
    std::filesystem::remove_all(path_ / backup_name);
    std::filesystem::rename(get_etcd_path(), path_ / backup_name);
    sync_directory(path_);
  }
  write_generation(path_, generation);
}

// The marker alone is harmless if it is copied to a member's directory again later.
void MemberDirectory::prepare_first_bootstrap() const {
  create_directories_durably(path_);
  write_file_durably(path_ / kBootstrapName, {});
}

void MemberDirectory::prepare_relocation() const { write_file_durably(path_ / kRelocatedName, {}); }

bool MemberDirectory::is_relocated() const { return std::filesystem::exists(path_ / kRelocatedName); }

void MemberDirectory::mark_compared() const { write_file_durably(path_ / kComparedName, {}); }

bool MemberDirectory::is_compared() const { return std::filesystem::exists(path_ / kComparedName); }

void MemberDirectory::remove_preallocated_logs() const {
  std::error_code error;  // describe_host_problem reports a disk that is not writable.
  for (const char* name : {"0.tmp", "1.tmp"}) std::filesystem::remove(get_etcd_path() / "member/wal" / name, error);
}

void MemberDirectory::prepare_bootstrap(uint64_t generation) const {
  replace_state(format_text("before-{}", generation), generation);
  write_file_durably(path_ / kBootstrapName, {});
}

void MemberDirectory::prepare_join(uint64_t generation) const { replace_state(kReplacedName, generation); }

void MemberDirectory::mark_serving() const {
  write_generation(path_, read_generation());
  for (const char* name : {kBootstrapName, kRelocatedName, kComparedName}) {
    if (std::filesystem::remove(path_ / name)) sync_directory(path_);
  }
  std::filesystem::remove_all(path_ / kReplacedName);
}

}  // namespace tercet
