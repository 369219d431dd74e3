// Where the parts that take users' bytes say so, and learn what each user may still have.
#pragma once

#include "common/usage/account.hpp"

namespace tp {

class UserMeter {
 public:
  // `report_now` runs when the pool's accountant should hear of a user at once.
  UserMeter(Loop& loop, Allowances& allowances, std::function<void()> report_now)
      : loop_(loop), allowances_(allowances), report_now_(std::move(report_now)) {}

  void note_active(const std::string& user) {
    if (allowances_.note_active(user, loop_.now())) report_now_();
  }
  void note_taken(const std::string& user, uint64_t bytes) {
    if (allowances_.note_taken(user, bytes)) report_now_();
  }
  [[nodiscard]] const Allowances& allowances() const { return allowances_; }

 private:
  Loop& loop_;
  Allowances& allowances_;
  std::function<void()> report_now_;
};

}  // namespace tp
