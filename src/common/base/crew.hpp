#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace tp {

// Threads that take jobs in order. One is started whenever a job would otherwise wait, up to a limit. If the
// system refuses that, those that there are do the work. They take no signals: those belong to the program.
class Crew {
 public:
  struct Started {};

  // `name` has at most 15 characters.
  Crew(const char* name, size_t max_threads, int niceness = 0)
      : name_(name), max_threads_(max_threads), niceness_(niceness) {}
  // Has a thread from the start, or throws. For jobs that the caller of add() must never do.
  Crew(const char* name, size_t max_threads, Started /*at_once*/);
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew() { stop(); }

  // From any thread. If the crew has no thread and can get none, this call does the job.
  void add(std::function<void()> job);
  // Waits for the jobs that are running. No other will run.
  void stop();

 private:
  bool start_thread();
  void serve();

  const char* name_;
  size_t max_threads_;
  int niceness_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::thread> threads_;
  std::deque<std::function<void()>> jobs_;
  size_t busy_ = 0;
  bool stopping_ = false;
};

}  // namespace tp
