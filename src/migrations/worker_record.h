#pragma once

#include "base/stored_record.h"
#include "catalog/stored_worker.h"

namespace tercet {

// Releases up to 0.3.1 stored a worker's record without a header. Its size fits the fields of exactly one version.
inline StoredWorker decode_worker_record(ByteSpan bytes) {
  if (find_stored_record_version(bytes)) return decode_stored_record<StoredWorker>(bytes);
  for (const FeatureVersion version : {2, 3, 4}) {
    StoredWorker record;
    MessageReader reader(bytes, version);
    reader(record);
    if (reader.get_remaining_size() == 0) return record;
  }
  throw_error(ErrorCode::kCorrupt, "a worker record with size={} has trailing bytes", bytes.size());
}

}  // namespace tercet
