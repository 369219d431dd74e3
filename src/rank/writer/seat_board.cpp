#include "rank/writer/seat_board.hpp"

#include <sys/mman.h>

#include <atomic>

namespace tp {
namespace {

constexpr size_t kPostings = 1021;

// A worker may die in the midst of writing one, so there is no lock.
struct Posting {
  std::atomic<uint64_t> next;
  std::atomic<int64_t> last;
  std::atomic<uint64_t> seal;
};

uint64_t seal_of(uint64_t key, StepIndex next, int64_t last) {
  return mix(static_cast<uint64_t>(last), mix(next, key));
}

// Null if there is no memory for the board.
Posting* posting_for(uint64_t key) {
  static void* const board =
      mmap(nullptr, kPostings * sizeof(Posting), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  return board == MAP_FAILED ? nullptr : static_cast<Posting*>(board) + key % kPostings;
}

// Before any fork.
[[gnu::constructor]] void put_up_board() { (void)posting_for(0); }

}  // namespace

uint64_t key_of_seat(std::string_view pool_file, const RunId& run, uint32_t seat) {
  return checksum(bytes_of(serialize(run)), checksum(bytes_of(pool_file), seat));
}

void post_place(uint64_t key, const SeatPlace& place) {
  Posting* const posting = posting_for(key);
  if (posting == nullptr) return;
  const int64_t last = place.last.value_or(0);
  posting->next = place.next;
  posting->last = last;
  posting->seal = seal_of(key, place.next, last);
}

std::optional<SeatPlace> posted_place(uint64_t key) {
  const Posting* const posting = posting_for(key);
  if (posting == nullptr) return std::nullopt;
  const StepIndex next = posting->next;
  const int64_t last = posting->last;
  return posting->seal == seal_of(key, next, last) ? std::optional(SeatPlace{next, last}) : std::nullopt;
}

}  // namespace tp
