// Reused memory for copies of blocks. Touching fresh pages costs several times more than the copy itself.
#pragma once

#include <map>
#include <memory>
#include <mutex>

namespace tp {

// Memory that returns to its cache when the last owner lets go.
using Slab = std::shared_ptr<std::byte>;

// Thread-safe. It must outlive its slabs.
class SlabCache {
 public:
  // Idle slabs are freed rather than let a new one take the total past `keep_bytes`.
  explicit SlabCache(size_t keep_bytes) : keep_bytes_(keep_bytes) {}

  // What a slab for `size` bytes occupies: at least a page, and at most an eighth more than needed above
  // that.
  static size_t capacity_for(size_t size);

  Slab take(size_t size);
  // Frees the idle slabs.
  void clear() { keep_idle(0); }
  // Frees all but so many bytes of them.
  void keep_idle(size_t bytes);
  [[nodiscard]] size_t allocated_bytes() const;

 private:
  struct Free {
    void operator()(std::byte* memory) const;
  };
  using Memory = std::unique_ptr<std::byte, Free>;

  static Memory allocate(size_t capacity);
  void free_idle_beyond(size_t total_bytes);

  const size_t keep_bytes_;
  mutable std::mutex mutex_;
  std::multimap<size_t, Memory> idle_;  // By capacity.
  size_t allocated_bytes_ = 0;
};

}  // namespace tp
