#include "common/net/socket.hpp"

#include <netinet/tcp.h>
#include <sys/socket.h>

namespace tp::net {
namespace {

constexpr int kTcpRtoMinUs = 45;  // TCP_RTO_MIN_US, from Linux 6.15 on. Older kernels keep their 200 ms.
constexpr int kLeastResendDelayUs = 50'000;
constexpr int kListenBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.
constexpr int kProbeAfterIdleS = 45;   // Over the usual time between steps, so a link in use is never probed.
constexpr int kProbeIntervalS = 5;
// Without it, a link that outlasts a partition stays stuck for as long again in TCP's back-off.
constexpr int kUnacknowledgedLimitMs = 20'000;

tl::unexpected<Error> system_failure(int number = errno) {
  return fail(Error{Code::kUnavailable, std::system_category().message(number)});
}

Result<size_t> bytes_moved(ssize_t returned) {
  if (returned >= 0) return static_cast<size_t>(returned);
  if (errno == EAGAIN || errno == EINTR) return 0;
  return system_failure();
}

}  // namespace

Result<Socket> Socket::adopt(Reactor& reactor, int number) {
  if (number < 0) return system_failure();
  auto watch = reactor.poller().watch(number);
  if (!watch) return system_failure(watch.error().value());
  Socket socket(reactor, std::move(*watch));
  // The links that a burst leaves idle would otherwise all be probed at once, in the midst of a later one.
  const auto later_s = static_cast<int>(reactor.random() % kProbeAfterIdleS);
  socket.set_option(IPPROTO_TCP, TCP_KEEPIDLE, kProbeAfterIdleS + later_s);
  return socket;
}

// Accepted sockets inherit these options from the listening one.
Result<Socket> Socket::open(Reactor& reactor, const Endpoint& endpoint) {
  Result<Socket> socket =
      adopt(reactor, ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  // On connecting sockets too: else one that was given a helper's port by chance keeps it from restarting.
  socket->set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  socket->set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  socket->set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  socket->set_option(IPPROTO_TCP, TCP_KEEPINTVL, kProbeIntervalS);
  socket->set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedLimitMs);
  socket->set_option(IPPROTO_TCP, kTcpRtoMinUs, kLeastResendDelayUs);
  socket->set_option(IPPROTO_TCP, TCP_QUICKACK, 0);  // An answer soon follows, and carries the ACK.
  // Loopback has no congestion to avoid, and where BBR is the default its pacing costs a timer for each
  // packet.
  constexpr std::string_view kUnpaced = "reno";
  if (endpoint.address().is_loopback()) {
    ::setsockopt(socket->number(), IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
  }
  return socket;
}

Result<Socket> Socket::connect(Reactor& reactor, const Endpoint& endpoint) {
  Result<Socket> socket = open(reactor, endpoint);
  if (socket && ::connect(socket->number(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
    return system_failure();
  }
  return socket;
}

Result<Socket> Socket::listen(Reactor& reactor, const Endpoint& endpoint) {
  Result<Socket> socket = open(reactor, endpoint);
  if (socket && endpoint.address().is_v6()) socket->set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (socket && (::bind(socket->number(), endpoint.data(), endpoint.size()) != 0 ||
                 ::listen(socket->number(), kListenBacklog) != 0)) {
    return system_failure();
  }
  if (socket) socket->set_option(IPPROTO_TCP, TCP_QUICKACK, 0);  // listen() has cleared it.
  return socket;
}

Result<std::optional<Socket>> Socket::accept() {
  const int accepted = ::accept4(number(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (accepted < 0 && (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED)) return std::nullopt;
  return adopt(*reactor_, accepted);
}

Result<size_t> Socket::receive(int number, std::span<iovec> into) {
  msghdr message{.msg_iov = into.data(), .msg_iovlen = into.size()};
  const ssize_t received = ::recvmsg(number, &message, 0);
  if (received == 0) return fail(Code::kUnavailable, "the peer closed the connection");
  return bytes_moved(received);
}

Result<size_t> Socket::send(int number, std::span<iovec> from) {
  const msghdr message{.msg_iov = from.data(), .msg_iovlen = from.size()};
  return bytes_moved(::sendmsg(number, &message, MSG_NOSIGNAL));
}

std::shared_ptr<Loan> Socket::lend() {
  if (!loan_) {
    loan_ = std::make_shared<Loan>(number());
    ends_loan_.reset(loan_.get());
  }
  return loan_;
}

void Socket::set_option(int level, int name, int value) {
  ::setsockopt(number(), level, name, &value, sizeof value);
}

void Socket::wake_at(size_t bytes) {
  if (std::exchange(wake_at_, bytes) != bytes) set_option(SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(bytes));
}

void Socket::discard_on_close() {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(number(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

Result<> Socket::connect_outcome() {
  int error = 0;
  socklen_t size = sizeof error;
  if (::getsockopt(number(), SOL_SOCKET, SO_ERROR, &error, &size) != 0) return system_failure();
  if (error != 0) return system_failure(error);
  return {};
}

bool Socket::has_peer() {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  return ::getpeername(number(), endpoint.data(), &size) == 0;
}

std::string Socket::peer_host() {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (::getpeername(number(), endpoint.data(), &size) != 0 || endpoint.data()->sa_family == AF_UNIX)
    return {};
  return endpoint.address().to_string();
}

bool Socket::awaits_ack(Duration time) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(number(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_unacked > 0 &&
         info.tcpi_last_ack_recv * 1ms >= time;
}

uint16_t Socket::local_port() {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  ::getsockname(number(), endpoint.data(), &size);
  return endpoint.port();
}

}  // namespace tp::net
