// Reads batch records as any release stored them.
#pragma once

#include "base/stored_record.h"
#include "catalog/stored_batch.h"

namespace tercet {

// Throws kCorrupt, or as check_version_readable.
template <class Record>
Record decode_batch_record(ByteSpan bytes) {
  return decode_stored_record<Record>(bytes);
}

template <>
BatchSubmission decode_batch_record(ByteSpan bytes);
template <>
BatchSummary decode_batch_record(ByteSpan bytes);
template <>
std::vector<JobRecord> decode_batch_record(ByteSpan bytes);

}  // namespace tercet
