#include "protocol/export_protocol.h"

#include "base/feature_version.h"
#include "base/hash.h"

namespace tercet {

NLOHMANN_JSON_SERIALIZE_ENUM(ExportState, {{ExportState::kRunning, "running"},
                                           {ExportState::kPublishing, "publishing"},
                                           {ExportState::kSucceeded, "succeeded"},
                                           {ExportState::kFailed, "failed"},
                                           {ExportState::kRefused, "refused"},
                                           {ExportState::kAborted, "aborted"}})

NLOHMANN_JSON_SERIALIZE_ENUM(TermKind, {{TermKind::kColumn, "column"},
                                        {TermKind::kMaskedAddress, "masked_address"},
                                        {TermKind::kTimeBin, "time_bin"},
                                        {TermKind::kLookup, "lookup"},
                                        {TermKind::kEndTime, "end_time"}})

static void to_json(Json& document, const std::optional<PartLayout>& layout) {
  document = layout ? format_part_layout(*layout) : Json();
}

static void from_json(const Json& document, std::optional<PartLayout>& layout) {
  layout = document.is_null() ? std::nullopt : std::optional(parse_part_layout(document));
}

NLOHMANN_JSON_SERIALIZE_ENUM(UnmatchedAction, {{UnmatchedAction::kNone, "none"},
                                               {UnmatchedAction::kFail, "fail"},
                                               {UnmatchedAction::kDrop, "drop"},
                                               {UnmatchedAction::kKeep, "keep"}})

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ExportedDay, day, selected_count, is_intact, accepts_late_rows,
                                                gap_bounds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PreviousExport, export_id, origin, days)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReuseRules, origin, previous_export_id, kept_days, order_words,
                                                unmatched_action, gap_bounds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LostDays, job_id, export_id, days)

static void to_json(Json& document, const std::optional<ReuseRules>& rules) {
  document = rules ? Json(*rules) : Json();
}

static void from_json(const Json& document, std::optional<ReuseRules>& rules) {
  rules = document.is_null() ? std::nullopt : std::optional(document.get<ReuseRules>());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartReplica, address, machine, has_slow_link)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReadyPart, index, size, record_count, first_rank, record_offset,
                                                replicas, segment_id, attempt_id, output_index, report_hash, capability)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartListing, job_id, name, export_id, state, layout, part_count,
                                                scheduled_part_count, result, provenance, parts,
                                                is_publication_unconfirmed, report_digest, relay_address, reuse)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartReference, job_id, index, attempt_id, export_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OutputEncoding, format, addresses)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartExchangeRequest, exported, unreadable, version, wait_ms, lost_days,
                                                listing_tags, encoding)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartExchangeResponse, version, epoch, is_repair, jobs, down_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PublishRequest, error, export_bytes, placement, is_pending, export_id,
                                                result)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ColumnTerm, column_index, kind, ipv4_prefix_length, ipv6_prefix_length)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartitionLevel, term, labels)

std::string get_listing_tag(const PartListing& listing) {
  return format_text("{} {}", listing.export_id, std::to_underlying(listing.state));
}

void move_constant_members(PartListing& earlier, PartListing& listing) {
  // A new leader has no parts until its replay has reached them.
  if (listing.layout || listing.part_count == 0 || get_listing_tag(earlier) != get_listing_tag(listing)) return;
  listing.layout = std::move(earlier.layout);
  listing.result = std::move(earlier.result);
  listing.provenance = std::move(earlier.provenance);
  listing.reuse = std::move(earlier.reuse);
}

uint32_t compute_report_digest(std::span<const uint32_t> report_hashes) {
  if (report_hashes.empty() || std::ranges::contains(report_hashes, 0U)) return 0;
  return std::max<uint32_t>(hash_bytes(view_bytes(report_hashes)), 1);
}

std::string describe_unmatched_retractions(uint64_t count, const Json& examples) {
  return format_text(
      "unmatched_count={} retractions have no equal record, such as {}; set \"on_unmatched\" to \"drop\" or \"keep\" "
      "to accept them",
      count, format_json(examples));
}

Json format_part_layout(const PartLayout& layout) {
  Json document = {
      {"schema", format_schema(layout.schema)}, {"has_sign", layout.has_sign}, {"has_rank", layout.has_rank}};
  if (!layout.partition_levels.empty()) document["partition_levels"] = layout.partition_levels;
  return document;
}

PartLayout parse_part_layout(const Json& document) {
  PartLayout layout{.has_sign = document.at("has_sign"),
                    .has_rank = document.at("has_rank"),
                    .partition_levels = document.value("partition_levels", std::vector<PartitionLevel>())};
  // parse_schema's limits apply to datasets, and a rank column can exceed them.
  for (const Json& column : document.at("schema").at("columns")) {
    layout.schema.columns.push_back({column.at("name"), parse_column_type(column.at("type").get<std::string>())});
  }
  return layout;
}

// The leader's listings tell a client the cluster's feature version, which it needs before its first RPC message.
template <class Message>
constexpr bool kHasFeatureVersion = std::same_as<Message, PartListing> || std::same_as<Message, PartExchangeResponse>;

template <class Message>
Json format_export_message(const Message& message) {
  Json document = message;
  if (kHasFeatureVersion<Message>) document["feature_version"] = get_cluster_feature_version();
  return document;
}

template <class Message>
Message parse_export_message(const Json& document) {
  try {
    if (kHasFeatureVersion<Message>)
      observe_cluster_feature_version(std::min(document.value("feature_version", 0U), kNewestFeatureVersion));
    return document.get<Message>();
  } catch (const Json::exception& exception) {
    throw_error(ErrorCode::kInvalidInput, "malformed export message: {}", exception.what());
  }
}

template Json format_export_message(const PartListing&);
template Json format_export_message(const PartExchangeRequest&);
template Json format_export_message(const PartExchangeResponse&);
template Json format_export_message(const PublishRequest&);
template Json format_export_message(const PreviousExports&);
template Json format_export_message(const OutputEncoding&);
template OutputEncoding parse_export_message(const Json&);
template PreviousExports parse_export_message(const Json&);
template PartListing parse_export_message(const Json&);
template PartExchangeRequest parse_export_message(const Json&);
template PartExchangeResponse parse_export_message(const Json&);
template PublishRequest parse_export_message(const Json&);

}  // namespace tercet
