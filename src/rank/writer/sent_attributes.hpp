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

  [[nodiscard]] Sorted sort(StepIndex step, const StepAttributes& given) const {
    Sorted sorted;
    for (const auto& [owner, attributes] : given) {
      for (const auto& [name, value] : attributes) {
        if (size_in_bytes({{name, value}}) < kLeastRepeatedBytes) continue;
        const Digest digest = digest_of_attribute(value);
        const auto known = sent_.find({owner, name});
        if (known != sent_.end() && known->second.digest == digest && known->second.sent < step) {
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
  // For a step whose values may go when it is deleted.
  void forget(StepIndex step) {
    std::erase_if(sent_, [&](const auto& item) { return item.second.sent == step; });
  }

 private:
  RepeatedAttributes sent_;
};

}  // namespace tp
