#include "rank/writer/main_thread.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>

#include "common/base/per_thread.hpp"
#include "common/env/loop.hpp"
#include "rank/launch/process.hpp"
#include "rank/writer/thread.hpp"

namespace tp {
namespace {

std::vector<std::filesystem::path> threads_of_library() {
  constexpr std::array kNames{"tidepool-net", "tidepool-put", "tidepool-exit",
                              "tp-control",   "tp-bulk",      "tp-lookup"};
  std::vector<std::filesystem::path> found;
  std::error_code error;
  std::filesystem::directory_iterator thread("/proc/self/task", error);
  for (; !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    std::string name;
    std::ifstream(thread->path() / "comm") >> name;
    if (std::ranges::find(kNames, name) != kNames.end()) found.push_back(thread->path());
  }
  return found;
}

// By the count that glibc keeps for debuggers, which leaves out the ended main thread. Empty if it has none.
std::optional<bool> has_only_own_threads() {
  const auto* const all =
      static_cast<const std::atomic<unsigned>*>(dlvsym(RTLD_DEFAULT, "__nptl_nthreads", "GLIBC_PRIVATE"));
  if (all == nullptr) return std::nullopt;
  const OwnThread::Tally ours = OwnThread::tally();
  return *all == ours.living() && OwnThread::tally().load() == ours;
}

// Empty if that cannot be known. A listing can miss a thread that starts meanwhile. The kernel's count
// cannot, and includes the ended main one.
std::optional<bool> is_left_to_library() {
  constexpr size_t kThreads = 17;
  const std::vector<std::filesystem::path> ours = threads_of_library();
  const std::vector<std::string> fields = stat_fields("/proc/self/");
  if (std::error_code ignored; !std::filesystem::exists("/proc/self/stat", ignored))
    return has_only_own_threads();
  return fields.size() > kThreads && fields[0] == "Z" &&
         fields[kThreads] == std::to_string(ours.size() + 1) && threads_of_library() == ours;
}

void exit_after_last_thread(const sigset_t& programs_mask) {
  constexpr Duration kLookPeriod = 200ms;
  std::optional<bool> is_left;
  while ((is_left = is_left_to_library()) == false) std::this_thread::sleep_for(kLookPeriod);
  if (!is_left) return;
  pthread_sigmask(SIG_SETMASK, &programs_mask, nullptr);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
}

// Another thread may be joining the main one, which therefore cannot do the waiting.
struct EndOfThread {
  ~EndOfThread() try {
    sigset_t mask;
    pthread_sigmask(SIG_SETMASK, nullptr, &mask);
    start_background_thread("tidepool-exit", [mask] { exit_after_last_thread(mask); }).detach();
  } catch (const std::exception&) {
    return;
  }
};

}  // namespace

void watch_main_thread() {
  if (gettid() == getpid()) (void)per_thread<EndOfThread>();
}

}  // namespace tp
