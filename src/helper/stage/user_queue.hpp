// The order in which users' requests for credit are served. No I/O.
//
// Users share by the same rule as the runs of each do in its FairQueue: a user's packet is the step whose
// stint it is there. So many runs get a user no more than one does.
#pragma once

#include "helper/stage/fair_queue.hpp"

namespace tp {

class UserQueue {
 public:
  using Entry = FairQueue::Entry;

  // These are as in FairQueue.
  void add(const std::string& user, const RunId& run, double step_bytes, const Entry& entry, Instant now);
  void remove(const std::string& user, const RunId& run, const Entry& entry);
  void charge(const std::string& user, const RunId& run, double bytes, Instant now);
  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] const Entry* first(const std::function<bool(const Entry&)>& ready) const;
  [[nodiscard]] const Entry& back() const { return users_.at(waiting_.rbegin()->second).runs.back(); }
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  // The user is first in line, and a later stint than theirs has had a grant.
  [[nodiscard]] bool is_overtaken(const std::string& user) const {
    return !empty() && waiting_.begin()->second == user && waiting_.begin()->first < latest_finish_;
  }

 private:
  struct User {
    FairQueue runs;
    std::map<RunId, StepIndex> begun;  // Each run's newest step that has had a grant.
    double start = 0;                  // The stint of the last of those, in virtual time.
    double finish = 0;
    std::optional<double> next_start;  // Once a further step has waited.
    double place = 0;

    [[nodiscard]] bool has_begun(const RunId& run, StepIndex step) const {
      const auto found = begun.find(run);
      return found != begun.end() && found->second >= step;
    }
  };

  void schedule(const std::string& name, User& user);

  std::map<std::string, User> users_;
  std::set<std::pair<double, std::string>> waiting_;  // Users with entries, by place.
  VirtualClock clock_;
  double latest_finish_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tp
