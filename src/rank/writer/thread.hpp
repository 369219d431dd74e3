#pragma once

#include <pthread.h>

#include <csignal>
#include <functional>
#include <memory>
#include <thread>

#include "common/base/own_threads.hpp"

namespace tp {

// A thread that takes no signals, so that the application's own threads get them all.
inline std::thread start_background_thread(const char* name, std::function<void()> body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const auto restore = [](const sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
  const std::unique_ptr<const sigset_t, decltype(restore)> restorer(&before, restore);
  return std::thread([name, body = std::move(body)] {
    const OwnThread counted;
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

}  // namespace tp
