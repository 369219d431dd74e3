// A ledger member's watch on its run's oldest unpublished step. The leader publishes it at once, and
// the others back it up. The leader prepares the complete steps behind that one meanwhile.
#pragma once

#include <deque>

#include "helper/ledger/recent_digests.hpp"
#include "helper/node/step_clocks.hpp"
#include "helper/node/traffic.hpp"
#include "helper/node/user_meter.hpp"
#include "helper/publish/assembler.hpp"
#include "helper/publish/early_flush.hpp"
#include "helper/publish/lead.hpp"
#include "helper/publish/learner.hpp"

namespace tp {

// What all of a helper's publishers work with, and whom they tell of their steps.
struct PublisherParts {
  Proposer& proposer;
  Assembler& assembler;
  StepClocks& clocks;
  RecentDigests& digests;
  TrafficLog& traffic;
  UserMeter& users;
};

class Publisher {
 public:
  // `run` must be in the epoch of `member`, which must be intact. `on_rest` runs when a step is published, or
  // turns out to be beyond the pool's help.
  Publisher(Node& node, PublisherParts parts, RunRef run, std::shared_ptr<Member> member,
            std::function<void()> on_rest);
  ~Publisher();

  [[nodiscard]] ConfigId config() const { return member_->config(); }

 private:
  // One step of a pipeline.
  struct Attempt {
    StepIndex step = 0;
    StageTimes times;
    std::shared_ptr<void> room;
    bool is_over = false;
    std::vector<BlockDigest> blocks;
    Result<Publication> outcome = Publication{Publication::Kind::kDroppedOut};
  };

  void on_change(StepIndex step);
  [[nodiscard]] bool is_full(StepIndex step) const;
  [[nodiscard]] Instant next_poll() const;
  Task<> run();
  [[nodiscard]] Duration quiet_for(StepIndex step) const;
  Task<> publish_from(StepIndex first);
  [[nodiscard]] bool may_prepare(StepIndex step) const;
  Task<> try_step(Attempt& attempt);
  void note_visible(Attempt& attempt);
  void note_problem(Result<Publication> publication);
  void note_assembling();
  void announce(Published notice);
  void on_handoff(const Handoff& news);

  Node& node_;
  PublisherParts parts_;
  RunRef run_;
  std::shared_ptr<Member> member_;
  std::function<void()> on_rest_;
  size_t position_ = 0;
  Lead lead_;
  bool leading_ = false;  // The leader, or whichever published the last step.
  bool stuck_ = false;    // The oldest step can never publish.
  StepIndex oldest_ = 0;
  StepClock clock_;
  Learner learner_;
  EarlyFlush early_flush_;
  Instant news_;  // The last about the oldest step.
  Instant not_before_;
  Duration back_off_{0};
  std::optional<Instant> lost_since_;  // Blocks of the oldest step.
  PipelineRef pipeline_;               // The last one.
  std::deque<Attempt> under_way_;      // Its steps, until they are announced.
  Bell changed_;
  Scope scope_;
};

}  // namespace tp
