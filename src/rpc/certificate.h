// Generates the P-256 certificates of a cluster. Only programs that call this link OpenSSL at load time.
#pragma once

#include <string>
#include <vector>

namespace tercet {

// A certificate and its unencrypted private key, valid for ten years.
struct CertifiedKey {
  std::string certificate_pem;
  std::string key_pem;
};

CertifiedKey generate_authority(const std::string& name);
// Issues a certificate for both server and client authentication. `hosts` are its IP addresses and DNS names.
// `name` becomes the organizational unit: etcd's gateway refuses a client certificate with a common name.
CertifiedKey issue_certificate(const CertifiedKey& authority, const std::string& name,
                               const std::vector<std::string>& hosts);
// Issues a certificate that Tercet's listeners accept from a client. etcd refuses it, and so does every client.
CertifiedKey issue_client_certificate(const CertifiedKey& authority, const std::string& name);

}  // namespace tercet
