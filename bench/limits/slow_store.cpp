// With LD_PRELOAD, makes a helper's POSIX store slow and jittery, like a busy parallel file system: each pack
// takes 20 ms more on average, and one in 50 takes a further 500 ms.
#include <sys/syscall.h>
#include <unistd.h>

#include <random>
#include <string_view>
#include <thread>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int renameat(int from_folder, const char* from, int to_folder, const char* to) noexcept {
  if (std::string_view(to).ends_with(".pack")) {
    thread_local std::mt19937 random(std::random_device{}());
    const double usual = std::exponential_distribution(1 / 0.020)(random);
    const double hiccup = std::bernoulli_distribution(1.0 / 50)(random) ? 0.5 : 0;
    std::this_thread::sleep_for(std::chrono::duration<double>(usual + hiccup));
  }
  return static_cast<int>(::syscall(SYS_renameat2, from_folder, from, to_folder, to, 0));
}
