#include "common/base/fork_lock.hpp"

#include <pthread.h>

#include "common/base/result.hpp"

namespace tp {
namespace {

[[gnu::constructor]] void prepare() {
  const auto unlock = [] { fork_lock().unlock(); };
  invariant(pthread_atfork([] { fork_lock().lock(); }, unlock, unlock) == 0,
            "out of memory for a fork handler");
}

}  // namespace

std::mutex& fork_lock() {
  static constinit std::mutex mutex;
  return mutex;
}

}  // namespace tp
