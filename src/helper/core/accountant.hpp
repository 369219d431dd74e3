// Tells helpers how their users stand. Helpers ask the oldest one that answers, so that the store is measured
// once for the pool. Any helper can do it: all that it knows comes from the store and from their reports.
#pragma once

#include "common/usage/account.hpp"
#include "common/usage/measure.hpp"
#include "helper/node/node.hpp"

namespace tp {

// The answer lacks users of whom the store has told nothing yet.
struct ReportUsers {
  static constexpr uint16_t kType = 124;
  static constexpr Duration kAnsweredBy = 500ms;
  using Reply = std::map<std::string, Allowance>;
  Incarnation from{};
  std::map<std::string, UserReport> users;
  MSGPACK_DEFINE(from, users)
};

class Accountant {
 public:
  explicit Accountant(Node& node);

 private:
  struct Followed {
    Account account;
    Instant asked;
    bool is_known = false;
  };

  void on_report(const ReportUsers& report, const Caller& caller);
  Task<> answer(ReportUsers report, Caller caller);
  Task<> follow(std::string user);
  Task<> look_at(std::string user, Followed& followed);
  Task<> keep_surveying();
  Task<bool> survey();
  Task<> measure(std::string name, bool is_thorough);
  [[nodiscard]] std::set<std::string> simulations_of(const std::string& user) const;

  Node& node_;
  std::map<std::string, Followed> users_;  // While helpers report on them.
  std::map<std::string, SimulationUsage> simulations_;
  std::set<std::string> measuring_;
  Instant wanted_until_ = Instant::min();  // Surveys are.
  bool has_surveyed_ = false;
  Bell survey_now_;
  Scope scope_;
};

}  // namespace tp
