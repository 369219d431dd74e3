#include "local/resize_plan.hpp"

#include <algorithm>

namespace tp::local {

ResizePlan plan_resize(const std::set<int>& present, const std::set<int>& leaving, size_t size) {
  ResizePlan plan;
  for (const int number : present) {
    const bool stays = plan.keep.size() < size && !leaving.contains(number);
    (stays ? plan.keep : plan.drain).push_back(number);
  }
  for (int number = 1; plan.keep.size() < size; ++number) {
    if (!present.contains(number)) plan.keep.push_back(number);
  }
  std::ranges::sort(plan.keep);
  return plan;
}

}  // namespace tp::local
