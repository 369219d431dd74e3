#include "common/net/framing.hpp"
#include "common/net/handshake.hpp"
#include "net/real_loop.hpp"

namespace tp::net {
namespace {

using testing::HasSubstr;
using testing::Not;

Result<> feed(Handshake& handshake, const std::string& bytes) {
  for (const char byte : bytes) {
    ByteSpan one = bytes_of({&byte, 1});
    if (Result<> outcome = handshake.receive(one); !outcome) return outcome;
  }
  return {};
}

struct HandshakeTest : testing::Test {
  HandshakeTest() {
    hello = connector.take_output();
    EXPECT_TRUE(feed(acceptor, hello));
    challenge = acceptor.take_output();
  }
  std::string proof() {
    EXPECT_TRUE(feed(connector, challenge));
    return connector.take_output();
  }

  Key pool_key = random_key();
  Credentials ada = derive_user_credentials(pool_key, "ada");
  Handshake connector = Handshake::connecting(ada, random_key());
  Handshake acceptor = Handshake::accepting(pool_key, random_key());
  std::string hello;
  std::string challenge;
};

TEST_F(HandshakeTest, CompletesByteByByteAndShowsNoKey) {
  const std::string last = proof();
  EXPECT_FALSE(acceptor.done());
  ASSERT_TRUE(feed(acceptor, last));
  EXPECT_TRUE(acceptor.done() && connector.done());
  EXPECT_EQ(acceptor.principal().user, "ada");
  EXPECT_FALSE(connector.principal().is_pool());
  for (const Key& key : {pool_key, ada.key}) {
    EXPECT_THAT(hello + challenge + last, Not(HasSubstr(std::string(key.begin(), key.end()))));
  }
}

TEST_F(HandshakeTest, RefusesAReplay) {
  Handshake later = Handshake::accepting(pool_key, random_key());
  EXPECT_EQ(feed(later, hello + proof()).error().code, Code::kDenied);
  Handshake other = Handshake::connecting(ada, random_key());
  EXPECT_EQ(feed(other, challenge).error().code, Code::kDenied);
}

TEST_F(HandshakeTest, RefusesItsOwnProofSentBack) {
  EXPECT_EQ(feed(acceptor, challenge.substr(challenge.size() - sizeof(Key))).error().code, Code::kDenied);
}

TEST_F(HandshakeTest, BothSidesNameAnotherVersion) {
  Handshake fresh = Handshake::accepting(pool_key, random_key());
  hello[7] = challenge[7] = 9;
  for (const Error& error : {feed(fresh, hello).error(), feed(connector, challenge).error()}) {
    EXPECT_EQ(error.code, Code::kDenied);
    EXPECT_THAT(error.message, HasSubstr("version 9"));
  }
  EXPECT_EQ(fresh.take_output().back(), kWireVersion);
}

TEST_F(HandshakeTest, OnlyTheTokensOwnPoolCanCallItRevoked) {
  for (const Key& key : {random_key(), pool_key}) {
    const TokenIds revoked{derive_token_id(derive_user_credentials(key, "ada").key)};
    Handshake refusing = Handshake::accepting(key, random_key(), &revoked);
    Handshake asking = connector;
    EXPECT_EQ(feed(refusing, hello).error().code, Code::kRevoked);
    EXPECT_EQ(feed(asking, refusing.take_output()).error().code,
              key == pool_key ? Code::kRevoked : Code::kDenied);
  }
}

TEST_F(HandshakeTest, AKeyIsWrongWithAnotherSerial) {
  ++ada.serial;
  Handshake edited = Handshake::connecting(ada, random_key());
  Handshake fresh = Handshake::accepting(pool_key, random_key());
  EXPECT_TRUE(feed(fresh, edited.take_output()));
  EXPECT_EQ(feed(edited, fresh.take_output()).error().code, Code::kDenied);
}

TEST_F(HandshakeTest, AnEchoIsNotAWrongKey) {
  EXPECT_EQ(feed(connector, hello).error().code, Code::kUnavailable);
}

TEST(FramingTest, RefusesAnyDamageToHeaderOrHead) {
  const Frame frame{1, 2, 3, Buffer("head"), {Buffer("payload")}};
  const std::string sound(join({encode_header(frame), frame.head, frame.payload[0]}).text());
  for (size_t bit = 0; bit < 8 * (kFrameHeaderBytes + frame.head.size()); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    ByteSpan input = bytes_of(damaged);
    EXPECT_FALSE(FrameDecoder(100).next(input)) << bit;
  }
}

TEST(CredentialsTest, KeysGoToHexAndBack) {
  const Key key = random_key();
  const std::string hex = key_to_hex(key);
  EXPECT_EQ(key_from_hex(hex).value(), key);
  for (const std::string& bad : {std::string(), hex.substr(2), hex + "00", hex.substr(1) + "g"}) {
    EXPECT_EQ(key_from_hex(bad).error().code, Code::kInvalid);
  }
}

}  // namespace
}  // namespace tp::net
