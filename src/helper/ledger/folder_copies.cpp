#include "helper/ledger/folder_copies.hpp"

#include "common/store/deletions.hpp"
#include "common/store/keys.hpp"
#include "helper/ledger/stored_file.hpp"
#include "helper/node/tidy.hpp"

namespace tp {
namespace {

Result<Epoch> read_link(Store& store, const RunId& run, uint64_t number) {
  return read_stored<Epoch>(store, layout::epoch(run, number), FileKind::kEpoch);
}

// A copy that has gone on under another name has the same numbers. So has one that an earlier release went on
// with after a restore, but there the link in the folder was the decided one, and its id tells.
bool is_of_opening(const Epoch& link, const Epoch& epoch) {
  const auto differ = [](auto one, auto other) {
    return one != decltype(one){} && other != decltype(other){} && one != other;
  };
  if (link.opened != epoch.opened || differ(link.folder, epoch.folder)) return false;
  if (!link.is_of_earlier_release()) return link.number > epoch.number || !epoch.is_of_earlier_release();
  return !differ(link.number == link.opened ? link.id : link.opened_id, epoch.opened_id);
}

enum class Opening : uint8_t { kLacking, kShownByLaterLink, kThere };

Result<Opening> find_opening(Store& store, const RunId& run, const Epoch& epoch) {
  // Before its first opening a run has nothing to copy, and the start of a chain has no link.
  if (epoch.opened <= 1 || epoch.id == ConfigId{}) return Opening::kThere;
  Result<Epoch> link = read_link(store, run, epoch.opened);
  const bool is_lost = !link && link.error().code == Code::kNotFound;
  if (is_lost) {  // The next one tells.
    const auto links = list_numbered(store, layout::epoch_folder(run));
    if (!links) return fail(links.error());
    const auto next = links->lower_bound(epoch.opened);
    if (next == links->end()) return Opening::kLacking;
    link = read_link(store, run, next->first);
  }
  if (!link && !is_damage(link.error())) return fail(link.error());
  const bool is_own = link ? is_of_opening(*link, epoch) : link.error().code == Code::kCorrupt;
  if (!is_own) return Opening::kLacking;
  return is_lost ? Opening::kShownByLaterLink : Opening::kThere;
}

// False if the folder is away. Nothing is put aside, since the chain has it.
Result<bool> write_copy(Store& store, const RunId& run, const std::string& key, const WriteFile& write) {
  return write_run_file(store, run, key,
                        [&](const std::string& place) { return place == key ? write(key) : Result<>(); });
}

WriteFile creating(Store& store, Buffers contents) {
  return [&store, contents = std::move(contents)](const std::string& key) {
    return store.create(key, contents).map([](bool /*is_first*/) {});
  };
}

Result<> put_link(Store& store, const RunId& run, const Epoch& link) {
  const auto put = [&](const std::string& key) { return store.put(key, {wrap(FileKind::kEpoch, link)}); };
  return write_copy(store, run, layout::epoch(run, link.number), put).map([](bool /*is_home*/) {});
}

Result<> complete_folder(Store& store, const RunId& run, const Epoch& link,
                         const std::optional<LedgerSnapshot>& snapshot) {
  if (const Result<bool> moved = bring_back(store, run); !moved) return fail(moved.error());
  if (snapshot && link.snapshot > 0) {
    const Result<bool> copied = has_file(store, layout::ledger(run, link.snapshot)).and_then([&](bool has) {
      return has ? true : copy_snapshot(store, run, link, *snapshot);
    });
    if (!copied) return fail(copied.error());
  }
  if (link.kind != EpochKind::kClosed) return {};
  RunFolder folder(store, run);
  return has_file(folder, layout::closed(run)).and_then([&](bool is_marked) {
    if (is_marked) return folder.sync(layout::run_folder(run));
    return mark_closed(store, run, {link.snapshot, snapshot ? snapshot->published : 0});
  });
}

// Steps are published in order, so one that is proved to be vouches for those before it. A file's name proves
// nothing, and no step's votes go on another's word.
Result<StepIndex> count_proven(Store& store, const RunId& run, const MergedLedger& ledger) {
  RunFolder folder(store, run);
  const auto manifests = list_numbered(folder, layout::manifest_folder(run));
  if (!manifests) return fail(manifests.error());
  StepIndex count = ledger.published;
  for (auto last = manifests->rbegin(); last != manifests->rend() && last->first >= count; ++last) {
    // No assembler will look at the last step again.
    const Result<bool> published = tidy_if_published(store, {run, last->first});
    if (!published) return fail(published.error());
    if (*published) count = last->first + 1;
  }
  std::optional<StepIndex> judged;
  for (const Vote& vote : ledger.votes) {
    if (vote.step + 1 >= count || std::exchange(judged, vote.step) == vote.step) continue;
    const Result<StepVerdict> verdict = judge_step(folder, vote.step);
    if (!verdict) return fail(verdict.error());
    if (!verdict->lets_copies_go()) return vote.step;
  }
  return count;
}

}  // namespace

// Deleting from a store that takes no write leaves no mark, but removes `intact`.
Result<bool> has_step(Store& store, const RunId& run, StepIndex step) {
  const std::string key = layout::manifest(run, step);
  for (const std::string& place : {key, aside(run, key), key}) {  // It may be on its way back.
    if (const Result<bool> found = has_file(store, place); found != false) return found;
  }
  const Result<Marks> marks = read_marks(store, run);
  if (!marks) return fail(marks.error());
  if (marks->cover(step)) return true;
  return has_file(store, layout::intact(run)).map(std::logical_not());
}

Result<bool> has_opening(Store& store, const RunId& run, const Epoch& epoch) {
  return find_opening(store, run, epoch).map([](Opening opening) { return opening != Opening::kLacking; });
}

Result<bool> has_all_of(Store& store, const RunId& run, const Epoch& head) {
  if (head.kind == EpochKind::kClosed) {
    if (const Result<bool> closed = has_file(store, layout::closed(run)); closed != false) return closed;
  }
  if (head.is_replaced) return false;
  const Result<Opening> opening = find_opening(store, run, head);
  if (!opening) return fail(opening.error());
  if (*opening == Opening::kLacking) return false;
  if (!head.parked() || head.is_of_earlier_release()) return true;
  const Result<Epoch> link = read_link(store, run, head.number);
  if (!link && !is_damage(link.error())) return fail(link.error());
  // An offer to open that has lost may have left a link of that number.
  if (link && link->parked() && link->id != head.id) return false;
  // The parked link is copied after it is decided, so it may land in a backup that has just been put in
  // place. It stands in for a lost opening or a lost snapshot, but not for both.
  const bool is_vouched_for = link && link->parked() && *opening == Opening::kThere;
  if (!is_vouched_for && !head.was_away && head.snapshot > 0) {
    if (const Result<bool> found = has_file(store, layout::ledger(run, head.snapshot)); found != true)
      return found;
  }
  return head.published == 0 ? true : has_step(store, run, head.published - 1);
}

Error outdated_folder_error(const RunId& run) {
  return {Code::kConflict,
          fmt::format("the folder of {} is an earlier copy of a run that has gone on, or lacks some of its "
                      "files, so it can only be read. Put the whole folder back, or go on from this one with "
                      "`tidepool restore`",
                      to_string(run))};
}

Result<Epoch> copy_opening(Store& store, const RunId& run, const Epoch& next) {
  return first_of(store, layout::epoch(run, next.number), FileKind::kEpoch, next);
}

Result<bool> copy_snapshot(Store& store, const RunId& run, const Epoch& next,
                           const LedgerSnapshot& snapshot) {
  if (const Result<bool> is_own = has_opening(store, run, next); is_own != true) return is_own;
  return write_copy(store, run, layout::ledger(run, next.snapshot),
                    creating(store, {wrap(FileKind::kLedgerSnapshot, snapshot)}));
}

Result<> copy_link(Store& store, const RunId& run, const Epoch& link,
                   const std::optional<LedgerSnapshot>& snapshot) {
  if (!link.parked()) {  // Any link shows that the run is open, and a later opening has left one.
    if (link.opened > 1) return {};
    return list_numbered(store, layout::epoch_folder(run)).and_then([&](const auto& links) {
      return links.empty() ? put_link(store, run, link) : Result<>();
    });
  }
  const Result<> completed = complete_folder(store, run, link, snapshot);
  if (!completed || link.id == ConfigId{}) return completed;
  const Result<Epoch> there = read_link(store, run, link.number);
  if (!there && !is_damage(there.error())) return fail(there.error());
  return there && there->id == link.id ? store.sync(layout::epoch_folder(run)) : put_link(store, run, link);
}

Result<> mark_finished(Store& store, const RunId& run) {
  return write_run_file(store, run, layout::finished(run), creating(store, {})).map([](bool /*is_home*/) {});
}

Result<MergedLedger> catch_up(Store& store, const RunId& run, MergedLedger ledger) {
  const Result<StepIndex> published = count_proven(store, run, ledger);
  if (!published && !is_removal(published.error())) return fail(published.error());
  if (!published || *published <= ledger.published) return ledger;
  ledger.published = *published;
  ledger.problem = {};
  ledger.latest.reset();
  std::erase_if(ledger.votes, [&](const Vote& vote) { return vote.step < *published; });
  return ledger;
}

}  // namespace tp
