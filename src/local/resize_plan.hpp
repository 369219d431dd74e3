// Which helpers stay and which go.
#pragma once

#include <cstddef>
#include <set>
#include <vector>

namespace tp::local {

// Helper numbers, ascending.
struct ResizePlan {
  std::vector<int> keep;
  std::vector<int> drain;
};

// `present` have a folder, whether they run or not; `leaving` are those of them that are draining already.
// The lowest numbers stay, since pool files name them, and new helpers take the lowest that are unused.
ResizePlan plan_resize(const std::set<int>& present, const std::set<int>& leaving, size_t size);

}  // namespace tp::local
