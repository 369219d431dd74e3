#include "common/store/s3_checksums.hpp"

#include <arpa/inet.h>
#include <isa-l/crc.h>
#include <openssl/evp.h>

#include <array>
#include <bit>

#include "common/store/openssl_use.hpp"

namespace tp {
namespace {

template <size_t Size>
std::string base64_of(const std::array<unsigned char, Size>& bytes) {
  std::array<unsigned char, (Size + 2) / 3 * 4 + 1> text{};
  return {text.begin(), text.begin() + EVP_EncodeBlock(text.data(), bytes.data(), Size)};
}

}  // namespace

std::string crc32_text(const Buffers& body) {
  uint32_t crc = 0;
  for (const Buffer& piece : body)
    crc = crc32_gzip_refl(crc, reinterpret_cast<const unsigned char*>(piece.data()), piece.size());
  return base64_of(std::bit_cast<std::array<unsigned char, 4>>(htonl(crc)));
}

Result<std::string> md5_text(const Buffers& body) {
  const ForkDelay delay = use_openssl();
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> state(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  bool works = state && EVP_DigestInit_ex(state.get(), EVP_md5(), nullptr) == 1;
  for (const Buffer& piece : body)
    works = works && EVP_DigestUpdate(state.get(), piece.data(), piece.size()) == 1;
  std::array<unsigned char, 16> digest{};
  if (!works || EVP_DigestFinal_ex(state.get(), digest.data(), nullptr) != 1)
    return fail(Code::kUnavailable, "OpenSSL does not compute MD5, which checks writes to S3");
  return base64_of(digest);
}

}  // namespace tp
