#include <unordered_map>

#include "formats/input_fixture.h"

namespace tercet {
namespace {

const std::string kVpcRow = "2 1 3 10.0.0.1 10.0.0.2 80 443 6 6 900 1706976300 1706976302 ACCEPT OK";
const std::string kPythonHeader =
    "src_ip,dst_ip,src_port,dst_port,protocol,timestamp,flow_duration,flow_pkts_s,tot_fwd_pkts,tot_bwd_pkts,"
    "totlen_fwd_pkts,totlen_bwd_pkts\n";
// The fields of these headers are in the same order.
const std::string kNfdumpHeader = "firstSeen,srcAddr,dstAddr,bytes,proto,srcPort,dstPort";
const std::string kGoflowHeader = "time_received_ns,src_addr,dst_addr,bytes,proto,src_port,dst_port";
const std::string kArgusHeader = "StartTime,SrcAddr,DstAddr,TotBytes,Proto,Sport,Dport";
const std::string kZeekHeader = "ts,id.orig_h,id.resp_h,orig_ip_bytes,proto,id.orig_p,id.resp_p";
const std::string kPmacctHeader = "TIMESTAMP_START,SRC_IP,DST_IP,BYTES,PROTOCOL,SRC_PORT,PACKETS";

// Returns a file with one flow of 40 bytes. `values` are its fields from the protocol on.
std::string make_flow_file(std::string_view header, std::string_view values) {
  return format_text("{}\n2024-02-03 16:05,10.0.0.1,10.0.0.2,40,{}\n", header, values);
}

// One flow as each collector writes it.
TEST_F(InputTest, CollectorFormatsGiveTheSameFlow) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      // Content, and the flags to the exporter.
      {"ts,te,td,sa,da,sp,dp,pr,flg,ipkt,ibyt,ra\n2024-02-03 16:05:00,2024-02-03 16:05:02,  "
       "2.000,10.0.0.1,10.0.0.2,80,443,TCP,...A..S.,6,900,0.0.1.1\n"
       "Summary\nflows,bytes,packets,avg_bps,avg_pps,avg_bpp\n1,900,6,0,0,0\n",
       "18|6|900|257"},
      {"firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes\n2024-02-03 "
       "16:05:00.000,2.000,6,10.0.0.1,80,10.0.0.2,443,6,900\n",
       "0|6|900|0"},
      {R"([{"first":"2024-02-03T16:05:00.000","last":"2024-02-03T16:05:02.000","src4_addr":"10.0.0.1","dst4_addr":"10.0.0.2","src_port":80,
         "dst_port":443,"proto":6,"tcp_flags":"...A..S.","in_packets":6,"in_bytes":900,"export_sysid":3}])",
       "18|6|900|3"},
      {"   sIP|   dIP|sPort|dPort|pro|packets|bytes|flags|sTime|duration|sen|\n 10.0.0.1| 10.0.0.2| 80|443| 6|6|900| S "
       " A |2024/02/03T16:05:00.000|2.000| 3|\n",
       "18|6|900|3"},
      {"#separator "
       "\\x09\n#fields\tts\tid.orig_h\tid.orig_p\tid.resp_h\tid.resp_p\tproto\tduration\torig_pkts\torig_ip_"
       "bytes\tresp_pkts\tresp_ip_bytes\n#types\ttime\n"
       "1706976300.000999\t10.0.0.1\t80\t10.0.0.2\t443\ttcp\t2.0004\t2\t100\t4\t800\n#close\t2024\n",
       "0|6|900|0"},
      {"2 1 3 10.0.0.1 10.0.0.2 80 443 6 6 900 1706976300 1706976302 ACCEPT OK\n", "0|6|900|3"},
      {R"({"time_flow_start_ns":1706976300000999999,"time_flow_end_ns":1706976302000000000,"src_addr":"10.0.0.1","dst_addr":"10.0.0.2",)"
       R"("src_port":80,"dst_port":443,"proto":"TCP","bytes":150,"sampling_rate":6})",
       "0|6|900|0"},
      {R"({"TimeFlowStart":0,"TimeReceived":1706976300,"TimeFlowEnd":1706976302,"SrcAddr":"10.0.0.1","DstAddr":"10.0.0.2","SrcPort":80,)"
       R"("DstPort":443,"Proto":6,"Packets":6,"Bytes":900,"SamplingRate":0,"SamplerAddress":"AAABAQ=="})",
       "0|6|900|257"},
      {"SRC_IP,DST_IP,SRC_PORT,DST_PORT,TCP_FLAGS,PROTOCOL,SAMPLING_RATE,TIMESTAMP_START,TIMESTAMP_END,PACKETS,BYTES\n"
       "10.0.0.1,10.0.0.2,80,443,18,tcp,3,2024-02-03 16:05:00.000000,2024-02-03 16:05:02.000000,2,300\n",
       "18|6|900|0"},
      {"StartTime,Dur,Proto,SrcAddr,Sport,Dir,DstAddr,Dport,State,SrcPkts,DstPkts,SrcBytes,DstBytes\n"
       "2024/02/03 16:05:00.000100,2.000000,tcp,10.0.0.1,80, ->,10.0.0.2,0x01bb,S_SA,2,4,100,800\n",
       "18|6|900|0"},
      {"Src IP,Src Port,Dst IP,Dst Port,Protocol,Timestamp,Flow Duration,Tot Fwd Pkts,Tot Bwd Pkts,TotLen Fwd "
       "Pkts,TotLen Bwd Pkts,Flow Byts/s\n"
       "10.0.0.1,80,10.0.0.2,443,6,03/02/2024 04:05:00 PM,2000400,2,4,100.0,800.0,Infinity\n",
       "0|6|900|0"},
      {kPythonHeader + "10.0.0.1,10.0.0.2,80,443,6,2024-02-03 16:05:00,2.0,3.0,2,4,100,800\n", "0|6|900|0"},
      {kPythonHeader + "10.0.0.1,10.0.0.2,80,443,6,2024-02-03 16:05:00,2000000.0,3.0,2,4,100,800\n", "0|6|900|0"},
      {"ts,td,sa,da,sp,dp,pr,ipkt,ibyt,opkt,obyt\n2024-02-03 16:05:00,2.000,10.0.0.1,10.0.0.2,80,443,TCP,2,100,4,800\n"
       "Summary,,,,,,,,,,\nflows,bytes,packets,avg_bps,avg_pps,avg_bpp,,,,,\n2,900,6,0,0,0,,,,,\n",
       "0|6|900|0"},
      {"2024-02-03 16:05:00.000,2.000,6,10.0.0.1,80,10.0.0.2,443,6,900,1\n", "0|6|900|0"},
      {R"({"first":"2024-02-03T16:05:00","last":"2024-02-03T16:05:02","src4_addr":"10.0.0.1","dst4_addr":"10.0.0.2",)"
       R"("src_port":80,"dst_port":443,"proto":6,"in_packets":2,"in_bytes":100,"out_packets":4,"out_bytes":800})",
       "0|6|900|0"},
      {R"({"Type":"NETFLOW_V5","TimeFlowStart":1,"TimeFlowStartMs":1706976300000,"TimeFlowEndMs":1706976302000,"Proto":6,)"
       R"("SrcAddr":"10.0.0.1","DstAddr":"10.0.0.2","SrcPort":80,"DstPort":443,"Packets":2,"Bytes":300,)"
       R"("SamplingRate":16387})",
       "0|6|900|0"},
      {"srcaddr dstaddr pkt-srcaddr pkt-dstaddr srcport dstport protocol packets bytes start end\n"
       "10.9.9.9 10.0.0.2 10.0.0.1 - 80 443 6 6 900 1706976300 1706976302\n",
       "0|6|900|0"},
      {"2024-02-03T16:05:00.000Z " + kVpcRow + "\n", "0|6|900|3"},
      {"@timestamp,@message\n2024-02-03 16:05:00.000,\"" + kVpcRow + "\"\n", "0|6|900|3"},
      {R"({"events": [{"timestamp": 1, "message": ")" + kVpcRow + R"("}], "searchedLogStreams": []})", "0|6|900|3"},
      {R"({"logEvents":[{"message":"CWL CONTROL MESSAGE: test"}]}{"logEvents":[{"message":")" + kVpcRow + "\"}]}",
       "0|6|900|3"},
      {"6 TransitGateway 1 tgw-1 3 - - - - - - - - - - - 10.0.0.1 10.0.0.2 80 443 6 6 900 1706976300 1706976302 OK "
       "IPv4 0 0 0 0 18 - ingress - -\n",
       "18|6|900|3"},
      {R"({"ip_src":"10.0.0.1","ip_dst":"10.0.0.2","port_src":80,"port_dst":443,"tcp_flags":["SYN", "ACK"],)"
       R"("ip_proto":"tcp","timestamp_start":"1706976300.000000","timestamp_end":"1706976302.000000",)"
       R"("sampling_rate":3,"packets":2,"bytes":300})",
       "18|6|900|0"},
      {R"({"timestamp":0,"flow_id":1,"event_type":"flow","src_ip":"10.0.0.1","src_port":80,"dest_ip":"10.0.0.2",)"
       R"("dest_port":443,"proto":"TCP","flow":{"pkts_toserver":2,"pkts_toclient":4,"bytes_toserver":100,)"
       R"("bytes_toclient":800,"start":"2024-02-03T17:05:00.000100+0100","end":"2024-02-03T17:05:02.000100+0100"},)"
       R"("tcp":{"tcp_flags":"12"}})",
       "18|6|900|0"},
      {R"({"event_type":"netflow","src_ip":"10.0.0.1","src_port":80,"dest_ip":"10.0.0.2","dest_port":443,"proto":"TCP",)"
       R"("netflow":{"pkts":6,"bytes":900,"start":"2024-02-03T16:05:00+0000","end":"2024-02-03T16:05:02+0000"}})",
       "0|6|900|0"},
      {R"([{"jsonPayload":{"connection":{"src_ip":"10.0.0.1","src_port":80,"dest_ip":"10.0.0.2","dest_port":443,)"
       R"("protocol":6},"bytes_sent":"900","packets_sent":"6","start_time":"2024-02-03T16:05:00.000417203Z",)"
       R"("end_time":"2024-02-03T16:05:02.000417203Z"}}])",
       "0|6|900|0"}};
  for (const auto& [content, suffix] : cases) {
    EXPECT_THAT(read_text(content),
                ElementsAre("2024-02-03T16:05:00.000Z|2000|10.0.0.1|10.0.0.2|80|443|6|" + suffix + "|+"))
        << content;
    EXPECT_THAT(report.skipped_row_counts, IsEmpty());
  }
  options.applies_sampling_rate = false;
  EXPECT_THAT(read_text(cases[6].first), ElementsAre(HasSubstr("|0|1|150|0|+")));
}

TEST_F(InputTest, IcmpTypeAndCodeBecomeTheDestinationPort) {
  for (
      const char* content :
      {"firstSeen,proto,srcAddr,dstAddr,dstPort,bytes\n2024-02-03 16:05,1,10.0.0.1,10.0.0.2,3.13,1\n",
       R"({"first":"2024-02-03T16:05","proto":1,"src4_addr":"10.0.0.1","dst4_addr":"10.0.0.2","icmp_type":3,"icmp_code":13,"in_bytes":1})"}) {
    EXPECT_THAT(read_text(content), ElementsAre(HasSubstr("|0|781|1|")));
  }
}

TEST_F(InputTest, CountsRowsWithoutAFlowAndChecksTheTrailer) {
  EXPECT_THAT(read_text("2 1 e - - - - - - - 1 2 - NODATA\n2 1 e - - - - - - - 1 2 - SKIPDATA\n"), IsEmpty());
  EXPECT_THAT(report.skipped_row_counts, ElementsAre(Pair("NODATA", 1), Pair("SKIPDATA", 1)));
  EXPECT_THAT(read_text("StartTime,Proto,SrcAddr,DstAddr,TotBytes\n2024/02/03 "
                        "16:05,arp,10.0.0.1,10.0.0.2,1\n2024/02/03 16:05,udp,10.0.0.1,,1\n"),
              IsEmpty());
  EXPECT_THAT(report.skipped_row_counts, ElementsAre(Pair("empty DstAddr", 1), Pair("not IP (arp)", 1)));
  EXPECT_THAT(read_text("firstSeen,srcAddr,dstAddr,bytes\nNo matching flows\n"), IsEmpty());
  const std::string rows = "ts,te,td,sa,da,ipkt,ibyt\n2024-02-03 16:05,,0,10.0.0.1,10.0.0.2,1,";
  EXPECT_THAT(read_error(rows + "40\nSummary\nflows,bytes,packets,avg_bps,avg_pps,avg_bpp\n2,80,2,0,0,0\n"),
              HasSubstr("states 2 flows"));
  EXPECT_THAT(read_error(rows + "4.5 M\n"), HasSubstr("nfdump -N"));
  EXPECT_THAT(read_error(rows + "40\n"), HasSubstr("no Summary trailer"));
  options.allows_truncation = true;
  EXPECT_EQ(read_text(rows + "40\n").size(), 1);
  EXPECT_THAT(report.notes, testing::Contains(HasSubstr("no Summary trailer")));
}

TEST_F(InputTest, ProtocolNamesFollowTheCollector) {
  options.schema = make_schema("protocol:u8 bytes:u64");
  const std::vector<std::tuple<std::string, std::string, int>> cases = {
      {kNfdumpHeader, "IPIP", 4},     {kNfdumpHeader, "OS", 94},
      {kNfdumpHeader, "3PC", 34},     {kNfdumpHeader, "0hop", 114},
      {kNfdumpHeader, "Frag6", 44},   {kNfdumpHeader, "IPcmp", 108},
      {kGoflowHeader, "OSPFIGP", 89}, {kGoflowHeader, "HOPOPT", 0},
      {kGoflowHeader, "IPIP", 94},    {kGoflowHeader, "ISIS over IPv4", 124},
      {kPmacctHeader, "ipencap", 4},  {kPmacctHeader, "ipip", 94},
      {kPmacctHeader, "isis", 124},   {kArgusHeader, "ipnip", 4},
      {kArgusHeader, "ipip", 94},     {kArgusHeader, "rtp", 17}};
  for (const auto& [header, name, number] : cases)
    EXPECT_THAT(read_text(make_flow_file(header, name + ",0,0")), ElementsAre(format_text("{}|40|+", number))) << name;
  for (const std::string name : {"", "unas"}) {
    EXPECT_THAT(read_text(make_flow_file(kArgusHeader, name + ",0,0")), ElementsAre("0|40|+"));
    EXPECT_THAT(report.notes, Contains(HasSubstr("do not identify their protocol")));
  }
  for (const std::string name : {"TPC", "256"})
    EXPECT_THAT(read_error(make_flow_file(kGoflowHeader, name + ",0,0")), HasSubstr("column \"proto\""));
}

TEST_F(InputTest, PortsOfIcmpAndIpsecAgreeAcrossCollectors) {
  options.schema = make_schema("src_port:u16 dst_port:u16");
  const std::vector<std::array<std::string, 3>> cases = {
      {kZeekHeader, "icmp,3,13", "0|781|+"},
      {kZeekHeader, "icmp,0,8", "0|0|+"},
      {kZeekHeader, "58,135,136", "0|34560|+"},
      {kArgusHeader, "icmp,0x0d03,0x0000", "0|781|+"},
      {kArgusHeader, "icmp,0x0008,0x3412", "0|2048|+"},
      {kArgusHeader, "ipv6-icmp,1,4", "0|260|+"},
      {kArgusHeader, "esp,,0x20200000", "0|0|+"},
      {kGoflowHeader + ",icmp_type,icmp_code", "ICMP,0,0,3,13", "0|781|+"}};
  for (const auto& [header, values, expected] : cases)
    EXPECT_THAT(read_text(make_flow_file(header, values)), ElementsAre(expected)) << values;
}

TEST_F(InputTest, DurationKeepsTheCollectorsUnit) {
  options.schema = make_schema("duration_ms:u32");
  const std::string header = kNfdumpHeader + ",duration,elapsed";
  EXPECT_THAT(read_text(make_flow_file(header, "6,1,2,18446742306023152.000,0")), ElementsAre("0|+"));
  EXPECT_THAT(read_error(make_flow_file(header, "6,1,2,5000000.000,0")), HasSubstr("lasts longer"));
  options.field_names = {{"duration_ms", "duration"}};
  EXPECT_THAT(read_text(make_flow_file(header, "6,1,2,1.500,70")), ElementsAre("1500|+"));
  options.field_names = {{"duration_ms", "elapsed"}};
  EXPECT_THAT(read_text(make_flow_file(header, "6,1,2,1.500,70")), ElementsAre("70|+"));
}

TEST_F(InputTest, CustomSchemaKeepsTheConversions) {
  const std::string content =
      R"({"type":"SFLOW_5","time_flow_start_ns":1706976300000999999,"src_addr":"10.0.0.1","proto":"TCP",)"
      R"("bytes":3,"sampling_rate":20000,"out_if":7})";
  options.schema =
      make_schema("src_addr:ipv4 bytes:i32 octets:u64 proto:u8 in_if:u32 out_if:u32 type:string(8) time:timestamp");
  options.field_names = {{"octets", "bytes"}, {"time", "time_flow_start_ns"}};
  EXPECT_THAT(read_text(content), ElementsAre("10.0.0.1|60000|60000|6|0|7|SFLOW_5|2024-02-03T16:05:00.000Z|+"));
  options = {.schema = make_schema("bytes:u8")};
  EXPECT_THAT(read_error(content), HasSubstr("column \"bytes\""));
  options = {.schema = make_schema("bytes:u64 typo:u8")};
  EXPECT_THAT(read_error(content), HasSubstr("no field typo"));
}

// The header also has the signature of Argus.
TEST_F(InputTest, FieldsWithAColumnsOwnNameAreReadAsWritten) {
  options.schema = make_schema("src_port:u16 dst_port:u16 protocol:u8 duration_ms:u32 src_bytes:u64");
  EXPECT_THAT(read_text(make_flow_file("start_time,src_addr,dst_addr,src_bytes,protocol,src_port,dst_port,duration_ms",
                                       "1,3,13,250")),
              ElementsAre("3|13|1|250|40|+"));
}

TEST_F(InputTest, KeepAddsColumnsForEveryCollector) {
  options.kept_fields = {"src_as", "dst_as", "in_if", "out_if"};
  for (const std::string& header :
       {kNfdumpHeader + ",srcAS,dstAS,input,output", kGoflowHeader + ",src_as,dst_as,in_if,out_if",
        kPmacctHeader + ",SRC_AS,DST_AS,IN_IFACE,OUT_IFACE"}) {
    EXPECT_THAT(read_text(make_flow_file(header + ",vlan", "tcp,1,2,64500,4200000000,3,4,9")),
                ElementsAre(testing::EndsWith("|40|0|64500|4200000000|3|4|+")))
        << header;
    EXPECT_THAT(report.notes, Contains("fields not stored: vlan"));
  }
  options.kept_fields = {"action", "src_as"};
  EXPECT_THAT(read_text(kVpcRow + "\n"), ElementsAre(testing::EndsWith("|900|3|ACCEPT|0|+")));
  EXPECT_THAT(report.notes, Contains(HasSubstr("src_as; stored as 0")));
  options.kept_fields = {"typo"};
  EXPECT_THAT(read_error(kVpcRow + "\n"), HasSubstr("--keep typo"));
}

TEST_F(InputTest, NoCutWithinARowIsStored) {
  const std::string json = R"({"time_received_ns":1706976300000000000,"src_addr":"::1","dst_addr":"::2","bytes":1400})";
  for (const auto& [start, row] : std::vector<std::pair<std::string, std::string>>{
           {make_flow_file(kPmacctHeader, "tcp,1,2"), "2024-02-03 16:05,10.0.0.1,10.0.0.2,40,tcp,1,116400"},
           {kVpcRow + "\n", kVpcRow},
           {json + "\n", json}}) {
    for (size_t size = 1; size <= row.size(); ++size) {
      const std::string content = start + row.substr(0, size);
      options.allows_truncation = false;
      ASSERT_THAT(read_error(content), HasSubstr("--allow-truncated")) << content;
      options.allows_truncation = true;
      ASSERT_EQ(read_text(content).size(), content.ends_with('}') ? 2 : 1) << content;
    }
  }
}

TEST_F(InputTest, EmptyIntervalsHaveNoRecords) {
  for (const char* content : {"[\nNo matching flows\n]\n", "No matching flows\n", R"({"records": []})",
                              R"({"events": [], "searchedLogStreams": []})",
                              R"({"records": [{"category": "FlowLogFlowEvent", "flowRecords": {"flows": []}}]})",
                              "{\"event_type\": \"purge_init\"}\n{\"event_type\": \"purge_close\"}\n"}) {
    EXPECT_THAT(read_text(content), IsEmpty()) << content;
    EXPECT_EQ(schema, find_builtin_schema("flow"));
  }
  EXPECT_EQ(read_text("--START (7)--\n" + make_flow_file(kPmacctHeader, "tcp,1,2") + "--END (7)--\n").size(), 1);
}

TEST_F(InputTest, SuricataFlowsMayFollowManyOtherEvents) {
  const std::string start = R"({"timestamp":0,"flow_id":1,"src_ip":"::1","dest_ip":"::2","proto":"UDP","event_type":)";
  const std::string end = R"(,"flow":{"start":"2024-02-03T16:05:00+0000","bytes_toserver":70,"bytes_toclient":5}})"
                          "\n";
  std::string content;
  for (int row = 0; row < 5000; ++row) content += start + "\"dns\"}\n";
  EXPECT_THAT(read_text(content + start + "\"alert\"" + end + start + "\"flow\"" + end),
              ElementsAre(HasSubstr("|75|")));
  EXPECT_THAT(report.skipped_row_counts, ElementsAre(Pair("not a flow (alert)", 1), Pair("not a flow (dns)", 5000)));
}

TEST_F(InputTest, ReadsAzureDocumentsOfAnySize) {
  const std::string expected = "2024-02-03T16:05:00.000Z|0|10.0.0.1|10.0.0.2|80|443|6|0|6|900|3|+";
  std::string content = R"({"records":[{"flowRecords":{"flows":[{"flowGroups":[{"flowTuples":[)";
  for (int row = 0; row < 80'000; ++row) content += R"("1706976300000,10.0.0.1,10.0.0.2,80,443,6,O,E,NX,2,100,4,800",)";
  content += R"("1706976300000,10.0.0.1,10.0.0.2,80,443,6,O,B,NX,0,0,0,0"]}]}]},"macAddress":"3"}]})";
  EXPECT_TRUE(read_text(content, 2) == Records(80'000, expected));
  EXPECT_THAT(report.skipped_row_counts, ElementsAre(Pair("B", 1)));

  const auto make_nsg_log = [](const std::string& tuples) {
    return R"({"records":[{"properties":{"flows":[{"flows":[{"mac":"3","flowTuples":[)" + tuples + "]}]}]}}]}";
  };
  const std::string tuple = "\"1706976300,10.0.0.1,10.0.0.2,80,443,T,I,";
  content = make_nsg_log(tuple + "D,B,,,,\"," + tuple + "A,C,2,100,4,800\"");
  EXPECT_THAT(read_text(content), ElementsAre(expected));
  EXPECT_THAT(read_error(content.substr(0, content.size() - 1)), HasSubstr("truncated"));
  EXPECT_THAT(read_error(make_nsg_log(tuple + "A\"")), HasSubstr("--set bytes="));
}

TEST_F(InputTest, FileWithoutACompleteFlowIsRefused) {
  EXPECT_THAT(read_error(R"({"peer_ip_src":"::3","ip_src":"::1","ip_dst":"::2","packets":1,"bytes":40})"),
              HasSubstr("the field timestamp_start has no value"));
}

TEST_F(InputTest, UnitOfAUnixTimeFollowsFromItsMagnitude) {
  options.schema = make_schema("start_time:timestamp");
  const auto make_file = [](std::string_view time) {
    return format_text("{}\n{},::1,::2,40,6,1,2\n", kZeekHeader, time);
  };
  for (const char* time : {"1706976300.25", "1706976300250", "1706976300250000", "1706976300250000999"})
    EXPECT_THAT(read_text(make_file(time)), ElementsAre("2024-02-03T16:05:00.250Z|+")) << time;
  for (const char* time : {"45325.67", "20240203", "20240203160500"})
    EXPECT_THAT(read_error(make_file(time)), HasSubstr("not a Unix time")) << time;
}

TEST_F(InputTest, DatasetZoneDoesNotShiftUtcTimes) {
  options = {.schema = make_schema("start_time:timestamp"), .dataset_timezone = "Europe/Paris"};
  EXPECT_THAT(read_text(make_flow_file(kNfdumpHeader, "6,1,2")), ElementsAre("2024-02-03T15:05:00.000Z|+"));
  EXPECT_THAT(read_text(make_flow_file("sTime,sIP,dIP,bytes,pro", "6")), ElementsAre("2024-02-03T16:05:00.000Z|+"));
}

TEST_F(InputTest, TwoExportersWithOneHashAreRefused) {
  std::unordered_map<uint32_t, std::string> names;
  std::string content;
  while (content.empty()) {
    const std::string name = format_text("eni-{}", names.size());
    const auto [entry, is_new] = names.emplace(hash_bytes(view_bytes(name)), name);
    if (!is_new) content = format_text("2 1 {0}{2}\n2 1 {1}{2}\n", entry->second, name, kVpcRow.substr(5));
  }
  EXPECT_THAT(read_error(content), HasSubstr("both have exporter_id")) << content;
  options = {.constants = {{"exporter_id", "0"}}, .kept_fields = {"interface-id"}};
  EXPECT_EQ(read_text(content).size(), 2);
}

}  // namespace
}  // namespace tercet
