#include "net/local_socket.hpp"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>

namespace tp::net {
namespace {

constexpr int kSendBufferBytes = 2 << 20;  // The kernel lowers it to net.core.wmem_max.

template <class Use>
int open_local(const Address& address, Use use) {
  sockaddr_un name{.sun_family = AF_UNIX};
  const size_t size = address.copy(&name.sun_path[1], sizeof name.sun_path - 1, 1);
  const int socket = ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (socket < 0) return socket;
  ::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof kSendBufferBytes);
  if (use(socket, reinterpret_cast<const sockaddr*>(&name), offsetof(sockaddr_un, sun_path) + 1 + size))
    return socket;
  const int error = errno;
  ::close(socket);
  errno = error;
  return -1;
}

}  // namespace

int listen_local(const Address& address) {
  return open_local(address, [](int socket, const sockaddr* name, socklen_t size) {
    return ::bind(socket, name, size) == 0 && ::listen(socket, SOMAXCONN) == 0;
  });
}

int connect_local(const Address& address) {
  return open_local(address, [](int socket, const sockaddr* name, socklen_t size) {
    return ::connect(socket, name, size) == 0;
  });
}

bool peer_is_this_user(int socket) {
  int family = 0;
  socklen_t size = sizeof family;
  if (::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &family, &size) == 0 && family != AF_UNIX) return true;
  ucred peer{};
  size = sizeof peer;
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == ::geteuid();
}

}  // namespace tp::net
