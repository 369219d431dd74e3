// A helper that has given a receipt may since have left the record to others, its *heirs*, in a drain or as a
// surplus. Its being there, or its having drained, then shows nothing unless they are there too. So it keeps
// a *forwarding note* that names them. It gives that with each sign of life, and a drainer's last one to the
// pool.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

// It is of one size however many records were left, so it says less than is true, and never more. No I/O.
struct ForwardingNote {
  std::map<RunId, StepIndex> last_steps;  // Of which it has left a record.
  std::set<Incarnation> heirs;
  uint32_t least_copies = UINT32_MAX;  // That any of those records had among them.
  uint32_t least_domains = UINT32_MAX;

  [[nodiscard]] bool covers(const StepName& step) const;
  // With no `keepers`, nothing can show that the record is still there.
  void add(const StepName& step, const Holders& keepers, const Directory& pool);
  MSGPACK_DEFINE(last_steps, heirs, least_copies, least_domains)
};

// From a drainer that holds nothing more.
struct LastForwardingNote {
  static constexpr uint16_t kType = 141;
  using Reply = NoReply;
  Incarnation from{};
  ForwardingNote forwarding_note;
  MSGPACK_DEFINE(from, forwarding_note)
};

// This helper's own, and those of the helpers that have lately drained.
class ForwardingNotes {
 public:
  explicit ForwardingNotes(Node& node) : node_(node) {
    node_.serve(this, &ForwardingNotes::on_last_forwarding_note);
  }

  void note_receipt() { last_receipt_ = node_.loop.now(); }
  void note_left(const StepName& step, const Holders& keepers) { own_.add(step, keepers, node_.directory); }
  // Tells the pool, once a drainer has nothing else.
  void drain(std::function<bool()> has_nothing_else);
  [[nodiscard]] bool keeps_a_drainer() const { return is_telling_; }

  [[nodiscard]] const ForwardingNote& own() const { return own_; }
  // Null unless that helper has drained and told this one.
  [[nodiscard]] const ForwardingNote* last_of(Incarnation helper) const;

 private:
  void on_last_forwarding_note(const LastForwardingNote& notice, const Caller& caller);
  Task<> tell_pool(std::function<bool()> has_nothing_else);

  Node& node_;
  ForwardingNote own_;
  Instant last_receipt_ = Instant::min();
  bool is_telling_ = false;
  std::map<Incarnation, ForwardingNote> of_drained_;
  std::deque<std::pair<Instant, Incarnation>> by_age_;
  Scope scope_;
};

}  // namespace tp
