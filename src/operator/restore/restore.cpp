#include "operator/restore/restore.hpp"

#include "common/format/layout.hpp"
#include "common/store/claims.hpp"
#include "common/store/owners.hpp"
#include "common/store/run_order.hpp"
#include "common/store/upkeep_files.hpp"
#include "common/store/window_receipts.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/left_runs.hpp"
#include "helper/ledger/stored_file.hpp"
#include "results/reader/check.hpp"
#include "results/reader/reader.hpp"

namespace tp::restore {
namespace {

// A chain's first link opens the run, so this is the first that parks it.
constexpr uint64_t kFirstParking = 2;

bool has_windows(const Run& run) { return run.declaration().attributes.contains(kFirstWindowAttribute); }

// Its members then had saved blocks that no snapshot names.
bool was_open(const Run& run) {
  return !read_highest_link(run.store(), layout::epoch_folder(run.id())).value_or(Epoch()).parked();
}

// What tells whether a run has gone on.
Result<std::pair<StepIndex, uint64_t>> extent_of(const Run& run) {
  return count_published(run.store(), run.id()).and_then([&](StepIndex published) {
    return newest_generation(run.store(), run.id()).map([&](uint64_t last) {
      return std::pair(published, last);
    });
  });
}

// The run that has the name now, if any.
Result<std::optional<RunId>> find_replaced(Store& store, const Request& request) {
  const Result<RunId> id = identify_run(store, request.to.by_name());
  if (!id) return fail(id.error());
  if (id->uid == RunUid::kUnknown) return std::nullopt;
  const Result<RunInfo> info = read_run_info(store, *id);
  if (!info && !is_damage(info.error())) return fail(info.error());
  if (!request.may_replace_any && info && info->sequence != request.from.info().sequence) {
    return fail(Code::kConflict,
                "{} is another run. Choose a name with --run, or give that name to replace it",
                to_string(*id));
  }
  const Result<StoredRun> stored = read_run(store, *id);
  if (stored && !stored->head.parked()) {
    return fail(Code::kConflict, "{} is in use. Close it with `tidepool close`, or wait until it is idle",
                to_string(*id));
  }
  return *id;
}

// The copy's last snapshot, without what it has published since. Its blocks must be there, unless the run is
// closed: then `salvage` tells which are lost.
Result<LedgerSnapshot> ledger_of(const Run& from, const Run& copy, bool is_closed) {
  const Result<StoredSnapshot> stored = read_newest_snapshot(from.store(), from.id());
  if (!stored) return fail(stored.error());
  const Result<StepIndex> published = count_published(copy.store(), copy.id());
  if (!published) return fail(published.error());
  LedgerSnapshot ledger = stored->snapshot;
  if (ledger.published != *published) ledger.problem = {};
  ledger.published = *published;
  ledger.pool = later_release();
  std::erase_if(ledger.blocks, [&](const SavedBlock& block) { return block.step < *published; });
  if (const Result<> there = is_closed ? Result<>() : check_saved_blocks(copy, ledger); !there)
    return fail(there.error().code, "the copy cannot be used: {}", there.error().message);
  return ledger;
}

Result<> copy_closing(const Run& from, const Run& copy, const Closing& closing) {
  return has_file(from.store(), layout::finished(from.id()))
      .and_then([&](bool is) { return is ? copy.store().put(layout::finished(copy.id()), {}) : Result<>(); })
      .and_then([&] { return mark_closed(copy.store().whole_store(), copy.id(), closing); });
}

// The pool takes a chain up from its folder's last link.
Result<> write_ledger(const Run& copy, const LedgerSnapshot& ledger, bool is_closed, const PoolName& pool) {
  const RunId& id = copy.id();
  const Epoch link{.number = kFirstParking,
                   .kind = is_closed ? EpochKind::kClosed : EpochKind::kParked,
                   .snapshot = kFirstParking,
                   .id = ConfigId{static_cast<uint64_t>(id.uid)},
                   .pool = pool,
                   .version = kLinkVersion,
                   .published = ledger.published};
  return copy.store()
      .put(layout::ledger(id, link.snapshot), {wrap(FileKind::kLedgerSnapshot, ledger)})
      .and_then(
          [&] { return copy.store().put(layout::epoch(id, link.number), {wrap(FileKind::kEpoch, link)}); })
      .and_then([&] {
        return ledger.blocks.empty() ? Result<>()
                                     : mark_open(copy.store().whole_store(), entry_of(copy.info(), link));
      });
}

// The windows that the copy has receipts of. Any later ones are of steps that it lacks.
Result<> copy_windows(const Request& request, const Run& copy, uint32_t length, const RunId& former,
                      bool is_closed) {
  Store& store = copy.store().whole_store();
  const Result<RunInfo> info = read_run_info(store, former);
  if (!info) return fail(info.error());
  const Run from = borrow_run(store, *info);
  const Result<uint64_t> receipted = count_receipted(copy.store(), copy.id(), length);
  const Result<StepIndex> published = count_published(from.store(), former);
  const Result<bool> were_closed = from.closed();
  if (!receipted || !published) return fail(receipted ? published.error() : receipted.error());
  if (!were_closed) return fail(were_closed.error());
  const std::vector<int64_t> first = has_windows(from)
                                         ? info->declaration.attributes.at(kFirstWindowAttribute).integers
                                         : std::vector<int64_t>();
  const StepIndex count = *receipted - (first.empty() ? 0 : first.front());
  if (first.empty() || count > *published)
    return fail(Code::kCorrupt, "they are not those that the copy names");
  const RunId id = id_of_windows(copy.id(), length);
  return take_name(store, id.name, copy.info().owner)
      .and_then([&](const Ownership& taken) -> Result<Run> {
        if (taken.owner != copy.info().owner)
          return fail(Code::kDenied, "the name '{}' is another user's", id.name);
        return copy_run(from, store, id, request.progress, count);
      })
      .and_then([&](const Run& windows) {
        const bool are_all = is_closed && *were_closed && count == *published;
        return are_all ? copy_closing(from, windows, {.published = count}) : Result<>();
      })
      .and_then([&] {
        return note_windows_home(copy.store(), length, {copy.id(), id});
      });
}

class Restorer {
 public:
  Restorer(Store& store, const Request& request) : store_(store), request_(request), from_(request.from) {}

  Result<Restored> run() {
    const Result<> prepared =
        check().and_then([&] { return copy(); }).and_then([&] { return end_replaced(); });
    if (!prepared) {
      for (const RunId& id : copies_) std::ignore = discard_run(store_, id);
      return fail(prepared.error());
    }
    return give_names().and_then([&] { return tidy(); }).map([&] { return std::move(restored_); });
  }

 private:
  Result<> check() {
    const RunId& to = request_.to;
    const Result<bool> deleted = from_.deleted();
    if (deleted != false)
      return deleted ? fail(Code::kInvalid, "it is a copy of a deleted run") : fail(deleted.error());
    if (has_windows(from_) && !is_name_of_windows(to.name))
      return fail(Code::kInvalid, "it is a copy of a run of windows, whose name must end like NAME.over10");
    return check_name("the simulation's name", to.name)
        .and_then([&] { return check_name("the run's name", to.run); })
        .and_then([&] { return find_replaced(store_, request_); })
        .and_then([&](const std::optional<RunId>& replaced) {
          replaced_ = replaced;
          return take_name(store_, to.name, from_.info().owner);
        })
        .and_then([&](const Ownership& taken) -> Result<> {
          if (taken.owner == from_.info().owner) return {};
          return fail(Code::kDenied, "the name '{}' is another user's than the copy", to.name);
        })
        .and_then([&] { return extent_of(from_); })
        .and_then([&](const auto& extent) {
          extent_ = extent;
          return from_.closed();
        })
        .map([&](bool is_closed) { restored_.is_closed = is_closed; });
  }

  Result<> copy() {
    const bool is_closed = restored_.is_closed;
    copies_.push_back(request_.to);
    const Result<Run> run = copy_run(from_, store_, request_.to, request_.progress);
    if (!run) return fail(run.error());
    const Result<LedgerSnapshot> ledger = ledger_of(from_, *run, is_closed);
    if (!ledger) return fail(ledger.error());
    restored_.published = ledger->published;
    restored_.saved_blocks = ledger->blocks.size();
    if (!is_closed && was_open(from_)) {
      restored_.notes.emplace_back(
          "The run was open when it was copied or moved, so blocks that were saved for later steps may be "
          "missing. Send those steps again.");
    }
    const Closing closing{has_windows(from_) ? 0 : kFirstParking, ledger->published};
    return (has_windows(from_) ? Result<>() : write_ledger(*run, *ledger, is_closed, request_.pool))
        .and_then([&] { return is_closed ? copy_closing(from_, *run, closing) : Result<>(); })
        .and_then([&] { return note_age_of_copy(store_, run->info()); })
        .and_then([&] { return read_windows_homes(from_.store(), from_.id()); })
        .and_then(
            [&](const WindowsHomes& homes) { return copy_all_windows(from_.id(), *run, homes, is_closed); });
  }

  // Windows that have left the store, or are damaged, do not keep their run from coming back.
  Result<> copy_all_windows(const RunId& from, const Run& run, const WindowsHomes& homes, bool is_closed) {
    for (const auto& [length, some] : homes) {
      auto home = std::ranges::find(some, from, &WindowsHome::source);
      if (home == some.end())
        home = std::ranges::find(some, from.uid, [](const WindowsHome& one) { return one.source.uid; });
      if (home == some.end()) continue;
      const RunId id = id_of_windows(run.id(), length);
      const Result<> copied = copy_windows(request_, run, length, home->target, is_closed);
      if (!copied && is_damage(copied.error())) {
        restored_.notes.push_back(fmt::format("Its windows in {} were not restored: {}",
                                              to_string(home->target), copied.error().message));
        std::ignore = discard_run(store_, id);
        continue;
      }
      copies_.insert(copies_.begin(), id);
      if (!copied) return copied;
      if (Result<> own = length == kDerivedSeries ? copy_windows_of_derived(home->target, id) : Result<>();
          !own)
        return own;
    }
    return {};
  }

  // The former run of derived steps may have gone on, so its receipts count only for the steps that were
  // copied.
  Result<> copy_windows_of_derived(const RunId& former, const RunId& id) {
    const Result<RunInfo> info = read_run_info(store_, id);
    if (!info) return fail(info.error());
    const Run run = borrow_run(store_, *info);
    const Result<StepIndex> count = count_published(run.store(), id);
    const Result<bool> is_closed = run.closed();
    if (!count || !is_closed) return fail(count ? is_closed.error() : count.error());
    return read_windows_homes(run.store(), id).and_then([&](const WindowsHomes& homes) {
      Result<> done;
      for (const auto& [length, some] : homes) {
        if (done && !*is_closed) done = remove_receipts_from(run.store(), id, length, *count / length);
      }
      return done.and_then([&] { return copy_all_windows(former, run, homes, *is_closed); });
    });
  }

  Result<> end_replaced() {
    const Result<> ended = find_replaced(store_, request_).map([](const auto& /*is_parked*/) {});
    return ended.and_then([&] { return extent_of(from_); }).and_then([&](const auto& extent) -> Result<> {
      if (extent == extent_) return replaced_ ? close_chain(store_, *replaced_) : Result<>();
      return fail(Code::kConflict, "the copy has changed meanwhile; repeat the command once it is complete");
    });
  }

  // The run's own is last.
  Result<> give_names() {
    Result<> done;
    for (const RunId& id : copies_) {
      const auto is_due = [&]() -> Result<bool> {
        if (id != request_.to) return true;
        return identify_run(store_, id.by_name()).map([&](const RunId& now) {
          return now.uid == RunUid::kUnknown || now == replaced_;
        });
      };
      if (!done) break;
      done = take_over_name(store_, id, is_due);
      // After any other error, its pointer may exist.
      if (!done && done.error().code == Code::kConflict) std::ignore = discard_run(store_, id);
      if (done) done = store_.put(layout::intact(id), {});
    }
    return done;
  }

  Result<> tidy() {
    Result<> done;
    for (const RunId& id : copies_) {
      if (done) done = enlist_for_upkeep(store_, id);
    }
    if (!done || !replaced_) return done;
    if (request_.is_in_place && *replaced_ == from_.id()) {
      return (replaced_->uid.has_own_folder() ? Result<>() : replace_earlier_declaration(store_, request_.to))
          .and_then([&] { return discard_run(store_, *replaced_); });
    }
    restored_.replaced = with_uid_in_name(*replaced_);
    // So that `rm` and `salvage` take it. Its ledger has ended either way.
    std::ignore = read_run_info(store_, *replaced_).and_then([&](const RunInfo& info) {
      const Run run = borrow_run(store_, info);
      return run.closed().and_then([&](bool is_closed) {
        return is_closed ? Result<>() : extent_of(run).and_then([&](const auto& extent) {
          return mark_closed(store_, *replaced_, {extent.second, extent.first});
        });
      });
    });
    return {};
  }

  Store& store_;
  const Request& request_;
  const Run& from_;
  std::optional<RunId> replaced_;
  std::pair<StepIndex, uint64_t> extent_;
  std::vector<RunId> copies_;  // Its windows, and last the run.
  Restored restored_;
};

}  // namespace

Result<Restored> restore_run(Store& store, const Request& request) { return Restorer(store, request).run(); }

}  // namespace tp::restore
