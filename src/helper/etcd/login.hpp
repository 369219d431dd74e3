// The token that an etcd with authentication wants on every request.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "helper/etcd/etcd_kv.hpp"
#include "helper/etcd/messages.hpp"

namespace tp::etcd {

// Logs in when there is no token, and never by the clock: only etcd knows how long one lasts. A login costs
// etcd a tenth of a second, so all callers share one, and a refused password is not offered again at once.
class Login {
 public:
  using Send = std::function<Task<Result<Reply>>(Request)>;

  Login(Loop& loop, const EtcdConfig& config, Send send);

  // Succeeds once token() is worth sending.
  Task<Result<>> ready(Instant deadline);
  // Empty if there is no user, or etcd does not ask for one.
  [[nodiscard]] std::string token() const { return token_.value_or(""); }
  // Gives `token` up, unless it has been replaced already. False if there is no user, and so no other token.
  bool drop(const std::string& token);

 private:
  Task<> log_in();

  Loop& loop_;
  std::string user_;
  std::string password_file_;
  Send send_;
  std::optional<std::string> token_;
  Error failure_;
  Instant not_before_;
  bool logging_in_ = false;
  Signal ended_;
  Scope scope_;
};

}  // namespace tp::etcd
