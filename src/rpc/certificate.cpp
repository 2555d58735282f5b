#include "rpc/certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>

#include "base/error.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr size_t kMaxNameBytes = 64;
constexpr long kDaySeconds = 86400;
constexpr long kValiditySeconds = 3650 * kDaySeconds;

void check_openssl(bool is_successful) {
  if (is_successful) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw_error(ErrorCode::kInvalidInput, "cannot generate a certificate: {}", reason != nullptr ? reason : "no reason");
}

template <class T, class Result>
std::unique_ptr<T, Result (*)(T*)> adopt_object(T* object, Result (*free_object)(T*)) {
  check_openssl(object != nullptr);
  return {object, free_object};
}

auto open_text(const std::string& text) {
  return adopt_object(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
}

std::string encode_pem(const auto& write_object) {
  const auto output = adopt_object(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl(write_object(output.get()) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(output.get(), &data);
  return {data, static_cast<size_t>(size)};
}

std::string format_alternative_name(const std::string& host) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view(".:-_").contains(static_cast<char>(character));
  };
  check_input(!host.empty() && std::ranges::all_of(host, is_allowed), "host {:?} is not an IP address or a DNS name",
              host);
  ASN1_OCTET_STRING* address = a2i_IPADDRESS(host.c_str());
  const bool is_address = address != nullptr;
  ASN1_OCTET_STRING_free(address);
  return format_text("{}:{}", is_address ? "IP" : "DNS", host);
}

using Extensions = std::vector<std::pair<int, std::string>>;

// Without an `issuer`, the certificate is self-signed.
CertifiedKey create_certificate(const std::string& name, const Extensions& extensions, X509* issuer,
                                EVP_PKEY* issuer_key) {
  const auto key = adopt_object(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const auto owner = adopt_object(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_NAME* subject = X509_get_subject_name(certificate);
  const auto add_subject_field = [&](const char* field, std::string_view value) {
    check_openssl(X509_NAME_add_entry_by_txt(subject, field, MBSTRING_UTF8, view_bytes(value).data(),
                                             static_cast<int>(value.size()), -1, 0) == 1);
  };
  add_subject_field("O", issuer == nullptr ? "Tercet authority" : "Tercet");
  add_subject_field("OU", std::string_view(name).substr(0, kMaxNameBytes));
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  // The validity starts a day early to tolerate clock skew.
  check_openssl(X509_set_version(certificate, X509_VERSION_3) == 1 &&
                ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_random_bits() | 1) == 1 &&
                X509_gmtime_adj(X509_getm_notBefore(certificate), -kDaySeconds) != nullptr &&
                X509_gmtime_adj(X509_getm_notAfter(certificate), kValiditySeconds) != nullptr &&
                X509_set_pubkey(certificate, key.get()) == 1 &&
                X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const auto extension =
        adopt_object(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
    check_openssl(X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  check_openssl(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
  return {encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }),
          encode_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

CertifiedKey issue_leaf_certificate(const CertifiedKey& authority, const std::string& name, Extensions extensions) {
  extensions.insert(extensions.begin(), {{NID_basic_constraints, "critical,CA:FALSE"},
                                         {NID_key_usage, "critical,digitalSignature"},
                                         {NID_subject_key_identifier, "hash"},
                                         {NID_authority_key_identifier, "keyid"}});
  const auto issuer =
      adopt_object(PEM_read_bio_X509(open_text(authority.certificate_pem).get(), nullptr, nullptr, nullptr), X509_free);
  const auto issuer_key = adopt_object(
      PEM_read_bio_PrivateKey(open_text(authority.key_pem).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  return create_certificate(name, extensions, issuer.get(), issuer_key.get());
}

}  // namespace

CertifiedKey generate_authority(const std::string& name) {
  const Extensions extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                 {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                 {NID_subject_key_identifier, "hash"}};
  return create_certificate(name, extensions, nullptr, nullptr);
}

CertifiedKey issue_certificate(const CertifiedKey& authority, const std::string& name,
                               const std::vector<std::string>& hosts) {
  Extensions extensions = {{NID_ext_key_usage, "serverAuth,clientAuth"}};
  std::string alternative_names;
  for (const std::string& host : hosts) alternative_names += "," + format_alternative_name(host);
  if (!hosts.empty()) extensions.emplace_back(NID_subject_alt_name, alternative_names.substr(1));
  return issue_leaf_certificate(authority, name, std::move(extensions));
}

// A verifier must refuse a critical extension that it does not implement (RFC 5280, section 4.2). OpenSSL implements
// this one, and Go, in which etcd is written, does not.
CertifiedKey issue_client_certificate(const CertifiedKey& authority, const std::string& name) {
  return issue_leaf_certificate(authority, name,
                                {{NID_ext_key_usage, "clientAuth"}, {NID_netscape_cert_type, "critical,client"}});
}

}  // namespace tercet
