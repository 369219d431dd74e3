#include "common/net/listener.hpp"

#include <sys/resource.h>

#include <algorithm>

#include "common/base/machine.hpp"

namespace tp::net {
namespace {

constexpr rlim_t kMaxDescriptors = 65'536;
constexpr rlim_t kReservedDescriptors = 1'000;  // Or a quarter of a small limit.
constexpr int kBatch = 32;                      // In one turn of the loop.
constexpr Duration kPauseAfterFailure = 50ms;

rlimit descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}

}  // namespace

Result<Socket> Listener::bind(Reactor& reactor, const Address& address) {
  const Result<Endpoints> endpoints = Resolver::resolve_now(address);
  if (!endpoints) return fail(endpoints.error());
  // A name like localhost often has an IPv6 address too, on machines where that is switched off.
  const auto v4 = std::ranges::find_if(*endpoints, [](const Endpoint& one) { return one.address().is_v4(); });
  Result<Socket> socket = Socket::listen(reactor, v4 == endpoints->end() ? endpoints->front() : *v4);
  if (!socket) return fail(Code::kUnavailable, "cannot listen on {}: {}", address, socket.error().message);
  return socket;
}

std::shared_ptr<Listener> Listener::open(Reactor& reactor, Socket socket, Accepted accepted) {
  raise_descriptor_limit();
  auto listener = std::make_shared<Listener>(reactor, std::move(socket), std::move(accepted));
  listener->socket_.when_readable(listener->next_batch());
  return listener;
}

Reactor::Work Listener::next_batch() {
  return [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->accept_batch();
  };
}

void Listener::accept_batch() {
  const rlim_t limit = std::min(descriptor_limit().rlim_cur, kMaxDescriptors);
  const rlim_t reserve = std::min(kReservedDescriptors, limit / 4);
  for (int i = 0; i < kBatch; ++i) {
    Result<std::optional<Socket>> socket = socket_.accept();
    if (!socket) {  // Out of descriptors or memory. The socket stays readable, so waiting on it would spin.
      reactor_.at(reactor_.now() + kPauseAfterFailure, next_batch());
      return;
    }
    if (!*socket) break;
    // The kernel hands out the lowest free number, so at least this many descriptors are open.
    const auto in_use = static_cast<rlim_t>((*socket)->number());
    if (in_use < limit - reserve / 2) accepted_(std::move(**socket), in_use < limit - reserve);
  }
  socket_.when_readable(next_batch());
}

}  // namespace tp::net
