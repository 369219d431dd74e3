// What a peer can send: handshakes from both sides, and frames. The first byte says how the rest is cut up.
#include <algorithm>

#include "common/net/framing.hpp"
#include "common/net/handshake.hpp"

namespace tp::net {
namespace {

constexpr size_t kFrameLimit = size_t{128} << 10;

ByteSpan take(ByteSpan& bytes, size_t size) {
  const ByteSpan taken = bytes.first(std::min(size, bytes.size()));
  bytes = bytes.subspan(taken.size());
  return taken;
}

void shake(Handshake handshake, ByteSpan bytes, size_t step) {
  while (!bytes.empty()) {
    ByteSpan piece = take(bytes, step);
    if (!handshake.receive(piece)) return;
    invariant(!handshake.done(), "no handshake succeeds without the key");
    invariant(piece.empty(), "an unfinished handshake takes all input");
  }
}

// Random bytes prove no key, so they also name a token, of which both ends then speak.
void meet(ByteSpan bytes, size_t step) {
  const Key pool_key{1};
  const std::string user = "u" + std::string(Buffer::borrow(take(bytes, kMaxUserNameBytes - 1)).text());
  const auto serial = static_cast<uint32_t>(step * step * step * step);
  const Credentials token = derive_user_credentials(pool_key, user, serial);
  for (const bool is_revoked : {false, true}) {
    const Key revoked_key = derive_user_credentials(pool_key, user, is_revoked ? serial : serial - 1).key;
    const TokenIds revoked{derive_token_id(revoked_key)};
    std::array ends{Handshake::connecting(token, {2}), Handshake::accepting(pool_key, {3}, &revoked)};
    for (size_t turn = 0; turn < (is_revoked ? 2 : 3); ++turn) {
      const std::string said = ends[turn % 2].take_output();
      ByteSpan input = bytes_of(said);
      const Result<> heard = ends[1 - turn % 2].receive(input);
      invariant(is_revoked ? !heard && heard.error().code == Code::kRevoked : heard.has_value(),
                "both ends know whether the token is revoked");
    }
    invariant(ends[0].done() != is_revoked && ends[1].done() != is_revoked,
              "only a revoked token is refused");
  }
}

std::vector<Frame> decode(ByteSpan bytes, size_t step) {
  FrameDecoder decoder(kFrameLimit);
  std::vector<Frame> frames;
  while (!bytes.empty()) {
    ByteSpan piece = take(bytes, step);
    while (!piece.empty()) {
      Result<std::optional<Frame>> frame = decoder.next(piece);
      if (!frame) return frames;
      if (*frame) frames.push_back(std::move(**frame));
    }
  }
  return frames;
}

// Random bytes never pass a checksum, so sound frames are made from them too, and one byte is then damaged.
void round_trip(ByteSpan bytes, size_t step) {
  const Buffer body = Buffer::borrow(take(bytes, kFrameLimit));
  const size_t head_size = step * 31 % (body.size() + 1);
  const Frame sent{1, 2, step, body.slice(0, head_size), {body.slice(head_size, body.size() - head_size)}};
  std::string wire(join({encode_header(sent), body, encode_header(sent), body}).text());

  const std::vector<Frame> frames = decode(bytes_of(wire), step);
  invariant(frames.size() == 2, "both frames arrive");
  for (const Frame& frame : frames) {
    invariant(frame.call == sent.call && frame.head.text() == sent.head.text() &&
                  join(frame.payload).text() == sent.payload[0].text(),
              "a frame arrives as it was sent");
  }
  wire[(step + body.size()) % (kFrameHeaderBytes + head_size)] ^= 1;
  invariant(decode(bytes_of(wire), step).empty(), "a damaged header or head is refused");
}

}  // namespace
}  // namespace tp::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using tp::net::Handshake;
  if (size == 0) return 0;
  const size_t step = size_t{data[0]} + 1;
  const tp::ByteSpan bytes = std::as_bytes(std::span(data + 1, size - 1));
  const tp::Key key{1};
  tp::net::shake(Handshake::accepting(key, {2}), bytes, step);
  tp::net::shake(Handshake::connecting({"user", key}, {3}), bytes, step);
  tp::net::meet(bytes, step);
  tp::net::decode(bytes, step);
  tp::net::round_trip(bytes, step);
  return 0;
}
