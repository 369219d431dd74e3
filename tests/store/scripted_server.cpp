#include "store/scripted_server.hpp"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "common/base/result.hpp"

namespace tp {
namespace {

constexpr int kSlowBytes = 16384;

bool receive_more(int socket, std::string& bytes, std::chrono::milliseconds pause = {}) {
  std::this_thread::sleep_for(pause);
  std::array<char, 65536> more{};
  const ssize_t size = ::recv(socket, more.data(), pause.count() > 0 ? kSlowBytes : more.size(), 0);
  if (size > 0) bytes.append(more.data(), size);
  return size > 0;
}

std::optional<HttpRequest> receive_request(int socket, std::chrono::milliseconds pause) {
  std::string bytes;
  while (bytes.find("\r\n\r\n") == std::string::npos) {
    if (!receive_more(socket, bytes)) return std::nullopt;
  }
  const size_t head_size = bytes.find("\r\n\r\n") + 4;
  HttpRequest request{bytes.substr(0, head_size), bytes.substr(head_size)};
  constexpr std::string_view kLength = "Content-Length: ";
  const size_t at = request.head.find(kLength);
  const size_t length = at == std::string::npos ? 0 : std::stoul(request.head.substr(at + kLength.size()));
  while (request.body.size() < length) {
    if (!receive_more(socket, request.body, pause)) return std::nullopt;
  }
  return request;
}

}  // namespace

struct ScriptedServer::State {
  HttpReply answer(const HttpRequest& request) {
    const std::lock_guard lock(mutex);
    requests.push_back(request);
    return script(request, requests.size() - 1);
  }

  void serve(int socket) {
    while (const auto request = receive_request(socket, pause)) {
      const HttpReply reply = answer(*request);
      if (reply.status == HttpReply::kSilence) continue;
      if (reply.status == HttpReply::kHangUp) break;
      const std::string bytes = reply.raw.value_or(
          fmt::format("HTTP/1.1 {} Scripted\r\n{}Content-Length: {}\r\n\r\n{}", reply.status, reply.headers,
                      reply.body.size() + reply.missing_bytes, reply.body));
      ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (reply.raw || reply.missing_bytes > 0) break;
    }
    ::shutdown(socket, SHUT_RDWR);
  }

  void accept_all() {
    for (int socket = 0; (socket = ::accept(listener, nullptr, nullptr)) >= 0;) {
      const std::lock_guard lock(mutex);
      served.emplace_back(socket, std::thread([this, socket] { serve(socket); }));
    }
  }

  Script script;
  std::atomic<std::chrono::milliseconds> pause;
  int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  std::thread acceptor;
  std::mutex mutex;
  std::vector<HttpRequest> requests;
  std::vector<std::pair<int, std::thread>> served;
};

ScriptedServer::ScriptedServer(Script script) : state_(std::make_unique<State>()) {
  state_->script = std::move(script);
  auto* address = reinterpret_cast<sockaddr*>(&state_->address);
  socklen_t size = sizeof state_->address;
  invariant(::bind(state_->listener, address, size) == 0 && ::listen(state_->listener, 16) == 0 &&
                ::getsockname(state_->listener, address, &size) == 0,
            "the scripted server listens");
  state_->acceptor = std::thread([this] { state_->accept_all(); });
}

ScriptedServer::ScriptedServer(std::vector<HttpReply> replies)
    : ScriptedServer([replies = std::move(replies)](const HttpRequest&, size_t number) {
        return replies[std::min(number, replies.size() - 1)];
      }) {}

ScriptedServer::~ScriptedServer() {
  ::shutdown(state_->listener, SHUT_RDWR);
  state_->acceptor.join();
  ::close(state_->listener);
  for (auto& [socket, thread] : state_->served) {
    ::shutdown(socket, SHUT_RDWR);
    thread.join();
    ::close(socket);
  }
}

void ScriptedServer::read_slowly(std::chrono::milliseconds pause) {
  state_->pause = pause;
  ::setsockopt(state_->listener, SOL_SOCKET, SO_RCVBUF, &kSlowBytes, sizeof kSlowBytes);
}

std::string ScriptedServer::endpoint() const {
  return fmt::format("http://127.0.0.1:{}", ntohs(state_->address.sin_port));
}

std::vector<HttpRequest> ScriptedServer::requests() const {
  const std::lock_guard lock(state_->mutex);
  return state_->requests;
}

size_t ScriptedServer::connections() const {
  const std::lock_guard lock(state_->mutex);
  return state_->served.size();
}

}  // namespace tp
