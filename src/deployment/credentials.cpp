#include "deployment/credentials.h"

#include "base/error.h"
#include "base/hash.h"
#include "client/cluster_layout.h"
#include "rpc/certificate.h"

namespace tercet {
namespace {

void write_certified_key(const CertifiedKey& identity, const Path& certificate_path, const Path& key_path) {
  write_file_durably(key_path, view_bytes(identity.key_pem));
  write_file_durably(certificate_path, view_bytes(identity.certificate_pem));
}

}  // namespace

void create_missing_credentials(const Path& directory, const std::vector<std::string>& hosts) {
  if (std::filesystem::exists(directory / kCertificateFileName)) return;
  create_private_directory(directory);
  const std::string token = generate_random_id() + generate_random_id() + generate_random_id() + '\n';
  write_file_durably(directory / kTokenFileName, view_bytes(token));
  const CertifiedKey authority = generate_authority("tercet-" + generate_random_id());
  write_certified_key(authority, directory / kAuthorityFileName, directory / kAuthorityKeyFileName);
  write_certified_key(issue_certificate(authority, "client", hosts), directory / kCertificateFileName,
                      directory / kKeyFileName);
}

void update_host_credentials(const Path& authority_directory, const Path& host_directory, const std::string& host) {
  const std::string authority_pem = read_file(authority_directory / kAuthorityFileName);
  const Path authority_path = host_directory / kAuthorityFileName;
  if (std::filesystem::exists(authority_path) && read_file(authority_path) == authority_pem) return;
  check_private_file(authority_directory / kTokenFileName);
  check_private_file(authority_directory / kAuthorityKeyFileName);
  create_private_directory(host_directory);
  write_file_durably(host_directory / kTokenFileName, view_bytes(read_file(authority_directory / kTokenFileName)));
  const CertifiedKey authority{authority_pem, read_file(authority_directory / kAuthorityKeyFileName)};
  write_certified_key(issue_certificate(authority, "host", {host}), host_directory / kCertificateFileName,
                      host_directory / kKeyFileName);
  write_file_durably(authority_path, view_bytes(authority_pem));  // Last, because it marks the directory as complete.
}

void write_client_certificate(const Path& authority_directory, const Path& client_directory) {
  const Path key_path = authority_directory / kAuthorityKeyFileName;
  check_input(std::filesystem::exists(key_path),
              "with TLS, this command needs the administrator's cluster directory, which has {}",
              kAuthorityKeyFileName);
  const CertifiedKey authority{read_file(authority_directory / kAuthorityFileName), read_file(key_path)};
  write_certified_key(issue_client_certificate(authority, "role"), client_directory / kCertificateFileName,
                      client_directory / kKeyFileName);
  write_file_durably(client_directory / kAuthorityFileName, view_bytes(authority.certificate_pem));
}

}  // namespace tercet
