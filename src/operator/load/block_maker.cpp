#include "operator/load/block_maker.hpp"

#include "common/protocol/tuning.hpp"
#include "operator/load/step_parts.hpp"
#include "rank/client/outgoing_part.hpp"

namespace tp::load {
namespace {

ChunkSource computed_chunks(const FieldSource& field, const FieldKey& key) {
  return [&field, key](const Chunk& chunk) {
    const FreshBuffer fresh(chunk.size);
    field.fill(key, chunk.box, fresh.bytes);
    return fresh.buffer;
  };
}

// Blocks that are due later must leave the core to the loop, where ranks may still be sending the last step.
// Without a period, ranks wait for the blocks being made.
Lane lane_for(const Workload& workload) { return workload.period_s > 0 ? Lane::kAnalysis : Lane::kBulk; }

Micros thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

}  // namespace

BlockMaker::BlockMaker(const Workload& workload, const FieldSource& field, Workers& workers, bool hold,
                       Scoreboard& board)
    : workload_(workload), field_(field), workers_(workers), hold_(hold), board_(board) {}

void BlockMaker::make(const RankId& id, StepIndex step, const Inbox<MadeBlock>& made) {
  std::optional<FreshBuffer> held;
  if (hold_ && workload_.is_sent_raw()) {
    if (spare_.empty()) spare_.emplace_back(workload_.block_bytes());
    held = std::move(spare_.back());
    spare_.pop_back();
  }
  offload(
      workers_, lane_for(workload_),
      [this, id, step, held] {
        return build(id, {id.simulation, step, 0}, held);
      },
      made);
}

void BlockMaker::make_again(const RankId& id, StepIndex step, uint32_t variant,
                            const Inbox<MadeBlock>& made) {
  const FieldKey key{id.simulation, step, variant};
  offload(
      workers_, Lane::kControl, [this, id, key] { return build(id, key, std::nullopt); }, made);
}

// Only the first step waits for it. For later ones it gives way to the making of blocks.
std::optional<Shrinking> BlockMaker::shrink_ahead(Loop& loop, const OutgoingBlock& block) {
  if (workload_.encode != Encode::kAuto || workload_.period_s == 0 || workload_.has_whole_steps() ||
      total_size(block.record) < kMessageBytes)
    return std::nullopt;
  Shrinking shrinking{Inbox<ShrunkAhead>(loop)};
  const auto work = [is_wanted = std::weak_ptr(shrinking.is_wanted), shrink = block.shrink,
                     record = block.record] {
    const Micros began = thread_cpu_time();
    Buffers shrunk = record;
    for (size_t piece = 0; piece + 1 < record.size() && !is_wanted.expired(); ++piece)
      shrunk = shrink(std::move(shrunk), piece);
    return ShrunkAhead{std::move(shrunk), (thread_cpu_time() - began) * 1us};
  };
  offload(workers_, block.step == 0 ? lane_for(workload_) : Lane::kSpare, work, shrinking.result);
  return shrinking;
}

void BlockMaker::recycle(MadeBlock& made) {
  if (made.held) spare_.push_back(*std::exchange(made.held, std::nullopt));
}

MadeBlock BlockMaker::build_whole_step(const RankId& id, const FieldKey& key) const {
  const Instant began = Instant::clock::now();
  const Micros cpu_before = thread_cpu_time();
  MadeBlock made;
  for (const Record& part : make_parts(workload_, field_, {id, key.step, static_cast<uint32_t>(key.variant)}))
    made.earlier.push_back(outgoing_part(part));
  made.block = std::move(made.earlier.back());
  made.earlier.pop_back();
  board_.compressing += thread_cpu_time() - cpu_before;
  made.ready = Instant::clock::now();
  made.took = made.ready - began;
  return made;
}

MadeBlock BlockMaker::build(const RankId& id, const FieldKey& key, std::optional<FreshBuffer> held) const {
  if (workload_.has_whole_steps()) return build_whole_step(id, key);
  const Instant began = Instant::clock::now();
  const Box box = workload_.box_of(id);
  const Declaration declaration = workload_.declaration_of(id.simulation);
  ChunkSource values = computed_chunks(field_, key);
  const bool compresses = hold_ && workload_.encode != Encode::kHelper;
  thread_local std::vector<std::byte> array;  // Lent, as a solver's is.
  if (compresses) array.resize(workload_.block_bytes());
  if (held || compresses) {
    field_.fill(key, box, held ? held->bytes : array);
    values = chunks_from(held ? held->buffer : Buffer::borrow(array));
  }
  const Micros filled = thread_cpu_time();
  Result<OutgoingBlock> block =
      prepare_block(declaration, static_cast<int64_t>(key.step), 0, id.rank, box, {}, values);
  invariant(block && (!compresses || compress(declaration, *block)),
            "a checked workload has only valid blocks");
  if (compresses) {
    block->values = computed_chunks(field_, key);
    board_.compressing += thread_cpu_time() - filled;
  }
  const Instant ready = Instant::clock::now();
  return {std::move(*block), std::move(held), ready, ready - began};
}

}  // namespace tp::load
