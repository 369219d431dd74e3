// Threads that copy long runs of bytes to and from sockets, for a loop whose one thread would be the limit.
#pragma once

#include <shared_mutex>

#include "common/base/crew.hpp"
#include "common/base/result.hpp"
#include "common/env/courier.hpp"

namespace tp::net {

// Shorter runs are copied sooner than another thread is woken twice.
constexpr size_t kLeastHauledBytes = size_t{2} << 20;
constexpr size_t kMostHauledBytes = size_t{8} << 20;  // At a time, so that links take turns.

// A socket's number, for other threads' use until end().
class Loan {
 public:
  explicit Loan(int number) : number_(number) {}

  // `transfer` must not block for long, since end() waits for it.
  Result<size_t> use(const std::function<Result<size_t>(int)>& transfer) {
    const std::shared_lock lock(mutex_);
    return number_ < 0 ? 0 : transfer(number_);
  }
  void end() {
    const std::lock_guard lock(mutex_);
    number_ = -1;
  }

 private:
  std::shared_mutex mutex_;
  int number_;
};

class Haulers {
 public:
  Haulers(Loop& loop, size_t threads) : courier_(loop), crew_("tp-haul", threads) {}

  // `done` gets the bytes moved, on the loop.
  void haul(std::shared_ptr<Loan> socket, std::function<Result<size_t>(int)> transfer,
            std::function<void(Result<size_t>)> done) {
    crew_.add([this, socket = std::move(socket), transfer = std::move(transfer), done = std::move(done)] {
      courier_.deliver([done, moved = socket->use(transfer)] { done(moved); });
    });
  }

 private:
  Courier courier_;
  Crew crew_;
};

}  // namespace tp::net
