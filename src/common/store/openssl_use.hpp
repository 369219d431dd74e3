#pragma once

#include <openssl/crypto.h>

#include "common/base/fork_lock.hpp"

namespace tp {

// Keep its result for as long as OpenSSL may run, as within libcurl: no fork takes OpenSSL's locks.
[[nodiscard]] inline ForkDelay use_openssl() {
  // OpenSSL would otherwise do this by itself as the thread ends, and take a lock for it.
  thread_local const struct Farewell {
    ~Farewell() {
      const ForkDelay delay;
      OPENSSL_thread_stop();
    }
  } farewell;
  return {};
}

}  // namespace tp
