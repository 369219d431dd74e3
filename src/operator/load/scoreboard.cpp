#include "operator/load/scoreboard.hpp"

#include <sys/mman.h>

#include <cstring>

namespace tp::load {

static_assert(std::atomic<uint64_t>::is_always_lock_free, "a lock would not be shared between processes");

Result<std::shared_ptr<Scoreboard>> shared_scoreboard() {
  void* memory =
      ::mmap(nullptr, sizeof(Scoreboard), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return fail(Code::kUnavailable, "cannot map memory: {}", std::strerror(errno));
  return std::shared_ptr<Scoreboard>(new (memory) Scoreboard(),
                                     [](Scoreboard* board) { ::munmap(board, sizeof(Scoreboard)); });
}

}  // namespace tp::load
