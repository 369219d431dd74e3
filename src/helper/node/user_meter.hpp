// Where the parts that take users' bytes say so, and learn what each user may still have.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/usage/account.hpp"

namespace tp {

class UserMeter {
 public:
  // `report_now` runs when the pool's accountants should hear of a user at once.
  UserMeter(Loop& loop, Allowances& allowances, std::function<void()> report_now)
      : loop_(loop), allowances_(allowances), report_now_(std::move(report_now)) {}

  void note_active(const std::string& user) {
    if (allowances_.note_active(user, loop_.now())) report_now_();
  }
  void note_taken(const std::string& user, uint64_t bytes) {
    if (allowances_.note_taken(user, bytes)) report_now_();
  }
  // Until the user's allowance is recent, or the accountants are late.
  Task<> await_news(std::string user) {
    constexpr Duration kPoll = 5ms;
    note_active(user);
    const Instant deadline = loop_.now() + kReportPeriod;
    while (!user.empty() && !allowances_.has_news_of(user, loop_.now()) && loop_.now() < deadline)
      co_await sleep(loop_, kPoll);
  }
  [[nodiscard]] const Allowances& allowances() const { return allowances_; }

 private:
  Loop& loop_;
  Allowances& allowances_;
  std::function<void()> report_now_;
};

}  // namespace tp
