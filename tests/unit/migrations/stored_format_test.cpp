// Compares each stored type with released_layouts.txt. A failure means that stored data would no longer open.
#include <gmock/gmock.h>

#include <boost/pfr/core_name.hpp>

#include "catalog/dataset_catalog.h"
#include "catalog/dataset_replication.h"
#include "catalog/dataset_upload.h"
#include "catalog/device_listing.h"
#include "catalog/stored_batch.h"
#include "catalog/stored_worker.h"
#include "catalog/table_file.h"
#include "client/export/bucket_staging.h"
#include "client/export/directory.h"
#include "client/export/service.h"
#include "coordinator/jobs/batch_records.h"
#include "coordinator/jobs/batch_store.h"
#include "coordinator/output/missed_publications.h"
#include "metadata/log_position.h"
#include "metadata/value_reader.h"
#include "protocol/export_protocol.h"
#include "protocol/part.h"
#include "protocol/summary_protocol.h"
#include "protocol/worker_protocol.h"
#include "storage/stored_segment.h"
#include "task/summary_set.h"

namespace tercet {
namespace {

// Raise it with each release that raises kNewestFeatureVersion, and add the lines that the test then prints.
constexpr FeatureVersion kLastReleasedVersion = 6;

constexpr std::string_view kReleasedLayouts =
#include "migrations/released_layouts.txt"
    ;

template <class T>
std::string get_type_name() {
  const std::string name = cereal::util::demangledName<T>();
  std::string base_name = name.substr(0, name.find('<'));
  if (base_name.ends_with("::Response")) base_name.replace(base_name.rfind("::"), 2, ".");
  return base_name.substr(base_name.rfind(':') + 1);
}

template <class T>
constexpr FeatureVersion get_since_version() {
  if constexpr (requires { T::kSinceVersion; }) return T::kSinceVersion;
  return 0;
}

// Collects one line for each field that `max_version` encodes: its struct, index, name, type and version.
struct LayoutPrinter {
  FeatureVersion max_version = kLastReleasedVersion;
  std::set<std::string> lines;

  template <class... Types>
  std::string describe_types() {
    std::string text;
    // A later alternative leaves a gap, so only a trailing one is invisible.
    ((text += (get_since_version<Types>() <= max_version ? describe_type<std::remove_const_t<Types>>() : "") + ","),
     ...);
    return text.substr(0, text.find_last_not_of(',') + 1);
  }

  template <class... Requests>
  void add_requests() {
    (describe_types<Requests, typename Requests::Response>(), ...);
  }

  template <template <class...> class List, class... Types>
  std::string describe_arguments(const List<Types...>& /*list*/) {
    return describe_types<Types...>();
  }

  template <class T>
  std::string describe_type() {
    if constexpr (std::same_as<T, std::string>) {
      return "string";
    } else if constexpr (std::same_as<T, bool> || std::floating_point<T>) {
      return get_type_name<T>();
    } else if constexpr (std::integral<T>) {
      return format_text("{}{}", std::is_signed_v<T> ? 'i' : 'u', 8 * sizeof(T));
    } else if constexpr (std::is_enum_v<T>) {
      return get_type_name<T>() + ":" + describe_type<std::underlying_type_t<T>>();
    } else if constexpr (MessageAggregate<T>) {
      add_fields<T>();
      return get_type_name<T>() + (get_since_version<T>() == 0 ? "" : format_text("@{}", get_since_version<T>()));
    } else if constexpr (std::is_aggregate_v<T>) {
      return format_text("{}[{}]", describe_type<typename T::value_type>(), std::tuple_size_v<T>);
    } else if constexpr (requires { typename T::value_type; }) {
      return format_text("{}<{}>", get_type_name<T>(), describe_type<typename T::value_type>());
    } else {
      return format_text("{}<{}>", get_type_name<T>(), describe_arguments(T()));
    }
  }

  template <class T>
  void add_fields() {
    FeatureVersion version = 0;
    size_t index = 0;
    boost::pfr::for_each_field_with_name(T{}, [&]<class Field>(std::string_view name, const Field&) {
      if constexpr (kMarkerVersion<Field> != 0) {
        version = kMarkerVersion<Field>;
      } else if (version <= max_version) {
        lines.insert(format_text("{} {:02} {} {}{}", get_type_name<T>(), index++, name, describe_type<Field>(),
                                 version == 0 ? "" : format_text(" @{}", version)));
      }
    });
  }
};

TEST(StoredFormatTest, ReleasedLayoutsAreUnchanged) {
  LayoutPrinter printer;
  printer.describe_types<DatasetCatalog, GroupMember, IndexEntry, StoredWorker, BatchSubmission, BatchSummary,
                         JobRecord, LedgerEntry, LedgerCheckpoint, SummarySet, PartFile, StagedUploads, BucketAssembly,
                         EncodingRecord, ArchiveRecord, MissedPublicationRecord>();
  printer.lines.insert("CatalogChange " + printer.describe_type<CatalogChange>());
  printer.lines.insert("PartPlacement " + printer.describe_type<PartPlacement>());
  // These pass between two releases during a rolling upgrade.
  printer.describe_types<PlanningInputs>();
  printer.add_requests<SyncStorageRequest, ReportDiskFailureRequest, NextStorageTaskRequest, ReadGroupFileRequest,
                       ReadCommitLogRequest, WriteSegmentRequest, LocateTableRequest, ExportPartsRequest,
                       RenewExportLeasesRequest, ExportDirectoryRequest, ReadPartRequest, WriteSummariesRequest,
                       ReadSummariesRequest, SyncSummariesRequest, PollRequest, ReportAttemptsRequest,
                       ReadSegmentRequest, DescribeDatasetRequest, OpenUploadRequest, ExtendUploadRequest,
                       CommitUploadRequest, AdmitCommitRequest, AbortUploadRequest, ReportFollowerRequest,
                       ReadRegistryRequest, ListUntrackedIngestsRequest, WriteRegistryRequest, ListDevicesRequest>();
  // These are read without a version, so they cannot gain a field.
  printer.max_version = kNewestFeatureVersion;
  printer.describe_types<ChunkedValue, HistoryPosition, LogPosition>();
  std::string text = "\n";
  for (const std::string& line : printer.lines) text += line + "\n";
  EXPECT_EQ(text, kReleasedLayouts);
}

}  // namespace
}  // namespace tercet
