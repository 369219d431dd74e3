#include "common/protocol/signer.hpp"

#include <sodium.h>

#include <set>

namespace tp {
namespace {

// A signature must hold at a helper of the next release, whose structs may have more fields. So these lists,
// and not the structs, say what is signed. They never change.
auto signed_fields(const Digest& digest) { return std::tie(digest.high, digest.low); }

auto signed_fields(const StepName& name) {
  return std::tuple(std::tie(name.run.name, name.run.run, name.run.uid), name.step);
}

auto signed_fields(const RecordKey& key) { return std::tuple(key.slot, signed_fields(key.digest)); }

auto signed_fields(const Binding& binding) {
  const Ballot& ballot = binding.ballot;
  return std::tuple(binding.config, std::tie(ballot.round, ballot.proposer, ballot.serial),
                    signed_fields(binding.digest));
}

}  // namespace

// SipHash-2-4. A forger would have to try its 64 bits one call at a time.
template <class... Fields>
uint64_t Signer::sign(uint16_t type, const Fields&... fields) const {
  const std::string text = serialize(std::tie(type, fields...));
  std::array<unsigned char, crypto_shorthash_BYTES> code{};
  crypto_shorthash(code.data(), reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                   key_.data());
  return std::bit_cast<uint64_t>(code);
}

Receipt Signer::receipt(const StepName& step, const RecordKey& key, Incarnation holder, uint64_t disk,
                        uint32_t failures) const {
  return {holder, disk,
          sign(OfferPiece::kType, signed_fields(step), signed_fields(key), holder, disk, failures), failures};
}

bool Signer::is_genuine(const StepName& step, const RecordKey& key, const Receipt& shown) const {
  return shown.signature == receipt(step, key, shown.holder, shown.disk, shown.failures).signature;
}

Result<Holders> Signer::holders_of(const StepName& step, const RecordKey& key, const Receipts& receipts,
                                   uint32_t failures) const {
  if (receipts.size() > kMaxHolders)
    return fail(Code::kInvalid, "a block has at most {} receipts", kMaxHolders);
  Holders holders;
  std::set<uint64_t> disks;
  for (const Receipt& shown : receipts) {
    if (!is_genuine(step, key, shown) || !disks.insert(shown.disk).second)
      return fail(Code::kInvalid, "the receipts do not show copies of the block on different disks");
    holders.push_back(shown.holder);
    failures = std::max(failures, shown.failures);
  }
  if (disks.size() <= failures)
    return fail(Code::kNotFound, "the receipts do not show {} copies", failures + 1);
  return holders;
}

Staged Signer::staged(const StepName& step, Slot slot, const Binding& binding, Holders holders) const {
  const uint64_t code =
      sign(PrepareBlocks::kType, signed_fields(step), slot, signed_fields(binding), holders);
  return {binding, std::move(holders), code};
}

bool Signer::is_genuine(const StepName& step, const RecordKey& key, const Staged& staged) const {
  return staged.binding->digest == key.digest &&
         staged.signature == sign(PrepareBlocks::kType, signed_fields(step), key.slot,
                                  signed_fields(*staged.binding), staged.holders);
}

Result<> Signer::check_earlier_parts(const Record& record) const {
  const RecordHeader& header = record.header;
  for (uint32_t n = 0; header.part && n < header.part->earlier.size(); ++n) {
    const EarlierPart& part = header.part->earlier[n];
    const Staged shown{binding_of_part(part.digest), holders_in(part), part.signature};
    if (!is_genuine({record.run, header.step}, {part_slot(header.slot, n), part.digest}, shown))
      return fail(Code::kInvalid, "writer {} ends a step whose part {} is not staged", header.slot, n);
  }
  return {};
}

}  // namespace tp
