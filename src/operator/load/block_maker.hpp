// Makes and digests the blocks of one process's ranks, on worker threads, so that sends never wait for it.
#pragma once

#include "common/async/inbox.hpp"
#include "operator/load/scoreboard.hpp"

namespace tp::load {

struct MadeBlock {
  OutgoingBlock block;
  std::optional<FreshBuffer> held;  // Its values, if they are kept in memory.
  Instant ready;
  Duration took{0};
  std::vector<OutgoingBlock> earlier;  // If `block` ends a whole step, the parts before it.
};

// A block that is being shrunk ahead. The work is skipped if this has gone by its turn.
struct Shrinking {
  Inbox<ShrunkAhead> result;
  std::shared_ptr<bool> is_wanted = std::make_shared<bool>();
};

// Use it only on the loop's thread. The workload and the field must outlive the workers.
class BlockMaker {
 public:
  // If it may `hold` blocks, it keeps them as they will be sent: raw, or compressed. Otherwise each chunk is
  // computed again whenever it is read. Whole steps are always held, compressed.
  BlockMaker(const Workload& workload, const FieldSource& field, Workers& workers, bool hold,
             Scoreboard& board);

  // A block in its first variant. If the workload has a period, it is made at low priority.
  void make(const RankId& id, StepIndex step, const Inbox<MadeBlock>& made);
  // A block that a rank needs now. It does not queue behind those of make().
  void make_again(const RankId& id, StepIndex step, uint32_t variant, const Inbox<MadeBlock>& made);
  // Does now what a real rank would do while it waits. Nothing if the workload leaves no time for that.
  [[nodiscard]] std::optional<Shrinking> shrink_ahead(Loop& loop, const OutgoingBlock& block);
  // Takes back the memory of a block that nothing reads any more.
  void recycle(MadeBlock& made);
  [[nodiscard]] Workers& workers() const { return workers_; }

 private:
  [[nodiscard]] MadeBlock build(const RankId& id, const FieldKey& key, std::optional<FreshBuffer> held) const;
  [[nodiscard]] MadeBlock build_whole_step(const RankId& id, const FieldKey& key) const;

  const Workload& workload_;
  const FieldSource& field_;
  Workers& workers_;
  bool hold_;
  Scoreboard& board_;
  std::vector<FreshBuffer> spare_;  // The first touch of fresh memory costs more than filling it.
};

}  // namespace tp::load
