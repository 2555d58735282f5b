#include "cli/files/bad_files.h"

#include <ranges>

namespace tercet {
namespace {

// An error names the file that it refuses before any other.
std::optional<size_t> find_named_file(std::span<const InputFile> files, std::string_view message) {
  const auto file = std::ranges::min_element(files, {}, [&](const InputFile& candidate) {
    return std::pair(message.find(candidate.path), -std::ssize(candidate.path));
  });
  return message.contains(file->path) ? std::optional(file - files.begin()) : std::nullopt;
}

bool is_reader_error_of(const InputFile& file, const Error& error) {
  return std::string_view(error.what()).starts_with(file.path + ": ");
}

struct ReadResult {
  std::optional<Error> error;
  bool is_schema_inferred = false;
};

ReadResult try_read_files(std::span<const InputFile> files, InputOptions options) {
  ReadResult result;
  try {
    InputFiles listing = list_input(options, /*allows_empty_input=*/true, std::vector(std::from_range, files));
    InputReader reader(options, std::move(listing));
    result.is_schema_inferred = reader.is_schema_inferred();
    reader.read_blocks(1, [](Block&, size_t) {});
  } catch (const Error& error) {
    result.error = error;
  }
  return result;
}

// Returns the files that are valid alone, and give an error that ends with `reason` when they are read with
// `files[index]`.
std::vector<size_t> list_conflicting_files(std::span<const InputFile> files, size_t index, std::string_view reason,
                                           const InputOptions& options) {
  std::vector<size_t> indexes;
  for (size_t other_index = 0; other_index < files.size(); ++other_index) {
    if (other_index == index) continue;
    const auto [first, second] = std::minmax(index, other_index);
    const std::optional<Error> error = try_read_files(std::array{files[first], files[second]}, options).error;
    if (error && std::string_view(error->what()).ends_with(reason) &&
        !try_read_files(files.subspan(other_index, 1), options).error)
      indexes.push_back(other_index);
  }
  return indexes;
}

// Returns the index of the last file of the shortest prefix of `files` that cannot be read.
std::optional<size_t> find_first_failure(std::span<const InputFile> files, const InputOptions& options) {
  const auto is_readable = [&](size_t index) { return !try_read_files(files.first(index + 1), options).error; };
  if (is_readable(files.size() - 1)) return std::nullopt;
  return *std::ranges::partition_point(std::views::iota(size_t{0}, files.size()), is_readable);
}

}  // namespace

BadFiles find_bad_files(std::span<const InputFile> files, const Error& error, const InputOptions& options,
                        bool checks_each_file) {
  std::string_view reason = error.what();
  const bool is_invalid = error.get_code() == ErrorCode::kInvalidInput;
  const std::optional<size_t> named_index = find_named_file(files, reason);
  const std::optional<size_t> index = named_index || !is_invalid ? named_index : find_first_failure(files, options);
  if (!index) return {};
  BadFiles bad_files = {{*index, error}};
  if (!is_invalid || (named_index && !is_reader_error_of(files[*index], error))) return bad_files;
  const ReadResult result = try_read_files(files.subspan(*index, 1), options);
  // Some libraries report a failed read as damaged input.
  if (!result.error && !try_read_files(files, options).error) return {{*index, Error(ErrorCode::kIo, error.what())}};
  // A file that is valid alone conflicts with others, unless it only lacks the types that were inferred from them.
  if (!result.error && !result.is_schema_inferred) {
    if (named_index) reason.remove_prefix(files[*index].path.size());
    std::vector<size_t> indexes = list_conflicting_files(files, *index, reason, options);
    if (!indexes.empty()) indexes.append_range(list_conflicting_files(files, indexes.front(), reason, options));
    for (const size_t other_index : indexes) bad_files.emplace(other_index, error);
  }
  for (size_t other_index = 0; checks_each_file && other_index < files.size(); ++other_index) {
    const std::optional<Error> other_error = try_read_files(files.subspan(other_index, 1), options).error;
    if (other_error && is_reader_error_of(files[other_index], *other_error))
      bad_files.emplace(other_index, *other_error);
  }
  return bad_files;
}

}  // namespace tercet
