// Under `ulimit -d` or `-v` allocations fail, and most code cannot bear that. So a process may keep a reserve
// for such code, and begin only work for which it has memory beside the reserve.
#pragma once

#include <cstdint>

namespace tp {

// Call it once, before any thread starts. The reserve's pages are not touched, so it costs only addresses.
void keep_memory_reserve();

// Whether so much could be allocated now, with the reserve whole. True if none is kept, or nothing limits it.
bool has_memory_for(uint64_t bytes);

// After a failure of malloc(), as `new` does: it frees some memory for another try, or throws bad_alloc.
void make_memory_or_throw();

// `allocate` gives null if it fails.
auto* allocate_or_throw(const auto& allocate) {
  for (;; make_memory_or_throw()) {
    if (auto* memory = allocate()) return memory;
  }
}

// While it lasts, this thread gets bad_alloc and leaves the reserve to others.
class BearsFailedAllocation {
 public:
  BearsFailedAllocation();
  ~BearsFailedAllocation();
  BearsFailedAllocation(const BearsFailedAllocation&) = delete;
  BearsFailedAllocation& operator=(const BearsFailedAllocation&) = delete;

 private:
  bool bore_before_;
};

}  // namespace tp
