// Blocking loopback sockets, for peers that misbehave.
#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string>

#include "common/base/result.hpp"

namespace tp {

class PlainSocket {
 public:
  explicit PlainSocket(int number = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) : number_(number) {}
  PlainSocket(const PlainSocket&) = delete;
  PlainSocket& operator=(const PlainSocket&) = delete;
  ~PlainSocket() { ::close(number_); }

  void connect(uint16_t port) const {
    const sockaddr_in address = loopback(port);
    invariant(::connect(number_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0,
              "connects");
  }

  // Returns a free port. While this socket only holds it, a server that sets SO_REUSEADDR can listen there.
  [[nodiscard]] uint16_t reserve() const {
    sockaddr_in address = loopback(0);
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    const int yes = 1;
    invariant(::bind(number_, generic, size) == 0 && ::getsockname(number_, generic, &size) == 0 &&
                  ::setsockopt(number_, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes) == 0,
              "binds");
    return ntohs(address.sin_port);
  }

  // Returns the port.
  [[nodiscard]] uint16_t listen() const {
    const uint16_t port = reserve();
    invariant(::listen(number_, 16) == 0, "listens");
    return port;
  }

  [[nodiscard]] int accept() const { return ::accept4(number_, nullptr, nullptr, SOCK_CLOEXEC); }
  // Wakes any thread that is blocked on it.
  void shut_down() const { ::shutdown(number_, SHUT_RDWR); }
  void send(const std::string& bytes) const { ::send(number_, bytes.data(), bytes.size(), MSG_NOSIGNAL); }

  // Empty at the end of the stream.
  [[nodiscard]] std::string receive() const {
    std::string bytes(size_t{64} << 10, '\0');
    bytes.resize(std::max<ssize_t>(0, ::recv(number_, bytes.data(), bytes.size(), 0)));
    return bytes;
  }

  [[nodiscard]] int number() const { return number_; }

 private:
  static sockaddr_in loopback(uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }
  int number_;
};

}  // namespace tp
