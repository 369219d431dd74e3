#include "rank/writer/slabs.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdlib>

namespace tp {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kCacheLineBytes = 64;

}  // namespace

size_t SlabCache::capacity_for(size_t size) {
  if (size <= kPageBytes) return kPageBytes;
  const size_t unit = std::bit_floor(size) / 8;
  return (size + unit - 1) / unit * unit;
}

Slab SlabCache::take(size_t size) {
  const size_t capacity = capacity_for(size);
  std::unique_lock lock(mutex_);
  // The newest of equal slabs is the likeliest to be in the processor's cache.
  auto after = idle_.upper_bound(capacity);
  if (after == idle_.begin() || std::prev(after)->first != capacity) {
    free_idle_beyond(keep_bytes_ - std::min(keep_bytes_, capacity));
    after = std::next(idle_.emplace(capacity, allocate(capacity)));
    allocated_bytes_ += capacity;
  }
  // The slab carries its own map node, so giving it back cannot fail.
  auto node = idle_.extract(std::prev(after));
  lock.unlock();
  std::byte* memory = node.mapped().get();
  return {memory, [this, node = std::move(node)](std::byte*) mutable {
            const std::lock_guard returning(mutex_);
            idle_.insert(std::move(node));
          }};
}

void SlabCache::keep_idle(size_t bytes) {
  const std::lock_guard lock(mutex_);
  if (allocated_bytes_ <= bytes) return;
  size_t in_use = allocated_bytes_;
  for (const auto& [capacity, memory] : idle_) in_use -= capacity;
  free_idle_beyond(in_use + bytes);
}

size_t SlabCache::allocated_bytes() const {
  const std::lock_guard lock(mutex_);
  return allocated_bytes_;
}

void SlabCache::free_idle_beyond(size_t total_bytes) {
  while (allocated_bytes_ > total_bytes && !idle_.empty()) {
    allocated_bytes_ -= idle_.extract(idle_.begin()).key();
  }
}

SlabCache::Memory SlabCache::allocate(size_t capacity) {
  const bool huge = capacity >= kHugePageBytes;
  void* memory = nullptr;
  if (posix_memalign(&memory, huge ? kHugePageBytes : kCacheLineBytes, capacity) != 0) throw std::bad_alloc();
  if (huge) madvise(memory, capacity, MADV_HUGEPAGE);  // Only a hint.
  return Memory(static_cast<std::byte*>(memory));
}

void SlabCache::Free::operator()(std::byte* memory) const { std::free(memory); }

}  // namespace tp
