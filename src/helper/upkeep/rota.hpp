// When each run with a note is to be visited. No I/O.
#pragma once

#include "common/env/loop.hpp"
#include "helper/upkeep/visit.hpp"

namespace tp::upkeep {

class Rota {
 public:
  struct Assignment {
    std::string note;
    std::optional<RunId> run;
    uint32_t failures = 0;  // In a row. It picks the helper.
  };

  // A note that is new is due at once.
  void add(const std::string& note, Instant now);
  // Something has happened to the run. If it is being visited, it is visited again.
  void wake(const std::string& note, std::optional<RunId> run, Instant now);
  void wake_all(Instant now);
  [[nodiscard]] bool has(const std::string& note) const { return entries_.contains(note); }

  [[nodiscard]] Instant next_due() const { return queue_.empty() ? Instant::max() : queue_.begin()->first; }
  [[nodiscard]] size_t under_way() const { return entries_.size() - queue_.size(); }
  // The one that is due first. Requires that there is one.
  Assignment take();
  void give_back(const std::string& note, const VisitReport& report, Instant now);
  // For people: which runs' visits keep failing, and why.
  [[nodiscard]] std::vector<std::string> waits() const;

 private:
  struct Entry {
    std::optional<RunId> run;
    std::optional<Instant> due;  // Nothing while it is visited.
    Instant not_before;
    Duration rest{0};
    uint32_t failures = 0;
    uint32_t failures_since_news = 0;
    bool is_woken = false;
    std::string name;  // The run's, for messages.
    std::string problem;
  };

  void set_due(const std::string& note, Entry& entry, Instant due);

  std::map<std::string, Entry> entries_;
  std::set<std::pair<Instant, std::string>> queue_;
};

}  // namespace tp::upkeep
