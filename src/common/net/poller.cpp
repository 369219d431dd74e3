#include "common/net/poller.hpp"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <utility>

namespace tp::net {
namespace {

constexpr uint32_t kFailed = EPOLLERR | EPOLLHUP;
constexpr Duration kLongestSleep = 1h;

}  // namespace

Poller::Poller() : epoll_(::epoll_create1(EPOLL_CLOEXEC)), bell_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  epoll_event each_ring{.events = EPOLLIN | EPOLLET};  // So the bell need never be read.
  if (epoll_ >= 0 && bell_ >= 0 && ::epoll_ctl(epoll_, EPOLL_CTL_ADD, bell_, &each_ring) == 0) return;
  const int error = errno;
  ::close(bell_);
  ::close(epoll_);
  throw std::system_error(error, std::system_category(), "cannot start an event loop");
}

Poller::~Poller() {
  ::close(bell_);
  ::close(epoll_);
}

tl::expected<std::unique_ptr<Poller::Watch>, std::error_code> Poller::watch(int number) {
  auto watch = std::make_unique<Watch>(*this, number);
  if (watch->control(EPOLL_CTL_ADD) != 0)
    return tl::unexpected(std::error_code(errno, std::system_category()));
  return watch;
}

void Poller::poll(Duration patience, std::vector<Work>& ready) {
  if (events_.size() <= watches_) events_.resize(watches_ + 1);
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(std::min(patience, kLongestSleep));
  const auto wait = [this](int64_t ms) {
    return ::epoll_wait(epoll_, events_.data(), static_cast<int>(events_.size()), static_cast<int>(ms));
  };
  int count = wait(timeout.count());
  while (count < 0 && errno == EINTR) count = wait(0);
  invariant(count >= 0, "the event loop's descriptor is open");
  for (const epoll_event& event : std::span(events_).first(count)) {
    if (event.data.ptr != nullptr) static_cast<Watch*>(event.data.ptr)->report(event.events, ready);
  }
}

void Poller::interrupt() const { ::eventfd_write(bell_, 1); }

Poller::Watch::~Watch() {
  control(EPOLL_CTL_DEL);  // Closing is not enough while a forked child holds a copy.
  ::close(number_);
  --poller_.watches_;
}

void Poller::Watch::when_readable(Work work) {
  reader_ = std::move(work);
  if ((subscribed_ & EPOLLIN) == 0) subscribe();
}

void Poller::Watch::when_writable(Work work) {
  writer_ = std::move(work);
  if ((subscribed_ & EPOLLOUT) == 0) subscribe();
}

void Poller::Watch::report(uint32_t events, std::vector<Work>& ready) {
  const bool reads = reader_ && (events & (EPOLLIN | kFailed)) != 0;
  const bool writes = writer_ && (events & (EPOLLOUT | kFailed)) != 0;
  if (reads) ready.push_back(std::exchange(reader_, nullptr));
  if (writes) ready.push_back(std::exchange(writer_, nullptr));
  if (!reads && !writes) subscribe();
}

void Poller::Watch::subscribe() {
  const uint32_t awaited = (reader_ ? EPOLLIN : 0U) | (writer_ ? EPOLLOUT : 0U);
  // A failure is reported whether it is awaited or not: by its edge, only once.
  const uint32_t events = awaited == 0 ? EPOLLET : awaited;
  if (std::exchange(subscribed_, events) != events) control(EPOLL_CTL_MOD);
}

int Poller::Watch::control(int operation) {
  epoll_event event{.events = subscribed_, .data = {.ptr = this}};
  return ::epoll_ctl(poller_.epoll_, operation, number_, &event);
}

}  // namespace tp::net
