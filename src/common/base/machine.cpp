#include "common/base/machine.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

namespace tp {

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

std::chrono::nanoseconds recent_wait_for_a_core() {
  struct Tally {
    int64_t ran_ns = 0;
    int64_t waited_ns = 0;
    int64_t runs = 0;
  };
  thread_local Tally last;
  Tally tally;
  if (!(std::ifstream("/proc/thread-self/schedstat") >> tally.ran_ns >> tally.waited_ns >> tally.runs))
    return {};
  const Tally before = std::exchange(last, tally);
  return std::chrono::nanoseconds((tally.waited_ns - before.waited_ns) /
                                  std::max<int64_t>(tally.runs - before.runs, 1));
}

uint64_t physical_memory_bytes() { return ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE); }

uint64_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

}  // namespace tp
