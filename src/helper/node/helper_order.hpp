#pragma once

#include <algorithm>
#include <vector>

#include "helper/node/entries.hpp"

namespace tp {

// Helpers sorted by a number. It is a plain array, since it is read whole far more often than it changes.
class HelperOrder {
 public:
  // False if the helper was in or out already.
  bool set(uint64_t number, const HelperEntry& helper, bool present) {
    const Place place{number, helper.identity.incarnation};
    const size_t index = std::ranges::lower_bound(places_, place) - places_.begin();
    if (present == (index < places_.size() && places_[index] == place)) return false;
    const auto offset = static_cast<ptrdiff_t>(index);
    if (present) {
      places_.insert(places_.begin() + offset, place);
      helpers_.insert(helpers_.begin() + offset, &helper);
    } else {
      places_.erase(places_.begin() + offset);
      helpers_.erase(helpers_.begin() + offset);
    }
    return true;
  }

  [[nodiscard]] const std::vector<const HelperEntry*>& helpers() const { return helpers_; }

 private:
  using Place = std::pair<uint64_t, Incarnation>;
  std::vector<Place> places_;
  std::vector<const HelperEntry*> helpers_;
};

}  // namespace tp
