// Which descriptors are ready. One system call sleeps and lists them all, and waiting again for the same
// event makes none.
#pragma once

#include <sys/epoll.h>

#include <functional>
#include <memory>
#include <system_error>
#include <vector>

#include "common/base/result.hpp"
#include "common/env/loop.hpp"

namespace tp::net {

class Poller {
 public:
  using Work = std::function<void()>;

  // Owns a descriptor, and what waits for it. Destroy it before its poller.
  class Watch {
   public:
    Watch(Poller& poller, int number) : poller_(poller), number_(number) { ++poller_.watches_; }
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();

    [[nodiscard]] int number() const { return number_; }
    // One poll lists `work`, once the descriptor is ready for that or has failed.
    void when_readable(Work work);
    void when_writable(Work work);

   private:
    friend Poller;
    void report(uint32_t events, std::vector<Work>& ready);
    void subscribe();
    int control(int operation);

    Poller& poller_;
    int number_;
    uint32_t subscribed_ = EPOLLIN;  // An event stays here until it comes with no work waiting.
    Work reader_;
    Work writer_;
  };

  // Throws std::system_error if the process is out of descriptors.
  Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  // Takes the descriptor over, and closes it on failure.
  tl::expected<std::unique_ptr<Watch>, std::error_code> watch(int number);
  // Sleeps for up to `patience`, rounded up to milliseconds, and adds the work of every ready descriptor.
  void poll(Duration patience, std::vector<Work>& ready);
  // Ends the current poll's sleep, or else the next one's. From any thread.
  void interrupt() const;

 private:
  int epoll_;
  int bell_;
  size_t watches_ = 0;
  std::vector<epoll_event> events_;
};

}  // namespace tp::net
