// Windows, derived fields and expiry are work on published steps, which no sender asks for. So one helper,
// the scheduler, lists the store's notes of runs that need such upkeep, and has other helpers visit those
// runs. Two schedulers at once, or none for a while, cost only time.
#pragma once

#include "helper/node/node.hpp"
#include "helper/upkeep/election.hpp"
#include "helper/upkeep/messages.hpp"
#include "helper/upkeep/rota.hpp"

namespace tp::upkeep {

// Every helper has one.
class Scheduler {
 public:
  explicit Scheduler(Node& node);

  // Tells whichever helper is the scheduler.
  void note_published(const RunId& run);
  // See Rota::waits(). None unless this helper is the scheduler.
  [[nodiscard]] std::vector<std::string> waits() const {
    return is_scheduler() ? rota_.waits() : std::vector<std::string>();
  }

 private:
  [[nodiscard]] bool is_scheduler() const { return election_.is_held(); }
  [[nodiscard]] bool is_able() const;
  void take_office();
  void on_directory();
  void on_news(const StepNews& news, const Caller& caller);
  Task<> watch_store();
  Task<bool> read_notes();
  Task<> hand_out();
  Task<> send(Rota::Assignment assignment);

  Node& node_;
  Rota rota_;
  std::set<std::string> at_windows_;  // Visits that may take any time, and so leave their turns to others.
  Instant next_listing_;
  Duration between_listings_{0};
  Instant store_works_until_;
  bool is_unheard_ = false;  // Its last visit got no answer.
  std::string last_change_;  // Of the rules.
  Bell took_office_;
  Bell changed_;
  Election election_;
  Scope scope_;
};

}  // namespace tp::upkeep
