#include "hold/store_room.hpp"

#include "hold/messages.hpp"
#include "hold/reserve.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kWaryFor = 30s;
constexpr Duration kDrainersPatience = 30s;
constexpr Duration kStraggling = 1s;
constexpr Duration kGapPatience = 200ms;  // One member's answer will do, and a run's packs wait for it.

// Of a wider step, the blocks that are saved have been written early, but for fewer than this.
constexpr uint64_t kMostUnwritten = 256;
constexpr uint64_t kManifestBytesOfABlock = 1024;
constexpr uint64_t kOtherBytes = uint64_t{128} << 10;

uint64_t room_for(const Declaration& declaration, const Gap& gap, std::span<const HeldRef> like) {
  uint64_t bytes = 0;
  for (const HeldRef& held : like) bytes += held->size;
  const uint64_t blocks = declaration.blocks_in(gap.step);
  const uint64_t unwritten = std::min(blocks, blocks - std::min(blocks, gap.saved) + kMostUnwritten);
  return unwritten * (bytes / like.size()) * 3 / 2 + blocks * kManifestBytesOfABlock + kOtherBytes;
}

}  // namespace

StoreRoom::StoreRoom(Node& node, const Holdings& holdings) : node_(node), holdings_(holdings) {
  node_.rpc.serve<FindGap>(Access::kPoolKey, [this](const FindGap& question, const Caller& caller) {
    const StepClock* clock = node_.traffic.clock_of(question.run);
    if (clock == nullptr) return caller.refuse({Code::kUnavailable, "it is no member of the run's ledger"});
    caller.reply(clock->gap(node_.loop.now()));
  });
}

Task<std::optional<Gap>> StoreRoom::find_gap(RunRef run) {
  const Inbox<Answer<FindGap::Reply>> answers(node_.loop);
  const FindGap question{run->declaration.id};
  for (const Identity& member : run->ledger.members)
    node_.ask(member.address, question, kGapPatience, answers);
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<FindGap::Reply> answer = co_await answers;
    if (answer.result) co_return *answer.result;
  }
  co_return std::nullopt;
}

// Ranks are often a step apart, and while a run moves it has a published step that could be deleted. A
// reserve for each such step would double what the store is sent.
Task<Result<>> StoreRoom::reserve_before(StepName step, std::span<const HeldRef> records) {
  const RunRef run = node_.directory.run(step.run);
  if (!run || run->closed || step.step == 0 || node_.draining) co_return Result<>();
  const std::optional<Gap> gap = co_await find_gap(run);
  if (!gap || gap->step >= step.step || run->declaration.blocks_in(gap->step) == 0) co_return Result<>();
  const bool is_stuck = gap->step == 0 || gap->lacking_ms * 1ms >= kStraggling;
  if (!has_backlog(step.run) && !(is_stuck && step.step > gap->step + 1)) co_return Result<>();
  std::erase_if(node_.gaps, [this](const auto& item) { return !node_.directory.run(item.first); });
  node_.gaps[step.run] = gap->step;
  const StepName oldest{step.run, gap->step};
  const uint64_t bytes = room_for(run->declaration, *gap, records);
  co_return co_await node_.in_store(Lane::kBulk, fill_reserve, oldest, bytes, node_.loop.random());
}

bool StoreRoom::has_backlog(const RunId& run) const {
  // A helper may have written its own share of the backlog, while others have not.
  if (failed_ && node_.loop.now() - *failed_ < kWaryFor) return true;
  const auto oldest = holdings_.batches().lower_bound({run, 0});
  return failed_ && oldest != holdings_.batches().end() && oldest->first.run == run &&
         std::ranges::any_of(oldest->second,
                             [this](const auto& item) { return item.second->since <= *failed_; });
}

Task<bool> StoreRoom::is_needed_before(StepName step) {
  const RunRef entry = node_.directory.run(step.run);
  if (!entry || !has_backlog(step.run)) co_return false;
  // A drainer passes on what is put off. If it cannot, it must not wait for ever for a step that is stuck.
  if (node_.draining &&
      (node_.directory.ring().size() < kCopies || node_.loop.now() - *failed_ > kDrainersPatience))
    co_return false;
  if (entry->ledger.parked() && !entry->settlers.empty()) {  // Which of them is at work may change.
    const Result<StepIndex> next = co_await node_.in_store(Lane::kControl, count_published, step.run);
    co_return !next || *next < step.step;
  }
  const Inbox<Answer<WhichStepIsNext::Reply>> answers(node_.loop);
  const WhichStepIsNext question{step.run};
  for (const Identity& member : entry->ledger.members)
    node_.ask(member.address, question, kPatience, answers);
  for (size_t awaited = entry->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<WhichStepIsNext::Reply> answer = co_await answers;
    if (answer.result && *answer.result && **answer.result < step.step) co_return true;
  }
  co_return false;
}

}  // namespace tp
