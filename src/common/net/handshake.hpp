// How the two ends of a link prove that they hold the same key. No I/O; docs/transport.md has the format.
#pragma once

#include "common/base/buffer.hpp"
#include "common/env/network.hpp"
#include "common/env/wire_version.hpp"
#include "common/net/credentials.hpp"

namespace tp::net {

constexpr size_t kMaxUserNameBytes = 255;

tl::unexpected<Error> revoked_error(const std::string& user);

class Handshake {
 public:
  // `nonce` must be random and never used again.
  static Handshake connecting(const Credentials& credentials, const Key& nonce);
  // `revoked`, if any, must last for as long as receive() is called.
  static Handshake accepting(const Key& pool_key, const Key& nonce, const TokenIds* revoked = nullptr);

  // Consumes the handshake's part of `input`, and buffers under 300 bytes of it. kDenied for another key or
  // a wire version that is too far off; kRevoked for a revoked token; kUnavailable if the peer is not
  // Tidepool.
  Result<> receive(ByteSpan& input);
  // What to send now, even after an error.
  std::string take_output() { return std::exchange(output_, {}); }

  [[nodiscard]] bool done() const { return step_ == Step::kDone; }
  // The peer's wire version, once it is known that this program cannot work with it.
  [[nodiscard]] std::optional<uint8_t> other_version() const { return other_version_; }
  // Whose key it was. Only once done.
  [[nodiscard]] Principal principal() const { return {user_, token_}; }
  // Of an acceptor: the id of the token that the peer has named so far, or empty.
  [[nodiscard]] const std::string& token() const { return token_; }

 private:
  enum class Step : uint8_t { kPreamble, kHello, kUser, kProof, kChallenge, kDone };

  Handshake(bool accepts, const Key& key, const Key& nonce);
  void expect(Step step, size_t size);
  Result<> handle(std::string_view part);
  Result<> check_preamble(std::string_view part);
  Result<> challenge();
  Result<> answer(std::string_view part);

  bool accepts_;
  Key key_;
  Key nonce_;
  Step step_ = Step::kPreamble;
  size_t wanted_;
  std::optional<uint8_t> other_version_;
  const TokenIds* revoked_ = nullptr;
  std::string user_;
  uint32_t serial_ = 1;
  std::string token_;
  std::string part_;
  std::string transcript_;
  std::string output_;
};

}  // namespace tp::net
