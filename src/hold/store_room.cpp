#include "hold/store_room.hpp"

#include "hold/messages.hpp"
#include "hold/reserve.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kRoomPatience = 1s;
constexpr Duration kWaryFor = 30s;
constexpr Duration kDrainersPatience = 30s;
constexpr Duration kStraggling = 1s;
constexpr Duration kGapPatience = 200ms;  // One member's answer will do, and a run's packs wait for it.

constexpr int kLongBacklog = 4;  // Steps. A store that takes writes leaves a helper with fewer.
constexpr uint64_t kManifestBytesOfABlock = 1024;
constexpr uint64_t kOtherBytes = uint64_t{128} << 10;

}  // namespace

StoreRoom::StoreRoom(Node& node, const Holdings& holdings) : node_(node), holdings_(holdings) {
  node_.rpc.serve<FindGap>(Access::kPoolKey, [this](const FindGap& question, const Caller& caller) {
    const StepClock* clock = node_.traffic.clock_of(question.run);
    if (clock == nullptr) return caller.refuse({Code::kUnavailable, "it is no member of the run's ledger"});
    caller.reply(clock->gap(node_.loop.now()));
  });
}

void StoreRoom::note_recovery() {
  note_failure();
  ledgers_expected_until_ = node_.loop.now() + kWaryFor;
}

Task<std::optional<StepGap>> StoreRoom::find_gap(RunRef run) {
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
  if (!run || run->closed() || step.step == 0 || node_.draining) co_return Result<>();
  const std::optional<StepGap> gap = co_await find_gap(run);
  if (!gap || gap->step >= step.step || run->declaration.blocks_in(gap->step) == 0) co_return Result<>();
  const bool is_stuck = gap->step == 0 || gap->lacking_ms * 1ms >= kStraggling;
  if (!has_backlog(step.run) && !(is_stuck && step.step > gap->step + 1)) co_return Result<>();
  note_gap(step.run, *gap);
  const StepName oldest{step.run, gap->step};
  LaterPack later{.step = step.step,
                  .present = largest_share(run->declaration, gap->fullest, gap->fullest_blocks),
                  .raw_step_bytes = run->declaration.step_bytes()};
  for (const HeldRef& held : records) later.bytes += held->size;
  const uint64_t extra = run->declaration.blocks_in(gap->step) * kManifestBytesOfABlock + kOtherBytes;
  co_return co_await node_.in_store(Lane::kBulk, fill_reserve, oldest, later, extra, node_.loop.random());
}

void StoreRoom::note_gap(const RunId& run, const StepGap& gap) {
  std::erase_if(node_.gaps, [this](const auto& item) { return !node_.directory.run(item.first); });
  node_.gaps[run] = gap.step;
}

// Room that goes to a step behind a gap cannot be freed again. This ends when the other runs' records have
// left.
Task<bool> StoreRoom::yields_to_another_run(RunRef run, StepIndex step) {
  const RunId& id = run->declaration.id;
  std::vector<RunRef> others;
  const auto& batches = holdings_.batches();
  for (auto batch = batches.begin(); batch != batches.end();
       batch = batches.upper_bound({batch->first.run, UINT64_MAX})) {
    RunRef other = node_.directory.run(batch->first.run);
    if (other && batch->first.run != id && has_backlog(batch->first.run)) others.push_back(std::move(other));
  }
  if (others.empty() || node_.draining) co_return false;
  const std::optional<StepGap> gap = co_await find_gap(run);
  if (!gap || gap->step >= step || gap->lacking_ms * 1ms < kStraggling) co_return false;
  note_gap(id, *gap);
  for (const RunRef& other : others) {
    const std::optional<StepGap> theirs = co_await find_gap(other);
    if (!theirs) co_return true;
  }
  co_return false;
}

// Holders may be back before the ledger is, and no member then says which step is next. This must end by
// itself, since a ledger that is lost leaves only what is in the store to be salvaged.
Task<bool> StoreRoom::waits_for_ledger(StepName step) {
  if (node_.draining || node_.loop.now() >= ledgers_expected_until_) co_return false;
  const auto& batches = holdings_.batches();
  auto batch = batches.lower_bound({step.run, 0});
  for (int held = 0; held < kLongBacklog; ++held, ++batch) {
    if (batch == batches.end() || batch->first.run != step.run) co_return false;
  }
  if (const RunRef run = node_.directory.run(step.run)) {
    const std::optional<StepGap> gap = co_await find_gap(run);
    if (gap) co_return false;
  }
  const Result<StepIndex> next = co_await node_.in_store(Lane::kControl, count_published, step.run);
  if (!next) ledgers_expected_until_ = node_.loop.now() + kWaryFor;  // They need the store to come back.
  co_return next&&* next < step.step;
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
  if (!has_backlog(step.run)) co_return false;
  if (!entry) co_return co_await waits_for_ledger(step);
  // A drainer passes on what is put off. If it cannot, it must not wait for ever for a step that is stuck.
  if (node_.draining &&
      (node_.directory.ring().size() < kCopies || node_.loop.now() - *failed_ > kDrainersPatience))
    co_return false;
  const Inbox<Answer<WhichStepIsNext::Reply>> answers(node_.loop);
  const WhichStepIsNext question{step.run};
  for (const Identity& member : entry->ledger.members)
    node_.ask(member.address, question, kRoomPatience, answers);
  for (size_t awaited = entry->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<WhichStepIsNext::Reply> answer = co_await answers;
    if (answer.result && *answer.result && **answer.result < step.step) co_return true;
  }
  const bool waits = co_await waits_for_ledger(step);
  if (waits) co_return true;
  co_return co_await yields_to_another_run(entry, step.step);
}

}  // namespace tp
