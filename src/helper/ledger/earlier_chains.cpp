#include "helper/ledger/earlier_chains.hpp"

#include "common/store/claims.hpp"
#include "common/store/keys.hpp"
#include "helper/ledger/folder_copies.hpp"
#include "helper/ledger/stored_file.hpp"

namespace tp {
namespace {

// No helper was running when it was made.
bool is_from_migration(const Epoch& link) {
  return link.number > 0 && link.opened == link.number &&
         std::ranges::all_of(link.members,
                             [](const Identity& one) { return one.incarnation == Incarnation{}; });
}

std::string votes_key(const RunId& run, const Epoch& epoch, const HelperId& member) {
  return aside(run, fmt::format("{}/copies/{:016x}-{}", layout::run_folder(run),
                                static_cast<uint64_t>(epoch.id), layout::escape(member)));
}

}  // namespace

Result<Epoch> start_of_chain(Store& store, const RunId& run) {
  const Result<std::vector<StoreEntry>> entries = store.list(layout::run_folder(run));
  if (!entries) return fail(entries.error());
  const auto has = [&](const std::string& key) {
    return std::ranges::count(*entries, key.substr(key.rfind('/') + 1), &StoreEntry::name) > 0;
  };
  const bool is_closed = has(layout::closed(run));
  if (!is_closed && !has(layout::ledger_folder(run)) && !has(folder_of(layout::claim(run, 0))))
    return Epoch();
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

Result<> check_migration_is_current(Store& store, const RunId& run, const Epoch& link) {
  if (!link.is_of_earlier_release() || !is_from_migration(link)) return {};
  const Result<LedgerSnapshot> newer = newest_generation(store, run).and_then([&](uint64_t number) {
    return number > link.snapshot
               ? read_stored<LedgerSnapshot>(store, layout::ledger(run, number), FileKind::kLedgerSnapshot)
               : LedgerSnapshot{.pool = later_release()};
  });
  if (!newer && !is_damage(newer.error())) return fail(newer.error());
  if (newer && newer->pool.id != later_release().id) return fail(outdated_migration_error(run, link));
  return {};
}

Error outdated_migration_error(const RunId& run, const Epoch& link) {
  return {Code::kConflict,
          fmt::format(
              "an earlier release has gone on with {} since it was migrated. Stop the pool, delete {} in the "
              "store, and run `tidepool migrate` on the folders that the release used last",
              to_string(run), layout::epoch(run, link.number))};
}

Result<Epoch> read_link_aside(Store& store, const RunId& run) {
  return read_highest_link(store, aside(run, layout::epoch_folder(run)));
}

// A ledger that was parked in its own folder had all its records there, so packs only repeat them.
Result<bool> has_blocks_aside(Store& store, const RunId& run, const Epoch& link) {
  const Result<bool> was_away =
      link.parked() ? has_file(store, aside(run, layout::ledger(run, link.snapshot))) : false;
  if (was_away != false) return was_away;
  if (!link.parked()) return has_files_aside(store, run);
  return store.list(aside(run, layout::manifest_folder(run))).map([](const auto& some) {
    return !some.empty();
  });
}

Result<std::optional<bool>> is_abandoned(Store& store, const RunId& run, const Epoch& epoch) {
  Result<bool> is_own = has_opening(store, run, epoch);
  if (is_own == true && epoch.parked() && epoch.snapshot > 0) {
    // A snapshot was durable before its link was decided, and stays.
    const std::string snapshot = layout::ledger(run, epoch.snapshot);
    is_own = false;
    for (const std::string& key : {snapshot, aside(run, snapshot), layout::epoch(run, epoch.number)}) {
      if (is_own == false) is_own = has_file(store, key);
    }
  }
  if (!is_own) return fail(is_own.error());
  if (*is_own) return false;
  // Last, since a folder that has left lacks everything.
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && !is_damage(info.error())) return fail(info.error());
  return !info && info.error().code == Code::kNotFound ? std::nullopt : std::optional(true);
}

Result<> leave_votes_aside(Store& store, const HelperId& member, const LedgerPart& copy) {
  return store.put(votes_key(copy.run, copy.epoch, member), {wrap(FileKind::kLedgerCopy, copy)});
}

Result<MemberStates> read_votes_aside(Store& store, const RunId& run, const Epoch& epoch) {
  MemberStates states;
  for (const Identity& member : epoch.members) {
    Result<LedgerPart> part =
        store.read_all(votes_key(run, epoch, member.id)).and_then([](const Buffer& bytes) {
          return unwrap<LedgerPart>(FileKind::kLedgerCopy, bytes.span());
        });
    if (!part && !is_damage(part.error())) return fail(part.error());
    std::optional<LedgerState>& state = states.emplace_back();
    if (!part) continue;
    state = LedgerState{.published = part->published, .votes = std::move(part->votes)};
    state->visits = std::move(part->visits);
    state->last = part->last;
  }
  return states;
}

}  // namespace tp
