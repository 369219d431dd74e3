#include "operator/migrate/plan.hpp"

#include <fmt/ranges.h>

#include "common/format/envelope.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/chain_store.hpp"
#include "helper/ledger/earlier_chains.hpp"
#include "helper/upgrade/earlier_runs.hpp"
#include "operator/migrate/store_traces.hpp"

namespace tp::migrate {
namespace {

bool has_block(const MergedLedger& ledger, const Vote& vote) {
  const std::span<const Vote> step = votes_in_step(ledger, vote.step);
  const auto found = std::ranges::lower_bound(step, vote.slot, {}, &Vote::slot);
  return vote.step < ledger.published ||
         (found != step.end() && found->slot == vote.slot && found->digest == vote.digest);
}

bool has_blocks(const MergedLedger& ledger, const std::vector<Vote>& votes) {
  return std::ranges::all_of(votes, [&](const Vote& vote) { return has_block(ledger, vote); });
}

// Runs of those releases have no random uid. True if the store shows that no copy can be of this one.
bool is_namesake(const Traces& traces, const Finding& finding) {
  return std::ranges::all_of(traces.copies, [&](const OldCopy& copy) {
    return copy.state.published > traces.store.published ||
           (finding.kind == Finding::Kind::kAtRest && !has_blocks(finding.ledger, copy.state.votes));
  });
}

class Planner {
 public:
  Planner(Store& store, const Request& request, const OldEtcd& etcd,
          std::map<HelperId, std::set<ConfigId>> epochs)
      : store_(store), request_(request), etcd_(etcd), epochs_(std::move(epochs)), missing_(etcd.helpers) {}

  // `name` has the uid that those releases' traces get. `copies` are those of every run of that name.
  Result<> add(const RunId& name, std::vector<OldCopy> copies) {
    const Result<RunInfo> info = read_run_info(store_, name.by_name());
    if (!info && !is_damage(info.error())) return fail(info.error());
    const bool is_there = info && info->declaration.id == name;
    const Result<bool> is_young = is_there ? is_always_counted(store_, *info) : true;
    if (!is_young) return fail(is_young.error());
    // A copy or an entry that does not tell its run's sequence is from before generations were counted.
    const auto sequence_of = [&](std::optional<uint64_t> told) {
      return told.value_or(*is_young ? 0 : info->sequence);
    };
    is_proved_own_ |=
        std::ranges::any_of(copies, [&](const OldCopy& copy) { return etcd_knows(name, copy); });
    std::map<uint64_t, Traces> namesakes;
    for (OldCopy& copy : copies)
      namesakes[sequence_of(copy.config.origin.sequence)].copies.push_back(std::move(copy));
    if (const auto entry = etcd_.runs.find(name); entry != etcd_.runs.end())
      namesakes[sequence_of(entry->second.sequence)].entry = entry->second;
    if (is_there) {
      if (Result<> added = add_stored(*info, std::move(namesakes[info->sequence])); !added) return added;
      namesakes.erase(info->sequence);
    }
    for (const auto& [sequence, traces] : namesakes) {
      note_strays(name, traces.copies);
      // Most are stale copies of runs that were deleted, which must not hold the others up.
      Result<Finding> finding = weigh(traces);
      if (finding && !finding->ledger.votes.empty())
        plans_.push_back({name, {}, sequence, std::move(*finding)});
    }
    return {};
  }

  Result<std::vector<RunPlan>> finish() {
    for (const HelperFolder& folder : request_.folders) {
      seems_own_ |= etcd_.folders.contains(std::filesystem::weakly_canonical(folder.path));
      missing_.erase(folder.id);
    }
    for (const HelperId& helper : etcd_.forgotten) missing_.erase(helper);
    return check_pool_is_possible()
        .and_then([&] { return check_none_is_missing(); })
        .and_then([&] { return check_nothing_is_guessed(); })
        .map([&] { return std::move(plans_); });
  }

 private:
  [[nodiscard]] Result<> check_pool_is_possible() const {
    if (!is_proved_own_ && !seems_own_ && !strays_.empty()) {
      return fail(
          Code::kConflict,
          "the folders have votes for {}, and nothing in this pool's etcd or store shows that they are "
          "its helpers'. Give their own pool's file, or put a run back in the store. If those runs are "
          "gone for good, delete `votes` in the folders",
          fmt::join(strays_, ", "));
    }
    return {};
  }

  [[nodiscard]] Result<> check_none_is_missing() const {
    if (request_.assured.without_missing || (missing_.empty() && short_of_copies_.empty())) return {};
    return fail(
        Code::kConflict,
        "{}, and may hold saved blocks. Give the folder of every helper. If the others have drained or "
        "are lost for good, run `tidepool migrate` with --without-missing",
        missing_.empty()
            ? fmt::format("the folders with the ledger of {} are missing", fmt::join(short_of_copies_, ", "))
            : fmt::format("the folders of {} are missing", fmt::join(missing_, ", ")));
  }

  [[nodiscard]] Result<> check_nothing_is_guessed() const {
    std::vector<std::string> doubts;
    if (!is_proved_own_ && !strays_.empty()) {
      doubts.push_back(
          fmt::format("only names tie the folders to this pool, and another pool may have a {} too",
                      fmt::join(strays_, " or ")));
    }
    if (!may_have_moved_.empty() && !request_.assured.without_missing) {
      doubts.push_back(
          fmt::format("the saved blocks of {} may have moved to helpers whose folders are not given",
                      fmt::join(may_have_moved_, ", ")));
    }
    if (doubts.empty() || request_.assured.vouches) return {};
    return fail(
        Code::kConflict,
        "{}. That release left nothing to tell by. Check that these are this pool's folders, and that "
        "it had no other helper, and then add --vouch",
        fmt::join(doubts, ", and "));
  }

  // Helpers' ids and runs' names recur in other pools. These numbers are random.
  [[nodiscard]] bool etcd_knows(const RunId& name, const OldCopy& copy) const {
    const auto entry = etcd_.runs.find(name);
    return (entry != etcd_.runs.end() && entry->second.ledger.id == copy.config.id) ||
           std::ranges::any_of(copy.config.members, [&](const Identity& member) {
             return etcd_.incarnations.contains(member.incarnation);
           });
  }

  void note_strays(const RunId& name, const std::vector<OldCopy>& copies) {
    if (std::ranges::any_of(copies, [](const OldCopy& copy) { return !copy.state.votes.empty(); }))
      strays_.insert(to_string(name));
  }

  void note_keeper(const RunId& name, const std::vector<OldCopy>& copies, bool is_this_pool) {
    seems_own_ |= is_this_pool && !copies.empty();
    note_strays(name, copies);
  }

  Result<Finding> weigh_with(Traces& traces, StoreTraces stored) {
    traces.store = std::move(stored);
    is_proved_own_ |= store_knows_a_copy(traces);
    return weigh(traces);
  }

  Result<> add_stored(const RunInfo& info, Traces traces) {
    const RunId& id = info.declaration.id;
    const auto links = list_numbered(store_, layout::epoch_folder(id));
    if (!links) return fail(links.error());
    if (!links->empty()) {
      const Result<Epoch> first =
          store_.read_all(layout::epoch(id, links->begin()->first)).and_then([](const Buffer& link) {
            return unwrap<Epoch>(FileKind::kEpoch, link.span());
          });
      if (!first && !is_damage(first.error())) return fail(first.error());
      note_keeper(id, traces.copies, first && first->pool.id == request_.name.id);
      if (Result<> all = check_none_was_left_out(id, traces.copies); !all) return all;
      const Result<Epoch> head = ChainStore(store_, id).head();
      if (!head) return fail(head.error());
      return first && links->size() == 1 && head->number <= first->number
                 ? add_linked(info, std::move(traces), *first)
                 : Result<>();
    }
    const Result<bool> closed = has_file(store_, layout::closed(id));
    if (!closed || *closed) return closed.map([](bool /*closed*/) {});
    Result<StoreTraces> stored = read_store_traces(store_, info, request_.name);
    if (!stored) return fail(stored.error());
    Result<Finding> finding = weigh_with(traces, std::move(*stored));
    if (!finding) return fail(finding.error().code, "{}: {}", to_string(id), finding.error().message);
    note_keeper(id, traces.copies,
                finding->kind != Finding::Kind::kForeign && !is_namesake(traces, *finding));
    if (finding->kind == Finding::Kind::kForeign) return {};
    missing_.insert(finding->members.begin(), finding->members.end());
    if (finding->may_have_moved) may_have_moved_.push_back(to_string(id));
    if (finding->lacks_copies) short_of_copies_.push_back(to_string(id));
    const std::optional<OldEntry>& entry = traces.entry;
    const bool is_closing = entry && entry->closed && entry->ledger.generation + 1 >= finding->generation;
    plans_.push_back({id, info, info.sequence, std::move(*finding), is_closing});
    return {};
  }

  // The attempt that wrote the link may have worked on other copies of the folders.
  Result<> add_linked(const RunInfo& info, Traces traces, const Epoch& epoch) {
    const RunId& id = info.declaration.id;
    if (traces.copies.empty()) return {};
    const Result<std::optional<std::set<HelperId>>> sources = read_sources(store_, id);
    if (!sources || !*sources) return sources.map([](const auto& /*none*/) {});
    Result<StoreTraces> stored = read_store_traces(store_, info, request_.name);
    if (!stored) return fail(stored.error());
    Result<Finding> finding = weigh_with(traces, std::move(*stored));
    if (epoch.parked()) {
      const Result<MergedLedger> parked = read_snapshot(store_, id, epoch.snapshot);
      if (!parked) return fail(parked.error());
      if (finding && has_blocks(*parked, finding->ledger.votes)) return {};
      return fail(outdated_migration_error(id, epoch));
    }
    if (finding && id_of_first(id, epoch, finding->ledger) == epoch.id) {
      finding->kind = Finding::Kind::kLive;
      for (const Identity& member : epoch.members) missing_.insert(member.id);
      plans_.push_back({id, info, info.sequence, std::move(*finding), epoch.closed(), epoch});
      return {};
    }
    const auto holders = std::ranges::count_if(
        epoch.members, [&](const Identity& member) { return epochs_[member.id].contains(epoch.id); });
    if (std::cmp_greater_equal(holders, epoch.quorum())) return {};
    return fail(Code::kConflict,
                "{} was migrated before, and these folders lack the result. Give those that have it. If they "
                "are lost, delete {} in the store, and migrate again",
                to_string(id), layout::epoch(id, epoch.number));
  }

  // The run has an epoch already, and may have gone on.
  Result<> check_none_was_left_out(const RunId& run, const std::vector<OldCopy>& copies) {
    if (copies.empty()) return {};
    const Result<std::optional<std::set<HelperId>>> sources = read_sources(store_, run);
    const Result<StepIndex> published =
        sources.and_then([&](const auto&) { return count_published(store_, run); });
    if (!published) return fail(published.error());
    for (const OldCopy& copy : copies) {
      const std::vector<Vote>& votes = copy.state.votes;
      if (!*sources || (*sources)->contains(copy.helper) || votes.empty() || votes.back().step < *published)
        continue;
      return fail(
          Code::kConflict,
          "{} was migrated without the folder of {}, which has votes for its unpublished steps. They can "
          "no longer count: delete `votes` in that folder, and send those steps again",
          to_string(run), copy.helper);
    }
    return {};
  }

  Store& store_;
  const Request& request_;
  const OldEtcd& etcd_;
  std::map<HelperId, std::set<ConfigId>> epochs_;
  std::set<HelperId> missing_;
  std::vector<std::string> short_of_copies_;
  std::vector<std::string> may_have_moved_;
  bool is_proved_own_ = false;    // A random number ties the folders to this pool.
  bool seems_own_ = false;        // A name or a path does.
  std::set<std::string> strays_;  // The runs whose votes would be lost otherwise.
  std::vector<RunPlan> plans_;
};

}  // namespace

ConfigId id_of_first(const RunId& run, Epoch epoch, const MergedLedger& ledger) {
  epoch.opened_id = epoch.id = {};
  std::vector<std::tuple<StepIndex, Slot, Digest>> blocks;
  blocks.reserve(ledger.votes.size());
  for (const Vote& vote : ledger.votes) blocks.emplace_back(vote.step, vote.slot, vote.digest);
  return ConfigId{checksum(bytes_of(serialize(std::tie(run, epoch, blocks, ledger.last)))) | 1U};
}

Result<std::vector<RunPlan>> plan_migration(Store& store, const Request& request, const OldEtcd& etcd,
                                            FolderContents contents) {
  OldCopies& copies = contents.copies;
  const Result<std::vector<RunId>> stored = upgrade::list_run_folders(store);
  if (!stored) return fail(stored.error());
  for (const RunId& run : *stored) copies.try_emplace({run.name, run.run, uid_of_earlier_run(run)});
  Planner planner(store, request, etcd, std::move(contents.epochs));
  for (auto& [name, found] : copies) {
    if (const Result<> added = planner.add(name, std::move(found)); !added) return fail(added.error());
  }
  return planner.finish();
}

}  // namespace tp::migrate
