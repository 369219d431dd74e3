// The pool's oldest active helper is its dean. It alone lists the notes, and sends each run's visits to
// another helper. Two deans at once, or none for a while, cost only time.
#pragma once

#include "helper/node/node.hpp"
#include "helper/upkeep/messages.hpp"
#include "helper/upkeep/rota.hpp"

namespace tp::upkeep {

// Every helper has one.
class Dean {
 public:
  explicit Dean(Node& node);

  // Tells whichever helper is the dean.
  void note_published(const RunId& run);
  // See Rota::waits(). None unless this helper is the dean.
  [[nodiscard]] std::vector<std::string> waits() const {
    return is_dean() ? rota_.waits() : std::vector<std::string>();
  }

 private:
  [[nodiscard]] bool is_dean() const;
  void on_directory();
  void on_news(const StepNews& news, const Caller& caller);
  Task<> watch_store();
  Task<> hand_out();
  Task<> send(Rota::Assignment assignment);

  Node& node_;
  Rota rota_;
  bool was_dean_ = false;
  bool has_rules_ = false;  // Somebody has set one in this store.
  Bell took_office_;
  Bell changed_;
  Scope scope_;
};

}  // namespace tp::upkeep
