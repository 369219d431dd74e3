#include "helper/hold/pack_writer.hpp"

#include "common/format/layout.hpp"
#include "common/store/abandonment.hpp"
#include "common/store/results.hpp"
#include "common/store/run_folder.hpp"
#include "helper/hold/step_files.hpp"

namespace tp {
namespace {

using Why = Abandonment::Why;
using End = ShardRoutes::End;
using Needs = ShardWatch::Needs;
using OrderRef = std::shared_ptr<const PackWriter::Order>;

constexpr Duration kHedgePoll = 50ms;
constexpr Duration kLifeOfTable = 1s;
constexpr size_t kMostAtOnce = 3;                           // Writes of one pack, on shards.
constexpr uint64_t kRoomOfTheCatalog = uint64_t{16} << 30;  // Or the last part of its disk.

enum class Way : uint8_t {
  kShardAlone,  // It asks nothing of the catalog.
  kAsAnyFile,   // It looks at the run before and after, and may take the ballast's room.
};

struct Put {
  std::string name;
  Way way = Way::kAsAnyFile;
  uint64_t leaves_free = 0;
  std::shared_ptr<Abandonment::Flag> given_up = std::make_shared<Abandonment::Flag>(Why::kNot);
  bool has_another_way = false;
};

Result<PackWord> put_pack(Store& store, const OrderRef& order, const Put& put) {
  const StepName& step = order->step;
  const Abandonment abandonment(*put.given_up, put.has_another_way);
  return put_pack_file(order->start, order->records, put.name, [&](const Buffers& pack) {
    return put.way == Way::kShardAlone
               ? store.put_leaving(layout::step_file(step.run, step.step, put.name), pack, put.leaves_free)
               : put_step_file_leaving(store, step, put.name, pack, put.leaves_free);
  });
}

// A shard that was forgotten while it was away has no seal, and may answer again. Once the store has read
// the table, it passes that shard's files on to its successors.
Result<> check_run(Store& store, const RunId& run, bool is_table_old) {
  return (is_table_old ? read_shards(store) : known_shards(store)).and_then([&](const auto& /*table*/) {
    return RunFolder(store, run).check();
  });
}

Result<bool> has_manifest(Store& store, const StepName& step) {
  return has_file(store, layout::manifest(step.run, step.step));
}

}  // namespace

struct PackWriter::Race {
  struct Attempt {
    ShardId shard = 0;
    Put put;
    Instant began;
    uint64_t bytes = 0;  // That it has to send.
    bool is_late = false;
    bool is_open = true;
    std::optional<Error> refusal;
  };

  [[nodiscard]] size_t open() const { return std::ranges::count(attempts, true, &Attempt::is_open); }

  OrderRef order;
  uint64_t bytes = 0;
  Way way = Way::kAsAnyFile;
  Inbox<Answer<PackWord>> ends;
  std::vector<Attempt> attempts;
  std::set<ShardId> tried;
  std::optional<PackPlace> begun_at;  // Where the pack's start has gone, until an attempt takes that place.
};

Task<Result<PackWord>> PackWriter::write(Order order) {
  const StepName step = order.step;
  std::optional<PackPlace> begun_at;
  if (order.start.way) begun_at = order.start.way->place;
  uint64_t bytes = total_size(order.start.contents.pieces);
  for (const Record& record : order.records) bytes += record.header.body_size();
  const OrderRef shared = std::make_shared<const Order>(std::move(order));
  const auto new_race = [&](Way way) {
    return std::make_shared<Race>(
        Race{shared, bytes, way, Inbox<Answer<PackWord>>(node_.loop), {}, {}, std::exchange(begun_at, {})});
  };
  const std::shared_ptr<void> writing = late_files_.note_write(step);
  if (shards_.routes().is_sharded()) {
    const Instant began = node_.loop.now();
    const bool is_table_old = began >= table_expires_;
    const std::optional<Result<>> is_there =
        co_await shards_.unless_ill(Needs::kCatalog, Lane::kBulk, check_run, step.run, is_table_old);
    if (is_table_old && is_there && *is_there) table_expires_ = began + kLifeOfTable;
    if (!is_there || *is_there) {
      const RaceRef direct = new_race(Way::kShardAlone);
      Result<PackWord> word = co_await race(direct);
      if (word || word.error().code != Code::kNoSpace) co_return word;
    }
  }
  const RaceRef plain = new_race(Way::kAsAnyFile);
  co_return co_await race(plain);
}

// A pack that lands after its step was tidied is its writer's to remove.
Task<> PackWriter::look_after(StepName step, ShardId shard) {
  const std::shared_ptr<void> writing = late_files_.note_write(step);
  const std::optional<Result<bool>> is_late =
      co_await shards_.unless_ill(Needs::kCatalog, Lane::kBulk, has_manifest, step);
  if (!is_late || *is_late != false) late_files_.look_later(step, shard);
}

std::optional<ShardId> PackWriter::next_shard(const Race& race) {
  const ShardRoutes& routes = shards_.routes();
  if (!routes.is_sharded()) return race.attempts.size() < 2 ? std::optional<ShardId>(0) : std::nullopt;
  shards_.probe();
  if (race.open() == kMostAtOnce) return std::nullopt;
  if (race.begun_at && !routes.is_silent(race.begun_at->shard, node_.loop.now())) return race.begun_at->shard;
  return routes.choose(race.bytes, race.tried, node_.loop.now(), node_.loop.random());
}

PackPlace PackWriter::new_place(ShardId shard) {
  const std::string name =
      fmt::format("{}{}{}", prefix_of(node_.self.incarnation), ++last_name_, layout::kPackSuffix);
  return {shards_.routes().is_sharded() ? name_on_shard(name, shard) : name, shard};
}

std::optional<PackPlace> PackWriter::reserve_place(uint64_t bytes) {
  ShardRoutes& routes = shards_.routes();
  const std::optional<ShardId> shard =
      routes.is_sharded() ? routes.choose(bytes, {}, node_.loop.now(), node_.loop.random()) : 0;
  if (!shard) return std::nullopt;
  routes.note_chosen(*shard, bytes);
  return new_place(*shard);
}

Task<Result<PackWord>> PackWriter::race(RaceRef race) {
  ShardRoutes& routes = shards_.routes();
  std::optional<Error> failure;
  for (;;) {
    if (race->open() == 0 && race->ends.empty()) {
      // A lone store that fails must not get more requests than there are writers.
      const bool is_futile = failure && !routes.is_sharded() &&
                             (failure->code == Code::kNoSpace || !budget_.allows(race->bytes, 0));
      const std::optional<ShardId> shard = is_futile ? std::nullopt : next_shard(*race);
      if (!shard) co_return fail(failure.value_or(Error{Code::kUnavailable, "no shard takes new files"}));
      if (failure && !routes.is_sharded()) {
        budget_.note_hedge(race->bytes);
        budget_.note_surplus_ended(race->bytes);
      }
      start(race, *shard);
    }
    const size_t newest = race->attempts.size() - 1;
    const Instant began = race->attempts[newest].began;
    const Duration unwatched =
        routes.is_sharded() ? kShardPatience
                            : routes.late_after(race->attempts[newest].shard, race->bytes, node_.loop.now());
    const Instant next = std::max(began + unwatched, node_.loop.now() + kHedgePoll);
    std::optional<Answer<PackWord>> end = co_await race->ends.until(next);
    const Instant now = node_.loop.now();
    if (end) {
      if (!end->result && end->result.error().code != Code::kCorrupt) {
        // The store is full only if no shard has failed for another reason, which may pass.
        if (!failure || failure->code == Code::kNoSpace) failure = end->result.error();
        continue;
      }
      for (size_t i = 0; i < race->attempts.size(); ++i)
        *race->attempts[i].put.given_up = i < end->from && end->result ? Why::kTooSlow : Why::kNeedless;
      if (end->result) budget_.note_pack(end->from > 0);
      if (end->result && end->from > 0) node_.count("pack_hedge_won");
      co_return std::move(end->result);
    }
    Race::Attempt& last = race->attempts[newest];
    if (last.is_open) routes.note_awaited(last.shard);
    shards_.probe();
    const double overdue =
        routes.has_stopped(last.shard, now)
            ? HedgeBudget::kHangsAt
            : std::chrono::duration<double>(now - began) / routes.late_after(last.shard, race->bytes, now);
    if (last.is_open && overdue < 1) continue;
    if (last.is_open && !std::exchange(last.is_late, true)) routes.note_late(last.shard, now);
    if (race->order->room_is_short && !routes.is_sharded()) continue;
    if (race->open() == 0 || !budget_.allows(race->bytes, overdue)) continue;
    if (const std::optional<ShardId> shard = next_shard(*race)) {
      budget_.note_hedge(race->bytes);
      start(race, *shard);
    }
  }
}

void PackWriter::start(const RaceRef& race, ShardId shard) {
  ShardRoutes& routes = shards_.routes();
  const std::optional<PackPlace> begun_at = std::exchange(race->begun_at, {});
  const bool goes_on = begun_at && begun_at->shard == shard;
  const uint64_t bytes = race->bytes - (goes_on ? race->order->start.sent_bytes : 0);
  Put put{(goes_on ? *begun_at : new_place(shard)).name, race->way, race->order->leaves_free};
  if (race->way == Way::kShardAlone && routes.has_catalog(shard))
    put.leaves_free = std::max(put.leaves_free, kRoomOfTheCatalog);
  if (!race->attempts.empty()) node_.count("pack_hedged");
  race->attempts.push_back({shard, std::move(put), node_.loop.now(), bytes});
  race->tried.insert(shard);
  race->attempts.back().put.has_another_way =
      routes.is_sharded() && routes.choose(race->bytes, race->tried, node_.loop.now(), 0).has_value();
  routes.note_chosen(shard, bytes);
  routes.note_begun(shard, bytes);
  scope_.spawn(attempt(race, race->attempts.size() - 1));
}

Task<> PackWriter::attempt(RaceRef race, size_t index) {
  const StepName& step = race->order->step;
  const std::shared_ptr<void> writing = late_files_.note_write(step);
  const Put put = race->attempts[index].put;
  Result<PackWord> word = co_await node_.in_store(Lane::kBulk, put_pack, race->order, put);
  Race::Attempt& own = race->attempts[index];
  own.is_open = false;
  if (race->open() > 0) budget_.note_surplus_ended(race->bytes);
  const Why why = *put.given_up;
  const Instant now = node_.loop.now();
  const bool is_blameless = why == Why::kNeedless || (!word && word.error().code == Code::kCorrupt);
  const End end = word                   ? End::kWritten
                  : is_blameless         ? End::kNeedless
                  : why == Why::kTooSlow ? End::kOvertaken
                                         : End::kFailed;
  if (end == End::kFailed) own.refusal = word.error();
  if (shards_.routes().is_sharded() && (end == End::kWritten || end == End::kOvertaken)) {
    shards_.log.note_written(own.shard, own.is_late, now - own.began, now);
    // Only a pack that another shard has taken shows that the fault was the shard's.
    for (const Race::Attempt& other : race->attempts) {
      if (word && other.refusal) shards_.log.note_failed(other.shard, *other.refusal, now);
    }
  }
  shards_.routes().note_ended(own.shard, own.bytes, now - own.began, end, now);
  const bool may_have_landed = !word && word.error().code != Code::kNoSpace;
  if (shards_.routes().is_sharded()) {
    // A loser's shard may be too slow for the assembler's tidying too.
    if (word && why == Why::kNot) scope_.spawn(look_after(step, own.shard));
    if (may_have_landed || (word && why != Why::kNot)) late_files_.look_later(step, own.shard);
  } else if (may_have_landed && why != Why::kNot) {
    late_files_.look_later(step);  // After any other write, it or the pack's next has looked at the step.
  }
  race->ends.push({index, std::move(word)});
}

}  // namespace tp
