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
// The lowest numbers stay, since pool files name them, and new helpers take the lowest that are unused. The
// numbers up to `fixed` are in every pool file and token, so they also take the place of higher ones.
ResizePlan plan_resize(const std::set<int>& present, const std::set<int>& leaving, size_t size,
                       int fixed = 0);

}  // namespace tp::local
