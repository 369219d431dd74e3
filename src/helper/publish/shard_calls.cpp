#include "helper/publish/shard_calls.hpp"

#include "common/format/layout.hpp"
#include "common/store/run_folder.hpp"

namespace tp {
namespace {

constexpr size_t kCallsAtOnce = 8;  // To one of several shards.
constexpr Duration kLeastLate = 700ms;
constexpr Duration kLeastSilent = 2s;
constexpr int kFarLonger = 4;
constexpr Duration kPaceCountsFor = 10s;
constexpr Duration kRestAfterFailure = 10s;

struct Homes {
  std::vector<ShardInfo> table;
  std::map<ShardId, std::vector<std::string>> names;
};

Result<Homes> find_homes(Store& store, const StepName& step, const std::vector<std::string>& names) {
  Result<std::vector<ShardInfo>> table = read_shards(store);  // One may have been given up.
  if (!table) return fail(table.error());
  Homes homes{std::move(*table)};
  for (const std::string& name : names) {
    const Result<ShardId> shard = shard_of(store, layout::step_file(step.run, step.step, name));
    if (!shard) return fail(shard.error());
    homes.names[*shard].push_back(name);
  }
  return homes;
}

Result<Listing> list_step(RunFolder& store, ShardId shard, const StepName& step) {
  return list_on_shard(store, shard, layout::step_folder(step.run, step.step));
}

}  // namespace

Error silence_of(ShardId shard) {
  return {Code::kUnavailable, fmt::format("shard {} does not answer", shard)};
}

Error failure_of(ShardId shard, const Error& error) {
  return {error.code, fmt::format("shard {} fails: {}", shard, error.message)};
}

ShardCalls::State::State(Loop& loop) : turns(loop, kCallsAtOnce) {}

Instant ShardCalls::note_start(ShardId shard) {
  State& state = state_of(shard);
  if (state.calls.empty()) state.awaited_since = node_.loop.now();
  return *state.calls.insert(node_.loop.now());
}

void ShardCalls::note_end(ShardId shard, Instant began, bool has_succeeded) {
  State& state = state_of(shard);
  state.calls.erase(state.calls.find(began));
  (has_succeeded ? state.awaited_since : state.failed) = node_.loop.now();
  const Instant now = node_.loop.now();
  if (!has_succeeded || (now - began < state.took && now < state.took_until)) return;
  state.took = now - began;
  state.took_until = now + kPaceCountsFor;
}

Duration ShardCalls::wait_for(const State& state) const {
  return !state.calls.empty() ? node_.loop.now() - state.awaited_since : 0s;
}

// Those that are still awaited count too, so none is late if this helper's own link is what is slow.
bool ShardCalls::is_past(Patience patience, ShardId shard, Instant since) const {
  const auto own = states_.find(shard);
  if (!has_several() || own == states_.end()) return false;
  const State& state = own->second;
  Duration wait = wait_for(state);
  if (patience == Patience::kUntilLate && !state.calls.empty() && since <= node_.loop.now())
    wait = std::max(wait, node_.loop.now() - std::max(since, *state.calls.begin()));
  const Duration least =
      patience == Patience::kUntilLate ? kLeastLate : std::max(kLeastSilent, kFarLonger * state.took);
  if (wait <= least) return false;
  std::vector<Duration> others;
  for (const auto& [other, its] : states_) {
    if (other != shard) others.push_back(std::max(its.took, wait_for(its)));
  }
  std::ranges::sort(others);
  return others.empty() || wait > kFarLonger * others[(others.size() - 1) / 2];
}

Task<Result<Listing>> ShardCalls::list(ShardId shard, StepName step) {
  return call(shard, in_folder_of(step.run, list_step), shard, step);
}

Task<Result<std::vector<ShardId>>> ShardCalls::with_files(bool is_current) {
  Result<std::vector<ShardInfo>> table =
      co_await node_.in_store(lane_, is_current ? read_shards : known_shards);
  if (!table) co_return fail(table.error());
  table_ = std::move(*table);
  std::vector<ShardId> shards;
  for (const ShardInfo& shard : table_) {
    if (shard.state <= ShardState::kRetiring) shards.push_back(shard.id);
  }
  co_return shards;
}

Task<Result<ShardCalls::Shown>> ShardCalls::show(StepName step, std::vector<std::string> names,
                                                 Patience patience) {
  Result<Homes> homes = co_await node_.in_store(lane_, find_homes, step, std::move(names));
  if (!homes) co_return fail(homes.error());
  table_ = std::move(homes->table);
  const Inbox<Answer<Listing>> listings(node_.loop);
  Scope calls;
  for (const auto& [shard, wanted] : homes->names) calls.spawn(deliver(list(shard, step), shard, listings));
  const Instant began = node_.loop.now();
  Shown shown;
  while (!homes->names.empty()) {
    const std::optional<Answer<Listing>> listing =
        co_await listings.until(has_several() ? node_.loop.now() + kPoll : Instant::max());
    if (!listing) {
      const auto is_overdue = [&](const auto& awaited) { return is_past(patience, awaited.first, began); };
      if (!std::ranges::all_of(homes->names, is_overdue)) continue;
      shown.doubt = silence_of(homes->names.begin()->first);
      break;
    }
    const auto wanted = homes->names.extract(static_cast<ShardId>(listing->from));
    if (!listing->result && !has_several()) co_return fail(listing->result.error());
    if (!listing->result) {
      shown.doubt = failure_of(wanted.key(), listing->result.error());
      continue;
    }
    shown.since = std::min(shown.since, node_.loop.now());
    for (const std::string& name : wanted.mapped()) {
      const auto file = std::ranges::lower_bound(*listing->result, name, {}, &StoreEntry::name);
      if (file != listing->result->end() && file->name == name && !file->is_folder)
        shown.files[name] = {wanted.key(), file->size};
    }
  }
  co_return shown;
}

// The catalog's shard comes last, since all runs wait for that.
std::vector<ShardId> ShardCalls::for_new_files() {
  std::vector<std::tuple<bool, bool, uint64_t, ShardId>> ranks;
  for (const ShardInfo& shard : table_) {
    if (shard.state != ShardState::kActive) continue;
    const auto state = states_.find(shard.id);
    const bool is_ill =
        state != states_.end() && (state->second.failed > node_.loop.now() - kRestAfterFailure ||
                                   std::max(state->second.took, wait_for(state->second)) > kLeastLate);
    ranks.emplace_back(is_ill || shard.is_silent, shard.has_catalog, has_several() ? node_.loop.random() : 0,
                       shard.id);
  }
  if (ranks.empty()) return {0};  // Its refusal will say why.
  std::ranges::sort(ranks);
  std::vector<ShardId> shards(ranks.size());
  std::ranges::transform(ranks, shards.begin(), [](const auto& rank) { return std::get<3>(rank); });
  return shards;
}

// Each further write waits twice as long, so a large file is not sent to every shard.
Task<Result<std::string>> ShardCalls::write(std::string name, Write write) {
  const Result<std::vector<ShardId>> known = co_await with_files(false);
  if (!known) co_return fail(known.error());
  const std::vector<ShardId> shards = for_new_files();
  const Inbox<Answer<void>> outcomes(node_.loop);
  Scope writes;
  Error error;
  Duration patience = kLeastLate;
  for (size_t begun = 0, ended = 0; ended < shards.size();) {
    if (begun < shards.size()) {
      const ShardId shard = shards[begun++];
      if (begun > 1) node_.count("file_sent_to_another_shard");
      writes.spawn(deliver(call(shard, write, name_on_shard(name, shard)), shard, outcomes));
    }
    const std::optional<Answer<void>> outcome =
        co_await outcomes.until(begun < shards.size() ? node_.loop.now() + patience : Instant::max());
    if (!outcome) {
      patience *= 2;
      continue;
    }
    if (outcome->result) co_return name_on_shard(name, static_cast<ShardId>(outcome->from));
    error = outcome->result.error();
    if (is_removal(error)) break;
    ++ended;
  }
  co_return fail(error);
}

}  // namespace tp
