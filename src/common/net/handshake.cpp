#include "common/net/handshake.hpp"

#include <cstring>

#include "common/net/crypto.hpp"

namespace tp::net {
namespace {

// They differ, so that a socket which TCP connected to itself does not look like a wrong key.
constexpr std::string_view kConnectorMagic = "TIDEPL?";
constexpr std::string_view kAcceptorMagic = "TIDEPL!";

std::string preamble(std::string_view magic) { return std::string(magic) + static_cast<char>(kWireVersion); }

std::string text_of(const Key& key) { return {key.begin(), key.end()}; }

std::string text_of(uint32_t serial) { return {reinterpret_cast<const char*>(&serial), sizeof serial}; }

}  // namespace

tl::unexpected<Error> revoked_error(const std::string& user) {
  return fail(Code::kRevoked,
              "this token of user \"{}\" has been revoked. The pool's operator can issue a new one", user);
}

Handshake::Handshake(bool accepts, const Key& key, const Key& nonce)
    : accepts_(accepts), key_(key), nonce_(nonce), wanted_(kConnectorMagic.size() + 1) {}

Handshake Handshake::connecting(const Credentials& credentials, const Key& nonce) {
  invariant(credentials.user.size() <= kMaxUserNameBytes, "the user's name fits in a handshake");
  Handshake handshake(false, credentials.key, nonce);
  handshake.user_ = credentials.user;
  handshake.transcript_ = preamble(kConnectorMagic) + text_of(nonce) + text_of(credentials.serial) +
                          static_cast<char>(credentials.user.size()) + credentials.user;
  handshake.output_ = handshake.transcript_;
  return handshake;
}

Handshake Handshake::accepting(const Key& pool_key, const Key& nonce, const TokenIds* revoked) {
  Handshake handshake(true, pool_key, nonce);
  handshake.revoked_ = revoked;
  return handshake;
}

Result<> Handshake::receive(ByteSpan& input) {
  while (!done()) {
    const size_t size = std::min(wanted_ - part_.size(), input.size());
    part_ += Buffer::borrow(input.first(size)).text();
    input = input.subspan(size);
    if (part_.size() < wanted_) break;
    if (Result<> handled = handle(std::exchange(part_, {})); !handled) return handled;
  }
  return {};
}

void Handshake::expect(Step step, size_t size) {
  step_ = step;
  wanted_ = size;
}

Result<> Handshake::handle(std::string_view part) {
  switch (step_) {
    case Step::kPreamble:
      return check_preamble(part);
    case Step::kChallenge:
      return answer(part);
    case Step::kHello:
      transcript_ += part;
      std::memcpy(&serial_, part.data() + sizeof(Key), sizeof serial_);
      expect(Step::kUser, static_cast<uint8_t>(part.back()));
      break;
    case Step::kUser:
      transcript_ += part;
      user_ = part;
      return challenge();
    case Step::kProof:
      if (!matches(authenticate(key_, Purpose::kConnectorProof, transcript_), part)) {
        return fail(Code::kDenied, "the peer does not hold a key of this pool");
      }
      step_ = Step::kDone;
      break;
    case Step::kDone:
      break;
  }
  return {};
}

Result<> Handshake::check_preamble(std::string_view part) {
  if (!part.starts_with(accepts_ ? kConnectorMagic : kAcceptorMagic)) {
    return fail(Code::kUnavailable, "the peer does not speak Tidepool's protocol");
  }
  if (accepts_) output_ = preamble(kAcceptorMagic);
  if (const auto version = static_cast<uint8_t>(part.back()); !works_with(version)) {
    other_version_ = version;
    return fail(Code::kDenied,
                "the peer speaks wire version {} and this program version {}, so it is of {} release of "
                "Tidepool. Use the library and the program of the release that the pool runs",
                version, kWireVersion, version < kWireVersion ? "an earlier" : "a later");
  }
  transcript_ += part;
  accepts_ ? expect(Step::kHello, sizeof(Key) + sizeof serial_ + 1)
           : expect(Step::kChallenge, 2 * sizeof(Key));
  return {};
}

// A revocation is proved with the token's key, so that no stranger at a helper's address can end a job.
Result<> Handshake::challenge() {
  if (!user_.empty()) {
    key_ = derive_user_credentials(key_, user_, serial_).key;
    token_ = derive_token_id(key_);
  }
  const bool is_revoked = !user_.empty() && revoked_ != nullptr && revoked_->contains(token_);
  const Purpose purpose = is_revoked ? Purpose::kRevocationProof : Purpose::kAcceptorProof;
  transcript_ += preamble(kAcceptorMagic) + text_of(nonce_);
  output_ += text_of(nonce_) + text_of(authenticate(key_, purpose, transcript_));
  if (is_revoked) return revoked_error(user_);
  expect(Step::kProof, sizeof(Key));
  return {};
}

Result<> Handshake::answer(std::string_view part) {
  transcript_ += part.substr(0, sizeof(Key));
  if (matches(authenticate(key_, Purpose::kRevocationProof, transcript_), part.substr(sizeof(Key))))
    return revoked_error(user_);
  if (!matches(authenticate(key_, Purpose::kAcceptorProof, transcript_), part.substr(sizeof(Key)))) {
    // The helper cannot tell which, since a user's key is made from the name.
    return fail(Code::kDenied, "wrong key: either {}, or the pool file does not belong to this helper's pool",
                user_.empty() ? "it is a token's, and \"user\" is missing or empty"
                              : fmt::format("it was issued for another user than \"{}\"", user_));
  }
  output_ += text_of(authenticate(key_, Purpose::kConnectorProof, transcript_));
  step_ = Step::kDone;
  return {};
}

}  // namespace tp::net
