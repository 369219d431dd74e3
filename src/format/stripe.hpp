// A stripe protects a few records of one step, which lie on as many disks, with the XOR of their bodies.
#pragma once

#include "format/record.hpp"

namespace tp {

constexpr size_t kLeastStripeRecords = 2;
constexpr size_t kMaxStripeRecords = 6;
constexpr uint64_t kMaxStripeBodyBytes = uint64_t{16} << 20;  // Of each record: rebuilding needs them whole.

struct StripeMember {
  RecordHeader header;
  uint64_t holder = 0;  // The incarnation that synced the record, and its disk, as in its receipt.
  uint64_t disk = 0;
  MSGPACK_DEFINE(header, holder, disk)
};

struct Stripe {
  RunId run;
  std::vector<StripeMember> members;
  Buffer parity;  // As long as the longest body.
};

// The XOR of bodies, each cut off or padded with zeros to one size.
class Xor {
 public:
  explicit Xor(size_t size);
  void add(const Buffers& body);
  [[nodiscard]] const Buffer& result() const { return sum_.buffer; }

 private:
  FreshBuffer sum_;
};

// Makes one of a stripe's records from its parity and the bodies of all the others.
class Rebuilding {
 public:
  Rebuilding(const Stripe& stripe, const RecordHeader& lost);
  void add(const Buffers& sibling) { body_.add(sibling); }
  // kCorrupt unless it has its header's checksums.
  [[nodiscard]] Result<Record> finish() const;

 private:
  Xor body_;
  Record record_;
};

// kCorrupt unless its members are of one step, of different slots and disks, and fit the parity.
Result<> check_stripe(const Stripe& stripe);

// As a journal or the store holds it. The parity is not copied.
Buffers encode_stripe(const Stripe& stripe);
bool is_stripe(ByteSpan bytes);
// The parity is a slice of `bytes`. Only a rebuilt record's checksums can vouch for it.
Result<Stripe> decode_stripe(const Buffer& bytes);

}  // namespace tp
