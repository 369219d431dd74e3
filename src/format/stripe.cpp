#include "format/stripe.hpp"

#include <cstring>
#include <set>

#include "format/envelope.hpp"

namespace tp {
namespace {

struct StripeHead {
  RunId run;
  std::vector<StripeMember> members;
  MSGPACK_DEFINE(run, members)

  [[nodiscard]] uint16_t format_version() const {
    return members.empty() ? 1 : members.front().header.format_version();
  }
};

void xor_into(std::byte* sum, ByteSpan bytes) {
  using Words = std::array<uint64_t, 4>;
  size_t done = 0;
  for (; done + sizeof(Words) <= bytes.size(); done += sizeof(Words)) {
    Words left;
    Words right;
    std::memcpy(&left, sum + done, sizeof left);
    std::memcpy(&right, bytes.data() + done, sizeof right);
    for (size_t i = 0; i < left.size(); ++i) left[i] ^= right[i];
    std::memcpy(sum + done, &left, sizeof left);
  }
  for (; done < bytes.size(); ++done) sum[done] ^= bytes[done];
}

}  // namespace

Xor::Xor(size_t size) : sum_(size) { std::ranges::fill(sum_.bytes, std::byte{}); }

void Xor::add(const Buffers& body) {
  size_t offset = 0;
  for (const Buffer& part : body) {
    const size_t size = std::min(part.size(), sum_.bytes.size() - offset);
    xor_into(sum_.bytes.data() + offset, part.span().first(size));
    offset += size;
  }
}

Rebuilding::Rebuilding(const Stripe& stripe, const RecordHeader& lost)
    : body_(lost.body_size()), record_{stripe.run, lost, {body_.result()}} {
  body_.add({stripe.parity});
}

Result<Record> Rebuilding::finish() const {
  return check_body(record_.header, body_.result().span()).map([this] { return record_; });
}

Result<> check_stripe(const Stripe& stripe) {
  const size_t count = stripe.members.size();
  if (count < kLeastStripeRecords || count > kMaxStripeRecords)
    return fail(Code::kCorrupt, "a stripe has {} to {} records", kLeastStripeRecords, kMaxStripeRecords);
  std::set<StepIndex> steps;
  std::set<Slot> slots;
  std::set<uint64_t> disks;
  uint64_t longest = 0;
  for (const StripeMember& member : stripe.members) {
    if (Result<> checked = check_header(member.header); !checked) return checked;
    steps.insert(member.header.step);
    slots.insert(member.header.slot);
    disks.insert(member.disk);
    longest = std::max(longest, member.header.body_size());
  }
  if (steps.size() != 1 || slots.size() != count || disks.size() != count)
    return fail(Code::kCorrupt, "a stripe's records are different blocks of one step, on different disks");
  if (stripe.parity.size() != longest || longest > kMaxStripeBodyBytes) {
    return fail(Code::kCorrupt, "a stripe's parity is as long as its longest record, and at most {} bytes",
                kMaxStripeBodyBytes);
  }
  return {};
}

Buffers encode_stripe(const Stripe& stripe) {
  return {wrap(FileKind::kStripe, StripeHead{stripe.run, stripe.members}), stripe.parity};
}

bool is_stripe(ByteSpan bytes) { return envelope_size(FileKind::kStripe, bytes).has_value(); }

Result<Stripe> decode_stripe(const Buffer& bytes) {
  Result<StripeHead> head = unwrap<StripeHead>(FileKind::kStripe, bytes.span());
  if (!head) return fail(head.error());
  const size_t head_size = *envelope_size(FileKind::kStripe, bytes.span());
  Stripe stripe{std::move(head->run), std::move(head->members),
                bytes.slice(head_size, bytes.size() - head_size)};
  return check_stripe(stripe).map([&] { return std::move(stripe); });
}

}  // namespace tp
