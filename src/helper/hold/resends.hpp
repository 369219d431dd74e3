// To replace a stripe's record or parity takes helpers a transfer for each of its parts, and its sender one
// (common/place/kept_stripes.hpp). So where a burst has filled the links, the sender has a short turn first.
// Its answer only names a *successor*. That helper's own word is the proof that lets repair stay away.
#pragma once

#include "common/protocol/resend.hpp"
#include "helper/hold/partner_watch.hpp"

namespace tp {

// P1 lets a second helper go 2 s after the first, besides the time for moving what that held. The rest of
// those seconds is for noticing the loss, and for the round trips of the holders' own repair.
constexpr Duration kSendersTurn = 1500ms;

class Resends {
 public:
  Resends(Node& node, Stripes& stripes, Presence& presence, PartnerWatch& watch, const BurstWatch& burst);

  // A sender has placed a stripe over this link.
  void note_sender(LinkId link) {
    if (link != 0) senders_.insert(link);
  }
  // These two are true while a loss is left to the sender. They begin its turn, if it is to have one.
  bool awaits_a_record(const StripeRef& stripe);
  bool awaits_a_parity(const HeldRef& held);
  // No vote names a successor. So this passes an assembler's request on to them, and ends with their answers.
  Task<> flush_successors(Flush request);

  std::function<void()> on_turn_ended;

 private:
  // For a stripe's record, or for a record's parity.
  struct Wait {
    StripeRef stripe;
    HeldRef held;
    size_t position = 0;  // In the stripe, or the parity's row.

    [[nodiscard]] SendersTurn& turn() const { return held ? held->turn : stripe->members[position].turn; }
  };
  using Question = std::tuple<LinkId, StepName, Loss>;
  using Successor = std::pair<Incarnation, StepName>;

  void ask(const Question& question, const Wait& wait);
  Task<> run();
  void on_resent(const Resent& answer, const Caller& caller);
  void end_turn(const Wait& wait) const;
  Task<> check(Successor successor);
  Task<> check_records(Successor successor, std::vector<Wait> waits);
  // Gives those that it cannot vouch for yet.
  Task<std::vector<Wait>> check_parities(Successor successor, std::vector<Wait> waits);
  [[nodiscard]] bool is_apart(const HeldStripe& stripe, size_t position, const Identity& successor);

  Node& node_;
  Stripes& stripes_;
  Presence& presence_;
  PartnerWatch& watch_;
  const BurstWatch& burst_;
  std::set<LinkId> senders_;  // That are open.
  std::map<std::pair<LinkId, StepName>, std::vector<Loss>> unasked_;
  std::map<Question, Wait> unanswered_;
  std::map<Successor, std::vector<Wait>> unchecked_;  // Each has a task.
  Bell work_{node_.loop};
  Scope scope_;
};

}  // namespace tp
