#include <arrow/array.h>

#include <atomic>
#include <boost/algorithm/string/join.hpp>

#include "base/error.h"
#include "base/number.h"
#include "formats/input/arrow_column.h"
#include "formats/input/arrow_text.h"
#include "formats/input/duration_units.h"
#include "formats/input/sampling_rate.h"
#include "record/decimal.h"
#include "record/digit_scanner.h"
#include "record/protocol_names.h"
#include "record/value.h"

namespace tercet {
namespace {

// Returns true if `schema` is `edge`, or the same columns with other types.
bool is_edge_list(const Schema& schema) {
  return std::ranges::equal(list_original_columns(schema), kDeviceNames[0].names, {}, &Column::name);
}

bool has_formula_guard(std::string_view text) {
  const size_t offset = text.find_first_not_of('\'');
  return offset > 0 && offset != text.npos && std::string_view("=+-@\t\r").contains(text[offset]);
}

// Every table that `--output -` prints has one of these fields.
bool may_be_printed_output(const Table& table) {
  return table.is_delimited_text &&
         (std::ranges::contains(table.field_names, "sign") || std::ranges::contains(table.field_names, "count"));
}

// Names such as a_b and ab match after normalize_name, yet can be two columns.
bool belongs_to_other_column(std::string_view field_name, std::string_view column_name, const Schema& schema) {
  return field_name != column_name && (field_name == "sign" || schema.find_column(field_name));
}

class ColumnMapper final : public RecordMapper {
 public:
  ColumnMapper(Table& table, const Schema& schema, const InputOptions& options)
      : options_(options),
        sign_word_(schema.get_sign_word()),
        default_sign_(get_default_sign(options)),
        is_export_part_(table.is_export_part),
        removes_formula_guards_(table.is_delimited_text &&
                                options.removes_formula_guards.value_or(table.is_export_part)),
        has_ambiguous_guards_(!options.removes_formula_guards && !table.is_export_part &&
                              may_be_printed_output(table)) {
    value_options = resolve_value_options(options, /*has_utc_times=*/false);
    description.format_name = table.format_name;
    const std::vector<std::string> original_names = table.field_names;
    std::vector<std::string> missing_names;
    for (size_t index = 0; index < schema.columns.size(); ++index) {
      const Column& column = schema.columns[index];
      Source source{.type = column.type,
                    .first_word = schema.get_first_word(index),
                    .is_protocol = column.name == "protocol" && column.type.is_unsigned(),
                    .is_duration = column.name == "duration_ms" && column.type.kind == TypeKind::kU32};
      if (const std::vector<Word>* default_value = schema.find_default_value(index)) source.constant = *default_value;
      if (const auto constant = options.constants.find(column.name); constant != options.constants.end()) {
        source.constant = parse_constant(column, constant->second, options);
        source.name = "constant " + constant->second;
      } else if (const auto field_index = select_column_field(table, schema, index)) {
        source.field_index = field_index;
        column_fields_.push_back({column.name, *field_index});
        source.name = table.field_names[*source.field_index];
        if (source.is_duration && options.clamps_duration) source.type.kind = TypeKind::kU64;
        table.has_label_in_first_field |= field_index == 0 && column.type.kind == TypeKind::kString;
      } else if (!source.constant.empty()) {
        source.name = "the default";
      } else {
        missing_names.push_back(column.name);
      }
      description.column_sources.emplace_back(column.name, source.name);
      sources_.push_back(std::move(source));
    }
    check_input(
        missing_names.empty() || table.has_header || !options.field_names.empty(),
        "the file has no header with the columns {:.1000}; to read {} or {} fields by position, pass --no-header; "
        "if its first row names the fields, pass --header and --map",
        boost::join(missing_names, ", "), schema.columns.size(), schema.columns.size() + 1);
    check_input(missing_names.empty(),
                "no field matches the column {:.1000}; the fields are {:.1000}\nname one with --map COLUMN=FIELD, or "
                "give a value with --set COLUMN=VALUE",
                boost::join(missing_names, ", "), boost::join(original_names, ", "));
    select_sampling_rate(table, schema);
    select_sign(table, schema);
    table.is_any_row_a_record =
        std::ranges::all_of(list_original_columns(schema),
                            [](const Column& column) { return column.type.kind == TypeKind::kString; }) &&
        !sign_;
    note_unstored_fields(table, description);
  }

  // Converts a column at a time; a failure shortens the range, so that the error reported is in the first bad row.
  void map_rows(MappingContext& context, size_t begin, size_t end, Block& block) override {
    FieldBatch& batch = context.chunk.batch;
    if (begin == 0) prepare_arrays(batch);
    Failure failure{.row = end};
    for (const Source& source : sources_) {
      Word* words = block.get_mutable_words(source.first_word) + block.get_row_count();
      if (source.field_index) {
        map_column(source, batch, begin, context.parser, words, block.get_stride(), failure);
        if (source.is_duration && options_.clamps_duration) {
          for (Word& word : std::span(words, failure.row - begin)) word = std::min<Word>(word, UINT32_MAX);
        }
        continue;
      }
      for (size_t offset = 0; offset < source.constant.size(); ++offset) {
        std::fill_n(words + offset * block.get_stride(), end - begin, source.constant[offset]);
      }
    }
    map_signs(batch, begin, block.get_mutable_words(sign_word_) + block.get_row_count(), failure);
    if (sampling_.is_active()) scale_counters(context, begin, block, failure);
    if (const Source* source = failure.source) {
      const std::string_view text = batch.get_texts(*source->field_index)[failure.row];
      reject_field(batch, failure.row, source->name, text, explain_failure(failure, text));
    }
    block.set_row_count(block.get_row_count() + end - begin);
  }

  void finish_file() override {
    sampling_.finish_file(description);
    if (has_dropped_zero_)
      description.notes.insert("numbers such as 007 lost their leading zeros; a string column keeps them");
  }

 private:
  struct Source {
    ColumnType type;
    size_t first_word = 0;
    std::optional<size_t> field_index;
    std::vector<Word> constant;  // With a field, the value of a row without that key, if it may lack it.
    std::string name;
    bool is_protocol = false;
    bool is_duration = false;  // The u32 column of `flow`.
  };

  struct Failure {
    size_t row = 0;  // The end of the range while `source` is null.
    const Source* source = nullptr;
    std::string reason;
  };

  bool is_positional(const Table& table, const Schema& schema) const {
    return !table.has_header && options_.has_header == false &&
           table.stored_field_count - count_positional_fields(schema, options_) <= 1;
  }

  std::optional<size_t> select_column_field(Table& table, const Schema& schema, size_t column_index) const {
    const std::string& name = schema.columns[column_index].name;
    if (const auto mapped = options_.field_names.find(name); mapped != options_.field_names.end()) {
      return select_mapped_field(table, name, mapped->second);
    }
    if (const auto index = table.find_field(name); index || !table.has_known_fields) {
      return index && belongs_to_other_column(table.field_names[*index], name, schema) ? std::nullopt
                                                                                       : table.select_field(name);
    }
    if (schema.find_default_value(column_index) != nullptr) {
      check_input(table.has_header || options_.has_header != false || options_.field_names.contains("sign") ||
                      table.stored_field_count <= count_positional_fields(schema, options_),
                  "without a header, the field {1} may be the added column {0} or the sign; pass --map {0}={1}, --map "
                  "sign={1} or --set {0}=VALUE",
                  name, format_text("column{}", table.stored_field_count));
      return table.select_field(name);
    }
    if (is_positional(table, schema)) return table.select_field(table.field_names[column_index]);
    if (table.has_field(name)) return table.select_field(name);  // A nested key.
    const size_t end_index = std::ranges::find(kDeviceNames[0].names, name) - kDeviceNames[0].names.begin();
    for (const auto& [names, is_specific] : kDeviceNames) {
      if (end_index < names.size() && table.has_field(names[0]) && table.has_field(names[1]) &&
          (table.has_header || end_index == column_index)) {
        return table.select_field(names[end_index]);
      }
    }
    return std::nullopt;
  }

  void select_sampling_rate(Table& table, const Schema& schema) {
    CounterOrigin origin;
    for (size_t index = 0; index < sources_.size(); ++index) {
      const Source& source = sources_[index];
      if (!source.field_index) continue;
      origin.columns.push_back({.name = schema.columns[index].name,
                                .field_name = source.name,
                                .kind = source.type.kind,
                                .word_index = source.first_word,
                                .optional_field_index = source.constant.empty() ? std::nullopt : source.field_index});
    }
    if (is_pmacct_aggregate(table.field_names)) {
      origin.unapplied_rate_name = "sampling_rate";
      const auto index = table.find_field(origin.unapplied_rate_name);
      origin.may_be_output = index && table.is_field_selected[*index];
    }
    sampling_ = SamplingRule(table, origin, options_, description);
    for (const size_t index : sampling_.list_field_indexes())
      sampling_sources_[index] = {.field_index = index, .name = table.field_names[index]};
  }

  void select_sign(Table& table, const Schema& schema) {
    const auto named_index = table.find_field("sign");
    const bool is_column = named_index && !options_.field_names.contains("sign") &&
                           belongs_to_other_column(table.field_names[*named_index], "sign", schema);
    auto field_index = is_column ? std::nullopt : select_sign_field(table, options_);
    const size_t last_index = table.stored_field_count - 1;
    if (!field_index && !options_.constants.contains("sign") && is_positional(table, schema) && !is_edge_list(schema) &&
        !table.is_field_selected[last_index]) {
      field_index = table.select_field(table.field_names[last_index]);
    }
    if (field_index) sign_ = Source{{TypeKind::kI32}, sign_word_, field_index, {}, table.field_names[*field_index]};
    if (sign_ && (named_index || options_.field_names.contains("sign") || !table.has_optional_fields))
      description.column_sources.emplace_back("sign", sign_->name);
  }

  void prepare_arrays(FieldBatch& batch) const {
    cast_durations(batch, column_fields_);
    for (const Source& source : sources_) {
      if (!source.field_index || batch.find_array(*source.field_index) == nullptr) continue;
      auto& array = batch.arrays[*source.field_index];
      if (source.type.kind != TypeKind::kString && !is_export_part_)
        array = decode_text_values(array, source.type.kind);
    }
  }

  // Returns the number of rows from `begin` that were converted from a typed array, if they can be.
  std::optional<size_t> convert_typed_rows(const Source& source, const FieldBatch& batch, size_t begin, size_t end,
                                           Word* words, size_t stride) const {
    if (batch.find_array(*source.field_index) == nullptr) return std::nullopt;
    return convert_array(*batch.arrays[*source.field_index]->Slice(begin, end - begin), source.type, value_options,
                         words, stride);
  }

  void map_column(const Source& source, FieldBatch& batch, size_t begin, FieldParser& parser, Word* words,
                  size_t stride, Failure& failure) {
    size_t row = begin;
    try {
      if (const auto row_count = convert_typed_rows(source, batch, begin, failure.row, words, stride)) {
        row += *row_count;
        if (row == failure.row) return;
        const arrow::Array& array = *batch.arrays[*source.field_index];
        if (array.IsNull(row)) reject_value(source.type, kNullText);
        throw_error(ErrorCode::kInvalidInput, "this {} value is not exactly a {}, which is {}",
                    array.type()->ToString(), format_column_type(source.type), describe_type_values(source.type));
      }
      const auto texts = batch.get_texts(*source.field_index);
      const bool may_have_guards =
          (removes_formula_guards_ || has_ambiguous_guards_) && source.type.kind == TypeKind::kString;
      const bool is_unsigned = source.type.is_unsigned();
      const Word maximum = ~Word{0} >> (64 - source.type.get_word_bit_count(0));
      for (const size_t end = failure.row; row < end; ++row) {
        std::string_view text = texts[row];
        if (is_unsigned) {
          const auto number = parse_short_decimal(text);
          if (number && *number <= maximum && (text[0] != '0' || text.size() == 1)) [[likely]] {
            words[row - begin] = *number;
            continue;
          }
        }
        if (text.data() == nullptr && !source.constant.empty()) {
          for (size_t offset = 0; offset < source.constant.size(); ++offset)
            words[offset * stride + row - begin] = source.constant[offset];
          continue;
        }
        if (may_have_guards && has_formula_guard(text)) {
          check_input(!has_ambiguous_guards_,
                      "`--output -` may have added this string's apostrophe, to keep a spreadsheet from evaluating it; "
                      "pass --remove-apostrophes if Tercet wrote the file, or else --keep-apostrophes");
          text.remove_prefix(1);
        }
        if (options_.has_inferred_types) parser.check_inferred_type(source.type, text);
        if (source.type.kind <= TypeKind::kF64 && has_leading_zero(text) && !has_dropped_zero_)
          has_dropped_zero_ = true;
        if (const auto number = source.is_protocol ? find_protocol_number(trim_spaces(text)) : std::nullopt) {
          words[row - begin] = *number;
          continue;
        }
        parser.parse_field(source.type, text, words + row - begin, stride);
      }
    } catch (const Error& error) {
      failure = {row, &source, error.what()};
    }
  }

  void scale_counters(MappingContext& context, size_t begin, Block& block, Failure& failure) const {
    std::vector<std::span<const std::string_view>> texts(sampling_sources_.rbegin()->first + 1);
    for (const auto& [index, source] : sampling_sources_) texts[index] = context.chunk.batch.get_texts(index);
    Word* const words = block.get_mutable_words(0) + block.get_row_count();
    size_t row = begin;
    size_t field_index = 0;
    try {
      for (; row < failure.row; ++row) {
        const SamplingRate rate = sampling_.read_rate(texts, row, context.parser, field_index);
        sampling_.scale_row(rate, texts, row, words + (row - begin), block.get_stride());
      }
    } catch (const Error& error) {
      failure = {row, &sampling_sources_.at(field_index), error.what()};
    }
  }

  // Returns the reason of `failure` for the value `text`, with the option that avoids it.
  std::string explain_failure(const Failure& failure, std::string_view text) const {
    text = trim_spaces(text);
    if (failure.source->is_duration && !options_.clamps_duration && try_parse_number<double>(text) > UINT32_MAX)
      return std::string(kLongDurationMessage);
    const bool is_unset = is_null(text) || text.empty();
    if (!options_.has_inferred_types || !is_unset || failure.source->first_word == sign_word_) return failure.reason;
    return format_text("{}; --drop {:?} stores the other fields", failure.reason, failure.source->name);
  }

  void map_signs(FieldBatch& batch, size_t begin, Word* words, Failure& failure) const {
    const size_t row_count = failure.row - begin;
    const Word insertion_word = options_.is_retraction ? 0 : 1;
    if (!sign_) {
      std::fill_n(words, row_count, default_sign_);
      return;
    }
    const size_t typed_count = convert_typed_rows(*sign_, batch, begin, failure.row, words, 1).value_or(0);
    size_t index = 0;
    for (; index < typed_count && (words[index] == encode_i32(1) || words[index] == encode_i32(-1)); ++index) {
      words[index] = insertion_word ^ (words[index] == encode_i32(1) ? 0 : 1);
    }
    if (index == row_count) return;
    const auto texts = batch.get_texts(*sign_->field_index).subspan(begin);
    try {
      for (; index < row_count; ++index) words[index] = parse_sign(texts[index], options_);
    } catch (const Error& error) {
      failure = {begin + index, &*sign_, error.what()};
    }
  }

  const InputOptions& options_;
  size_t sign_word_;
  Word default_sign_;
  bool is_export_part_;
  bool removes_formula_guards_;
  bool has_ambiguous_guards_;

  std::vector<Source> sources_;
  std::vector<ColumnField> column_fields_;
  std::optional<Source> sign_;
  SamplingRule sampling_;
  std::map<size_t, Source> sampling_sources_;  // The fields of sampling_, by index.
  std::atomic<bool> has_dropped_zero_ = false;
};

}  // namespace

std::unique_ptr<RecordMapper> create_column_mapper(Table& table, const Schema& schema, const InputOptions& options) {
  return std::make_unique<ColumnMapper>(table, schema, options);
}

}  // namespace tercet
