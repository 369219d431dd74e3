// The long attributes that one writer has sent, so that a step which gives them again need only name them.
#pragma once

#include "common/format/part.hpp"

namespace tp {

class SentAttributes {
 public:
  struct Sorted {
    RepeatedAttributes fresh;
    RepeatedAttributes repeated;
  };

  // For each step, in order.
  Sorted sort(const Declaration& run, StepIndex step, const StepAttributes& given) {
    const bool forgets = forgets_replaced_attributes(run);
    std::erase_if(given_since_, [&](const auto& item) {
      const auto& [owner, name] = item.first;
      if (!given.contains(owner) || !given.at(owner).contains(name)) return run.writers > 1;
      return size_in_bytes({{name, given.at(owner).at(name)}}) < kLeastRepeatedBytes;
    });
    Sorted sorted;
    for (const auto& [owner, attributes] : given) {
      for (const auto& [name, value] : attributes) {
        if (size_in_bytes({{name, value}}) < kLeastRepeatedBytes) continue;
        const Digest digest = digest_of_attribute(value);
        const auto known = sent_.find({owner, name});
        RepeatedAttribute& since = given_since_[{owner, name}];
        if (since.digest != digest) since = {digest, step};
        if (known != sent_.end() && known->second.digest == digest && known->second.sent < step &&
            (!forgets || known->second.sent >= since.sent)) {
          sorted.repeated.insert(*known);
        } else {
          sorted.fresh[{owner, name}] = {digest, step};
        }
      }
    }
    return sorted;
  }
  // For a step that is saved. Until then its index may change.
  void note(StepIndex step, const RepeatedAttributes& fresh) {
    for (const auto& [name, attribute] : fresh) sent_[name] = {attribute.digest, step};
  }
  // For a step that may have withdrawn a value, which then goes when the steps that had it are deleted.
  void forget(StepIndex step) {
    std::erase_if(sent_, [&](const auto& item) { return item.second.sent <= step; });
  }

 private:
  RepeatedAttributes sent_;
  RepeatedAttributes given_since_;  // Each last value, and the step from which it is sure to have held.
};

}  // namespace tp
