// One synthetic rank, which sends as a user's does.
#pragma once

#include <set>

#include "common/async/task.hpp"
#include "operator/load/block_maker.hpp"
#include "operator/load/record_file.hpp"
#include "operator/load/scoreboard.hpp"
#include "operator/load/turnstile.hpp"
#include "rank/sharing/rank_links.hpp"
#include "rank/writer/backlog.hpp"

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
  size_t sending = 0;       // Ranks with a block that is due and not saved.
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
  Task<Result<>> save(OutgoingBlock block, std::vector<OutgoingBlock> earlier, Attempt attempt);
  // Sends the parts before an ending in the background, as a writer does, in place of any that are unsaved.
  void replace_parts(std::vector<OutgoingBlock> parts, const Attempt& attempt);
  void send_parts();
  // Completes `attempt` with an answer that has just come.
  void note_answer(Attempt& attempt, Instant called, const Result<SendReport>& report) const;
  Task<Result<>> send_again(StepIndex step);

  RankContext& context_;
  RankId id_;
  RankLinks links_;
  Session session_;
  std::optional<Session::RunHandle> run_;
  Inbox<MadeBlock> next_;
  std::set<StepIndex> changed_;  // The steps that were sent in a second variant.
  Declaration declaration_;
  Backlog backlog_{declaration_};
  std::map<Backlog::Ticket, Attempt> parts_;
  Scope scope_;
};

}  // namespace tp::load
