// A non-blocking TCP socket that is closed on exec and raises no SIGPIPE.
#pragma once

#include <sys/uio.h>

#include <optional>

#include "common/net/haulers.hpp"
#include "common/net/resolver.hpp"

namespace tp::net {

// Errors are kUnavailable.
class Socket {
 public:
  // The connection is made, or has failed, once the socket is writable.
  static Result<Socket> connect(Reactor& reactor, const Endpoint& endpoint);
  static Result<Socket> listen(Reactor& reactor, const Endpoint& endpoint);
  // Takes a descriptor over, or reports errno if it is negative.
  static Result<Socket> adopt(Reactor& reactor, int number);
  // Nothing if no connection waits.
  Result<std::optional<Socket>> accept();

  // Each calls `work` once, on the reactor. That may be after the socket is destroyed.
  void when_readable(Reactor::Work work) { watch_->when_readable(std::move(work)); }
  void when_writable(Reactor::Work work) { watch_->when_writable(std::move(work)); }

  // They return the bytes moved, 0 if they would block. The end of the stream is an error.
  static Result<size_t> receive(int number, std::span<iovec> into);
  static Result<size_t> send(int number, std::span<iovec> from);
  // It ends before the socket is closed.
  std::shared_ptr<Loan> lend();

  // The socket counts as readable only once this many bytes are there, or it has failed.
  void wake_at(size_t bytes);
  // Makes closing it discard what the kernel has not sent.
  void discard_on_close();
  Result<> connect_outcome();
  [[nodiscard]] bool has_peer();
  // As numbers. Empty unless it is a connected TCP socket.
  std::string peer_host();
  // True if packets are out, and no acknowledgement has come for so long.
  [[nodiscard]] bool awaits_ack(Duration time);
  uint16_t local_port();
  int number() { return watch_->number(); }

 private:
  Socket(Reactor& reactor, std::unique_ptr<Poller::Watch> watch)
      : reactor_(&reactor), watch_(std::move(watch)) {}
  static Result<Socket> open(Reactor& reactor, const Endpoint& endpoint);
  void set_option(int level, int name, int value);

  Reactor* reactor_;
  std::unique_ptr<Poller::Watch> watch_;
  size_t wake_at_ = 1;
  std::shared_ptr<Loan> loan_;
  std::unique_ptr<Loan, void (*)(Loan*)> ends_loan_{nullptr, [](Loan* loan) { loan->end(); }};
};

}  // namespace tp::net
