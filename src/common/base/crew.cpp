#include "common/base/crew.hpp"

#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <system_error>
#include <utility>

#include "common/base/memory_reserve.hpp"
#include "common/base/own_threads.hpp"

namespace tp {

Crew::Crew(const char* name, size_t max_threads, Started /*at_once*/) : Crew(name, max_threads) {
  if (!start_thread()) throw std::system_error(EAGAIN, std::generic_category(), "cannot start a thread");
}

void Crew::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

void Crew::add(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  // A thread keeps its stack and scratch for good, so only the first may take memory that work might need.
  constexpr uint64_t kAmpleMemoryBytes = uint64_t{80} << 20;
  if (jobs_.size() + busy_ >= threads_.size() && threads_.size() < max_threads_ &&
      (threads_.empty() || has_memory_for(kAmpleMemoryBytes)))
    start_thread();
  if (threads_.empty()) {
    lock.unlock();
    return job();
  }
  jobs_.push_back(std::move(job));
  lock.unlock();
  changed_.notify_one();
}

bool Crew::start_thread() {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  bool has_started = true;
  try {
    threads_.emplace_back([this] { serve(); });
  } catch (const std::exception&) {
    has_started = false;
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return has_started;
}

void Crew::serve() {
  constexpr int kLowestPriority = 19;
  const OwnThread counted;
  pthread_setname_np(pthread_self(), name_);
  [[maybe_unused]] const int priority = ::nice(niceness_);     // On Linux, this thread's alone.
  if (const sched_param none{}; niceness_ >= kLowestPriority)  // Even that would take a share of a busy core.
    pthread_setschedparam(pthread_self(), SCHED_IDLE, &none);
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
