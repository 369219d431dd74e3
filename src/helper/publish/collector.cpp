#include "helper/publish/collector.hpp"

#include "common/store/run_files.hpp"
#include "helper/node/catch_up.hpp"
#include "helper/publish/holder_census.hpp"

namespace tp {
namespace {

constexpr int kMostRepackings = 2;  // In one attempt.
constexpr size_t kRecordsInATurn = 8192;
constexpr uint64_t kStatsBytesInATurn = uint64_t{1} << 20;
constexpr uint64_t kMostStatsBytes = uint64_t{16} << 20;

std::vector<Slot> seats_of(const std::vector<Slot>& slots) {
  std::set<Slot> seats;
  for (const Slot slot : slots) seats.insert(seat_of(slot));
  return {seats.begin(), seats.end()};
}

}  // namespace

Collector::Collector(Node& node, Flusher& flusher, const Declaration& declaration, StepIndex step,
                     std::span<const Vote> votes)
    : node_(node),
      flusher_(flusher),
      declaration_(declaration),
      step_{declaration.id, step},
      packs_(node, flusher.shards(), step_) {
  for (const Vote& vote : votes) missing_.emplace(vote.slot, &vote);
}

Task<Result<Collection>> Collector::collect() {
  static constexpr std::array kRounds{Round::kPackers, Round::kOtherHolders, Round::kAllHolders,
                                      Round::kEveryone, Round::kEveryoneAgain};
  int repackings = 0;
  for (size_t next = 0; next < kRounds.size();) {
    const Round round = kRounds[next++];
    if (missing_.empty() || (round == Round::kEveryoneAgain && (doubt_ || !collection_.unheard.empty())))
      break;
    if (round == Round::kEveryone && explained_by(collection_.unheard)) break;
    if (round == Round::kOtherHolders && failed_.empty() && !flusher_.passes_one_over()) continue;
    if (before_others && !failed_.empty()) {
      const bool goes_on = co_await before_others();
      if (!goes_on) break;
    }
    const Result<> prepared = co_await prepare_for(round);
    if (!prepared) co_return fail(prepared.error());
    const size_t known_parts = earlier_parts_.size();
    const Result<bool> are_fit = co_await ask_holders(round);
    if (!are_fit) co_return fail(are_fit.error());
    if (earlier_parts_.size() > known_parts || (!*are_fit && repackings++ < kMostRepackings)) {
      next = 0;
      continue;
    }
    const Result<> searched = co_await search(ShardCalls::Patience::kUntilLate, round >= Round::kAllHolders);
    if (!searched) co_return fail(searched.error());
    if (earlier_parts_.size() > known_parts) next = 0;
  }
  if (doubt_) {
    const Result<> resolved = co_await search_once_more();
    if (!resolved) co_return fail(resolved.error());
  }
  if (!missing_.empty() && collection_.unheard.empty())
    collection_.unheard = co_await unlisted_among(node_, holders_of_missing());
  collection_.missing = declaration_.writers > 0 ? seats_of(missing_slots()) : missing_slots();
  collection_.shown = packs_.shown();
  collection_.records.reserve(found_.size());
  while (!found_.empty()) {
    collection_.records.push_back(std::move(found_.extract(found_.begin()).mapped()));
    if (collection_.records.size() % kRecordsInATurn == 0) co_await sleep(node_.loop, 1ms);
  }
  co_return std::move(collection_);
}

Task<Result<>> Collector::prepare_for(Round round) {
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
  co_return Result<>();
}

// False if a pack that they told of is unfit.
Task<Result<bool>> Collector::ask_holders(Round round) {
  const Instant asked = node_.loop.now();
  const auto on_lag = round == Round::kPackers ? Flusher::OnLag::kLeave : Flusher::OnLag::kWait;
  Flushed flushed = co_await flusher_.flush(orders_for(round), on_lag);
  collection_.waited += node_.loop.now() - asked;
  collection_.unheard = std::move(flushed.unheard);
  failed_.insert(collection_.unheard.begin(), collection_.unheard.end());
  std::vector<PackWord> told;
  for (auto& [writer, packs] : flushed.packs) {
    collection_.writers.insert(writer);
    std::ranges::transform(packs, std::back_inserter(told_[writer]), &PackWord::name);
    std::ranges::move(packs, std::back_inserter(told));
  }
  const Result<std::vector<std::string>> unfit = co_await packs_.look_at(std::move(told));
  if (!unfit) co_return fail(unfit.error());
  const bool are_fit = unfit->empty();
  if (!are_fit) node_.count("pack_found_unfit", unfit->size());
  unfit_.insert(unfit->begin(), unfit->end());
  co_await take_found();
  co_return are_fit;
}

// A pack that nobody vouches for is most likely still being written, so copying it comes late.
Task<Result<>> Collector::search(ShardCalls::Patience patience, bool may_copy) {
  for (bool has_rebuilt = false; !missing_.empty(); has_rebuilt = true) {
    node_.count("store_searched_for_blocks");
    const Result<> begun = co_await packs_.look_everywhere(patience, holders_of_missing());
    if (!begun) co_return begun;
    co_await take_found();
    doubt_ = packs_.doubt();
    if (doubt_ && !flusher_.shards().has_several() && !missing_.empty()) co_return fail(*doubt_);
    for (FoundPack& pack : unvouched_) {
      const auto wanted = std::bind_front(&Collector::is_wanted, this);
      if (!may_copy || std::ranges::none_of(pack.entries, wanted)) continue;
      const Result<std::optional<std::string>> name = co_await packs_.vouch_for(pack.name);
      if (!name) doubt_ = name.error();
      if (!name || !*name) continue;
      pack.name = **name;
      co_await take_all(std::move(pack));
    }
    if (has_rebuilt || missing_.empty()) break;
    std::set<RecordKey> missing;
    for (const auto& [slot, vote] : missing_) missing.insert({slot, vote->digest});
    const Result<bool> rebuilt = co_await packs_.rebuild(std::move(missing));
    if (!rebuilt) co_return fail(rebuilt.error());
    if (!*rebuilt) break;
  }
  co_return Result<>();
}

// A shard that is late may be only slow. The rounds were cut short, so nothing counts as lost after this.
Task<Result<>> Collector::search_once_more() {
  const Error doubt = *doubt_;
  const Result<> searched = co_await search(ShardCalls::Patience::kUntilSilent, true);
  if (!searched || missing_.empty()) co_return searched;
  node_.count("step_waits_for_the_store");
  co_return fail(Code::kUnavailable, "waiting for {}, which no helper has given: {}",
                 describe_block(declaration_, step_.step, missing_slots().front()),
                 doubt_.value_or(doubt).message);
}

Task<> Collector::take_found() {
  unvouched_.clear();
  while (!missing_.empty()) {
    std::optional<FoundPack> pack = co_await packs_.next();
    if (!pack) break;
    if (pack->is_vouched_for) {
      co_await take_all(std::move(*pack));
    } else {
      unvouched_.push_back(std::move(*pack));
    }
  }
}

Task<> Collector::take_all(FoundPack pack) {
  if (!pack.start.empty()) collection_.starts[pack.name] = pack.start;
  for (PackEntry& entry : pack.entries) {
    const uint64_t turn = stats_bytes_ / kStatsBytesInATurn;
    take(pack.name, std::move(entry));
    // Heavy indexes come faster than they are taken in, and many in a row would hold up every other run.
    if (stats_bytes_ / kStatsBytesInATurn > turn) co_await sleep(node_.loop, 1ms);
  }
}

bool Collector::is_wanted(const PackEntry& entry) const {
  const auto vote = missing_.find(entry.header.slot);
  return vote != missing_.end() && vote->second->digest == entry.header.digest;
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
  std::vector<FlushOrder> orders = round <= Round::kOtherHolders
                                       ? flusher_.plan(step_, missing_votes(), failed_, Need::kAwaited)
                                       : orders_to_all(round);
  for (FlushOrder& order : orders) {
    Flush& request = order.request;
    if (const auto told = told_.find(request.to); told != told_.end()) request.known = told->second;
    std::ranges::copy_if(request.known, std::back_inserter(request.unfit),
                         [this](const std::string& pack) { return unfit_.contains(pack); });
  }
  return orders;
}

std::vector<FlushOrder> Collector::orders_to_all(Round round) const {
  const std::set<Incarnation> holders = holders_of_missing();
  const std::vector<Slot> slots = missing_slots();
  std::vector<FlushOrder> orders;
  for (const auto& [id, helper] : node_.directory.helpers()) {
    const Incarnation incarnation = helper.identity.incarnation;
    const bool wanted = round >= Round::kEveryone
                            ? helper.state != HelperState::kLost
                            : holders.contains(incarnation) && flusher_.holder(incarnation) != nullptr;
    if (wanted)
      orders.push_back(
          {helper.identity.address, {step_, slots, id, Need::kAwaited, packs_.has_seen_stripes()}});
  }
  return orders;
}

// True if all holders of the missing blocks keep their leases and are only slow. Asking everyone would then
// add to the load just when the pool or the store has too much. But a holder that has gone may have left its
// copy to a helper that no vote names, and so may one that has answered without it.
bool Collector::explained_by(const std::vector<HelperId>& unheard) const {
  const std::set<HelperId> slow(unheard.begin(), unheard.end());
  const auto is_slow = [&](Incarnation incarnation) {
    const HelperEntry* helper = flusher_.holder(incarnation);
    return helper != nullptr && slow.contains(helper->identity.id);
  };
  return std::ranges::all_of(missing_, [&](const auto& item) {
    return !item.second->holders.empty() && std::ranges::all_of(item.second->holders, is_slow);
  });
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
