#include "helper/hold/store_room.hpp"

#include "common/store/ballast.hpp"
#include "helper/hold/pack_rules.hpp"
#include "helper/hold/room_rule.hpp"

namespace tp {
namespace {

constexpr Duration kWaryFor = 30s;
constexpr Duration kUnseenRoomIsScarceFor = 1h;  // Nothing shows that such a store has more room again.
constexpr Duration kGapPatience = 200ms;  // One member's answer will do, and a run's packs wait for it.
constexpr Duration kAllowancePoll = 20ms;
constexpr Duration kBallastLookInterval = 2s;
constexpr uint64_t kJournalOverheadBytes = uint64_t{1} << 20;  // Headers, and zeros that are written ahead.
// The rule only keeps a full store from getting stuck, so no pack waits for it while a shard does not answer.
constexpr ShardWatch::Needs kEveryShard = ShardWatch::Needs::kEveryShard;

Result<std::optional<StoreSpace>> read_space(Store& store) { return store.space(); }

}  // namespace

StoreRoom::StoreRoom(Node& node, const Holdings& holdings, ShardWatch& shards, UserMeter& users,
                     std::function<bool()> is_packing)
    : node_(node),
      holdings_(holdings),
      shards_(shards),
      users_(users),
      grower_(node, std::move(is_packing), [this] { watch_ballast(); }) {
  // The helpers that wrote the ballast may have gone by the time that the pool is idle.
  node_.directory.observe([this] {
    if (node_.directory.helpers_changed() && node_.is_oldest()) watch_ballast();
  });
}

void StoreRoom::note_backlog() { wary_until_ = node_.loop.now() + kWaryFor; }

// True if the run's next step is complete, and so will soon be there to delete, or is at most one before
// this.
Task<bool> StoreRoom::is_moving(StepName step) {
  const RunRef run = node_.directory.run(step.run);
  if (!run) co_return false;
  const Inbox<Answer<FindGap::Reply>> answers(node_.loop);
  const FindGap question{step.run};
  for (const Identity& member : run->ledger.members)
    node_.ask(member.address, question, kGapPatience, answers);
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<FindGap::Reply> answer = co_await answers;
    if (!answer.result) continue;
    const std::optional<StepGap>& gap = *answer.result;
    if (gap && gap->step < step.step) {
      std::erase_if(gaps_, [this](const auto& item) { return !node_.directory.run(item.first); });
      gaps_[step.run] = gap->step;
    }
    co_return !gap || step.step <= gap->step + 1;
  }
  co_return false;
}

Task<std::optional<StoreSpace>> StoreRoom::space() {
  const auto told = co_await shards_.unless_ill(kEveryShard, Lane::kBulk, read_space);
  co_return told ? told->value_or(std::nullopt) : std::nullopt;
}

// Only in a store so full that it matters.
Task<> StoreRoom::await_allowance(RunId run) {
  const std::optional<StoreSpace> space = co_await this->space();
  const Instant deadline = node_.loop.now() + 2 * kReportPeriod;
  while (is_tight(space) && leaves_free(run) == UINT64_MAX && node_.loop.now() < deadline)
    co_await sleep(node_.loop, kAllowancePoll);
}

void StoreRoom::note_no_space() {
  was_full_ = true;
  lacked_room_ = node_.loop.now();
}

bool StoreRoom::has_lately_lacked_room() const { return node_.loop.now() < lacked_room_ + kWaryFor; }

// True if a write has lately found no space, or the store is nearly full and a pack from each helper would
// fill it.
Task<bool> StoreRoom::room_is_scarce() {
  if (has_lately_lacked_room()) co_return true;
  if (node_.loop.now() < ample_until_) co_return false;
  const std::optional<StoreSpace> space = co_await this->space();
  if (!space && node_.loop.now() < lacked_room_ + kUnseenRoomIsScarceFor) co_return true;
  const bool is_ample = !space || space->free_bytes > kMostPackBytes * node_.directory.ring().size();
  if (is_ample) ample_until_ = node_.loop.now() + kReportPeriod;
  co_return !is_ample && is_tight(space);
}

Task<Result<bool>> StoreRoom::make_for(StepName step, uint64_t bytes, bool has_lacked_room) {
  users_.note_active(node_.directory.owner_of(step.run));
  if (leaves_free(step.run) == UINT64_MAX) co_await await_allowance(step.run);
  if (std::exchange(was_full_, false)) {
    const std::optional<Result<>> restored =
        co_await shards_.unless_ill(kEveryShard, Lane::kBulk, restore_control_ballast);
    was_full_ = was_full_ || !restored || !*restored;
  }
  if (step.step == 0) co_return true;
  const bool moves = co_await is_moving(step);
  if (const uint64_t kept = users_.allowances().last_part(node_.directory.owner_of(step.run)); kept > 0) {
    const std::optional<Result<>> may =
        co_await shards_.unless_ill(kEveryShard, Lane::kBulk, check_next_or_free, step, kept + bytes);
    if (may && !*may) co_return fail(may->error());
  }
  bool is_scarce = false;
  if (moves || ballast_.size() > ballast_.count(step.run)) is_scarce = co_await room_is_scarce();
  if (moves) ballast_.erase(step.run);
  if (moves && !is_scarce && node_.loop.now() >= wary_until_) co_return true;
  RoomWanted wanted{bytes, node_.loop.random(), 0, has_lacked_room,
                    kWriters * kMostPackBytes * node_.directory.helpers().size()};
  std::erase_if(ballast_, [this](const auto& item) { return !node_.directory.run(item.first); });
  // Otherwise one run's ballast does for all.
  for (const auto& [run, its] : ballast_)
    wanted.ballast_of_other_runs += is_scarce && run != step.run ? its : 0;
  const std::optional<Result<RoomFound>> looked =
      co_await shards_.unless_ill(kEveryShard, Lane::kBulk, look_for_room, step, wanted);
  if (!looked) co_return true;
  const Result<RoomFound>& found = *looked;
  if (!found || found->ballast > 0) watch_ballast();
  if (!found) co_return fail(found.error());
  if (found->ballast > 0) ballast_[step.run] = found->ballast;
  if (!found->grow_to) co_return true;
  const Result<> grows = co_await grower_.wish(*found->grow_to);
  if (!grows && grows.error().code == Code::kDenied) co_return true;  // No wait would change that.
  co_return grows.map([] { return false; });
}

void StoreRoom::make_way_for(uint64_t bytes) {
  if (holdings_.only_disk_is_short() && !std::exchange(is_making_way_, true)) scope_.spawn(make_way(bytes));
}

// A store with room for all the piece's copies is on another disk, and its packs need their ballast.
Task<> StoreRoom::make_way(uint64_t bytes) {
  const uint64_t all = (node_.directory.failures() + 1) * (bytes + kJournalOverheadBytes);
  std::ignore = co_await node_.in_store(Lane::kBulk, drop_step_ballast_where_short, all);
  is_making_way_ = false;
}

void StoreRoom::watch_ballast() {
  if (!std::exchange(uses_ballast_, true)) scope_.spawn(drop_unneeded_ballast());
}

Task<bool> StoreRoom::has_a_late_step() {
  const std::map<RunId, StepIndex> gaps = gaps_;
  for (const auto& [run, step] : gaps) {
    const RunRef entry = node_.directory.run(run);
    if (!entry || entry->ledger.parked()) continue;
    const StepName ahead{run, step + 2};
    const bool moves = co_await is_moving(ahead);
    if (!moves) co_return true;
  }
  co_return false;
}

// Ballast only shows that there is room, so it may go at any time. It stays while any run is in use, to spare
// writing it again, unless it may be what keeps blocks off a disk that the store shares with this helper.
// A late step gets in all the same, and needs it.
Task<> StoreRoom::drop_unneeded_ballast() {
  for (;;) {
    co_await sleep(node_.loop, kBallastLookInterval);
    const auto is_in_use = [](const auto& item) { return !item.second->ledger.parked(); };
    if (!holdings_.batches().empty()) continue;
    if (std::ranges::any_of(node_.directory.runs(), is_in_use)) {
      if (!holdings_.only_disk_is_short()) continue;
      const bool is_awaited = co_await has_a_late_step();
      if (is_awaited) continue;
    }
    const Result<> dropped = co_await node_.in_store(Lane::kBulk, drop_step_ballast);
    if (dropped || dropped.error().permanent()) break;
  }
  uses_ballast_ = false;
}

}  // namespace tp
