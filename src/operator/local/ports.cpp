#include "operator/local/ports.hpp"

#include <netinet/in.h>
#include <unistd.h>

#include <random>

#include "common/base/machine.hpp"

namespace tp::local {
namespace {

// Below Linux's range for outgoing connections, so that none of those takes a port while its helper is down.
constexpr uint16_t kFirstPort = 10000;
constexpr uint16_t kLastPort = 32767;

}  // namespace

bool Ports::keep(uint16_t port) { return hold(port, true); }
bool Ports::take(uint16_t port) { return hold(port, false); }

Result<uint16_t> Ports::pick(const std::set<uint16_t>& avoided) {
  std::random_device random;
  std::uniform_int_distribution<uint16_t> ports(kFirstPort, kLastPort);
  for (int attempt = 0; attempt < 10000; ++attempt) {
    const uint16_t port = ports(random);
    if (!avoided.contains(port) && take(port)) return port;
  }
  return fail(Code::kUnavailable, "found no free loopback port from {} to {}", kFirstPort, kLastPort);
}

// Sockets share a port if all of them have SO_REUSEADDR and none listens.
bool Ports::hold(uint16_t port, bool beside_others) {
  raise_descriptor_limit();
  const int holder = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (holder < 0) return false;
  std::shared_ptr<void> closer(nullptr, [holder](void* /*nothing*/) { close(holder); });
  const auto share = [holder](int on) { setsockopt(holder, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on); };
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  share(beside_others ? 1 : 0);
  if (bind(holder, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return false;
  share(1);
  held_[port] = std::move(closer);
  return true;
}

}  // namespace tp::local
