#include "base/program_version.h"

namespace tercet {

constinit const ProgramVersion kProgramVersion{.release = TERCET_VERSION};

}  // namespace tercet
