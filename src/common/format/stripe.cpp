#include "common/format/stripe.hpp"

#include <isa-l/erasure_code.h>

#include <set>

#include "common/format/envelope.hpp"

namespace tp {
namespace {

struct StripeHead {
  RunId run;
  std::vector<StripeMember> members;
  uint32_t row = 0;
  MSGPACK_DEFINE(run, members, row)

  [[nodiscard]] uint16_t format_version() const {
    if (row > 0) return 3;
    return members.empty() ? 1 : members.front().header.format_version();
  }
};

unsigned char weight_of(size_t row, size_t position) {
  static_assert((kMaxStripeRows - 1) * (kMaxStripeRecords - 1) < 8, "a higher power of 2 is no plain shift");
  return 1U << (row * position);
}

FreshBuffer empty_sum(size_t size) {
  FreshBuffer sum(size);
  std::ranges::fill(sum.bytes, std::byte{});
  return sum;
}

// As many bytes as both have.
void add_weighted(std::span<std::byte> sum, unsigned char weight, ByteSpan bytes) {
  std::array<unsigned char, 32> table{};
  ec_init_tables(1, 1, &weight, table.data());
  auto* into = reinterpret_cast<unsigned char*>(sum.data());
  ec_encode_data_update(static_cast<int>(std::min(sum.size(), bytes.size())), 1, 1, 0, table.data(),
                        reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data())), &into);
}

}  // namespace

uint64_t hash_of_records(const Stripe& stripe) {
  uint64_t hash = 0;
  for (const StripeMember& member : stripe.members) {
    const RecordHeader& header = member.header;
    hash = checksum(bytes_of(serialize(std::tie(header.slot, header.digest, header.chunks))), hash);
  }
  return hash;
}

Parities::Parities(size_t size, size_t rows) {
  while (sums_.size() < rows) sums_.push_back(empty_sum(size));
}

void Parities::add(size_t position, const Buffers& body) {
  size_t offset = 0;
  for (const Buffer& part : body) {
    if (offset >= sums_.front().bytes.size()) return;
    for (size_t row = 0; row < sums_.size(); ++row)
      add_weighted(sums_[row].bytes.subspan(offset), weight_of(row, position), part.span());
    offset += part.size();
  }
}

void Parities::add_to_row(size_t row, const Buffer& bytes) {
  add_weighted(sums_.at(row).bytes, 1, bytes.span());
}

Rebuilding::Rebuilding(const Stripe& stripe, size_t lost, size_t rows)
    : record_{stripe.run, stripe.members.at(lost).header},
      hash_(hash_of_records(stripe)),
      most_rows_(std::clamp<size_t>(rows, stripe.row + 1, kMaxStripeRows)),
      rest_(record_.header.body_size(), most_rows_),
      unknown_{lost} {
  for (size_t position = 0; position < stripe.members.size(); ++position) {
    if (position != lost) unknown_.push_back(position);
  }
  add_parity(stripe);
}

void Rebuilding::add(size_t position, const Buffers& sibling) {
  if (position != unknown_.front() && std::erase(unknown_, position) > 0) rest_.add(position, sibling);
}

void Rebuilding::add_parity(const Stripe& stripe) {
  if (stripe.row >= most_rows_ || std::ranges::count(rows_, stripe.row) > 0 ||
      hash_of_records(stripe) != hash_)
    return;
  rows_.push_back(stripe.row);
  rest_.add_to_row(stripe.row, stripe.parity);
}

Result<Record> Rebuilding::finish() const {
  if (!has_enough()) return fail(Code::kCorrupt, "its stripe lacks more records than it has parities");
  const size_t count = unknown_.size();
  std::array<unsigned char, kMaxStripeRows * kMaxStripeRows> weights{};
  auto inverse = weights;
  for (size_t i = 0; i < count * count; ++i) weights.at(i) = weight_of(rows_[i / count], unknown_[i % count]);
  invariant(gf_invert_matrix(weights.data(), inverse.data(), static_cast<int>(count)) == 0,
            "any parities of a stripe are independent");
  Record record = record_;
  record.body = {rest_.row(rows_.front())};
  if (count > 1 || inverse.front() != 1) {
    const FreshBuffer body = empty_sum(record.header.body_size());
    for (size_t i = 0; i < count; ++i) add_weighted(body.bytes, inverse.at(i), rest_.row(rows_[i]).span());
    record.body = {body.buffer};
  }
  return check_body(record.header, record.body).map([&] { return std::move(record); });
}

Result<> check_stripe(const Stripe& stripe) {
  const size_t count = stripe.members.size();
  if (count < kLeastStripeRecords || count > kMaxStripeRecords)
    return fail(Code::kCorrupt, "a stripe has {} to {} records", kLeastStripeRecords, kMaxStripeRecords);
  if (stripe.row >= kMaxStripeRows)
    return fail(Code::kCorrupt, "a stripe has at most {} parities", kMaxStripeRows);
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
  return {wrap(FileKind::kStripe, StripeHead{stripe.run, stripe.members, stripe.row}), stripe.parity};
}

bool is_stripe(ByteSpan bytes) { return envelope_size(FileKind::kStripe, bytes).has_value(); }

Result<Stripe> decode_stripe(const Buffer& bytes) {
  Result<StripeHead> head = unwrap<StripeHead>(FileKind::kStripe, bytes.span());
  if (!head) return fail(head.error());
  const size_t head_size = *envelope_size(FileKind::kStripe, bytes.span());
  Stripe stripe{std::move(head->run), std::move(head->members),
                bytes.slice(head_size, bytes.size() - head_size), head->row};
  return check_stripe(stripe).map([&] { return std::move(stripe); });
}

}  // namespace tp
