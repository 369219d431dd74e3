// What only helpers can say, in a form that a sender carries to another helper. So no client gets a vote for
// bytes that are not staged, or uses one ballot with two digests.
#pragma once

#include <array>

#include "common/protocol/send.hpp"

namespace tp {

using SigningKey = std::array<unsigned char, 32>;  // The same for all of a pool's helpers.

class Signer {
 public:
  explicit Signer(const SigningKey& key) : key_(key) {}

  [[nodiscard]] Receipt receipt(const StepName& step, const RecordKey& key, Incarnation holder, uint64_t disk,
                                uint32_t failures = 1) const;
  [[nodiscard]] bool is_genuine(const StepName& step, const RecordKey& key, const Receipt& shown) const;
  // kInvalid unless the receipts are genuine, and each from another disk. kNotFound if they are too few for
  // `failures`, or for the setting that any of their helpers knows.
  [[nodiscard]] Result<Holders> holders_of(const StepName& step, const RecordKey& key,
                                           const Receipts& receipts, uint32_t failures) const;

  [[nodiscard]] Staged staged(const StepName& step, Slot slot, const Binding& binding, Holders holders) const;
  // Requires a binding.
  [[nodiscard]] bool is_genuine(const StepName& step, const RecordKey& key, const Staged& staged) const;

  // A part that is no ending has no register, and so no ballot.
  static Binding binding_of_part(const Digest& digest) { return {.digest = digest}; }
  // kInvalid if the record is an ending that names a part which was never staged.
  [[nodiscard]] Result<> check_earlier_parts(const Record& record) const;

 private:
  template <class... Fields>
  [[nodiscard]] uint64_t sign(uint16_t type, const Fields&... fields) const;

  SigningKey key_;
};

}  // namespace tp
