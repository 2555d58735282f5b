#include <arrow/util/compression.h>

#include <random>

#include "formats/input_fixture.h"
#include "formats/output/record_writer.h"

namespace tercet {
namespace {

TEST_F(InputTest, SpellingsOfAFileGiveTheSameRecords) {
  for (const bool has_schema : {true, false}) {
    options.schema = has_schema ? std::optional(make_schema("site_name:string(32) size:u64")) : std::nullopt;
    for (const char* content :
         {"site_name,size\na b,1\nc,20\n", "site_name,size\r\na b,1\r\nc,20", "site_name,size\ra b,1\rc,20\r",
          "\xef\xbb\xbfsite_name;size\na b;1\nc;20\n", "site_name\tsize\na b\t1\nc\t20\n",
          "Site Name|SIZE\na b|1\nc|20\n", "site_name, size\n\"a b\", 1\nc, \"20\"\n",
          "\"site_name\",\"size\"\n\"a b\",\"1\"\n\"c\",\"20\"\n", "sep=;\nsite_name;size\na b;1\nc;20\n",
          "Nightly report,\n,\nsite_name,size\na b,1\n\n  \n,\nc,20\n\n", "site_name,size,\na b,1,\nc,20,\n",
          "site_name,size\na b,1\nsite_name,size\nc,20\n", "# comment\nsite_name,size\na b, 1 \n# comment\nc,20\n",
          "site_name,size,sign\na b,1,+1\nc,20,1.0\n",
          "{\"site_name\":\"a\\u0020b\",\"size\":1}\n\n{\"SIZE\":\"20\",\"site_name\":\"c\"}",
          "[\n {\"site_name\": \"a b\",\n \"size\": 1},\n {\"site_name\": \"c\", \"size\": 20}\n]\n"}) {
      EXPECT_THAT(read_text(content), ElementsAre("a b|1|+", "c|20|+")) << content;
    }
  }
}

TEST_F(InputTest, TimeSpellingsGiveTheSameInstant) {
  options.schema = make_schema("time:timestamp");
  options.separator = ';';
  for (const char* time :
       {"2024-02-03T16:05:00Z", "2024-02-03 16:05", "2024/02/03T16:05:00.000", "03.02.2024 16:05:00",
        "3 Feb 2024 4:05 PM", "February 3, 2024 16:05:00", "2024-02-03 17:05:00+01:00", "1706976300000"}) {
    EXPECT_THAT(read_text(format_text("time\n{}\n", time)), ElementsAre("2024-02-03T16:05:00.000Z|+")) << time;
  }
  EXPECT_THAT(read_error("time\n03/02/2024 16:05\n"), HasSubstr("--date-order"));
  EXPECT_THAT(read_error("time\n1706976300\n"), HasSubstr("Unix seconds"));
  EXPECT_THAT(read_error("time\n02/03.16:05:00\n"), HasSubstr("--year"));
  options.values = {.time_unit = TimeUnit::kSeconds, .date_order = DateOrder::kDayFirst, .year = 2024};
  EXPECT_EQ(read_text("time\n03/02/2024 16:05\n1706976300\n03/02.16:05:00\n"),
            Records(3, "2024-02-03T16:05:00.000Z|+"));
}

TEST_F(InputTest, DateOrderAppliesToEverySeparator) {
  options.schema = make_schema("time:timestamp");
  EXPECT_EQ(read_text("time\n17/01/2024\n1/17/2024\n17-Jan-2024\n2024.1.17 0:00\n"),
            Records(4, "2024-01-17T00:00:00.000Z|+"));
  for (const char* time : {"30/02/2024", "17/01/24", "17/01/20245", "17/01/2024 25:00"})
    EXPECT_THAT(read_error(format_text("time\n17/01/2024\n{}\n", time)), HasSubstr("line 3")) << time;
  const std::string content = "time\n01.02.2024\n01/02/2024\n01-02-2024 12:00 AM\n";
  options.values.date_order = DateOrder::kMonthFirst;
  EXPECT_EQ(read_text(content), Records(3, "2024-01-02T00:00:00.000Z|+"));
  EXPECT_THAT(read_error("time\n17.01.2024\n"), HasSubstr("expected timestamp"));
  options.values.date_order = DateOrder::kDayFirst;
  EXPECT_EQ(read_text(content), Records(3, "2024-02-01T00:00:00.000Z|+"));
}

TEST_F(InputTest, SpaceInATimeIsNoSeparator) {
  std::string content = "time\n";
  for (int row = 0; row < 10; ++row) content += "2026-07-15 12:00:00\n";
  EXPECT_EQ(read_text(content), Records(10, "2026-07-15T12:00:00.000Z|+"));
}

TEST_F(InputTest, LateValuesAndKeysAreNotChangedUnseen) {
  std::string json;
  std::string csv = "circuit,ratio\n";
  for (int row = 0; row < 50'000; ++row) json += "{\"circuit\":7}\n", csv += "7,0.5\n";
  EXPECT_THAT(read_error(json + "{\"circuit\":\"007\"}\n"), HasSubstr("line 50001, column \"circuit\""));
  EXPECT_THAT(read_error(csv + "007,1\n"), HasSubstr("line 50002, column \"circuit\""));
  EXPECT_THAT(read_error(csv + "7,9007199254740993\n"), HasSubstr("line 50002, column \"ratio\""));
  read_text(json + "{\"circuit\":7,\"drop_count\":5}\n", 4);
  EXPECT_THAT(report.notes, ElementsAre("fields not stored: drop_count"));
  options.schema = make_schema("circuit:u16");
  EXPECT_THAT(read_text("circuit\n007\n"), ElementsAre("7|+"));
  EXPECT_THAT(report.notes, ElementsAre(HasSubstr("leading zeros")));
}

TEST_F(InputTest, MapReachesNestedKeys) {
  const std::string content = R"({"id":1,"net":{"src":{"ip":"::1"},"proto":"GRE","ttl":4}})";
  options.field_names = {{"host", "net.src.ip"}};
  EXPECT_THAT(read_text(content), ElementsAre("1|::1|+"));
  EXPECT_THAT(report.notes, ElementsAre("fields not stored: net.proto, net.ttl"));
  options.schema = make_schema("host:ip protocol:u8 source:string(20)");
  options.field_names.insert({{"protocol", "net.proto"}, {"source", "net.src"}});
  EXPECT_THAT(read_text(content), ElementsAre(R"(::1|47|{"ip":"::1"}|+)"));
  options.field_names["host"] = "net.dst.ip";
  EXPECT_THAT(read_error(content), HasSubstr("names no field"));
}

TEST_F(InputTest, PartitionDirectoriesAreFields) {
  write_input("", "data/sign=-1/site=a%2Fb+c/part-0.csv");
  write_input("id\n", "data/sign=-1/site=a%2Fb+c/part-1.csv");
  write_input("id\n1\n", "data/sign=-1/site=a%2Fb+c/part-2.csv");
  write_input("[]", "data/sign=1/site=d/part-0.json");
  write_input("{\"id\":2}\n", "data/sign=1/site=d/part-1.json");
  write_input("id,site\n3,own\n", "data/sign=1/site=d/part-2.csv");
  EXPECT_THAT(read_paths({directory / "data"}), ElementsAre("1|a/b+c|-", "2|d|+", "3|own|+"));
  EXPECT_THAT(read_paths({directory / "data/sign=-1"}), ElementsAre("1|a/b+c|-"));
  EXPECT_THROW(read_paths({write_input("id\n1\n", "site=__HIVE_DEFAULT_PARTITION__/part-0.csv")}), Error);
  options.schema = make_schema("id:u8");
  EXPECT_THAT(read_paths({directory / "data/sign=-1"}), ElementsAre("1|-"));
  EXPECT_THAT(report.notes, ElementsAre("fields not stored: site"));
}

TEST_F(InputTest, SkipsTemporaryFilesAndRefusesARepeatedPath) {
  const std::string path = write_input("id\n1\n", "spool/a.csv");
  write_input("id\n2\n", "spool/b.csv.tmp");
  EXPECT_THAT(read_paths({directory / "spool"}), ElementsAre("1|+"));
  EXPECT_THAT(report.notes, ElementsAre(HasSubstr("b.csv.tmp")));
  EXPECT_THAT([&] { read_paths({directory / "./spool", path}); },
              testing::ThrowsMessage<Error>(HasSubstr("a.csv is named twice")));
}

TEST_F(InputTest, TimezoneAppliesOnlyToTimesWithoutAnOffset) {
  options.schema = make_schema("time:timestamp");
  options.values.timezone = "Europe/Paris";
  EXPECT_THAT(
      read_text("time\n2024-01-15 12:00\n2024-07-15 12:00\n2024-10-27 01:59\n2024-10-27 03:00\n2024-07-15 12:00Z\n"),
      ElementsAre("2024-01-15T11:00:00.000Z|+", "2024-07-15T10:00:00.000Z|+", "2024-10-26T23:59:00.000Z|+",
                  "2024-10-27T02:00:00.000Z|+", "2024-07-15T12:00:00.000Z|+"));
  EXPECT_THAT(read_error("time\n2024-03-31 02:30\n"), HasSubstr("does not exist"));
  EXPECT_THAT(read_error("time\n2024-10-27 02:30\n"), HasSubstr("--repeated-hour"));
  options.values.repeated_hour = std::chrono::choose::latest;
  EXPECT_THAT(read_text("time\n2024-10-27 02:30\n"), ElementsAre("2024-10-27T01:30:00.000Z|+"));
  options.values.timezone = "-05:30";
  EXPECT_THAT(read_text("time\n2024-01-15 12:00\n"), ElementsAre("2024-01-15T17:30:00.000Z|+"));
  options.values.timezone = "Europe/Nowhere";
  EXPECT_THAT(read_error("time\n2024-01-15 12:00\n"), HasSubstr("unknown --timezone"));
}

TEST_F(InputTest, RejectsLossyAndAmbiguousValues) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"u8", "256", "0 to 255"},
      {"u8", "-1", "0 to 255"},
      {"u64", "1.5", "an integer"},
      {"u64", "\"\"", "no nulls"},
      {"u64", "12.000", "thousands"},
      {"u64", "\"1,200\"", "thousands"},
      {"u64", "1.72238E+18", "rounded"},
      {"f64", "\"1,5\"", "--decimal-comma"},
      {"timestamp", "2024-01-01T00:00:00.0005Z", "whole milliseconds"},
      {"ipv4", "::1", "an IPv4 address"},
      {"string(2)", "abc", "longer"},
      {"string(9)", "caf\xe9", "UTF-8"}};
  for (const auto& [type, value, cause] : cases) {
    options.schema = make_schema("id:u8 field:" + type);
    const std::string error = read_error("id,field\n1," + value + "\n");
    EXPECT_THAT(error, HasSubstr("input: line 2, column \"field\", value \"")) << value;
    EXPECT_THAT(error, HasSubstr(cause));
  }
  options.schema = make_schema("count:u64 ratio:f64");
  EXPECT_THAT(read_text("count,ratio\n1810.0,-0\n1.4963911E7,nan\n"), ElementsAre("1810|0|+", "14963911|NaN|+"));
  options.values.has_decimal_comma = true;
  EXPECT_THAT(read_text("count;ratio\n7,0;1,5\n"), ElementsAre("7|1.5|+"));
}

TEST_F(InputTest, RejectsMalformedFilesByCause) {
  using namespace std::string_literals;
  options.schema = make_schema("a:u8 b:u8");
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "is empty"},
      {"a,b\n1,2\n3\n", "line 3: expected 2 fields"},
      {"a,b\n1,2,3\n", "line 2: expected 2 fields"},
      {"a,b\n1,\"2\n3,4\n", "line 2: field 2 has no closing quote"},
      {"a,b,sign\n1,2,0\n", "line 2, column \"sign\", value \"0\""},
      {"a,b,b\n1,2,3\n", "2 fields are named \"b\""},
      {"a,c\n1,2\n", "no field matches the column b"},
      {"1,2\n3,4\n", "--no-header"},
      {"1,2\na,b\n3,4\n", "precedes the header"},
      {"a\0,\0b\0"s, "UTF-16"},
      {"\x0c\xa5\x01\0"s, "nfdump -r FILE -o csv"},
      {"Date first seen   Duration Proto\n", "nfdump -r FILE -o csv"},
      {"[{\"a\":1,\"b\":2},\n", "truncated"},
      {"{\"a\":1,\"b\":2}\n{\"a\":1,\"b\":2", "line 2: invalid or truncated JSON"},
      {"{\"a\":1,\"b\":2}\n{\"a\":1,\"b\":2}{\"a\":1,\"b\":2}", "line 2: invalid"},
      {"{\"a\":1,\"b\":2}\n{\"a\":1}", "line 2, column \"b\", the key is absent"},
      {"{\"a\":1,\"b\":null}", "value null"},
      {"{\"a\":1,\"b\":2,\"sign\":null}", "a sign is 1 or -1"},
      {"{\"a\":1,\"b\":2,\"b\":3}", "appears twice"},
      {"a,b\n" + std::string(5 * kMiB, '1'), "line 2: the record exceeds"}};
  for (const auto& [content, cause] : cases)
    EXPECT_THAT(read_error(content), HasSubstr(cause)) << content.substr(0, 80);
}

TEST_F(InputTest, AppliesMapSetSignAndRetract) {
  options = {.schema = make_schema("a:u8 b:u8"),
             .field_names = {{"a", "first"}, {"sign", "op"}},
             .constants = {{"b", "7"}},
             .is_retraction = true};
  EXPECT_THAT(read_text("op,first,a\n1,2,9\n-1,3,9\n"), ElementsAre("2|7|-", "3|7|+"));
  EXPECT_THAT(report.notes, ElementsAre("fields not stored: a"));
  options = {.schema = make_schema("a:u8 b:u8"), .has_header = false};
  EXPECT_THAT(read_text("1,2,-1\n"), ElementsAre("1|2|-"));
  options.has_header.reset();
  EXPECT_THAT(read_text("[]"), IsEmpty());
  EXPECT_THAT(read_text("a,b"), IsEmpty());
}

TEST_F(InputTest, SimilarNamesRemainDistinctColumns) {
  options.schema = make_schema("a_b:u8 ab:u8 sign_:i32");
  EXPECT_THAT(read_text("ab,a_b,sign_\n2,1,-1\n"), ElementsAre("1|2|-1|+"));
  EXPECT_THAT(read_error("ab,sign\n2,1\n"), HasSubstr("no field matches the column a_b, sign_"));
}

TEST_F(InputTest, StringsKeepSpacesEmptyValuesAndHeaderText) {
  options.schema = make_schema("a:string(8) b:string(8)");
  EXPECT_THAT(read_text("a,b\n x ,5\" \n\"\",\n\"a\",b\n#c,null\n'=1,'x\n"),
              ElementsAre(" x |5\" |+", "||+", "a|b|+", "#c|null|+", "'=1|'x|+"));
  write_input(format_json({{"schema", format_schema(*options.schema)}}), "export/_manifest.json");
  const std::string part = write_input("a,b\n'=1,'x\n,\na,b\n", "export/day=1/part-000000.csv");
  EXPECT_THAT(read_paths({part}), ElementsAre("=1|'x|+", "||+", "a|b|+"));
  options.removes_formula_guards = false;
  EXPECT_THAT(read_paths({part}), ElementsAre("'=1|'x|+", "||+", "a|b|+"));
}

TEST_F(InputTest, InfersSchemas) {
  read_text(
      "When,Site "
      "name,ratio,delta,count,host,code,sign\n2024-01-01,a,1,-1,2,::1,007,1\n2024-01-02,b,1.5,1,3,10.0.0.1,123,-1\n");
  EXPECT_EQ(schema,
            make_schema("When:timestamp Site_name:string(32) ratio:f64 delta:i64 count:u64 host:ip code:string(32)"));
  EXPECT_THAT(read_error("id,size\n1,2\n2,n/a\n3,4\n"), HasSubstr("line 3, column \"size\""));
  EXPECT_THAT(read_error("src_device;dst_device\n1.234.567;2.345.678\n"), HasSubstr("thousands separators"));
  EXPECT_THAT(read_error("id;size\n1;1.234,5\n2;12.000\n"), HasSubstr("--decimal-comma"));
}

TEST_F(InputTest, EveryTruncationOfACompressedFileIsRejected) {
  options.schema = make_schema("a:u32");
  std::string text = "a\n";
  for (int value = 0; value < 200; ++value) text += format_text("{}\n", value);
  for (const auto compression : {arrow::Compression::GZIP, arrow::Compression::ZSTD}) {
    std::string content(4 * kKiB, '\0');
    content.resize(
        *(*arrow::util::Codec::Create(compression))
             ->Compress(text.size(), view_bytes(text).data(), content.size(), view_mutable_bytes(content).data()));
    EXPECT_EQ(read_text(content).size(), 200);
    const std::string members = content + content;
    EXPECT_EQ(read_text(members).size(), 400);
    for (size_t size = 0; size < members.size(); ++size) {
      if (size != content.size()) {
        ASSERT_NE(read_error(members.substr(0, size)), "no error") << size << " of " << content.size();
      }
    }
  }
}

// The input spans many chunks, which end inside quoted text unless they are cut correctly.
TEST_F(InputTest, WrittenRecordsReadBackOnAnyThreadCount) {
  options.schema = make_schema("text:string(20) ratio:f64 time:timestamp host:ip blob:bytes(9) delta:i64 small:u8");
  options.removes_formula_guards = true;
  std::mt19937_64 random(1);
  Block block(get_unlimited_budget(), options.schema->get_word_count());
  block.set_row_count(block.get_capacity());
  const auto bit_counts = options.schema->list_word_bit_counts();
  for (const std::string format : {"csv", "parquet"}) {
    const auto writer = create_record_writer(parse_output_format(format), *options.schema, /*has_sign=*/true);
    writer->open_file(directory / format);
    Records expected;
    while (expected.size() < 30'000) {
      for (size_t row = 0; row < block.get_row_count(); ++row) {
        for (size_t word = 0; word < bit_counts.size(); ++word)
          block.get_mutable_words(word)[row] = random() >> (64 - bit_counts[word]);
        block.get_mutable_words(4)[row] = encode_f64(decode_f64(random()));
        std::string text(random() % 21, ' ');
        for (char& character : text) character = "a\"\n\r,' =#\0"[random() % 10];
        ASSERT_TRUE(
            encode_bytes(options.schema->columns[0].type, text, block.get_mutable_words(0) + row, block.get_stride()));
      }
      writer->append_block(block);
      expected.append_range(format_records(*options.schema, block));
    }
    writer->finish_file();
    EXPECT_TRUE(read_paths({directory / format}) == expected) << format;
    Records records = read_paths({directory / format}, 4);
    std::ranges::sort(records);
    std::ranges::sort(expected);
    EXPECT_TRUE(records == expected) << format;
  }
}

TEST_F(InputTest, JsonArraySpansChunks) {
  options.schema = make_schema("text:string(8) id:u32");
  std::string content = "[";
  Records expected;
  for (int id = 0; id < 50'000; ++id) {
    content +=
        format_text(R"({}{{"text": "}}\"{{\\", "nested": {{"id": [1]}},{}"id": {}}})", id > 0 ? "," : "", '\n', id);
    expected.push_back(format_text("}}\"{{\\|{}|+", id));
  }
  EXPECT_TRUE(read_text(content + "]") == expected);
  EXPECT_THAT(read_error(content + R"(,{"text": "", "id": -1}])", 4), HasSubstr("line 50001, column \"id\""));
}

TEST_F(InputTest, ReportsTheFirstBadRowOnAnyThreadCount) {
  options.schema = make_schema("a:u8 b:string(8) c:u8");
  std::string content = "a,b,c\n";
  for (int row = 0; row < 400'000; ++row)
    content += row < 250'000 ? "1,\"x\ny\",2\n" : row == 250'000 ? "1,x,300\n" : "bad,x,2\n";
  for (const size_t thread_count : {1, 8})
    EXPECT_THAT(read_error(content, thread_count), HasSubstr("line 500002, column \"c\", value \"300\""));
}

TEST_F(InputTest, ReadsDirectoriesAndPassesOnTheConsumersError) {
  create_directories(directory / "day/.hidden");
  for (int index = 0; index < 40; ++index)
    write_input(format_text("id,size\n{},1\n", index), format_text("day/{:02}.csv", index));
  write_input("ignored", "_SUCCESS");
  write_input("ignored", "day/.hidden/file");
  EXPECT_EQ(read_paths({directory}, 8).size(), 40);
  EXPECT_EQ(read_paths({directory}).back(), "39|1|+");
  try {
    InputReader(options).read_blocks(4, [](Block&, size_t) { throw Error(ErrorCode::kUnavailable, "no worker"); });
    FAIL();
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kUnavailable);
    EXPECT_STREQ(error.what(), "no worker");
  }
}

}  // namespace
}  // namespace tercet
