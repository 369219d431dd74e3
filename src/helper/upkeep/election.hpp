// Upkeep must go on when its scheduler hangs. The oldest helper is the scheduler. The next oldest, in other
// failure domains, are its deputies: each acts while no helper before it answers that its work moves. A lease
// does not show that.
#pragma once

#include "helper/node/node.hpp"

namespace tp::upkeep {

class Election {
 public:
  // `is_able` says whether this helper's own work moves.
  Election(Node& node, std::function<bool()> is_able, std::function<void()> on_taken);

  [[nodiscard]] bool is_held() const { return is_held_; }
  // Whether that is this helper, or one that it stands in for.
  [[nodiscard]] bool is_self_or_senior(Incarnation helper) const;
  // The oldest helper and its deputies, in order.
  [[nodiscard]] const std::vector<Identity>& line() const { return line_; }

 private:
  [[nodiscard]] size_t rank() const;  // The line's length if it is not in it.
  void on_directory();
  void hold(bool is_held);
  Task<> watch_seniors();
  Task<bool> is_a_senior_able();

  Node& node_;
  std::function<void()> on_taken_;
  std::vector<Identity> line_;
  bool is_held_ = false;
  Bell line_changed_;
  Scope scope_;
};

}  // namespace tp::upkeep
