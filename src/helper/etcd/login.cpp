#include "helper/etcd/login.hpp"

#include <fstream>

namespace tp::etcd {
namespace {

constexpr Duration kRestAfterRefusal = 3s;

// Read for each login, so that the password can change under a running helper.
Result<std::string> read_password(const std::string& file) {
  std::string line;
  if (std::ifstream stream(file); !std::getline(stream, line))
    return fail(Code::kDenied, "cannot read etcd's password from {}", file);
  if (line.ends_with('\r')) line.pop_back();
  return line;
}

}  // namespace

Login::Login(Loop& loop, const EtcdConfig& config, Send send)
    : loop_(loop),
      user_(config.user),
      password_file_(config.password_file),
      send_(std::move(send)),
      ended_(loop) {
  if (user_.empty()) token_.emplace();
}

Task<Result<>> Login::ready(Instant deadline) {
  if (!token_ && loop_.now() >= not_before_ && !std::exchange(logging_in_, true)) scope_.spawn(log_in());
  if (logging_in_) co_await ended_.until(deadline);
  if (token_) co_return Result<>();
  if (logging_in_) co_return fail(Code::kTimeout, "etcd has not answered a login in time");
  co_return fail(failure_);
}

bool Login::drop(const std::string& token) {
  if (user_.empty()) return false;
  if (token_ == token) token_.reset();
  return true;
}

Task<> Login::log_in() {
  const Result<std::string> password = read_password(password_file_);
  Result<Reply> reply = password.map([](const std::string& /*password*/) { return Reply(); });
  if (password) {
    Task call = send_(Messages::authenticate(user_, *password));
    reply = co_await call;
  }
  if (reply || needs_no_token(reply.error())) {
    token_ = reply ? reply->token : "";
  } else {
    failure_ = reply.error();
    if (failure_.permanent()) not_before_ = loop_.now() + jittered(loop_, kRestAfterRefusal);
  }
  logging_in_ = false;
  ended_.notify();
}

}  // namespace tp::etcd
