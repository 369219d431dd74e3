#include "front/capi/exit_guard.hpp"

#include <pthread.h>

#include <cstdlib>

#include "front/capi/allocator_probe.hpp"
#include "front/capi/boundary.hpp"
#include "rank/writer/exit_check.hpp"
#include "rank/writer/notice.hpp"

namespace tp::capi {
namespace {

// What Python exits with when it cannot flush its output, and so the Python package when it has lost a block.
constexpr int kStatusAfterLoss = 120;
constexpr size_t kSpareHandlers = 256;
constexpr Duration kTimeForVerdict = 10s;
constexpr Duration kWaitSlice = 500ms;
constexpr Duration kGivingWayPause = 50ms;
constexpr Duration kGivingWayToPuts = 2s;
constexpr Duration kGivingWayToVerdict = 90s;  // It may wait a minute for steps to be published.

// For a pool that was never closed. By default only a program that knows of a failure gives
// up.
Duration time_left(const tidepool_pool& pool, bool failing, Duration waited) {
  constexpr Duration kLimitWhenFailing = 60s;
  const bool gives_up = failing || pool.latest_status == TIDEPOOL_TIMEOUT;
  const Duration limit =
      pool.exit_timeout.value_or(gives_up ? kLimitWhenFailing : timeout_of(TIDEPOOL_FOREVER));
  return std::max<Duration>(limit - waited, 0s);
}

// For when no caller is left to return an error to.
template <class Body>
tidepool_status print_failure(Body body) noexcept {
  const tidepool_status status = guarded(body);
  if (status != TIDEPOOL_OK) print_notice(tidepool_last_error());
  return status;
}

// Another thread's last put may slip in, and undo the leaving.
void leave_for_good(Writer& writer, Duration limit) {
  const Instant deadline = std::chrono::steady_clock::now() + limit;
  while (writer.leave(deadline - std::chrono::steady_clock::now())) {
    if (const Result<> saved = writer.wait(0s); saved || saved.error().code != Code::kTimeout) return;
  }
}

tidepool_status print_losses(tidepool_pool& pool, bool failing, Duration limit) noexcept {
  return print_failure([&] {
    pool.blind_appends.settle(failing ? 0s : limit);
    // That a failing program leaves its last step incomplete is no news.
    if (failing) {
      (void)pool.writer.wait(limit, true);
    } else {
      leave_for_good(pool.writer, limit);
    }
    return pool.writer.take_losses();
  });
}

// At exit, finishes the puts of the pools that have not been freed, and fails a process that has lost any or
// whose steps cannot be published. The program's own exit handlers and static destructors may send more, so
// the verdict waits until the library is unloaded, which is after them.
class ExitGuard {
 public:
  static ExitGuard& instance() {
    static auto& guard = *new ExitGuard;  // Never destroyed: a static pool may be freed at any stage of exit.
    return guard;
  }
  void add(tidepool_pool* pool) {
    const std::lock_guard lock(mutex_);
    pools_.emplace(pool, 0s);
  }
  void remove(tidepool_pool* pool) {
    const std::lock_guard lock(mutex_);
    pools_.erase(pool);
  }
  Duration waited_for(tidepool_pool* pool) {
    const std::lock_guard lock(mutex_);
    return pools_.at(pool);
  }
  // Precedes every call on a pool, since some may come after the handler has run.
  void arm() {
    has_news_ = true;
    add_handler();
  }
  void note_loss() {
    loser_ = getpid();
    add_handler();
  }
  // Precedes a put, and returns the time that it took. An exit would never be done with a thread that keeps
  // the buffer full, however short its timeouts. That thread is only slowed, since the puts in the buffer may
  // be waiting for its block.
  [[nodiscard]] Duration give_way() const {
    const Duration limit = unloaded_ ? kGivingWayToVerdict : kGivingWayToPuts;
    Duration waited = 0s;
    for (; waits_ > 0 && leader_ != gettid() && waited < limit; waited += kGivingWayPause)
      std::this_thread::sleep_for(kGivingWayPause);
    return waited;
  }
  // True once the process is exiting with a status other than 0.
  [[nodiscard]] bool is_failing() const { return failing_ || overruled_; }
  void unload() {
    unloaded_ = true;
    judge();
    if (loser_ == getpid()) add_handler();  // It runs once the other libraries have flushed their files.
  }

 private:
  // Other threads give way for as long as one lives.
  struct Waiting {
    Waiting() { ++instance().waits_; }
    Waiting(const Waiting&) = delete;
    Waiting& operator=(const Waiting&) = delete;
    ~Waiting() { --instance().waits_; }
  };

  ExitGuard() {
    const auto unlock = [] { instance().mutex_.unlock(); };
    const auto renew = [] {
      std::construct_at(&instance().mutex_);  // Its owner is the parent's thread.
      instance().leader_ = 0;
      instance().overruled_ = false;
      instance().waits_ = 0;
    };
    if (pthread_atfork([] { instance().mutex_.lock(); }, unlock, renew) != 0) throw std::bad_alloc();
  }
  void add_handler() {
    if (armed_.exchange(true)) return;
    for (size_t spares = has_spares_.exchange(true) ? 0 : kSpareHandlers; spares > 0; --spares)
      register_handler();
    if (register_handler()) return;
    armed_ = false;
    throw std::bad_alloc();
  }
  static bool register_handler() {
    return on_exit([](int status, void*) { instance().handle_exit(status); }, nullptr) == 0;
  }
  // Threads that exit at once, as at a STOP under OpenMP, each take the next handler, and the first to find
  // none ends the process. So one leads, and the others are held here while it does its work. Not for ever,
  // since another handler may join them.
  void follow(bool fails) {
    thread_local bool has_followed = false;
    if (std::exchange(has_followed, true)) return;
    register_handler();
    await_puts();
    if (fails) return;
    std::this_thread::sleep_for(kTimeForVerdict);
    if (is_failing()) std::exit(failure_);  // NOLINT(concurrency-mt-unsafe)
  }
  // The first to exit does, until another fails where it has not, as a watchdog does.
  bool leads(bool fails) {
    if (pid_t leader = 0; leader_.compare_exchange_strong(leader, gettid()) || leader == gettid())
      return true;
    if (!fails || failing_ || overruled_.exchange(true)) return false;
    leader_ = gettid();
    return true;
  }
  void handle_exit(int status) {
    const bool fails = static_cast<uint8_t>(status) != 0;  // The parent sees only that byte.
    if (probed_.exchange(gettid()) != gettid()) end_if_allocator_is_locked(fails ? status : kStatusAfterLoss);
    if (fails) failure_ = status;
    if (!leads(fails)) return follow(fails);
    failing_ = fails;
    armed_ = false;
    if (unloaded_) {
      judge();
    } else {
      await_puts();  // Already now, since another handler may end the process.
    }
    if (!leads(fails)) return follow(fails);
    // glibc lets a handler call exit() again. The other handlers still run, and files are still flushed.
    if (unloaded_ && !fails && loser_ == getpid())
      std::exit(kStatusAfterLoss);  // NOLINT(concurrency-mt-unsafe)
  }
  void await_puts() {
    const Waiting waiting;
    if (Activity::is_interrupted()) return (void)poll_until_saved();
    const Activity call(Activity::kInCall);
    if (wait_a_slice()) return;
    register_handler();  // For a watchdog's exit, since this may be the last one.
    while (!wait_a_slice()) {
    }
  }
  // True if there is no more to wait for. Between two slices, another thread's exit may set a limit.
  bool wait_a_slice() {
    bool is_over = true;
    for_each_pool(is_failing(), [&](tidepool_pool& pool, Duration limit) {
      const Result<> saved = pool.writer.wait(std::min(limit, kWaitSlice), true);
      is_over &= saved || saved.error().code != Code::kTimeout || limit <= kWaitSlice;
    });
    return is_over;
  }
  // The interrupted call may hold a lock that the puts need, so this wait always has a limit.
  bool poll_until_saved() {
    bool are_saved = true;
    for_each_pool(
        true, [&](tidepool_pool& pool, Duration limit) { are_saved &= pool.writer.poll_until_saved(limit); });
    return are_saved;
  }
  void judge() {
    if (!has_news_.exchange(false)) return;
    const Waiting waiting;
    if (Activity::is_interrupted()) {
      if (poll_until_saved()) return;
      print_notice(
          "a signal handler has called exit() in the midst of a call, and some puts are not known to be "
          "saved");
      loser_ = getpid();
      return;
    }
    const Activity call(Activity::kInCall);
    for_each_pool(is_failing(), [this](tidepool_pool& pool, Duration limit) {
      if (print_losses(pool, is_failing(), limit) != TIDEPOOL_OK) loser_ = getpid();
    });
    if (!is_failing() && loser_ != getpid() && print_failure(check_at_exit) != TIDEPOOL_OK) loser_ = getpid();
  }
  template <class Wait>
  void for_each_pool(bool gives_up, Wait wait) {
    const std::lock_guard lock(mutex_);
    for (auto& [pool, waited] : pools_) {
      const Instant began = std::chrono::steady_clock::now();
      if (!pool->inherited()) wait(*pool, time_left(*pool, gives_up, waited));
      waited += std::chrono::steady_clock::now() - began;
    }
  }

  std::recursive_mutex mutex_;                // A signal handler may call exit() while the exit waits.
  std::map<tidepool_pool*, Duration> pools_;  // With the time for which the exit has waited.
  std::atomic<bool> armed_ = false;
  std::atomic<bool> has_spares_ = false;
  std::atomic<pid_t> leader_ = 0;
  std::atomic<pid_t> probed_ = 0;  // The latest thread to have looked at the allocator.
  std::atomic<int> waits_ = 0;
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> failing_ = false;
  std::atomic<int> failure_ = 0;         // The latest status that was not 0.
  std::atomic<bool> overruled_ = false;  // A thread that fails has taken the lead.
  std::atomic<bool> unloaded_ = false;
  std::atomic<pid_t> loser_ = 0;  // A forked child is not to blame for its parent's loss.
};

[[gnu::destructor]] void unload() {
  (void)guarded([] {
    ExitGuard::instance().unload();
    return TIDEPOOL_OK;
  });
}

}  // namespace

void prepare_exit_guard() { (void)ExitGuard::instance(); }
void guard_at_exit(tidepool_pool* pool) { ExitGuard::instance().add(pool); }
void arm_exit_guard() { ExitGuard::instance().arm(); }
void note_loss_for_exit() { ExitGuard::instance().note_loss(); }
Duration give_way_to_exit() { return ExitGuard::instance().give_way(); }

void end_unclosed(tidepool_pool* pool) {
  const Duration waited = ExitGuard::instance().waited_for(pool);
  const bool unwinding = std::uncaught_exceptions() > 0;
  const bool failing = unwinding || ExitGuard::instance().is_failing();
  const tidepool_status loss = print_losses(*pool, failing, time_left(*pool, failing, waited));
  // An exception that reports this very failure leaves the decision to whoever catches it.
  if (loss != TIDEPOOL_OK && !(unwinding && loss == pool->latest_status)) (void)tidepool_fail_at_exit();
  ExitGuard::instance().remove(pool);  // Only now, for an exit that comes meanwhile.
}

}  // namespace tp::capi
