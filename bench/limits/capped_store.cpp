// With LD_PRELOAD, lets a helper write to its POSIX store at CAPPED_STORE_MBIT_S, as over a slow link to a
// file server. Nothing else in a helper calls writev().
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdlib>
#include <mutex>
#include <thread>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t writev(int file, const iovec* pieces, int count) {
  static const char* const rate = std::getenv("CAPPED_STORE_MBIT_S");
  static std::mutex link;
  const ssize_t written = ::syscall(SYS_writev, file, pieces, count);
  constexpr ssize_t kPassesBytes = 64 << 10;  // A small file does not wait for a whole pack.
  if (rate == nullptr || written <= kPassesBytes) return written;
  const std::lock_guard lock(link);
  std::this_thread::sleep_for(
      std::chrono::duration<double>(8e-6 * static_cast<double>(written) / std::strtod(rate, nullptr)));
  return written;
}
