#include "rank/sharing/uplink_process.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/base/machine.hpp"
#include "common/base/spawn.hpp"
#include "rank/sharing/rank_links.hpp"
#include "rank/uplink/uplink.hpp"

namespace tp {
namespace {

constexpr size_t kHaulers = 8;  // At most. Each moves a few GB/s, so together they fill a link of 100 Gbit/s.

// Without leaving the session: Linux shares cores between sessions first, so one of its own would give the
// uplink as much of a busy machine as its whole job.
void leave_terminal() {
  const int terminal = ::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (terminal < 0) return;
  ::ioctl(terminal, TIOCNOTTY);
  ::close(terminal);
}

// The uplink runs on the cores of all its ranks. The first alone may be pinned and busy, and the machine's
// others may not be the job's.
void add_cores_of(pid_t rank) {
  std::array<cpu_set_t, 8> ours{};  // For the 8,192 cores that Linux can have.
  std::array<cpu_set_t, 8> its{};
  if (::sched_getaffinity(0, sizeof ours, ours.data()) != 0 ||
      ::sched_getaffinity(rank, sizeof its, its.data()) != 0)
    return;
  CPU_OR_S(sizeof ours, ours.data(), ours.data(), its.data());
  std::error_code ignored;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", ignored))
    ::sched_setaffinity(std::stoi(thread.path().filename()), sizeof ours, ours.data());
}

Result<> detach() {
  const pid_t child = ::fork();
  if (child < 0) return fail(Code::kUnavailable, "cannot fork");
  if (child > 0) ::_exit(0);
  leave_terminal();
  const sched_param no_priority{};
  ::sched_setscheduler(0, SCHED_OTHER, &no_priority);
  // The first touch of fresh memory costs more than a block's copy.
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 64 << 20);
  if (::chdir("/") != 0) return fail(Code::kUnavailable, "cannot leave the job's folder");
  return {};
}

Task<> stop_after_last_rank(EventLoop& loop, const Uplink& uplink) {
  for (Instant used = loop.now(); loop.now() - used < kMostLate;) {
    co_await sleep(loop, kBeat);
    if (uplink.has_ranks()) used = loop.now();
  }
  loop.stop();
}

}  // namespace

Result<> run_uplink_process(const std::filesystem::path& pool_path, Duration view_delay) {
  if (Result<> detached = detach(); !detached) return detached;
  ::listen(kChildChannel, SOMAXCONN);  // Again, so that ranks find this process at the other end.
  const Result<PoolFile> pool = read_pool_file(pool_path);
  if (!pool) return fail(pool.error());
  const std::unique_ptr<EventLoop> loop = EventLoop::create(kHaulers);
  const std::unique_ptr<Workers> workers = loop->workers();
  const Result<std::unique_ptr<Network>> ranks =
      loop->accept_local(kChildChannel, pool->credentials.key, add_cores_of);
  if (!ranks) return fail(ranks.error());
  const std::unique_ptr<Network> helpers = loop->client_network(pool->credentials);
  Seeds seeds = seeds_of(*pool, pool_path, *workers);
  seeds.view_delay = view_delay;
  Uplink uplink(*loop, **ranks, *helpers, std::move(seeds));
  uplink.cores = usable_cores;
  Scope scope;
  scope.spawn(stop_after_last_rank(*loop, uplink));
  loop->run();
  return {};
}

}  // namespace tp
