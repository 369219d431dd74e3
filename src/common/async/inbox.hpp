// How callbacks reach a Task.
#pragma once

#include <coroutine>
#include <list>
#include <memory>
#include <optional>
#include <utility>
#include <variant>

#include "common/base/memory_reserve.hpp"
#include "common/base/result.hpp"
#include "common/env/loop.hpp"
#include "common/env/workers.hpp"

namespace tp {

// A queue with one reader. Copies share the queue, so a callback may outlive the task that waits on it.
template <class T>
class Inbox {
  struct State {
    explicit State(Loop& owner) : loop(owner) {}
    Loop& loop;
    std::list<T> items;
    std::coroutine_handle<> reader;
  };

  class Wait {
   public:
    Wait(std::shared_ptr<State> state, Instant deadline) : state_(std::move(state)), deadline_(deadline) {}
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() { stop_waiting(); }

    bool await_ready() { return !state_->items.empty(); }
    void await_suspend(std::coroutine_handle<> reader) {
      state_->reader = reader;
      waiting_ = true;
      if (deadline_ == Instant::max()) return;
      timer_ =
          state_->loop.at(deadline_, [state = state_] { std::exchange(state->reader, nullptr).resume(); });
    }
    std::optional<T> await_resume() {
      stop_waiting();
      if (state_->items.empty()) return std::nullopt;
      std::optional<T> item(std::move(state_->items.front()));
      state_->items.pop_front();
      return item;
    }

   private:
    void stop_waiting() {
      if (!std::exchange(waiting_, false)) return;
      state_->reader = nullptr;
      if (timer_ != 0) state_->loop.cancel(timer_);
    }
    std::shared_ptr<State> state_;
    Instant deadline_;
    Loop::TimerId timer_ = 0;
    bool waiting_ = false;
  };

  struct WaitForever : Wait {
    explicit WaitForever(std::shared_ptr<State> state) : Wait(std::move(state), Instant::max()) {}
    T await_resume() { return *Wait::await_resume(); }
  };

 public:
  explicit Inbox(Loop& loop) : state_(std::make_shared<State>(loop)) {}

  // The reader wakes on a later turn of the loop, never inside this call.
  void push(T item) const {
    state_->items.push_back(std::move(item));
    if (!state_->reader) return;
    state_->loop.post([state = state_] {
      if (state->reader && !state->items.empty()) std::exchange(state->reader, nullptr).resume();
    });
  }
  [[nodiscard]] std::function<void(T)> sink() const {
    return [self = *this](T item) { self.push(std::move(item)); };
  }
  [[nodiscard]] bool empty() const { return state_->items.empty(); }

  // `co_await inbox` gives the next item.
  WaitForever operator co_await() const { return WaitForever(state_); }
  // `co_await inbox.until(deadline)` gives the next item, or nothing once the deadline has passed.
  [[nodiscard]] Wait until(Instant deadline) const { return Wait(state_, deadline); }
  [[nodiscard]] Wait within(Duration time) const { return until(state_->loop.now() + time); }

 private:
  std::shared_ptr<State> state_;
};

// Wakes one task. Rings that come while it is busy count as one.
class Bell {
 public:
  explicit Bell(Loop& loop) : rings_(loop) {}
  void ring() const {
    if (rings_.empty()) rings_.push({});
  }
  auto operator co_await() const { return rings_.operator co_await(); }
  [[nodiscard]] auto until(Instant deadline) const { return rings_.until(deadline); }
  [[nodiscard]] auto within(Duration time) const { return rings_.within(time); }

 private:
  Inbox<std::monostate> rings_;
};

// Wakes every task that waits on it now.
class Signal {
 public:
  explicit Signal(Loop& loop) : loop_(loop) {}
  void notify() {
    for (const Bell& bell : std::exchange(waiting_, {})) bell.ring();
  }
  [[nodiscard]] auto until(Instant deadline) { return waiting_.emplace_back(loop_).until(deadline); }

 private:
  Loop& loop_;
  std::list<Bell> waiting_;
};

[[nodiscard]] inline auto sleep(Loop& loop, Duration time) { return Bell(loop).within(time); }

inline Duration random_part(Loop& loop, Duration time) {
  return Duration(loop.random() % static_cast<uint64_t>(time.count() + 1));
}

// Between a half and one and a half times `time`, so that nodes which fail together do not retry together.
inline Duration jittered(Loop& loop, Duration time) { return time / 2 + random_part(loop, time); }

// Work that gives a Result has an exception, such as a failed allocation, as its error. So must all work
// whose memory grows with its input.
template <class T, class Work>
T outcome_of_job(const Work& work) {
  if constexpr (std::is_convertible_v<tl::unexpected<Error>, T>) {
    try {
      const BearsFailedAllocation bears;
      return work();
    } catch (const std::bad_alloc&) {
      return fail(Error{Code::kUnavailable, "out of memory"});
    } catch (const std::exception& error) {
      return fail(Error{Code::kUnavailable, error.what()});
    }
  } else {
    return work();
  }
}

// Runs `work` on a worker thread and delivers what it returns. It must own all that it uses.
template <class T, class Work>
void offload(Workers& workers, Lane lane, Work work, const Inbox<T>& results) {
  auto result = std::make_shared<std::optional<T>>();
  workers.run(
      lane, [result, work = std::move(work)] { result->emplace(outcome_of_job<T>(work)); },
      [result, results] { results.push(std::move(**result)); });
}

}  // namespace tp
