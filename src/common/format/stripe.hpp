// A stripe protects a few records of one step, which lie on as many disks, with a parity of their bodies for
// each failure. It is a Reed-Solomon code over GF(2^8): row r is the sum of 2^(r i) times body i, so row 0 is
// their XOR.
#pragma once

#include "common/format/record.hpp"

namespace tp {

constexpr size_t kLeastStripeRecords = 2;
constexpr size_t kMaxStripeRecords = 6;
constexpr size_t kMaxStripeRows = 2;
constexpr uint64_t kMaxStripeBodyBytes = uint64_t{16} << 20;  // Of each record: rebuilding needs them whole.

// The most that a stripe gets, among so many failure domains. One domain is left to hedge to, but not in the
// smallest pool that bears two failures, where that would cost a fifth more bytes.
constexpr size_t records_of_a_stripe(size_t domains, size_t failures) {
  const size_t for_records = domains - std::min(domains, failures);
  return std::min(for_records < 2 * failures ? for_records : for_records - 1, kMaxStripeRecords);
}

struct StripeMember {
  RecordHeader header;
  uint64_t holder = 0;  // The incarnation that synced the record, and its disk, as in its receipt.
  uint64_t disk = 0;
  MSGPACK_DEFINE(header, holder, disk)
};

// With one of its parities.
struct Stripe {
  RunId run;
  std::vector<StripeMember> members;
  Buffer parity;  // As long as the longest body.
  uint32_t row = 0;
};

// The same for each parity of one stripe.
uint64_t hash_of_records(const Stripe& stripe);

// The first rows of parity, of bodies that are each cut off or padded with zeros to one size.
class Parities {
 public:
  Parities(size_t size, size_t rows);
  void add(size_t position, const Buffers& body);
  void add_to_row(size_t row, const Buffer& bytes);
  [[nodiscard]] const Buffer& row(size_t row) const { return sums_.at(row).buffer; }

 private:
  std::vector<FreshBuffer> sums_;
};

// Makes one of a stripe's records from the others. Each further parity stands in for one of those.
class Rebuilding {
 public:
  // Further parities are among the first `rows`.
  Rebuilding(const Stripe& stripe, size_t lost, size_t rows = kMaxStripeRows);
  void add(size_t position, const Buffers& sibling);
  // It ignores one of other records, or of a row that it has or does not expect.
  void add_parity(const Stripe& stripe);
  [[nodiscard]] bool has_enough() const { return unknown_.size() <= rows_.size(); }
  // kCorrupt unless it has enough, and the record has its header's checksums.
  [[nodiscard]] Result<Record> finish() const;

 private:
  Record record_;
  uint64_t hash_;
  size_t most_rows_;
  Parities rest_;                // What the unknown bodies have added to each row.
  std::vector<size_t> unknown_;  // Their positions, the lost one's first.
  std::vector<size_t> rows_;     // Whose parity it has.
};

// kCorrupt unless its members are of one step, of different slots and disks, and fit the parity.
Result<> check_stripe(const Stripe& stripe);

// As a journal or the store holds it. The parity is not copied.
Buffers encode_stripe(const Stripe& stripe);
bool is_stripe(ByteSpan bytes);
// The parity is a slice of `bytes`. Only a rebuilt record's checksums can vouch for it.
Result<Stripe> decode_stripe(const Buffer& bytes);

}  // namespace tp
