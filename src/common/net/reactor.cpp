#include "common/net/reactor.hpp"

#include "common/net/local_socket.hpp"
#include "common/net/resolver.hpp"
#include "common/net/tcp_network.hpp"
#include "common/net/thread_workers.hpp"

namespace tp {

std::unique_ptr<EventLoop> EventLoop::create(size_t haulers) {
  return std::make_unique<net::Reactor>(haulers);
}

namespace net {
namespace {

// How long one kind of work may go on before the others get a turn.
constexpr Duration kSlice = 250us;

std::mt19937_64 seeded_generator() {
  const Key entropy = random_key();
  std::seed_seq seed(entropy.begin(), entropy.end());
  return std::mt19937_64(seed);
}

}  // namespace

Reactor::Reactor(size_t haulers)
    : resolver_(std::make_unique<Resolver>(*this)),
      haulers_(haulers > 0 ? std::make_unique<Haulers>(*this, haulers) : nullptr),
      random_(seeded_generator()) {}

// Destroying abandoned work may post more, or cancel timers.
Reactor::~Reactor() {
  resolver_->stop();
  haulers_.reset();
  while (!posted_.empty() || !timers_.empty()) {
    std::exchange(posted_, {});
    if (!timers_.empty()) timers_.remove_first();
  }
}

int64_t Reactor::unix_ms() { return to_ms(std::chrono::system_clock::now().time_since_epoch()); }

void Reactor::post(Work work) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(work));
  if (!std::exchange(asleep_, false)) return;
  lock.unlock();  // Or the loop would wake only to wait for it.
  poller_.interrupt();
}

void Reactor::stop() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  if (std::exchange(asleep_, false)) poller_.interrupt();
}

// A timer in the past waits for the next poll, like any other.
Loop::TimerId Reactor::at(Instant when, Work work) {
  return timers_.add(std::max(when, polled_at_ + 1ns), std::move(work));
}

void Reactor::run() {
  while (true) {
    poll();
    turn();
    const std::lock_guard lock(mutex_);
    if (std::exchange(stopping_, false)) return;
  }
}

void Reactor::poll() {
  // The clock is read first. However long this process is stopped, and wherever, a timer then fires only
  // after a poll that began when it was already due.
  polled_before_ = std::exchange(polled_at_, now());
  std::unique_lock lock(mutex_);
  asleep_ = ready_.empty() && std::ranges::all_of(deferred_, std::ranges::empty) && flushes_.empty() &&
            posted_.empty() && !stopping_ && timers_.first_due() > polled_at_;
  const Duration patience = asleep_ ? timers_.first_due() - polled_at_ : 0ns;
  lock.unlock();
  poller_.poll(patience, ready_);
  lock.lock();
  asleep_ = false;
}

// Takes steps until none is left or the time is up. Answers do not wait for a long row of them.
template <class Step>
void Reactor::run_for(Duration most, Step step) {
  const Instant began = now();
  while (step()) {
    const Instant stepped_at = now();
    if (stepped_at - flushed_at_ >= kSlice) {
      run_posted();
      flush();
    }
    if (stepped_at - began >= most) return;
  }
}

// However long the queues, the next poll comes soon. Each gets as long as the ready sockets have had, so that
// none starves.
void Reactor::turn() {
  const Instant began = flushed_at_ = now();
  serving_.swap(ready_);
  run_for(Duration::max(), [this, next = serving_.begin()]() mutable {
    if (next == serving_.end()) return false;
    (*next++)();
    return true;
  });
  serving_.clear();
  const Duration share = std::max(now() - began, 4 * kSlice);
  for (std::deque<Deferred>& queue : deferred_) {
    run_for(share, [&queue] {
      if (queue.empty()) return false;
      const Work work = std::move(queue.front().work);
      queue.pop_front();
      work();
      return true;
    });
  }
  run_posted();
  run_for(share, [this, heard = heard_until()] {
    if (timers_.first_due() > heard) return false;
    timers_.remove_first()();
    return true;
  });
  run_posted();
  flush();
}

// All that had arrived by then has been read.
Instant Reactor::heard_until() const {
  Instant heard = polled_at_;
  for (const std::deque<Deferred>& queue : deferred_) {
    if (!queue.empty()) heard = std::min(heard, queue.front().came_after);
  }
  return heard;
}

void Reactor::run_posted() {
  const Instant until = now() + kSlice;
  do {
    std::unique_lock lock(mutex_);
    if (posted_.empty()) return;
    running_.swap(posted_);
    lock.unlock();
    for (Work& work : running_) std::exchange(work, nullptr)();
    running_.clear();
  } while (now() < until);
}

void Reactor::flush() {
  flushing_.swap(flushes_);
  for (const Work& work : flushing_) work();
  flushing_.clear();
  flushed_at_ = now();
}

std::unique_ptr<Network> Reactor::client_network(const Credentials& credentials) {
  return std::make_unique<TcpNetwork>(*this, credentials);
}

Result<EventLoop::Listening> Reactor::listen(const Address& address, const Key& pool_key) {
  return Listener::bind(*this, address).map([&](Socket socket) {
    const uint16_t port = socket.local_port();
    return Listening{std::make_unique<TcpNetwork>(*this, pool_key, std::move(socket)), port};
  });
}

Result<std::unique_ptr<Network>> Reactor::accept_local(int socket, const Key& key,
                                                       std::function<void(pid_t)> on_peer) {
  const auto on_accepted = [on_peer = std::move(on_peer)](int accepted) {
    if (const std::optional<pid_t> peer = peer_process(accepted)) on_peer(*peer);
  };
  return Socket::adopt(*this, socket).map([&](Socket listening) -> std::unique_ptr<Network> {
    return std::make_unique<TcpNetwork>(*this, key, std::move(listening), on_accepted);
  });
}

std::unique_ptr<Workers> Reactor::workers() { return make_thread_workers(*this); }

}  // namespace net
}  // namespace tp
