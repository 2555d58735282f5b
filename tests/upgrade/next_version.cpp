// Turns the programs into the next release. Once finalized, it writes its feature version into every commit record,
// etcd value, member list, index page and RPC message, and this release reads none of those.
#include "base/program_version.h"

namespace tercet {

constinit const ProgramVersion kProgramVersion{.release = TERCET_VERSION "+next",
                                               .feature_version = kNewestFeatureVersion + 1,
                                               .protocol_version = kProtocolVersion + 1};

}  // namespace tercet
