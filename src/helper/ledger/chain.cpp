#include "helper/ledger/chain.hpp"

#include "common/store/claims.hpp"
#include "common/store/keys.hpp"
#include "helper/ledger/left_runs.hpp"
#include "helper/node/tidy.hpp"

namespace tp {
namespace {

template <class T>
Result<T> read_file(Store& store, const std::string& key, FileKind kind) {
  return store.read_all(key).and_then([&](const Buffer& bytes) {
    return unwrap<T>(kind, bytes.span()).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{}: {}", key, error.message)};
    });
  });
}

// For a folder that leaves in the middle of a call. The next one goes by what is aside.
Error try_again_if_removed(Error error) {
  if (is_removal(error)) error.code = Code::kUnavailable;
  return error;
}

// From the run's folder, or else from aside.
Result<LedgerSnapshot> find_snapshot(Store& store, const RunId& run, uint64_t number) {
  const std::string key = layout::ledger(run, number);
  RunFolder folder(store, run);
  Result<LedgerSnapshot> home = read_file<LedgerSnapshot>(folder, key, FileKind::kLedgerSnapshot);
  if (home || (home.error().code != Code::kNotFound && !is_removal(home.error()))) return home;
  Result<LedgerSnapshot> away = read_file<LedgerSnapshot>(store, aside(run, key), FileKind::kLedgerSnapshot);
  return away || away.error().code != Code::kNotFound || is_removal(home.error()) ? away : home;
}

Result<> create_file(Store& store, const RunId& run, const std::string& key, const Buffers& contents) {
  const auto create = [&](const std::string& place) {
    return store.create(place, contents).map([](bool) {});
  };
  return write_run_file(store, run, key, create).map([](bool /*is_home*/) {});
}

// Epoch 0 if there is none.
Result<Epoch> highest_link(Store& store, const std::string& folder) {
  const auto links = list_numbered(store, folder);
  if (!links || links->empty()) return links.map([](const auto& /*none*/) { return Epoch(); });
  return store.sync(folder).and_then([&] {
    return read_file<Epoch>(store, fmt::format("{}/{:012}", folder, links->rbegin()->first),
                            FileKind::kEpoch);
  });
}

// A run that an earlier release has put away has no link, and its chain begins at its last snapshot.
Result<Epoch> first_epoch(Store& store, const RunId& run, bool is_closed) {
  const Result<uint64_t> last = newest_generation(store, run);
  if (!last) return fail(last.error());
  if (is_closed) return Epoch{*last, EpochKind::kClosed, *last};
  const Result<Currency> currency =
      read_newest_snapshot(store, run).and_then([&](const StoredSnapshot& stored) {
        return currency_by_claims(store, run, stored);
      });
  if (!currency) return fail(currency.error());
  if (*currency != Currency::kSuperseded) return Epoch{*last, EpochKind::kParked, *last};
  return fail(Code::kConflict,
              "{} was in use when a pool of an earlier release ended; run `tidepool migrate` on that pool",
              to_string(run));
}

// No helper was running when it was made.
bool is_from_migration(const Epoch& link) {
  return link.number > 0 && link.opened == link.number &&
         std::ranges::all_of(link.members,
                             [](const Identity& one) { return one.incarnation == Incarnation{}; });
}

Result<Epoch> head_in_folder(RunFolder& store, const RunId& run) {
  const Result<std::vector<StoreEntry>> entries = store.list(layout::run_folder(run));
  if (!entries) return fail(entries.error());
  const auto has = [&](const std::string& key) {
    return std::ranges::count(*entries, key.substr(key.rfind('/') + 1), &StoreEntry::name) > 0;
  };
  Result<Epoch> head =
      has(layout::epoch_folder(run)) ? highest_link(store, layout::epoch_folder(run)) : Epoch();
  // Its members have nothing under this name, and may have saved blocks that the folder lacks.
  if (head && !head->parked() && head->folder != 0 && head->folder != layout::folder_hash(run)) {
    return fail(
        Code::kConflict,
        "{} was renamed or copied while it was open, so it can only be read. To go on with it or close "
        "it, give its folder the former name",
        to_string(run));
  }
  if (head && is_from_migration(*head)) {
    const Result<uint64_t> last = newest_generation(store, run);
    const Result<LedgerSnapshot> newer = last.and_then([&](uint64_t number) {
      return number > head->snapshot
                 ? read_file<LedgerSnapshot>(store, layout::ledger(run, number), FileKind::kLedgerSnapshot)
                 : LedgerSnapshot{.pool = later_release()};
    });
    if (!newer && !is_damage(newer.error())) return fail(newer.error());
    if (newer && newer->pool.id != later_release().id) return fail(outdated_migration_error(run, *head));
  }
  if (!head || head->number > 0) return head;
  const bool is_closed = has(layout::closed(run));
  const bool has_past = is_closed || has(layout::ledger_folder(run)) || has(folder_of(layout::claim(run, 0)));
  return has_past ? first_epoch(store, run, is_closed) : head;
}

// True if the folder has the snapshot that the opening began with, and cannot have gone on by itself.
Result<bool> has_lost_links(Store& store, const RunId& run, uint64_t highest, const Opening& opening) {
  return read_file<Epoch>(store, layout::epoch(run, highest), FileKind::kEpoch)
      .and_then([&](const Epoch& head) {
        return head.parked() || head.opening().is_resumption()
                   ? false
                   : has_file(store, layout::ledger(run, opening.number - 1));
      });
}

// A snapshot is durable before its link is decided, and stays.
Result<bool> lacks_parking(Store& store, const RunId& run, const Epoch& epoch) {
  if (!epoch.parked() || epoch.snapshot == 0 || epoch.id == ConfigId{}) return false;
  const std::string snapshot = layout::ledger(run, epoch.snapshot);
  for (const std::string& key : {snapshot, aside(run, snapshot), layout::epoch(run, epoch.number)}) {
    if (const Result<bool> found = has_file(store, key); found != false) return found.map(std::logical_not());
  }
  return true;
}

Result<bool> is_of_another_copy(Store& store, const RunId& run, const Epoch& epoch, const Opening& opening) {
  return is_earlier_copy(store, run, opening).and_then([&](bool is_copy) {
    return is_copy ? true : lacks_parking(store, run, epoch);
  });
}

// Moves a link that is aside to where no chain is read from.
Result<> abandon_link(Store& store, const RunId& run, const Epoch& link) {
  const std::string key = fmt::format("{}/abandoned/{:012}-{:016x}", layout::run_folder(run), link.number,
                                      static_cast<uint64_t>(link.id));
  return store.put(aside(run, key), {wrap(FileKind::kEpoch, link)}).and_then([&] {
    return store.remove(aside(run, layout::epoch(run, link.number)));
  });
}

// True if files of steps are aside that the folder of `link` may need, or that no other may get. A ledger
// that was parked in its own folder had all its records there, so packs only repeat them, and no manifest
// names those.
Result<bool> has_left_files(Store& store, const RunId& run, const Epoch& link) {
  const Result<bool> is_unsettled =
      link.parked() ? has_file(store, aside(run, layout::ledger(run, link.snapshot))) : true;
  if (is_unsettled != false)
    return is_unsettled.and_then([&](bool /*it_is*/) { return has_files_aside(store, run); });
  for (const std::string& folder :
       {layout::number_folder(run), layout::attribute_folder(run), layout::manifest_folder(run)}) {
    const Result<std::vector<StoreEntry>> files = store.list(aside(run, folder));
    if (!files || !files->empty()) return files.map([](const auto& /*some*/) { return true; });
  }
  return false;
}

// The highest link that is aside, for a folder that is in place. A helper that restarts repeats links that
// another copy of the folder has taken with it, like all else of that ledger. Those must not bar this one.
Result<Epoch> highest_link_aside(Store& store, const RunId& run, const Epoch& head) {
  const std::string folder = aside(run, layout::epoch_folder(run));
  Result<Epoch> last = highest_link(store, folder);
  if (!last || last->number <= head.number) return last;
  const Result<bool> is_needed =
      lineage_of(store, run, *last)
          .and_then([&](Lineage lineage) {
            return lineage != Lineage::kAbandoned
                       ? true
                       : has_file(store, aside(run, layout::ledger(run, last->number)));
          })
          .and_then([&](bool so_far) { return so_far ? true : has_left_files(store, run, *last); });
  if (is_needed != false) return is_needed.and_then([&](bool /*it_is*/) { return last; });
  const auto links = list_numbered(store, folder);
  if (!links) return fail(links.error());
  for (const auto& [number, size] : *links) {
    const Result<Epoch> link =
        read_file<Epoch>(store, aside(run, layout::epoch(run, number)), FileKind::kEpoch);
    const Result<> moved =
        link.and_then([&](const Epoch& one) { return lineage_of(store, run, one); })
            .and_then([&](Lineage lineage) {
              return lineage == Lineage::kAbandoned ? abandon_link(store, run, *link) : Result<>();
            });
    if (!moved && !is_damage(moved.error())) return fail(moved.error());
  }
  return highest_link(store, folder);
}

// Readers and listings go by these. The snapshot may have been written while the folder was away.
Result<> mark_stored(Store& store, const RunId& run, const Result<RunInfo>& info, const Epoch& epoch) {
  RunFolder folder(store, run);
  const std::string key = layout::ledger(run, epoch.snapshot);
  Result<LedgerSnapshot> snapshot = epoch.snapshot == 0
                                        ? LedgerSnapshot()
                                        : read_file<LedgerSnapshot>(folder, key, FileKind::kLedgerSnapshot);
  if (!snapshot && snapshot.error().code == Code::kNotFound) {
    snapshot = read_file<LedgerSnapshot>(store, aside(run, key), FileKind::kLedgerSnapshot);
    if (const Result<> back = snapshot ? write_snapshot(store, run, epoch.snapshot, *snapshot) : Result<>();
        !back)
      return back;
  }
  if (!snapshot && !is_damage(snapshot.error())) return fail(snapshot.error());
  if (epoch.kind == EpochKind::kClosed) {
    const Result<> closed = has_file(folder, layout::closed(run)).and_then([&](bool is_marked) {
      if (is_marked) return folder.sync(layout::run_folder(run));
      return mark_closed(store, run, {epoch.snapshot, snapshot ? snapshot->published : 0});
    });
    if (!closed) return closed;
  }
  const bool is_settled =
      snapshot && snapshot->blocks.empty() && !awaits_its_end(epoch, snapshot->published, snapshot->last);
  return info && is_settled ? clear_mark(store, entry_of(*info, epoch)) : Result<>();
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

Result<StoredRun> read_run(Store& store, const RunId& run) {
  StoredRun stored{read_run_info(store, run)};
  if (!stored.info && !is_damage(stored.info.error())) return fail(stored.info.error());
  const RunId id = stored.info ? stored.info->declaration.id : run;
  if (id.uid == RunUid::kUnknown) return stored;
  const auto note_copy = [&] {
    stored.has_copy_in_place = true;
    stored.info = fail(Code::kNotFound, "{}", earlier_copy_error(id).message);
  };
  if (const Result<> own = stored.is_removed() ? Result<>() : store.check_copy(id); !own) {
    if (!is_removal(own.error())) return fail(own.error());
    note_copy();
  }
  if (!stored.is_removed()) {
    RunFolder folder(store, id);
    Result<Epoch> head = head_in_folder(folder, id);
    if (!head) return fail(try_again_if_removed(head.error()));
    stored.head = std::move(*head);
    if (stored.head.kind == EpochKind::kClosed || stored.head.number == 0) return stored;
  }
  Result<Epoch> later = stored.is_removed() ? highest_link(store, aside(id, layout::epoch_folder(id)))
                                            : highest_link_aside(store, id, stored.head);
  if (!later) return fail(later.error());
  if (!stored.is_removed()) {
    const Result<bool> is_anothers = is_earlier_copy(store, id, later->opening());
    if (!is_anothers) return fail(is_anothers.error());
    // A parked run's successor is created in its own folder.
    Result<bool> is_barred = stored.head.parked() && later->number > stored.head.number;
    if (stored.head.parked() && *is_anothers && !*is_barred) is_barred = has_left_files(store, id, *later);
    if (!is_barred) return fail(is_barred.error());
    if (!*is_barred && (*is_anothers || later->number <= stored.head.number)) return stored;
    if (*is_barred) note_copy();
  }
  stored.head = std::move(*later);
  if (stored.is_removed()) return stored;
  std::ignore = bring_back(store, id);  // Or else an assembler does.
  return record_epoch(store, id, stored.head).map([&] { return std::move(stored); });
}

Result<bool> is_earlier_copy(Store& store, const RunId& run, const Opening& opening) {
  if (!opening.is_resumption()) return false;
  const auto is_foreign = [&](uint64_t number) {
    return read_file<Epoch>(store, layout::epoch(run, number), FileKind::kEpoch).map([&](const Epoch& link) {
      return !opening.may_be(link.opening());
    });
  };
  Result<bool> foreign = is_foreign(opening.number);
  if (!foreign && foreign.error().code == Code::kNotFound) {
    foreign = list_numbered(store, layout::epoch_folder(run)).and_then([&](const auto& links) {
      const auto next = links.lower_bound(opening.number);
      if (next != links.end()) return is_foreign(next->first);
      return links.empty()
                 ? true
                 : has_lost_links(store, run, links.rbegin()->first, opening).map(std::logical_not());
    });
  }
  // A pool of 0.3.0 may have added a link to an opening of a later release.
  if (foreign == true && opening.id == ConfigId{}) {
    foreign = highest_link(store, layout::epoch_folder(run)).map([&](const Epoch& head) {
      return head.opening() != opening;
    });
  }
  return !foreign && is_damage(foreign.error()) ? false : foreign;
}

// The folder is looked for last too, since one that has left lacks everything.
Result<Lineage> lineage_of(Store& store, const RunId& run, const Epoch& epoch) {
  const auto if_in_place = [&](Lineage lineage) -> Result<Lineage> {
    const Result<RunInfo> info = read_run_info(store, run);
    if (!info && !is_damage(info.error())) return fail(info.error());
    return !info && info.error().code == Code::kNotFound ? Lineage::kUnknown : lineage;
  };
  if (Result<Lineage> first = if_in_place(Lineage::kOwn); first != Lineage::kOwn) return first;
  return is_of_another_copy(store, run, epoch, epoch.opening()).and_then([&](bool is_copy) {
    return is_copy ? if_in_place(Lineage::kAbandoned) : Lineage::kOwn;
  });
}

Result<Epoch> read_head(Store& store, const RunId& run) {
  return highest_link(store, layout::epoch_folder(run));
}

Error earlier_copy_error(const RunId& run) {
  return {
      Code::kConflict,
      fmt::format("{} is an earlier copy of a run that has gone on under that name. Give its folder another "
                  "name. Or wait until that run has left the pool, and delete {} in the store",
                  to_string(run), aside(run, layout::home_folder(run)))};
}

Error outdated_migration_error(const RunId& run, const Epoch& link) {
  return {Code::kConflict,
          fmt::format(
              "an earlier release has gone on with {} since it was migrated. Stop the pool, delete {} in the "
              "store, and run `tidepool migrate` on the folders that the release used last",
              to_string(run), layout::epoch(run, link.number))};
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
  if (stored->has_copy_in_place) return fail(Code::kConflict, "{}", stored->info.error().message);
  if (stored->is_removed()) return fail(Code::kNotFound, "the pool has no run {}", to_string(run));
  if (!stored->info) return fail(stored->info.error());
  std::ignore = bring_back(store, stored->info->declaration.id);  // A full store must not fail a listing.
  return check_pool(run, stored->head, pool).map([&] {
    return entry_of(std::move(*stored->info), std::move(stored->head));
  });
}

// Everyone who writes a decided link writes the same, so it takes no exclusive create.
Result<> record_epoch(Store& store, const RunId& run, const Epoch& epoch) {
  return record_link(store, run, epoch, epoch.opening());
}

Result<> record_link(Store& store, const RunId& run, const Epoch& epoch, const Opening& opening) {
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && !is_damage(info.error())) return fail(info.error());
  const Result<bool> is_copy = info ? is_of_another_copy(store, run, epoch, opening) : false;
  if (!is_copy) return fail(is_copy.error());
  const bool is_away = *is_copy || (!info && info.error().code == Code::kNotFound);
  const std::string home = layout::epoch(run, epoch.number);
  const std::string key = is_away ? aside(run, home) : home;
  if (epoch.parked() && !is_away) {
    // The link says that the folder has all of the run.
    const Result<> marked =
        bring_back(store, run).and_then([&](bool /*moved*/) { return mark_stored(store, run, info, epoch); });
    if (!marked) return marked.map_error(try_again_if_removed);
  }
  if (epoch.id == ConfigId{}) return {};  // The start of a chain has no link.
  RunFolder folder(store, run);
  const Result<Epoch> there = read_file<Epoch>(folder, key, FileKind::kEpoch);
  if (there && (!is_away || there->id == epoch.id))
    return folder.sync(folder_of(key)).map_error(try_again_if_removed);
  if (there && *is_copy) return {};  // That one may be of the folder which is in place.
  if (const Result<> moved = there ? abandon_link(store, run, *there) : Result<>(); !moved) return moved;
  if (!there && !is_damage(there.error())) return fail(try_again_if_removed(there.error()));
  const auto put = [&](const std::string& place) {
    return store.put(place, {wrap(FileKind::kEpoch, epoch)});
  };
  if (is_away) return put(key);
  return write_run_file(store, run, home, put).map([](bool /*is_home*/) {});
}

Result<Epoch> create_epoch(Store& store, const RunEntry& run, const Epoch& next) {
  const RunId& id = run.declaration.id;
  const std::string key = layout::epoch(id, next.number);
  RunFolder folder(store, id);
  if (!run.ledger.parked()) {
    return is_in_store(store, id).and_then([&](bool is_there) {
      return first_of(folder, is_there ? key : aside(id, key), FileKind::kEpoch, next)
          .map_error(try_again_if_removed);
    });
  }
  RunEntry resumed = run;
  resumed.ledger = next;
  const auto mark = [&](size_t index) {
    if (index == 0)
      return run.ledger.id == ConfigId{} ? fence_off(store, id, run.ledger.snapshot) : Result<>();
    return next.parked() ? Result<>() : mark_open(store, resumed);
  };
  // A link that has left with the folder is decided all the same.
  Result<Epoch> first = fail(removed_error(id));
  const Result<> written = folder.write(key, [&] {
    first = store.overlap(2, mark).and_then([&] { return first_of(store, key, FileKind::kEpoch, next); });
    return first.map([](const Epoch& /*link*/) {});
  });
  if (!written && !(first && is_folder_store(store).value_or(false))) return fail(written.error());
  if (first && !first->parked() && run.ledger.snapshot > 0)
    std::ignore = clear_mark(store, run);  // Or else a listing does.
  return first;
}

Result<> mark_finished(Store& store, const RunId& run) {
  return create_file(store, run, layout::finished(run), {});
}

Result<> write_snapshot(Store& store, const RunId& run, uint64_t number, LedgerSnapshot snapshot,
                        const Opening& opening) {
  snapshot.pool = later_release();
  const std::string key = layout::ledger(run, number);
  const Buffers contents{wrap(FileKind::kLedgerSnapshot, snapshot)};
  return is_earlier_copy(store, run, opening).and_then([&](bool is_copy) {
    if (is_copy) return store.create(aside(run, key), contents).map([](bool /*is_first*/) {});
    return create_file(store, run, key, contents);
  });
}

Result<MergedLedger> read_snapshot(Store& store, const RunId& run, uint64_t number) {
  if (number == 0) return MergedLedger();
  return find_snapshot(store, run, number).map(from_snapshot);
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
