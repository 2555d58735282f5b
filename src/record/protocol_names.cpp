#include "record/protocol_names.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>

#include "record/ascii.h"

namespace tercet {
namespace {

constexpr size_t kMaxNameSize = 32;

// Each number's IANA keyword, then the other names that nfdump, Argus, pmacct, goflow2 and /etc/protocols give it.
// clang-format off
constexpr auto kProtocolNames = std::to_array<std::pair<uint8_t, std::string_view>>({
    {0, "hopopt,ip"}, {1, "icmp"}, {2, "igmp"}, {3, "ggp"}, {4, "ipv4,ipnip,ipencap,ip-encap,ipip,ip-in-ip"},
    {5, "st,st2"}, {6, "tcp"}, {7, "cbt"}, {8, "egp"}, {9, "igp"}, {10, "bbn-rcc-mon,bbn,bbn-rcc"},
    {11, "nvp-ii,nvpii,nvp"}, {12, "pup"}, {13, "argus"}, {14, "emcon,encom"}, {15, "xnet"}, {16, "chaos"}, {17, "udp"},
    {18, "mux"}, {19, "dcn-meas,dcn"}, {20, "hmp"}, {21, "prm"}, {22, "xns-idp,xns"}, {23, "trunk-1,trnk1"},
    {24, "trunk-2,trnk2"}, {25, "leaf-1,leaf1"}, {26, "leaf-2,leaf2"}, {27, "rdp"}, {28, "irtp"}, {29, "iso-tp4,iso-4"},
    {30, "netblt,netbk"}, {31, "mfe-nsp,mfesp"}, {32, "merit-inp,meinp"}, {33, "dccp,sep"}, {34, "3pc"}, {35, "idpr"},
    {36, "xtp"}, {37, "ddp"}, {38, "idpr-cmtp"}, {39, "tp++"}, {40, "il"}, {41, "ipv6"}, {42, "sdrp"},
    {43, "ipv6-route,rte6"}, {44, "ipv6-frag,frag6"}, {45, "idrp"}, {46, "rsvp"}, {47, "gre"}, {48, "dsr,mhrp"},
    {49, "bna"}, {50, "esp,ipsec-esp"}, {51, "ah,ipsec-ah"}, {52, "i-nlsp,inlsp"}, {53, "swipe"}, {54, "narp"},
    {55, "min-ipv4,mobil,mobile"}, {56, "tlsp"}, {57, "skip"}, {58, "ipv6-icmp,icmp6,icmpv6"},
    {59, "ipv6-nonxt,nohe6,ipv6-no"}, {60, "ipv6-opts,opts6"}, {61, "host,any-host-internal-protocol"}, {62, "cftp"},
    {63, "net,any-local-network"}, {64, "sat-expak,satnt"}, {65, "kryptolan,klan"}, {66, "rvd"}, {67, "ippc"},
    {68, "fs,any-distributed-file-system"}, {69, "sat-mon,satm"},
    {70, "visa"}, {71, "ipcv"}, {72, "cpnx"}, {73, "cphb,rspf"}, {74, "wsn"}, {75, "pvp"}, {76, "br-sat-mon,bsatm"},
    {77, "sun-nd,sunnd"}, {78, "wb-mon,wbmon"}, {79, "wb-expak,wbexp"}, {80, "iso-ip,isoip"}, {81, "vmtp"},
    {82, "secure-vmtp,svmtp"}, {83, "vines"}, {84, "iptm,ttp"}, {85, "nsfnet-igp,nsigp"}, {86, "dgp"}, {87, "tcf"},
    {88, "eigrp"}, {89, "ospfigp,ospf"}, {90, "sprite-rpc,s-rpc"}, {91, "larp"}, {92, "mtp"}, {93, "ax.25"}, {94, "os"},
    {95, "micp"}, {96, "scc-sp,sccsp,aes-sp3-d"}, {97, "etherip,ethip"}, {98, "encap"},
    {99, "pri-enc,any-private-encryption-scheme"}, {100, "gmtp"},
    {101, "ifmp"}, {102, "pnni"}, {103, "pim"}, {104, "aris"}, {105, "scps"}, {106, "qnx"}, {107, "a/n"},
    {108, "ipcomp,ipcmp"}, {109, "snp"}, {110, "compaq-peer,cpqpp"}, {111, "ipx-in-ip,ipxip,ipx-n-ip"},
    {112, "vrrp,carp"}, {113, "pgm"}, {114, "0hop,zero,any-0-hop-protocol"}, {115, "l2tp"}, {116, "ddx"},
    {117, "iatp"}, {118, "stp"},
    {119, "srp"}, {120, "uti"}, {121, "smp"}, {122, "sm"}, {123, "ptp"}, {124, "isis over ipv4,isis4,isis"},
    {125, "fire"}, {126, "crtp"}, {127, "crudp"}, {128, "sscopmce,sccopmce"}, {129, "iplt"}, {130, "sps"},
    {131, "pipe"}, {132, "sctp"}, {133, "fc"}, {134, "rsvp-e2e-ignore"}, {135, "mobility header,mhead,mobility-header"},
    {136, "udplite,udp-l"}, {137, "mpls-in-ip,mpls"}, {138, "manet"}, {139, "hip"}, {140, "shim6"}, {141, "wesp"},
    {142, "rohc"}, {143, "ethernet"}, {144, "aggfrag"}, {145, "nsh"}, {146, "homa"}, {147, "bit-emu"}, {253, "ib"}});
// clang-format on

auto index_protocol_names() {
  boost::unordered_flat_map<std::string_view, uint8_t> numbers;
  for (const auto& [number, names] : kProtocolNames) {
    for (const auto name : std::views::split(names, ',')) numbers.emplace(std::string_view(name), number);
  }
  return numbers;
}

}  // namespace

std::optional<uint8_t> find_protocol_number(std::string_view name) {
  static const auto kNumbers = index_protocol_names();
  if (name.size() > kMaxNameSize) return std::nullopt;
  std::array<char, kMaxNameSize> lower_name{};
  std::ranges::transform(name, lower_name.begin(), convert_to_lower);
  const auto entry = kNumbers.find(std::string_view(lower_name.data(), name.size()));
  return entry == kNumbers.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace tercet
