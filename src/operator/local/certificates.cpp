#include "operator/local/certificates.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <vector>

#include "common/pool/private_file.hpp"

namespace tp::local {
namespace {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;
using Extensions = std::vector<std::pair<int, const char*>>;

struct Identity {
  Owned<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  Owned<X509> certificate{X509_new(), X509_free};
};

// Signed by `issuer`, which may be the subject itself.
bool certify(const Identity& subject, const std::string& name, const Identity& issuer, long serial,
             const Extensions& extensions) {
  constexpr int kValidDays = 36500;
  X509* certificate = subject.certificate.get();
  if (!subject.key || certificate == nullptr) return false;
  bool made =
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set(X509_get_serialNumber(certificate), serial) == 1 &&
      ASN1_TIME_set(X509_getm_notBefore(certificate), 0) != nullptr &&  // Clocks may be set back.
      X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr) != nullptr &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
      X509_set_pubkey(certificate, subject.key.get()) == 1;
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value),
                                          X509_EXTENSION_free);
    made = made && extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  return made && X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
}

Error openssl_error() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  return {Code::kUnavailable, fmt::format("cannot make etcd's certificates: {}", text.data())};
}

template <class Encode>
Result<> write_pem(const std::filesystem::path& file, Encode encode) {
  const Owned<BIO> memory(BIO_new(BIO_s_mem()), BIO_free_all);
  if (!memory || encode(memory.get()) != 1) return fail(openssl_error());
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(memory.get(), &text));
  return write_private_file(file, {text, size});
}

Result<> write_certificate(const std::filesystem::path& file, const Identity& identity) {
  return write_pem(file, [&](BIO* out) { return PEM_write_bio_X509(out, identity.certificate.get()); });
}

Result<> write_key(const std::filesystem::path& file, const Identity& identity) {
  return write_pem(file, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace

Result<> write_certificates(const std::filesystem::path& folder) {
  const Extensions of_authority = {{NID_basic_constraints, "critical,CA:TRUE"},
                                   {NID_key_usage, "critical,keyCertSign"},
                                   {NID_subject_key_identifier, "hash"}};
  // etcd's JSON gateway connects to etcd itself, with the server's certificate as a client's.
  const Extensions of_server = {{NID_ext_key_usage, "serverAuth,clientAuth"},
                                {NID_subject_alt_name, "IP:127.0.0.1"},
                                {NID_authority_key_identifier, "keyid"}};
  const Extensions of_client = {{NID_ext_key_usage, "clientAuth"}, {NID_authority_key_identifier, "keyid"}};
  const Identity authority;
  const Identity server;
  const Identity client;
  if (!certify(authority, "Tidepool authority", authority, 1, of_authority) ||
      !certify(server, "Tidepool etcd", authority, 2, of_server) ||
      !certify(client, "Tidepool helper", authority, 3, of_client)) {
    return fail(openssl_error());
  }
  return write_certificate(folder / "ca.pem", authority)
      .and_then([&] { return write_certificate(folder / "server.pem", server); })
      .and_then([&] { return write_key(folder / "server.key", server); })
      .and_then([&] { return write_certificate(folder / "client.pem", client); })
      .and_then([&] { return write_key(folder / "client.key", client); });
}

}  // namespace tp::local
