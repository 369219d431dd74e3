#include "helper/stage/user_queue.hpp"

namespace tp {

void UserQueue::add(const std::string& user, const RunId& run, double step_bytes, const Entry& entry,
                    Instant now) {
  if (empty() && clock_.is_idle(now)) *this = {};
  User& its = users_[user];
  its.runs.add(run, step_bytes, entry, now);
  bytes_ += entry.bytes;
  schedule(user, its);
}

void UserQueue::remove(const std::string& user, const RunId& run, const Entry& entry) {
  User& its = users_.at(user);
  its.runs.remove(run, entry);
  bytes_ -= entry.bytes;
  schedule(user, its);
}

void UserQueue::schedule(const std::string& name, User& user) {
  waiting_.erase({user.place, name});
  if (user.runs.empty()) return;
  const RunId& run = user.runs.first_run();
  const FairQueue::Stint stint = user.runs.stint_of(run);
  if (user.has_begun(run, stint.step)) {
    user.place = user.finish;
  } else {
    if (!user.next_start) user.next_start = std::max(clock_.start_for(stint.since), user.finish);
    user.place = *user.next_start + stint.cost;
  }
  waiting_.emplace(user.place, name);
}

void UserQueue::charge(const std::string& user, const RunId& run, double bytes, Instant now) {
  User& its = users_.at(user);
  if (const FairQueue::Stint stint = its.runs.stint_of(run); !its.has_begun(run, stint.step)) {
    its.begun[run] = stint.step;
    its.start = std::exchange(its.next_start, std::nullopt).value_or(its.finish);
    its.finish = its.start + stint.cost;
    latest_finish_ = std::max(latest_finish_, its.finish);
  }
  its.runs.charge(run, bytes, now);
  clock_.advance(bytes, waiting_.size(), its.start, its.finish - its.start, now);
}

const UserQueue::Entry* UserQueue::first(const std::function<bool(const Entry&)>& ready) const {
  for (const auto& [place, name] : waiting_) {
    if (const Entry* entry = users_.at(name).runs.first(ready)) return entry;
  }
  return nullptr;
}

}  // namespace tp
