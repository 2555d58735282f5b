#pragma once

#include "base/config.h"

namespace tercet {

// Unless `directory` has a certificate, creates there a token, a certificate authority and a certificate for `hosts`,
// which are IP addresses or host names.
void create_missing_credentials(const Path& directory, const std::vector<std::string>& hosts);

// Gives `host_directory` the token and a certificate of the authority in `authority_directory`, unless it has them.
void update_host_credentials(const Path& authority_directory, const Path& host_directory, const std::string& host);

// Gives `client_directory` a certificate that only a client of Tercet's own listeners can use.
void write_client_certificate(const Path& authority_directory, const Path& client_directory);

}  // namespace tercet
