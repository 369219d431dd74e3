#include "operator/local/resize_plan.hpp"

#include <algorithm>

namespace tp::local {

ResizePlan plan_resize(const std::set<int>& present, const std::set<int>& leaving, size_t size, int fixed) {
  ResizePlan plan;
  for (int number = 1; number <= fixed && plan.keep.size() < size; ++number) {
    if (!leaving.contains(number)) plan.keep.push_back(number);
  }
  const std::set<int> kept(plan.keep.begin(), plan.keep.end());
  for (const int number : present) {
    if (kept.contains(number)) continue;
    const bool stays = plan.keep.size() < size && !leaving.contains(number);
    (stays ? plan.keep : plan.drain).push_back(number);
  }
  for (int number = 1; plan.keep.size() < size; ++number) {
    if (!present.contains(number) && !kept.contains(number)) plan.keep.push_back(number);
  }
  std::ranges::sort(plan.keep);
  return plan;
}

}  // namespace tp::local
