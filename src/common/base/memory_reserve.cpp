#include "common/base/memory_reserve.hpp"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <new>
#include <utility>

namespace tp {
namespace {

constexpr size_t kReservePieceBytes = size_t{12} << 20;  // More than a block of the usual size.
constexpr size_t kProbePieceBytes = size_t{4} << 20;
// Both limits count all of each stack. This is glibc's choice where `ulimit -s` is unlimited.
constexpr size_t kThreadStackBytes = size_t{2} << 20;

struct MemoryReserve {
  bool is_kept = false;
  std::array<std::atomic<void*>, 4> pieces{};
};

MemoryReserve& memory_reserve() {
  static MemoryReserve reserve;
  return reserve;
}

bool& bears_failed_allocation() {
  thread_local bool bears = false;
  return bears;
}

bool refill_memory_reserve() {
  return std::ranges::all_of(memory_reserve().pieces, [](std::atomic<void*>& piece) {
    if (piece == nullptr) std::free(piece.exchange(std::malloc(kReservePieceBytes)));
    return piece != nullptr;
  });
}

bool has_limit(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

bool can_map(size_t bytes) {
  void* memory =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return memory != MAP_FAILED && ::munmap(memory, bytes) == 0;
}

// Slower, but it also finds what the heap has free. Each piece points to the one before.
bool can_allocate(size_t bytes) {
  void* last = nullptr;
  size_t taken = 0;
  for (; taken < bytes; taken += kProbePieceBytes) {
    void* piece = std::malloc(kProbePieceBytes);
    if (piece == nullptr) break;
    *static_cast<void**>(piece) = std::exchange(last, piece);
  }
  while (last != nullptr) std::free(std::exchange(last, *static_cast<void**>(last)));
  return taken >= bytes;
}

}  // namespace

void keep_memory_reserve() {
  pthread_attr_t threads;
  pthread_attr_init(&threads);
  pthread_attr_setstacksize(&threads, kThreadStackBytes);
  pthread_setattr_default_np(&threads);
  pthread_attr_destroy(&threads);
  memory_reserve().is_kept = true;
  refill_memory_reserve();
  std::set_new_handler(make_memory_or_throw);
}

bool has_memory_for(uint64_t bytes) {
  if (!memory_reserve().is_kept || (!has_limit(RLIMIT_DATA) && !has_limit(RLIMIT_AS))) return true;
  return refill_memory_reserve() && (can_map(bytes) || can_allocate(bytes));
}

void make_memory_or_throw() {
  if (bears_failed_allocation()) throw std::bad_alloc();
  for (std::atomic<void*>& piece : memory_reserve().pieces) {
    if (void* memory = piece.exchange(nullptr)) return std::free(memory);
  }
  throw std::bad_alloc();
}

BearsFailedAllocation::BearsFailedAllocation()
    : bore_before_(std::exchange(bears_failed_allocation(), true)) {}

BearsFailedAllocation::~BearsFailedAllocation() { bears_failed_allocation() = bore_before_; }

}  // namespace tp
