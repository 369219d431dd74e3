#include "daemon/core_binding.hpp"

#include <filesystem>
#include <utility>

namespace tp {

bool is_crowded(const Seat& seat, size_t machine_cores) {
  constexpr size_t kHelpersForEachCore = 4;
  constexpr uint64_t kBlocksForEachHelper = 40;  // A whole group.
  return seat.helpers >= kHelpersForEachCore * machine_cores && seat.crowd >= kBlocksForEachHelper;
}

CoreBinding::CoreBinding() {
  sched_getaffinity(0, sizeof allowed_, &allowed_);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed_)) cores_.push_back(core);
  }
}

void CoreBinding::bind(std::optional<size_t> place) {
  std::optional<int> core;
  if (place && !cores_.empty()) core = cores_[*place % cores_.size()];
  if (std::exchange(core_, core) == core) return;
  cpu_set_t wanted = allowed_;
  if (core) {
    CPU_ZERO(&wanted);
    CPU_SET(*core, &wanted);
  }
  std::error_code error;  // A thread that cannot be moved is only slower.
  for (std::filesystem::directory_iterator thread("/proc/self/task", error), end; thread != end;
       thread.increment(error)) {
    sched_setaffinity(std::stoi(thread->path().filename()), sizeof wanted, &wanted);
  }
}

}  // namespace tp
