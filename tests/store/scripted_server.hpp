// An HTTP server on loopback that answers as a test tells it to, for what a real S3 server will not do on
// cue.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace tp {

struct HttpRequest {
  std::string head;  // The request line and the headers.
  std::string body;
  [[nodiscard]] bool has(std::string_view text) const { return head.find(text) != std::string::npos; }
};

struct HttpReply {
  static constexpr int kHangUp = 0;
  static constexpr int kSilence = 1;
  int status = 200;
  std::string body;
  size_t missing_bytes = 0;  // Promised on top of the body, but never sent.
  std::string headers = "ETag: \"1\"\r\n";
  std::optional<std::string> raw;  // Sent in place of all the above, before hanging up.
};

class ScriptedServer {
 public:
  // Called for one request at a time. `number` counts from 0.
  using Script = std::function<HttpReply(const HttpRequest& request, size_t number)>;

  explicit ScriptedServer(Script script);
  // Gives these replies in turn, and then the last one for ever.
  explicit ScriptedServer(std::vector<HttpReply> replies);
  ~ScriptedServer();

  // As behind a busy link: it takes 16 KiB of a body after each pause. Call it before the first request.
  void read_slowly(std::chrono::milliseconds pause);

  [[nodiscard]] std::string endpoint() const;
  [[nodiscard]] std::vector<HttpRequest> requests() const;
  [[nodiscard]] size_t connections() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tp
