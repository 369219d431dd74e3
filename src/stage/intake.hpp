// Answers offers: a block is refused, sent to another helper, told to wait, or granted and left to Transfers.
#pragma once

#include "stage/balancer.hpp"
#include "stage/transfers.hpp"
#include "stage/waves.hpp"

namespace tp {

class Intake {
 public:
  // `wake_ledger` is called for a run whose ledger is parked.
  Intake(Node& node, const Depot& depot, Copier& copier, Proposer& proposer,
         std::function<void(const RunId&)> wake_ledger);

  // Forgets a block that is saved, so that sending it again makes a new record.
  void forget(const BlockName& block, const Digest& digest) { transfers_.forget(block, digest); }
  // Call it once node.draining is set. It grants nothing more, and ends once every offer has been sent away.
  Task<> close();
  // Commits count as work in hand, so that new grants never crowd them out.
  void commit_began() {
    ++commits_;
    gate_.pump();
  }
  void commit_ended() {
    --commits_;
    gate_.pump();
  }
  // Call it before leaving. A transfer whose grant has expired could otherwise still be staged.
  void end_transfers() { transfers_.end_all(); }
  // True while a rank is sending, waiting for an answer, or likely to commit.
  [[nodiscard]] bool busy() const { return blocks_in_hand() > 0 || transfers_.expect_commit(); }
  [[nodiscard]] size_t block_limit() const { return limit_.blocks(); }
  [[nodiscard]] const Gate& gate() const { return gate_; }

 private:
  void on_offer(const Offer& offer, const Caller& caller, const Buffer& payload);
  [[nodiscard]] Result<RunRef> screen(const Offer& offer, const Buffer& payload, const Principal& who) const;
  [[nodiscard]] Address other_home(uint64_t group, const Address& left) const;
  void queue(const RunRef& run, const Offer& offer, const Caller& caller, const Buffer& payload);
  void turn_away(const Caller& caller, OfferReply reply);
  void log_busy(std::string_view reason);
  [[nodiscard]] bool refuses_all() const { return node_.draining && !closing_; }
  bool has_enough_in_hand();
  Task<> pump_after(Duration rest);
  [[nodiscard]] Queued why_offers_wait() const;
  void report_wait(const Caller& caller, Instant since, Duration pause);
  void on_turned_away(const Caller& caller, Duration wait, const Address& move_to, Duration held,
                      Duration patience);
  [[nodiscard]] size_t blocks_in_hand() const { return transfers_.blocks_in_hand() + commits_; }

  Node& node_;
  const Depot& depot_;
  std::function<void(const RunId&)> wake_ledger_;
  BlockLimit limit_;
  Waves waves_;
  bool resting_ = false;
  bool closing_ = false;  // It is draining, and still lets offers wait.
  JamWatch jam_;
  Gate gate_;
  Balancer balancer_;
  PrepareRounds rounds_;
  Transfers transfers_;
  size_t commits_ = 0;
  Instant logged_;
  Scope scope_;
};

}  // namespace tp
