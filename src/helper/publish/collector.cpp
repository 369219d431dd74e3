#include "helper/publish/collector.hpp"

#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "helper/hold/step_files.hpp"
#include "helper/node/catch_up.hpp"
#include "helper/publish/holder_census.hpp"

namespace tp {
namespace {

constexpr size_t kIndexesAtOnce = 16;
constexpr size_t kRecordsInATurn = 8192;
constexpr uint64_t kStatsBytesInATurn = uint64_t{1} << 20;
constexpr uint64_t kMostStatsBytes = uint64_t{16} << 20;

using PackIndex = std::pair<std::string, Result<std::vector<PackEntry>>>;

PackIndex read_index(Store& store, const StepName& step, const std::string& name) {
  return {name, read_pack_index(store, layout::step_file(step.run, step.step, name))};
}

std::vector<Slot> seats_of(const std::vector<Slot>& slots) {
  std::set<Slot> seats;
  for (const Slot slot : slots) seats.insert(seat_of(slot));
  return {seats.begin(), seats.end()};
}

}  // namespace

Collector::Collector(Node& node, Flusher& flusher, const Declaration& declaration, StepIndex step,
                     std::span<const Vote> votes)
    : node_(node), flusher_(flusher), declaration_(declaration), step_{declaration.id, step} {
  for (const Vote& vote : votes) missing_.emplace(vote.slot, &vote);
}

Task<Result<Collection>> Collector::collect() {
  static constexpr std::array kRounds{Round::kPackers, Round::kOtherHolders, Round::kAllHolders,
                                      Round::kEveryone, Round::kEveryoneAgain};
  if (missing_.size() >= flusher_.least_for_a_round()) {  // Much of it may have been written early.
    const Result<> scanned = co_await scan();
    if (!scanned) co_return fail(scanned.error());
  }
  Collection collection;
  collection.asked_for = missing_.size();
  for (size_t next = 0; next < kRounds.size();) {
    const Round round = kRounds[next++];
    if (missing_.empty() || (round == Round::kEveryoneAgain && !collection.unheard.empty())) break;
    if (round == Round::kEveryone && explained_by(collection.unheard)) break;
    if (round == Round::kOtherHolders && failed_.empty() && !flusher_.passes_one_over()) continue;
    if (before_others && !failed_.empty()) {
      const bool goes_on = co_await before_others();
      if (!goes_on) break;
    }
    if (round == Round::kAllHolders || round == Round::kEveryoneAgain) {
      const Result<bool> moved = co_await node_.in_store(Lane::kBulk, bring_back, step_.run);
      if (!moved) co_return fail(moved.error());
    }
    if (round == Round::kEveryoneAgain) {
      const Result<> current = co_await catch_up_with_etcd(node_);
      if (!current)
        co_return fail(Code::kUnavailable, "some blocks are on no known helper, and etcd does not answer");
    } else if (round == Round::kOtherHolders) {
      node_.count("flush_other_holders");
    } else if (round != Round::kPackers) {
      node_.count(round == Round::kEveryone ? "flush_everyone" : "flush_all_holders");
    }
    const Instant asked = node_.loop.now();
    const auto on_lag = round == Round::kPackers ? Flusher::OnLag::kLeave : Flusher::OnLag::kWait;
    collection.unheard = co_await flusher_.flush(orders_for(round), on_lag);
    collection.waited += node_.loop.now() - asked;
    failed_.insert(collection.unheard.begin(), collection.unheard.end());
    const size_t known_parts = earlier_parts_.size();
    const Result<> scanned = co_await scan();
    if (!scanned) co_return fail(scanned.error());
    if (earlier_parts_.size() > known_parts) next = 0;
  }
  if (!missing_.empty() && collection.unheard.empty())
    collection.unheard = co_await unlisted_among(node_, holders_of_missing());
  collection.missing = declaration_.writers > 0 ? seats_of(missing_slots()) : missing_slots();
  collection.records.reserve(found_.size());
  while (!found_.empty()) {
    collection.records.push_back(std::move(found_.extract(found_.begin()).mapped()));
    if (collection.records.size() % kRecordsInATurn == 0) co_await sleep(node_.loop, 1ms);
  }
  co_return collection;
}

std::vector<const Vote*> Collector::missing_votes() const {
  std::vector<const Vote*> votes;
  votes.reserve(missing_.size());
  for (const auto& [slot, vote] : missing_) votes.push_back(vote);
  return votes;
}

std::vector<Slot> Collector::missing_slots() const {
  std::vector<Slot> slots;
  slots.reserve(missing_.size());
  for (const auto& [slot, vote] : missing_) slots.push_back(slot);
  return slots;
}

std::set<Incarnation> Collector::holders_of_missing() const {
  std::set<Incarnation> holders;
  for (const auto& [slot, vote] : missing_) holders.insert(vote->holders.begin(), vote->holders.end());
  return holders;
}

std::vector<FlushOrder> Collector::orders_for(Round round) const {
  if (round <= Round::kOtherHolders) return flusher_.plan(step_, missing_votes(), failed_, Need::kAwaited);
  const std::set<Incarnation> holders = holders_of_missing();
  const std::vector<Slot> slots = missing_slots();
  std::vector<FlushOrder> orders;
  for (const auto& [id, helper] : node_.directory.helpers()) {
    const Incarnation incarnation = helper.identity.incarnation;
    const bool wanted = round >= Round::kEveryone
                            ? helper.state != HelperState::kLost
                            : holders.contains(incarnation) && flusher_.holder(incarnation) != nullptr;
    if (wanted)
      orders.push_back({helper.identity.address, {step_, slots, id, Need::kAwaited, !stripes_.empty()}});
  }
  return orders;
}

// True if each missing block has a holder that keeps its lease and is only slow. Asking everyone would then
// add to the load just when the pool or the store has too much. But a holder that has gone may have an heir.
bool Collector::explained_by(const std::vector<HelperId>& unheard) const {
  const std::set<HelperId> slow(unheard.begin(), unheard.end());
  const auto is_slow = [&](Incarnation incarnation) {
    const HelperEntry* helper = flusher_.holder(incarnation);
    return helper != nullptr && slow.contains(helper->identity.id);
  };
  const auto has_gone = [&](Incarnation incarnation) { return flusher_.holder(incarnation) == nullptr; };
  return std::ranges::all_of(missing_, [&](const auto& item) {
    return std::ranges::any_of(item.second->holders, is_slow) &&
           std::ranges::none_of(item.second->holders, has_gone);
  });
}

Task<Result<>> Collector::scan() {
  const Result<> read = co_await read_packs();
  if (!read || stripes_.empty() || missing_.empty()) co_return read;
  std::set<RecordKey> missing;
  for (const auto& [slot, vote] : missing_) missing.insert({slot, vote->digest});
  for (const std::string& stripe : stripes_) {
    const std::string pack = fmt::format("{}{:016x}{}", prefix_of(node_.self.incarnation),
                                         node_.loop.random(), layout::kPackSuffix);
    const Result<bool> rebuilt =
        co_await node_.in_store(Lane::kBulk, rebuild_in_store, step_, stripe, missing, pack);
    if (!rebuilt) co_return fail(rebuilt.error());
    if (*rebuilt) node_.count("record_rebuilt_in_store");
  }
  co_return co_await read_packs();
}

Task<Result<>> Collector::read_packs() {
  const std::string folder = layout::step_folder(step_.run, step_.step);
  const Result<std::vector<StoreEntry>> files =
      co_await node_.in_store(Lane::kPublish, in_folder_of(step_.run, &Store::list), folder);
  if (!files) co_return fail(files.error());
  std::vector<std::string> unread;
  for (const StoreEntry& file : *files) {
    if (file.is_file_ending(layout::kStripeSuffix)) stripes_.insert(file.name);
    if (file.is_file_ending(layout::kPackSuffix) && scanned_.insert(file.name).second)
      unread.push_back(file.name);
  }
  const Inbox<PackIndex> indexes(node_.loop);
  for (size_t asked = 0, read = 0; read < unread.size(); ++read) {
    for (; asked < std::min(unread.size(), read + kIndexesAtOnce); ++asked)
      node_.in_store(indexes, Lane::kPublish, read_index, step_, unread[asked]);
    PackIndex index = co_await indexes;
    if (!index.second && index.second.error().code == Code::kCorrupt) continue;
    if (!index.second) co_return fail(index.second.error());
    const uint64_t size = std::ranges::find(*files, index.first, &StoreEntry::name)->size;
    for (PackEntry& entry : *index.second) {
      if (!entry.fits_in(size)) continue;  // Another pack may have it whole.
      const uint64_t turn = stats_bytes_ / kStatsBytesInATurn;
      take(index.first, std::move(entry));
      // Heavy indexes come faster than they are taken in, and many in a row would hold up every other run.
      if (stats_bytes_ / kStatsBytesInATurn > turn) co_await sleep(node_.loop, 1ms);
    }
  }
  co_return Result<>();
}

// Packs also hold refused and duplicate records. Only one with the decided digest, which fits the
// declaration, counts.
void Collector::take(const std::string& file, PackEntry entry) {
  const RecordKey key{entry.header.slot, entry.header.digest};
  if (entry.header.part && !is_ending(key.slot) && missing_.contains(seat_of(key.slot))) {
    unclaimed_.emplace(key, PackedRecord{file, std::move(entry)});
    return;
  }
  const auto wanted = missing_.find(key.slot);
  if (wanted == missing_.end() || entry.header.step != step_.step || key.digest != wanted->second->digest ||
      !check_declared(declaration_, entry.header)) {
    return node_.count("surplus_record_ignored");
  }
  stats_bytes_ += memory_of(entry.header.stats);
  unmerged_.push_back(wanted->first);
  found_.emplace(wanted->first, PackedRecord{file, std::move(entry)});
  missing_.erase(wanted);
  if (declaration_.writers > 0) return seek_earlier_parts(found_.at(key.slot).entry.header);
  if (stats_bytes_ > kMostStatsBytes) merge_stats();
}

void Collector::seek_earlier_parts(const RecordHeader& ending) {
  for (uint32_t n = 0; const EarlierPart& part : ending.part->earlier) {
    const Slot slot = part_slot(ending.slot, n++);
    if (auto seen = unclaimed_.extract({slot, part.digest})) {
      found_.emplace(slot, std::move(seen.mapped()));
      continue;
    }
    node_.count("earlier_part_sought");
    missing_[slot] =
        &earlier_parts_.emplace_back(Vote{step_.step, slot, kDecided, part.digest, holders_in(part)});
  }
}

// A large step's statistics do not fit in memory. Merging them before all have come changes only how means
// and deviations are rounded.
void Collector::merge_stats() {
  for (const Slot slot : std::exchange(unmerged_, {})) {
    Stats& stats = found_.at(slot).entry.header.stats;
    const auto [sum, is_first] = sums_.try_emplace(declaration_.block_at(slot).field, &stats);
    if (!is_first) sum->second->merge(std::exchange(stats, {}));
  }
}

}  // namespace tp
