// One synthetic rank, which sends as a user's does.
#pragma once

#include <set>

#include "async/task.hpp"
#include "load/block_maker.hpp"
#include "load/record_file.hpp"
#include "load/scoreboard.hpp"
#include "load/turnstile.hpp"
#include "sharing/rank_links.hpp"

namespace tp::load {

// What the ranks of one process share.
struct RankContext {
  const Workload& workload;
  const RecordClock& clock;
  Scoreboard& board;
  Loop& loop;
  BlockMaker& maker;
  Duration timeout;  // For opening, and for saving each block.

  Duration making_time{0};  // Of one block for every rank.
  std::string lines;        // For the record, not yet written.
  Turnstile turnstile{loop};
};

class Rank {
 public:
  Rank(RankContext& context, RankId id, RankLinks links, Seeds seeds);

  // Makes the first block, and opens the run unless the rank starts cold or late.
  Task<Result<>> get_ready();
  // Sends every step. Fails at the first block that it cannot save.
  Task<Result<>> run(Instant start);

 private:
  Task<Result<>> open();
  Task<> make_at(Instant when, StepIndex step);
  // `attempt` has the block's step, variant and due time.
  Task<Result<>> save(OutgoingBlock block, Attempt attempt);
  Task<Result<>> send_again(StepIndex step);

  RankContext& context_;
  RankId id_;
  RankLinks links_;
  Session session_;
  std::optional<Session::RunHandle> run_;
  Inbox<MadeBlock> next_;
  std::set<StepIndex> changed_;  // The steps that were sent in a second variant.
  Scope scope_;
};

}  // namespace tp::load
