#pragma once

namespace tercet {

// Opens /dev/null for each of stdin, stdout and stderr that is closed, since a file or socket would otherwise get its
// descriptor and receive its output. Reading such a stdin still fails. Call it before anything is opened.
void reserve_standard_descriptors();

}  // namespace tercet
