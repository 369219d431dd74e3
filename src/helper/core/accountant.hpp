// Tells helpers how their users stand. Helpers ask the oldest few that answer, so that the store is measured
// only by those. Any helper can do it: all that it knows comes from the store and from their reports.
#pragma once

#include "common/usage/account.hpp"
#include "common/usage/last_count.hpp"
#include "common/usage/measure.hpp"
#include "common/usage/user_settings.hpp"
#include "helper/node/node.hpp"

namespace tp {

// The answer lacks users of whom it knows nothing yet.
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
    Instant since;
    bool has_looked = false;
  };

  struct Counts {
    LastCount unmeasured;  // What is left of the one that it found in the store.
    LastCount written;
    LastCount seen;  // At the look before.
  };

  Followed& begin_following(const std::string& user);
  [[nodiscard]] bool follows_unasked(const std::string& user) const;
  void on_report(const ReportUsers& report, const Caller& caller);
  Task<> answer(ReportUsers report, Caller caller);
  Task<> follow(std::string user);
  Task<> watch_quota(std::string user, Followed& followed);
  void note_quota(const std::string& user, Account& account, const std::optional<Quota>& quota);
  Task<> look_at(std::string user, Followed& followed);
  Task<> leave_count(std::string user);
  Task<> keep_surveying();
  Task<bool> survey();
  Task<bool> measure_user(std::string user);
  Task<bool> measure(std::string name, bool is_thorough);
  // Those of `names` that may be the user's.
  [[nodiscard]] std::set<std::string> simulations_of(const std::string& user,
                                                     const std::vector<std::string>& names) const;
  [[nodiscard]] StoredBytes stored_by(const std::string& user) const;
  void keep_only(std::vector<std::string> names);

  Node& node_;
  std::map<std::string, Followed> users_;  // While helpers report on them.
  std::map<std::string, SimulationUsage> simulations_;
  std::map<std::string, Counts> counts_;  // By user, once the store's has been read or a survey has ended.
  std::set<std::string> measuring_;
  Instant wanted_until_ = Instant::min();  // Surveys are.
  bool has_surveyed_ = false;
  Bell survey_now_;
  Scope scope_;
};

}  // namespace tp
