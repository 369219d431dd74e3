#include "common/base/crew.hpp"

#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <utility>

namespace tp {

void Crew::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

void Crew::add(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    jobs_.push_back(std::move(job));
    if (jobs_.size() + busy_ > threads_.size() && threads_.size() < max_threads_) start_thread();
  }
  changed_.notify_one();
}

void Crew::start_thread() {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  threads_.emplace_back([this] { serve(); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void Crew::serve() {
  pthread_setname_np(pthread_self(), name_);
  [[maybe_unused]] const int priority = ::nice(niceness_);  // On Linux, this thread's alone.
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return stopping_ || !jobs_.empty(); });
    if (stopping_) return;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    ++busy_;
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    --busy_;
  }
}

}  // namespace tp
