#include "jobs/grouping/grouping_spec.h"

#include "jobs/quantiles/order_job.h"
#include "jobs/word_bounds.h"
#include "planning/job_kind.h"
#include "planning/row_formatter.h"
#include "record/filter_restriction.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxBinCount = 1'000'000;
constexpr int64_t kMaxFractionDigitCount = 64;
constexpr ColumnType kCountType{TypeKind::kI64};
constexpr ColumnType kSumType{TypeKind::kDecimal128};
constexpr ColumnType kTimeType{TypeKind::kTimestamp};

std::string format_percentile_name(const Decimal& percentile) {
  if (percentile.digits.empty()) return "p0";
  if (percentile.exponent >= 0) return 'p' + percentile.digits + std::string(percentile.exponent, '0');
  check_input(percentile.exponent >= -kMaxFractionDigitCount,
              "field \"percentiles\": a percentile has more than {} decimal places", kMaxFractionDigitCount);
  std::string name = format_text("p{:0>{}}", percentile.digits, 1 - percentile.exponent);
  return name.insert(name.size() + percentile.exponent, 1, '_');
}

std::string format_time(Word time) { return format_json_value(kTimeType, {&time, 1}); }

// Summaries can be added only if their limbs are equal, so those must not change whenever the dataset doubles.
uint32_t choose_limb_bit_count(uint64_t record_count, bool is_incremental) {
  const int bit_count = std::countl_zero(record_count) - 1;
  return std::max(is_incremental ? std::min(bit_count / 8 * 8, 32) : bit_count, 1);
}

class GroupedJobParser {
 public:
  GroupedJobParser(const JobSpec& job, const DatasetProfile& dataset)
      : job_(job),
        dataset_(dataset),
        schema_(dataset.schema),
        reader_(job.fields),
        record_count_(std::max<uint64_t>(dataset.record_count, 1)),
        parsed_{.spec = {.job = job.index, .limb_bit_count = choose_limb_bit_count(record_count_, job.is_incremental)},
                .source = {.where = job.where},
                .tables = job.tables,
                .has_parts = job.has_parts} {}

  GroupedJob parse_job() {
    parsed_.group_terms = read_terms("group_by");
    for (const ColumnTerm& term : parsed_.group_terms) add_column(get_term_column(schema_, term));
    add_count("count");
    job_.kind == "totals" ? parse_totals() : parse_percentiles();
    spec_.group_bounds = add_key_terms(parsed_.group_terms);
    spec_.item_bounds = add_key_terms(parsed_.item_terms);
    check_word_count(spec_.get_key_word_count(true) + spec_.value_bounds.size());
    return std::move(parsed_);
  }

 private:
  static void check_word_count(size_t word_count) {
    check_input(word_count <= kMaxRecordWordCount, "a row would exceed the limit of {} bytes",
                kMaxRecordWordCount * sizeof(Word));
  }

  std::vector<ColumnTerm> read_terms(const std::string& field) {
    if (!reader_.has_field(field)) return {};
    const std::vector<std::string> texts = reader_.read_strings(field);
    return reader_.read_field(field, [&](const Json&) {
      check_word_count(texts.size());
      std::vector<ColumnTerm> terms;
      terms.reserve(texts.size());
      for (const std::string& text : texts) terms.push_back(parse_term(schema_, job_.tables, text));
      return terms;
    });
  }

  std::vector<WordBounds> add_key_terms(std::span<const ColumnTerm> terms) {
    std::vector<WordBounds> bounds;
    for (const ColumnTerm& term : terms) {
      parsed_.source.key_words.append_range(parsed_.source.terms.add_term(schema_, job_.tables, term));
      bounds.append_range(compute_term_bounds(term, job_.tables, get_column_bounds(dataset_, term.column_index)));
    }
    return bounds;
  }

  void add_column(Column column) {
    check_input(!parsed_.output_schema.find_column(column.name), "two output columns are named \"{}\"", column.name);
    parsed_.output_schema.columns.push_back(std::move(column));
    check_word_count(parsed_.output_schema.get_word_count());
  }

  // Adds a value to which a record contributes at most `maximum`.
  void add_value(Word maximum) {
    spec_.value_bounds.push_back(
        {encode_i64(0) - dataset_.retraction_count * maximum, encode_i64(0) + record_count_ * maximum});
  }

  void add_count(const std::string& name) {
    spec_.figures.push_back({.first_value = static_cast<uint32_t>(spec_.value_bounds.size())});
    add_value(1);
    add_column({name, kCountType});
  }

  void add_sum(size_t column, std::string_view field) {
    const auto& [name, type] = schema_.columns[column];
    const auto bounds = find_integer_bounds(dataset_, column);
    check_input(bounds.has_value(),
                "field \"{}\": column \"{}\" has type {}; a sum needs a signed or unsigned integer column", field, name,
                format_column_type(type));
    const Word magnitude = std::max<Word>(bounds->max_magnitude, 1);
    const auto bit_count = static_cast<uint32_t>(std::bit_width(magnitude));
    Figure figure{.first_value = static_cast<uint32_t>(spec_.value_bounds.size()), .limb_count = 0, .is_sum = true};
    for (uint32_t shift = 0; shift < bit_count; shift += spec_.limb_bit_count, ++figure.limb_count) {
      const bool is_signed = bounds->may_be_negative && shift + spec_.limb_bit_count >= bit_count;
      const Word mask = is_signed ? ~Word{0} : (Word{1} << std::min(spec_.limb_bit_count, bit_count - shift)) - 1;
      parsed_.source.limbs.push_back(
          {static_cast<uint32_t>(schema_.get_first_word(column)), shift, bounds->zero_word, mask});
      if (is_signed) {
        const Word max_total = record_count_ * ((magnitude >> shift) + 1);  // The shift rounds a negative value down.
        spec_.value_bounds.push_back({encode_i64(0) - max_total, encode_i64(0) + max_total});
      } else {
        add_value(std::min(magnitude >> shift, mask));
      }
    }
    spec_.figures.push_back(figure);
  }

  void parse_totals() {
    for (const ColumnTerm& term : read_terms("sum")) {
      check_input(term.kind != TermKind::kLookup,
                  "field \"sum\": a lookup gives text; a sum needs a signed or unsigned integer column");
      add_sum(term.column_index, "sum");
      add_column({"sum_" + schema_.columns[term.column_index].name, kSumType});
    }
    parsed_.item_terms = read_terms("distinct");
    spec_.has_distinct_count = !parsed_.item_terms.empty();
    if (spec_.has_distinct_count) add_count("distinct_count");
    if (reader_.has_field("order_by") || reader_.has_field("limit") || reader_.has_field("limit_per")) parse_limit();
    if (reader_.read_boolean(kPreviewField, false)) {
      check_input(!reader_.has_field("limit_per"), "field \"preview\" cannot be combined with \"limit_per\"");
      // A figure without limbs is 0, so the groups keep their order.
      if (!spec_.limit) spec_.limit = {.figure = {.limb_count = 0}, .row_count = kMaxResultRowCount + 1};
    }
    reader_.reject_unread_fields();
  }

  void parse_limit() {
    check_input(reader_.has_field("order_by") && reader_.has_field("limit"),
                "fields \"order_by\" and \"limit\" require each other, and \"limit_per\" requires both");
    const uint32_t row_count = read_row_limit(reader_);
    const std::string name = reader_.read_string("order_by");
    const std::optional<size_t> column = parsed_.output_schema.find_column(name);
    check_input(column && *column >= parsed_.group_terms.size(),
                "field \"order_by\": \"{:.80}\" is not a figure of this job: count, sum_COLUMN or distinct_count",
                name);
    RowLimit limit{.figure = spec_.figures[column.value() - parsed_.group_terms.size()], .row_count = row_count};
    const std::vector<ColumnTerm> prefix = read_terms("limit_per");
    check_input(std::ranges::mismatch(prefix, parsed_.group_terms).in1 == prefix.end(),
                "field \"limit_per\" must be a prefix of \"group_by\"");
    for (const ColumnTerm& term : prefix) limit.prefix_word_count += get_term_type(schema_, term).get_word_count();
    parsed_.prefix_term_count = prefix.size();
    spec_.limit = limit;
  }

  void parse_percentiles() {
    check_input(!parsed_.group_terms.empty(), "field \"sum_per\" requires \"group_by\"");
    const bool has_bins = reader_.has_field("sum_per");
    const OrderJob order = parse_order_job({.kind = job_.kind, .fields = reader_.get_unread_fields()}, schema_);
    if (has_bins) {
      reader_.read_field("sum_per", [&](const Json& fields) { parse_bins(fields); });
      add_sum(order.column, "column");
    } else {
      parsed_.item_terms = {{.column_index = static_cast<uint32_t>(order.column)}};
    }
    spec_.percentiles = order.percentiles;
    for (const Decimal& percentile : order.percentiles)
      add_column({format_percentile_name(percentile), has_bins ? kSumType : schema_.columns[order.column].type});
  }

  void parse_bins(const Json& fields) {
    check_input(fields.is_object(), "expected an object with \"bin\", \"from\" and \"to\"");
    FieldReader reader(fields);
    const ColumnTerm bin = parse_term(schema_, job_.tables, reader.read_string("bin"));
    check_input(bin.kind == TermKind::kTimeBin, "field \"bin\" must be a time bin, such as start_time/5m");
    const auto parse_bound = [&](const Json& value) {
      if (value.is_number() || value.is_string()) {
        locate_literal(kTimeType,
                       value.is_string() ? value.get<std::string>() : format_json(value));  // Checks the notation.
      }
      Word time = 0;
      parse_json_value(kTimeType, value, {&time, 1});
      check_input(decode_i64(time) % static_cast<int64_t>(bin.bin_milliseconds) == 0, "{} is not a multiple of the bin",
                  format_time(time));
      return time;
    };
    const Word from = reader.read_field("from", parse_bound);
    const Word to = reader.read_field("to", parse_bound);
    reader.reject_unread_fields();
    check_input(from < to, "field \"from\" must be before \"to\"");
    spec_.bin_count = (to - from) / bin.bin_milliseconds;
    check_input(spec_.bin_count <= kMaxBinCount, "{} bins exceed the limit of {}", spec_.bin_count, kMaxBinCount);
    parsed_.item_terms = {bin};
    parsed_.first_bin_time = from;
    parsed_.source.where =
        restrict_filter(parsed_.source.where, bin.column_index, std::array{WordBounds{from, to - 1}});
  }

  const JobSpec& job_;
  const DatasetProfile& dataset_;
  const Schema& schema_;
  FieldReader reader_;
  uint64_t record_count_;
  GroupedJob parsed_;
  GroupingSpec& spec_ = parsed_.spec;
};

}  // namespace

std::vector<WordBounds> GroupingSpec::list_row_bounds(bool has_items) const {
  std::vector<WordBounds> bounds = group_bounds;
  if (has_items) bounds.append_range(item_bounds);
  bounds.append_range(std::span(value_bounds).first(get_value_count(has_items)));
  return bounds;
}

bool has_totals_parts(const Json& fields) {
  FieldReader reader(fields);
  return fields.value(kPreviewField, Json()) != true && reader.has_field("group_by") &&
         (!reader.has_field("limit") || reader.has_field("limit_per"));
}

GroupedJob parse_grouped_job(const JobSpec& job, const DatasetProfile& dataset) {
  return GroupedJobParser(job, dataset).parse_job();
}

JobInput describe_grouped_input(const JobSpec& job, const DatasetProfile& dataset) {
  const GroupedJob parsed = parse_grouped_job(job, dataset);
  const RecordMapping& source = parsed.source;
  JobInput input{.where = source.where, .words = source.terms.list_source_words(dataset.schema, source.key_words)};
  for (const Limb& limb : source.limbs) input.words.push_back(limb.source_word);
  if (parsed.spec.bin_count > 0) {
    const ColumnTerm& term = parsed.item_terms.front();
    input.counted_bins = {parsed.first_bin_time, term.bin_milliseconds, term.list_source_words(dataset.schema).front()};
  }
  return input;
}

}  // namespace tercet
