#include "operator/migrate/migrate.hpp"

#include "helper/ledger/chain.hpp"
#include "helper/ledger/left_runs.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/helper_folder.hpp"
#include "helper/setup/old_votes.hpp"
#include "operator/admin/services.hpp"
#include "operator/migrate/old_journal.hpp"
#include "operator/migrate/plan.hpp"
#include "operator/migrate/store_traces.hpp"

namespace tp::migrate {
namespace {

constexpr size_t kVotesInAnEntry = 4096;

// Those that held the ledger first. None if there are too few.
std::vector<Identity> choose_heirs(const Request& request, const OldEtcd& etcd, const Finding& finding) {
  std::vector<Identity> members;
  for (const HelperFolder& folder : request.folders) {
    if (!folder.is_drained && !etcd.forgotten.contains(folder.id)) members.push_back({.id = folder.id});
  }
  std::ranges::sort(
      members, {}, [&](const Identity& one) { return std::pair(!finding.holders.contains(one.id), one.id); });
  members.resize(members.size() < Epoch().quorum() ? 0 : std::min(members.size(), Epoch().names()));
  return members;
}

Epoch first_epoch_of(const Request& request, const OldEtcd& etcd, const RunPlan& plan) {
  if (plan.linked) return *plan.linked;
  const Finding& finding = plan.finding;
  // As a resumption, so that the store must show it before a copy counts. An attempt may leave one behind.
  const uint64_t number = std::max<uint64_t>(finding.generation, 1) + 1;
  Epoch epoch{.number = number,
              .snapshot = number,
              .follows = finding.generation,
              .opened = number,
              .pool = request.name,
              .folder = layout::folder_hash(plan.run)};
  // Members publish what is complete, and see the rest into the store.
  if (plan.is_closing || finding.ledger.last || !finding.ledger.votes.empty())
    epoch.members = choose_heirs(request, etcd, finding);
  if (!epoch.members.empty()) {
    epoch.kind = plan.is_closing ? EpochKind::kClosing : EpochKind::kOpen;
    epoch.snapshot = finding.snapshot;
  }
  epoch.opened_id = epoch.id = id_of_first(plan.run, epoch, finding.ledger);
  return epoch;
}

// Sealed, like any copy that is read back from a disk.
void add_entries(std::vector<Buffers>& entries, const RunInfo& run, const Epoch& epoch,
                 const MergedLedger& ledger) {
  const LedgerPart bare{.run = run.declaration.id,
                        .epoch = epoch,
                        .window = open_step_limit(run.declaration),
                        .published = ledger.published,
                        .last = ledger.last,
                        .life = {.stage = CopyStage::kSealed}};
  LedgerPart part = bare;
  std::span rest(ledger.votes);
  do {
    const std::span page = rest.first(std::min(rest.size(), kVotesInAnEntry));
    part.votes.assign(page.begin(), page.end());
    entries.push_back({wrap(FileKind::kLedgerCopy, part)});
    rest = rest.subspan(page.size());
  } while (!rest.empty());
  if (ledger.visits.empty()) return;
  part = bare;
  part.visits = ledger.visits;
  entries.push_back({wrap(FileKind::kLedgerCopy, part)});
}

Result<> install(const Request& request, const OldEtcd& etcd, const std::vector<RunPlan>& plans) {
  std::map<HelperId, std::vector<Buffers>> journals;
  std::set<RunId> unlinked;
  for (const RunPlan& plan : plans) {
    if (plan.info && !plan.linked) unlinked.insert(plan.run);
    if (!plan.info || plan.finding.kind != Finding::Kind::kLive) continue;
    const Epoch epoch = first_epoch_of(request, etcd, plan);
    for (const Identity& member : epoch.members)
      add_entries(journals[member.id], *plan.info, epoch, plan.finding.ledger);
  }
  for (const HelperFolder& folder : request.folders) {
    if (Result<> fenced = write_helper_id(folder.path, folder.id); !fenced) return fenced;
    if (folder.is_drained) continue;
    if (Result<> done = write_votes(folder.path, std::move(journals[folder.id]), unlinked); !done)
      return done;
  }
  return {};
}

// The link comes last: a repeat writes nothing to the store for a run that has one.
Result<> record(Store& store, const Request& request, const OldEtcd& etcd, const RunPlan& plan) {
  if (plan.linked) return {};
  LedgerSnapshot snapshot = to_snapshot(plan.finding.ledger);
  snapshot.pool = request.name;
  if (!plan.info) return put_aside(store, plan.run, plan.sequence, {plan.finding.generation + 1, snapshot});
  if (plan.finding.kind == Finding::Kind::kAtRest) {
    const Epoch epoch{.opened = plan.finding.snapshot, .pool = request.name};
    // Only for listings, so a full store must not keep a pool that was stopped from starting.
    if (!snapshot.blocks.empty()) std::ignore = mark_open(store, entry_of(*plan.info, epoch));
    return {};
  }
  const Epoch epoch = first_epoch_of(request, etcd, plan);
  std::set<HelperId> sources;
  for (const HelperFolder& folder : request.folders) sources.insert(folder.id);
  // A claim that is there already keeps other pools off too.
  const Result<> fenced = fence_off(store, plan.run, plan.finding.snapshot);
  if (!fenced && fenced.error().code != Code::kConflict && !is_damage(fenced.error())) return fenced;
  snapshot.pool = later_release();
  // They lie where an earlier release would have left them, and the chain goes on from there.
  RunFolder folder(store, plan.run);
  return note_sources(store, plan.run, sources)
      .and_then([&] {
        if (!epoch.parked()) return Result<>();
        return folder
            .create(layout::ledger(plan.run, epoch.number), {wrap(FileKind::kLedgerSnapshot, snapshot)})
            .map([](bool /*is_first*/) {});
      })
      .and_then([&] { return mark_open(store, entry_of(*plan.info, epoch)); })
      .and_then(
          [&] { return folder.put(layout::epoch(plan.run, epoch.number), {wrap(FileKind::kEpoch, epoch)}); })
      .and_then([&] { return epoch.parked() ? record_epoch(store, plan.run, epoch) : Result<>(); });
}

Result<FolderContents> read_folders(const std::vector<HelperFolder>& folders) {
  FolderContents contents;
  for (const HelperFolder& folder : folders) {
    if (std::ranges::count(folders, folder.id, &HelperFolder::id) > 1)
      return fail(Code::kInvalid, "two of the folders are those of helper {}", folder.id);
    if (folder.is_drained) continue;
    const Result<FolderVotes> votes = read_votes(folder.path);
    if (!votes) return fail(votes.error());
    add_copies(contents.copies, folder.id, votes->old);
    contents.epochs[folder.id] = votes->epochs;
  }
  return contents;
}

std::string describe(const RunPlan& plan) {
  const MergedLedger& ledger = plan.finding.ledger;
  if (!plan.info) {
    return fmt::format(
        "{} is not in the store. If its folder is put back, migrate again for its {} saved blocks",
        to_string(plan.run), ledger.votes.size());
  }
  return fmt::format("{}: {} steps published, {} more blocks saved{}", to_string(plan.run), ledger.published,
                     ledger.votes.size(),
                     plan.finding.lacks_copies ? "; others may have to be sent again" : "");
}

}  // namespace

Result<bool> is_needed(const Request& request) {
  for (const HelperFolder& folder : request.folders) {
    if (Result<bool> is_old = folder.is_drained ? false : has_old_votes(folder.path); !is_old || *is_old)
      return is_old;
  }
  return read_old_etcd(request.pool).map([](const OldEtcd& etcd) { return !etcd.runs.empty(); });
}

Result<std::vector<std::string>> migrate(const Request& request) {
  const Result<std::unique_ptr<Store>> store = open_store(request.pool.store, StoreAge::kMustExist);
  if (!store) return fail(store.error());
  for (const HelperFolder& folder : request.folders) {
    if (folder.is_drained) continue;
    const Result<> fits = check_folders_pool(folder.path, request.pool).and_then([&] {
      return check_folders_store(folder.path, request.pool.store, **store);
    });
    if (!fits) return fail(fits.error());
  }
  if (const Result<> stopped = check_no_helper_runs(request.pool); !stopped) return fail(stopped.error());
  const Result<OldEtcd> etcd = read_old_etcd(request.pool);
  if (!etcd) return fail(etcd.error());
  const Result<std::vector<RunPlan>> plans =
      read_folders(request.folders).and_then([&](FolderContents contents) {
        return plan_migration(**store, request, *etcd, std::move(contents));
      });
  if (!plans) return fail(plans.error());
  if (const Result<> installed = install(request, *etcd, *plans); !installed) return fail(installed.error());
  std::vector<std::string> lines;
  for (const RunPlan& plan : *plans) {
    if (const Result<> recorded = record(**store, request, *etcd, plan); !recorded)
      return fail(recorded.error());
    if (plan.finding.kind == Finding::Kind::kLive) lines.push_back(describe(plan));
  }
  for (const HelperFolder& folder : request.folders) {
    if (const Result<> removed = retire_old_votes(folder.path); !removed) return fail(removed.error());
  }
  return clear_old_etcd(request.pool, *etcd).map([&] { return std::move(lines); });
}

}  // namespace tp::migrate
