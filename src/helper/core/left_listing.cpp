#include "helper/core/left_listing.hpp"

#include <set>

#include "common/async/side_by_side.hpp"
#include "common/store/results.hpp"
#include "common/usage/measure.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/left_runs.hpp"

namespace tp {
namespace {

constexpr size_t kMostListed = 200;
constexpr size_t kMostAway =
    16;  // Runs that were removed for good stay away, so each listing looks for a few.
constexpr size_t kReadsAtOnce = 8;
constexpr Duration kStoreTime = 2s;   // For each answer.
constexpr Duration kSearchTime = 5s;  // For replacing candidates that turn out to be nothing to list.

// Notes if `name` is empty, and otherwise that simulation's runs.
Result<Notes> list_candidates(Store& store, const std::string& name, const Principal& who) {
  if (name.empty()) return list_notes(store, who);
  Notes runs;
  if (!check_name("a name", name)) return runs;
  return store.list(layout::name_folder(name)).map([&](const std::vector<StoreEntry>& entries) {
    for (const StoreEntry& entry : entries) {
      if (std::optional<std::string> run = layout::unescape(entry.name); run && entry.is_folder)
        runs.present.push_back(std::move(*run));
    }
    return std::move(runs);
  });
}

// kCorrupt only for a damaged note. A damaged run is listed, and its status then says what is wrong.
Result<RunSummary> read_candidate(Store& store, const PoolName& pool, const std::string& name,
                                  const std::string& candidate, bool was_away) {
  const Result<RunId> run = name.empty() ? read_note(store, candidate, was_away) : RunId{name, candidate};
  if (!run) return fail(run.error());
  const Result<bool> deleted = is_run_deleted(store, *run);
  if (!deleted) return fail(deleted.error());
  if (*deleted) return fail(Code::kNotFound, "{} is deleted", to_string(*run));
  const Result<RunEntry> entry = recall_run(store, *run, pool);
  if (entry) return RunSummary{entry->declaration.id, entry->owner, {}, entry->closed()};
  if (entry.error().code != Code::kCorrupt) return fail(entry.error());
  const Result<std::string> owner =
      store.read_all(layout::owner(run->name)).and_then([](const Buffer& bytes) {
        return unwrap<std::string>(FileKind::kOwner, bytes.span());
      });
  if (!owner && owner.error().code >= Code::kUnavailable) return fail(owner.error());
  return RunSummary{*run, owner.value_or("")};
}

std::string take_last(std::vector<std::string>& candidates) {
  std::string last = std::move(candidates.back());
  candidates.pop_back();
  return last;
}

tl::unexpected<Error> silent_store() { return fail(Code::kUnavailable, "the store does not answer"); }

}  // namespace

Task<Result<LeftRuns>> list_left_runs(Node& node, std::string name, Principal who) {
  const auto listing = node.in_store(Lane::kControl, list_candidates, name, who);
  std::optional<Result<Notes>> listed = co_await listing.within(kStoreTime);
  if (!listed) co_return silent_store();
  if (!*listed) co_return fail(listed->error());
  LeftRuns left;
  Result<> outcome;
  std::set<std::string> counted;
  const auto is_new = [&](const std::string& candidate) {
    return counted.emplace(name.empty() ? subject_of(candidate) : candidate).second;
  };
  const auto read = [&](std::string candidate, bool was_away) -> Task<> {
    if (!outcome) co_return;
    const auto reading = node.in_store(Lane::kControl, read_candidate, node.pool, name, candidate, was_away);
    const std::optional<Result<RunSummary>> found = co_await reading.within(kStoreTime);
    const Result<RunSummary> run = found.value_or(silent_store());
    if (run && check_owner(name, run->owner, who) && is_new(candidate)) left.runs.push_back(*run);
    if (!run && run.error().code == Code::kCorrupt) ++left.unnamed;
    if (!run && run.error().code == Code::kConflict && who.is_pool()) left.elsewhere = run.error().message;
    if (!run && run.error().code >= Code::kUnavailable) outcome = fail(run.error());
  };
  // A note is known to be out of date only once it is read. So this goes on until it has one run too many.
  const size_t wanted = name.empty() ? kMostListed + 1 : kMostListed;
  const Instant give_up = node.loop.now() + kSearchTime;
  const auto goes_on = [&] { return outcome && left.runs.size() < wanted && node.loop.now() < give_up; };
  std::vector<std::string>& present = (*listed)->present;
  const auto read_present = [&](size_t /*index*/) { return read(take_last(present), false); };
  do {
    const size_t count = std::min(present.size(), wanted - left.runs.size());
    co_await side_by_side(node.loop, count, kReadsAtOnce, read_present);
  } while (name.empty() && !present.empty() && goes_on());
  // Runs are often moved back together, so this goes on for as long as it finds some.
  std::vector<std::string>& away = (*listed)->away;
  if (away.size() > kMostAway)
    std::ranges::rotate(away, away.begin() + static_cast<ptrdiff_t>(node.loop.random() % away.size()));
  const auto read_away = [&](size_t /*index*/) { return read(take_last(away), true); };
  size_t before = 0;
  do {
    before = left.runs.size();
    co_await side_by_side(node.loop, std::min(away.size(), kMostAway), kReadsAtOnce, read_away);
  } while (left.runs.size() > before && goes_on());
  for (; left.runs.size() > kMostListed; left.runs.pop_back()) ++left.more;
  for (const std::string& unread : present) left.more += is_new(unread) ? 1 : 0;
  for (const std::string& unread : away) left.away += is_new(unread) ? 1 : 0;
  std::ranges::sort(left.runs, {}, &RunSummary::id);
  co_return outcome.map([&] { return std::move(left); });
}

Task<Result<LeftRuns>> list_runs_named(Node& node, std::string run, Principal who) {
  const std::string root;
  const auto listing = node.in_store(Lane::kControl, list_names, root);
  const std::optional<Result<std::vector<std::string>>> names = co_await listing.within(kStoreTime);
  if (!names) co_return silent_store();
  if (!*names) co_return fail(names->error());
  const std::vector<std::string>& simulations = **names;
  Result<LeftRuns> left;
  const auto read = [&](size_t index) -> Task<> {
    if (!left) co_return;
    const std::string& name = simulations[index];
    const auto listing = node.in_store(Lane::kControl, list_candidates, name, who);
    const std::optional<Result<Notes>> listed = co_await listing.within(kStoreTime);
    const Result<Notes> runs = listed.value_or(silent_store());
    if (!runs && runs.error().code >= Code::kUnavailable) left = fail(runs.error());
    if (!runs) co_return;
    for (const std::string& candidate : runs->present) {
      if (!left || !candidate.starts_with(run)) continue;
      const auto reading = node.in_store(Lane::kControl, read_candidate, node.pool, name, candidate, false);
      const std::optional<Result<RunSummary>> answer = co_await reading.within(kStoreTime);
      const Result<RunSummary> found = answer.value_or(silent_store());
      if (left && found && check_owner(name, found->owner, who)) left->runs.push_back(*found);
      if (!found && found.error().code >= Code::kUnavailable) left = fail(found.error());
    }
  };
  co_await side_by_side(node.loop, simulations.size(), kReadsAtOnce, read);
  co_return left;
}

}  // namespace tp
