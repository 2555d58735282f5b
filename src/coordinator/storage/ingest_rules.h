// What the leader requires of an ingest. Each check throws kInvalidInput.
#pragma once

#include "catalog/dataset.h"
#include "coordinator/storage/ingest_index.h"

namespace tercet {

void validate_dataset_name(const std::string& name);
void validate_ingest(const OpenUploadRequest& request);
// `dataset` is null if the ingest creates it. Throws kInvalidInput if `request` names another sort key than it has.
SortKey resolve_sort_key(const Dataset* dataset, const OpenUploadRequest& request);
void validate_commit(const CommitUploadRequest& request);
void validate_registry_entries(std::span<const RegistryEntry> entries);
// Requires that `request` does not rely on file digests that `dataset` lacks.
void check_digests_complete(const Dataset& dataset, const CommitUploadRequest& request);
// Requires that no exporter ID of `provenance` stands for another name in `dataset`.
void check_exporter_names(const Dataset& dataset, const IngestProvenance& provenance);
// Requires that `request` repeats the records of `ingest`, which has the same ID, and that it was not undone.
void check_repeat(const CommitUploadRequest& request, const IngestRecord& ingest);
// Requires that the repeat `request` has exactly the records that `dataset` had of `ingest`.
void check_restoration(const Dataset& dataset, const CommitUploadRequest& request, const IngestRecord& ingest);
// `replaced` is the ingest that `request` replaces, or null if that is unknown.
void check_replacement(const CommitUploadRequest& request, bool is_committed, const IngestRecord* replaced);
[[noreturn]] void refuse_duplicate_file(const RepeatedFile& repeat);

}  // namespace tercet
