// Which batch owns each stored output. An output's ID is BATCH_ID/INSTANCE_ID/JOB_INDEX, so it is never reused.
#pragma once

#include "coordinator/jobs/job_table.h"

namespace tercet {

class StorageService;

// Returns BATCH_ID/INSTANCE_ID. A batch ID alone is free again after the batch's deletion.
std::string get_instance_name(const BatchSubmission& submission);
std::string get_output_id(const BatchSubmission& submission, JobIndex index);

// Returns the IDs of the stored and the uncommitted output of every batch that has had `batch_id`.
std::set<std::string> list_batch_outputs(StorageService& storage, const std::string& batch_id);
// Deletes the stored and the uncommitted output of every batch that has had `batch_id`.
void delete_batch_outputs(StorageService& storage, const std::string& batch_id);
// Deletes each output for whose job `is_owned` returns false, and each that migrate_outputs has not renamed.
void collect_outputs(StorageService& storage,
                     const std::function<bool(const std::string& batch_id, JobIndex index)>& is_owned);
// Releases up to 0.2.0 stored output under the job's ID. Renames each such output that its job's report describes.
void migrate_outputs(StorageService& storage, BatchStore& store);

}  // namespace tercet
