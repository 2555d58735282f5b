#include "formats/input_fixture.h"

namespace tercet {
namespace {

TEST_F(InputTest, ReadsEdgeLists) {
  EXPECT_THAT(read_text("# Nodes: 3\r\n# FromNodeId\tToNodeId\r\n0\t1\r\n1 2\r\n"), ElementsAre("0|1|+", "1|2|+"));
  EXPECT_EQ(schema, find_builtin_schema("edge"));
  EXPECT_THAT(read_text("Oslo,+NO1 Bergen,+NO2 7\nBergen,+NO2 Oslo,+NO1 7\n"),
              ElementsAre("Oslo,+NO1|Bergen,+NO2|+", "Bergen,+NO2|Oslo,+NO1|+"));
  EXPECT_EQ(schema, make_schema("src_device:string(64) dst_device:string(64)"));
  EXPECT_THAT(read_text("StartDevice,StartPort,EndDevice,EndPort\nr1,e0,r2,e1\n"), ElementsAre("r1|r2|+"));
  EXPECT_THAT(read_text("r1# show lldp neighbors\nDevice ID  Local Intf\nlong.example\n    Eth1/1\nr2  Eth1/2\nTotal "
                        "entries displayed: 2\n"),
              ElementsAre("r1|long.example|+", "r1|r2|+"));
  EXPECT_THAT(read_error("r1 r2\nr2 r3\n"), HasSubstr("--header or --no-header"));
  EXPECT_THAT(read_error("1 2 1\n1 2 -1\n"), HasSubstr("--map sign=column3"));
  options.has_header = false;
  EXPECT_THAT(read_text("r1 r2\nr2 r3\n"), ElementsAre("r1|r2|+", "r2|r3|+"));
}

TEST_F(InputTest, ReadsPercentComments) {
  for (const char* content : {"% sym unweighted\n% 2 3 3\n1 2\n2 3\n", "%sym\n1\t2\n% note\n2\t3\n",
                              "%%MatrixMarket matrix coordinate pattern symmetric\n%\n9 9 2\n1 2\n2 3\n"}) {
    EXPECT_THAT(read_text(content), ElementsAre("1|2|+", "2|3|+")) << content;
  }
  EXPECT_THAT(read_text("%cpu,size\n1,2\n"), ElementsAre("1|2|+"));
  EXPECT_EQ(schema, make_schema("cpu:u64 size:u64"));
}

TEST_F(InputTest, EmptyAndPaddedDeviceNamesJoinNothing) {
  for (const char* content :
       {"src_device,dst_device\nr1, r2\nr2,\n\"r2 \",r3\u00a0\nr3,N/A\n", "source;target\nr1;r2 \nr2; \nr2;r3\nr3;-\n",
        R"([{"src_device":"r1","dst_device":" r2"},{"src_device":"r2"},{"src_device":"r2","dst_device":"r3"},
            {"src_device":"r3","dst_device":null}])"}) {
    EXPECT_THAT(read_text(content), ElementsAre("r1|r2|+", "r2|r3|+")) << content;
    EXPECT_THAT(report.skipped_row_counts, ElementsAre(Pair(HasSubstr("empty"), 2)));
  }
}

TEST_F(InputTest, BothEncodingsOfAnAccentNameOneDevice) {
  EXPECT_THAT(read_text("src_device,dst_device\nz\u00fcrich,zu\u0308rich\n"), ElementsAre("z\u00fcrich|z\u00fcrich|+"));
  EXPECT_THAT(read_error("src_device,dst_device\nr1,z\xfcrich\n"), HasSubstr("UTF-8"));
}

TEST_F(InputTest, FirstLinkIsNotTakenForAHeader) {
  for (const char* content :
       {"lab1,lab2\ncore1,edge1\n", "oslo;bergen\nparis;lyon\n", "node_a\tnode_b\nnode_c\tnode_d\n",
        "r1,r2,fiber\nr3,r4,copper\n", "lab1,lab2\n10.0.0.1,edge1\ncore1,edge1\ncore2,edge1\n"}) {
    EXPECT_THAT(read_error(content), HasSubstr("--no-header")) << content;
  }
  for (const std::string header : {"local,remote", "DeviceA,DeviceB", "a,b"})
    EXPECT_THAT(read_text(header + "\ncore1,edge1\n"), ElementsAre("core1|edge1|+")) << header;
}

TEST_F(InputTest, UpDownFieldNeedsADecision) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"state", "up", "down"},     {"Oper Status", "UP", " Down"}, {"event", "linkUp", "linkDown"},
      {"action", "add", "remove"}, {"is_up", "true", "false"},     {"status", "1", "0"},
      {"what", "+", "-"}};
  for (const auto& [name, up, down] : cases) {
    const auto content = format_text("src_device,dst_device,{0}\nr1,r2,{1}\nr2,r3,{1}\nr1,r2,{2}\n", name, up, down);
    options = {};
    EXPECT_THAT(read_error(content), HasSubstr(format_text("line 4, column \"{}\"", name)));
    options = {.field_names = {{"sign", name}}};
    EXPECT_THAT(read_text(content), ElementsAre("r1|r2|+", "r2|r3|+", "r1|r2|-")) << name;
    options = {.constants = {{"sign", "1"}}};
    EXPECT_THAT(read_text(content), ElementsAre("r1|r2|" + up + "|+", "r2|r3|" + up + "|+", "r1|r2|" + down + "|+"))
        << name;
  }
  options = {};
  EXPECT_THAT(read_error("src_device,dst_device,event\n1,2,LOS\n"), HasSubstr("column \"event\""));
  EXPECT_THAT(read_text("src_device,dst_device,state,type,autoneg\n1,2,up,fiber,off\n"),
              ElementsAre("1|2|up|fiber|off|+"));
}

}  // namespace
}  // namespace tercet
