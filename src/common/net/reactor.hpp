// The order of work in one turn of the loop: ready sockets, some deferred work, posted work, due timers, and
// sends.
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <random>
#include <vector>

#include "common/base/buffer.hpp"
#include "common/net/event_loop.hpp"
#include "common/net/haulers.hpp"
#include "common/net/poller.hpp"
#include "common/net/timer_queue.hpp"

namespace tp::net {

class Resolver;

class Reactor final : public EventLoop {
 public:
  using Work = Poller::Work;
  enum class Queue : uint8_t { kOngoing, kNew };

  explicit Reactor(size_t haulers = 0);
  Reactor(const Reactor&) = delete;
  Reactor& operator=(const Reactor&) = delete;
  ~Reactor() override;

  Instant now() override { return std::chrono::steady_clock::now(); }
  int64_t unix_ms() override;
  uint64_t random() override { return random_(); }
  void post(Work work) override;
  TimerId at(Instant when, Work work) override;
  void cancel(TimerId timer) override { timers_.remove(timer); }

  void run() override;
  void stop() override;
  std::unique_ptr<Network> client_network(const Credentials& credentials) override;
  Result<Listening> listen(const Address& address, const Key& pool_key) override;
  Result<std::unique_ptr<Network>> accept_local(int socket, const Key& key,
                                                std::function<void(pid_t)> on_peer) override;
  std::unique_ptr<Workers> workers() override;

  Poller& poller() { return poller_; }
  Haulers* haulers() { return haulers_.get(); }  // Null if it has none.
  Resolver& resolver() { return *resolver_; }
  // Runs `work` among the next turn's ready sockets.
  void when_polled(Work work) { ready_.push_back(std::move(work)); }
  // Runs `work` in its queue's order, but lets other work pass if the queue is long. Timers wait for it.
  void defer(Queue queue, Work work) {
    deferred_.at(static_cast<size_t>(queue)).push_back({std::move(work), polled_before_});
  }
  // Runs `work` once the work at hand has queued its frames.
  void when_flushing(Work work) { flushes_.push_back(std::move(work)); }
  // Shared by all links, for the length of one read.
  std::span<std::byte> scratch() { return scratch_; }
  LinkId new_link_id() { return ++last_link_; }

 private:
  struct Deferred {
    Work work;
    Instant came_after;
  };

  void poll();
  void turn();
  template <class Step>
  void run_for(Duration most, Step step);
  [[nodiscard]] Instant heard_until() const;
  void run_posted();
  void flush();

  Poller poller_;
  std::unique_ptr<Resolver> resolver_;
  std::unique_ptr<Haulers> haulers_;
  TimerQueue timers_;
  std::vector<Work> ready_;
  std::array<std::deque<Deferred>, 2> deferred_;
  std::vector<Work> flushes_;
  std::vector<Work> serving_, running_, flushing_;  // Batches at hand, kept for their memory.
  Instant polled_at_;
  Instant polled_before_;
  Instant flushed_at_;
  std::mt19937_64 random_;
  LinkId last_link_ = 0;
  std::array<std::byte, size_t{32} << 10> scratch_{};

  std::mutex mutex_;
  std::vector<Work> posted_;
  bool asleep_ = false;
  bool stopping_ = false;
};

}  // namespace tp::net
