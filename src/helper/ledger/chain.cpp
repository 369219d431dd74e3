#include "helper/ledger/chain.hpp"

#include "common/store/claims.hpp"
#include "common/store/keys.hpp"
#include "helper/ledger/chain_store.hpp"
#include "helper/ledger/earlier_chains.hpp"
#include "helper/ledger/judging.hpp"
#include "helper/ledger/left_runs.hpp"
#include "helper/ledger/stored_file.hpp"

namespace tp {
namespace {

// For a folder that leaves in the middle of a call. The next one finds it away.
Error try_again_if_removed(Error error) {
  if (is_removal(error)) error.code = Code::kUnavailable;
  return error;
}

// The chain lacks one that a folder has brought along, and an earlier release may have put it aside.
Result<LedgerSnapshot> find_snapshot(Store& store, const RunId& run, uint64_t number) {
  if (number == 0) return LedgerSnapshot();
  Result<LedgerSnapshot> own = ChainStore(store, run).snapshot(number);
  if (own || !is_damage(own.error())) return own;
  const std::string key = layout::ledger(run, number);
  RunFolder folder(store, run);
  Result<LedgerSnapshot> home = read_stored<LedgerSnapshot>(folder, key, FileKind::kLedgerSnapshot);
  if (home || (home.error().code != Code::kNotFound && !is_removal(home.error()))) return home;
  Result<LedgerSnapshot> away =
      read_stored<LedgerSnapshot>(store, aside(run, key), FileKind::kLedgerSnapshot);
  return away || away.error().code != Code::kNotFound || is_removal(home.error()) ? away : home;
}

// For a folder that has all that `link` names.
Result<> update_folder(Store& store, const RunId& run, const Result<RunInfo>& info, const Epoch& link) {
  if (!link.parked()) return copy_link(store, run, link, {});
  const Result<LedgerSnapshot> snapshot = find_snapshot(store, run, link.snapshot);
  if (!snapshot && !is_damage(snapshot.error())) return fail(snapshot.error());
  const Result<> copied = copy_link(store, run, link, snapshot ? std::optional(*snapshot) : std::nullopt);
  if (!copied) return copied;
  const bool is_settled =
      snapshot && snapshot->blocks.empty() && !awaits_its_end(link, snapshot->published, snapshot->last);
  return info && is_settled ? clear_mark(store, entry_of(*info, link)) : Result<>();
}

// True if the folder's link `last` is an offer to open `head`, which the chain has yet to decide.
bool is_pending(const RunId& run, const Epoch& head, const Epoch& last) {
  return head.number > 0 && head.parked() && !last.parked() && !last.is_of_earlier_release() &&
         last.number == head.number + 1 && last.folder == layout::folder_hash(run);
}

// True if the folder has gone on from `head` where this chain could not see it: under another name, in
// another store, or with an earlier release.
Result<bool> has_gone_on_from(Store& store, const RunId& run, const Epoch& head, const Epoch& last) {
  if (head.id == ConfigId{} || (head.is_of_earlier_release() && last.is_of_earlier_release())) return true;
  if (head.kind != EpochKind::kParked) return false;
  const Result<Epoch> copy = read_stored<Epoch>(store, layout::epoch(run, head.number), FileKind::kEpoch);
  if (!copy && !is_damage(copy.error())) return fail(copy.error());
  return copy && copy->id == head.id;
}

// The head of a run whose folder has gone on, and has `last` as its highest link.
Result<Epoch> head_by_folder(Store& store, const RunId& run, const Epoch& last) {
  if (last.number == 0) return start_of_chain(store, run);
  const bool has_other_name = last.folder != 0 && last.folder != layout::folder_hash(run);
  if (last.parked() || (last.is_of_earlier_release() && !has_other_name))
    return check_migration_is_current(store, run, last).map([&] { return last; });
  // Its members may have saved blocks that the folder lacks, and only their chain can lead to them.
  if (has_other_name) {
    return fail(
        Code::kConflict,
        "{} was renamed or copied while it was open, so it can only be read. To go on with it or close "
        "it, give its folder the former name. `tidepool restore` goes on from what this folder has",
        to_string(run));
  }
  return fail(Code::kConflict,
              "{} is open, but this store lacks its chain, so it can only be read. Put {} back. `tidepool "
              "restore` goes on from what the run's folder has",
              to_string(run), folder_of(ChainStore(store, run).link_key(last.number)));
}

struct Judged {
  Epoch head;
  bool is_outdated = false;  // The folder lacks what the head names.
  bool lacks_copy = false;   // Of the head, which is parked.
};

// The folder is read first, so that a link which is copied meanwhile does not seem to be ahead of the chain.
Result<Judged> judge_folder(Store& store, const RunId& run) {
  const Result<Epoch> last = read_highest_link(store, layout::epoch_folder(run));
  if (!last && !is_damage(last.error())) return fail(last.error());
  Result<Epoch> head = ChainStore(store, run).head();
  if (!head) return fail(head.error());
  if (!last && head->number == 0) return fail(last.error());
  const Epoch copy = last.value_or(Epoch());
  const bool is_ahead = head->number == 0 || (copy.number > head->number && !is_pending(run, *head, copy));
  if (is_ahead) {
    const Result<bool> goes_on = has_gone_on_from(store, run, *head, copy);
    if (!goes_on) return fail(goes_on.error());
    if (!*goes_on) return Judged{*head, true};
    head = head_by_folder(store, run, copy);
    if (!head) return fail(head.error());
  }
  if (head->is_of_earlier_release() && head->number > 0 && head->kind != EpochKind::kClosed) {
    const Result<Epoch> away = read_link_aside(store, run);
    if (!away) return fail(away.error());
    const Result<std::optional<bool>> is_anothers = is_abandoned(store, run, *away);
    if (!is_anothers) return fail(is_anothers.error());
    if (*is_anothers == false && away->number > head->number) head = away;
    // Those files must not get into this folder.
    const Result<bool> is_barred =
        *is_anothers == true && head->parked() ? has_blocks_aside(store, run, *away) : false;
    if (is_barred != false) return is_barred.map([&](bool /*it_is*/) { return Judged{*away, true}; });
  }
  return has_all_of(store, run, *head).map([&](bool has_all) {
    return Judged{
        *head, !has_all,
        head->parked() && head->id != ConfigId{} && copy.id != head->id && copy.number <= head->number};
  });
}

Result<Epoch> head_without_folder(Store& store, const RunId& run) {
  Result<Epoch> head = ChainStore(store, run).head();
  if (!head || !head->is_of_earlier_release()) return head;
  return read_link_aside(store, run).map([&](const Epoch& away) {
    return away.number > head->number ? away : *head;
  });
}

// Makes sure that the chain has the parked epoch `from`. Returns that, or the rival that it has instead.
Result<Epoch> bring_into_chain(Store& store, const RunEntry& run) {
  const Epoch& from = run.ledger;
  const ChainStore chain(store, run.declaration.id);
  Result<Epoch> head = chain.head();
  if (!head || is_of_later_era(*head, from)) return head;
  if (head->number >= from.number) return from;
  if (!head->parked()) return chain.decide(from);
  const Result<LedgerSnapshot> snapshot = find_snapshot(store, run.declaration.id, from.snapshot);
  if (!snapshot) return fail(snapshot.error());
  return (from.snapshot > 0 ? chain.keep_snapshot(from.snapshot, *snapshot) : Result<>())
      .and_then([&] { return chain.keep_declaration(run); })
      .and_then([&] { return chain.take_over(*head, from); });
}

// For a run that is most likely new. In a bucket, a listing of the links takes a second request.
Result<Epoch> last_link_if_any(Store& store, const RunId& run) {
  const std::string links = layout::epoch_folder(run);
  return store.list(layout::run_folder(run)).and_then([&](const std::vector<StoreEntry>& entries) {
    const bool has_some =
        std::ranges::count(entries, links.substr(links.rfind('/') + 1), &StoreEntry::name) > 0;
    return has_some ? read_highest_link(store, links) : Epoch();
  });
}

// Runs while the folder is held.
Result<Epoch> decide_successor_of_parked(Store& store, const RunEntry& run, const Epoch& next) {
  const RunId& id = run.declaration.id;
  const Epoch& from = run.ledger;
  const ChainStore chain(store, id);
  if (from.number > 0) {
    const Result<bool> has_all = has_all_of(store, id, from);
    if (has_all != true) return fail(has_all ? removed_error(id) : has_all.error());
    Result<Epoch> known = bring_into_chain(store, run);
    if (!known || known->number != from.number || known->id != from.id) return known;
    // A pool of an earlier release takes the folder for the judge.
    Result<Epoch> copy = next.parked() ? next : copy_opening(store, id, next);
    if (!copy || (copy->id != next.id && copy->is_of_earlier_release())) return copy;
  }
  RunEntry resumed = run;
  resumed.ledger = next;
  // The opener may have found no folder under the name, just before one with a past came.
  Result<Epoch> last = Epoch();
  const auto mark = [&](size_t index) {
    if (index == 3 && from.number == 0) last = last_link_if_any(store, id);
    if (index == 3) return Result<>();
    if (index == 1) return from.is_of_earlier_release() ? chain.keep_declaration(run) : Result<>();
    if (index == 0) return from.id == ConfigId{} ? fence_off(store, id, from.snapshot) : Result<>();
    return next.parked() ? Result<>() : mark_open(store, resumed);
  };
  return store.overlap(4, mark).and_then(
      [&] { return last && last->number == 0 ? chain.decide(next) : last; });
}

// Every caller proposes the same, and gives it the same id.
Epoch successor_without_members(const Epoch& head, EpochKind kind) {
  Epoch next = successor_of(head, kind, false);
  next.id = ConfigId{checksum(bytes_of(serialize(std::tuple(head.id, head.number, kind)))) | 1U};
  next.pool = head.pool;
  next.has_backlog = head.has_backlog;
  next.is_half_closed = head.is_half_closed && kind == EpochKind::kParked;
  return next;
}

}  // namespace

Result<StoredRun> read_run(Store& store, const RunId& run) {
  StoredRun stored{read_run_info(store, run)};
  if (!stored.info && !is_damage(stored.info.error())) return fail(stored.info.error());
  const RunId id = stored.info ? stored.info->declaration.id : run;
  if (id.uid == RunUid::kUnknown) return stored;
  if (stored.is_removed()) {
    return head_without_folder(store, id).map([&](Epoch head) {
      stored.head = std::move(head);
      return std::move(stored);
    });
  }
  Result<Judged> judged = judge_folder(store, id);
  // A folder that has left meanwhile lacks everything, and a namesake has other links.
  const Result<RunInfo> again = read_run_info(store, id);
  if (!again && again.error().code != Code::kCorrupt)
    return fail(Code::kUnavailable, "{}", again.error().message);
  if (!judged) return fail(judged.error());
  stored.head = std::move(judged->head);
  stored.is_outdated = judged->is_outdated;
  if (stored.is_outdated) stored.info = fail(Code::kNotFound, "{}", outdated_folder_error(id).message);
  if (stored.is_outdated || !judged->lacks_copy) return stored;
  return update_folder(store, id, stored.info, stored.head).map_error(try_again_if_removed).map([&] {
    return std::move(stored);
  });
}

Result<bool> is_outdated(Store& store, const RunId& run) {
  const Result<Epoch> head = ChainStore(store, run).head();
  if (!head && !is_damage(head.error())) return fail(head.error());
  return head ? has_all_of(store, run, *head).map(std::logical_not()) : false;
}

Result<> check_pool(const RunId& run, const Epoch& head, const PoolName& pool) {
  if (head.parked() || head.pool.id == pool.id) return {};
  return fail(Code::kConflict,
              "{} belongs to another pool that uses this store ({}). Use that pool or another run name, or "
              "stop that pool with `tidepool down` or SIGTERM. If it is gone for good, run `tidepool adopt`",
              to_string(run), head.pool.place);
}

Result<RunEntry> recall_run(Store& store, const RunId& run, const PoolName& pool) {
  Result<StoredRun> stored = read_run(store, run);
  if (!stored) return fail(stored.error());
  if (stored->is_outdated) return fail(Code::kConflict, "{}", stored->info.error().message);
  if (stored->is_removed()) return fail(Code::kNotFound, "the pool has no run {}", to_string(run));
  if (!stored->info) return fail(stored->info.error());
  std::ignore = bring_back(store, stored->info->declaration.id);  // A full store must not fail a listing.
  return check_pool(run, stored->head, pool).map([&] {
    return entry_of(std::move(*stored->info), std::move(stored->head));
  });
}

Result<> record_epoch(Store& store, const RunId& run, const Epoch& epoch) {
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && !is_damage(info.error())) return fail(info.error());
  const bool is_away = !info && info.error().code == Code::kNotFound;
  const ChainStore chain(store, run);
  // The start of a chain has no link, and what an earlier release has recorded is read where it lies.
  Result<bool> is_recorded = epoch.id == ConfigId{};
  if (is_recorded == false && epoch.is_of_earlier_release() && !is_away) {
    const Result<Epoch> there = read_stored<Epoch>(store, layout::epoch(run, epoch.number), FileKind::kEpoch);
    if (!there && !is_damage(there.error())) return fail(there.error());
    is_recorded = there && there->id == epoch.id;
  }
  if (!*is_recorded) {
    const Result<RunInfo> kept = info ? chain.declaration() : RunInfo();
    if (!kept && !is_damage(kept.error())) return fail(kept.error());
    const Result<> recorded = (kept ? Result<>() : chain.keep_declaration(entry_of(*info, {}))).and_then([&] {
      return chain.record(epoch);
    });
    if (!recorded) return recorded;
  }
  const Result<bool> has_all = is_away ? false : has_all_of(store, run, epoch);
  if (has_all != true) return has_all.map([](bool /*it_lacks_some*/) {});
  // If the folder leaves now, it gets its copies when it is back.
  const Result<> updated = update_folder(store, run, info, epoch);
  return !updated && is_removal(updated.error()) ? Result<>() : updated;
}

Result<Epoch> create_epoch(Store& store, const RunEntry& run, const Epoch& next) {
  const RunId& id = run.declaration.id;
  if (!run.ledger.parked()) return ChainStore(store, id).take_over(run.ledger, next);
  // The link is decided even if the folder leaves meanwhile.
  Result<Epoch> first = fail(removed_error(id));
  const Result<> written = RunFolder(store, id).write(layout::epoch(id, next.number), [&] {
    first = decide_successor_of_parked(store, run, next);
    return first.map([](const Epoch& /*link*/) {});
  });
  if (!first && !written) return fail(written.error());
  if (first && !first->parked() && run.ledger.snapshot > 0)
    std::ignore = clear_mark(store, run);  // Or else a listing does.
  return first;
}

Result<Epoch> end_offers(Store& store, const RunId& run, const Epoch& head) {
  return ChainStore(store, run).decide(successor_without_members(head, EpochKind::kParked));
}

Result<> close_chain(Store& store, const RunId& run) {
  const ChainStore chain(store, run);
  for (Result<Epoch> head = chain.head();;) {
    // A damaged chain opens for nobody.
    if (!head) return is_damage(head.error()) ? Result<>() : fail(head.error());
    if (!head->parked()) {
      return fail(
          Code::kConflict,
          "{} is open in a pool ({}). Close it, or wait until `tidepool status` no longer lists it. If "
          "that pool is gone for good, restore under another name",
          to_string(run), head->pool.place);
    }
    if (head->kind == EpochKind::kClosed) return {};
    Epoch last = successor_without_members(*head, EpochKind::kClosed);
    last.is_replaced = true;
    head = chain.decide(last);
  }
}

Result<> write_snapshot(Store& store, const RunId& run, Epoch& next, LedgerSnapshot snapshot) {
  snapshot.pool = later_release();
  next.published = snapshot.published;
  const auto write = [&](size_t index) {
    if (index == 0) return ChainStore(store, run).keep_snapshot(next.snapshot, snapshot);
    return copy_snapshot(store, run, next, snapshot).map([&](bool is_home) { next.was_away = !is_home; });
  };
  return store.overlap(2, write);
}

Result<MergedLedger> read_snapshot(Store& store, const RunId& run, uint64_t number) {
  if (number == 0) return MergedLedger();
  return find_snapshot(store, run, number).map(from_snapshot);
}

}  // namespace tp
