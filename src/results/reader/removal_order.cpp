#include "results/reader/removal_order.hpp"

#include <thread>

#include "common/base/wording.hpp"
#include "common/format/layout.hpp"
#include "common/store/upkeep_files.hpp"
#include "results/reader/removal.hpp"

namespace tp {
namespace {

Result<Removed> remove_all(const Run& run) {
  constexpr auto kLookAgain = std::chrono::milliseconds(200);
  constexpr auto kPatience = std::chrono::seconds(60);  // Without a new file to delete.
  using Clock = std::chrono::steady_clock;
  Result<bool> closed = run.closed();
  Removed early;
  for (auto headway = Clock::now(); closed == false; closed = run.closed()) {
    if (Clock::now() - headway > kPatience) {
      return fail(Code::kTimeout,
                  "deleted {} steps and freed {}, but {} is still listed, since the pool waits for a helper "
                  "or the store. "
                  "See `tidepool status`, and repeat the command",
                  early.steps, size_text(early.bytes), to_string(run.id()));
    }
    const Result<Removed> removed = remove_stored_so_far(run);
    if (!removed) return removed;
    early.steps += removed->steps;
    early.bytes += removed->bytes;
    if (removed->bytes > 0) headway = Clock::now();
    std::this_thread::sleep_for(kLookAgain);
  }
  return remove_run(run).map([&](Removed removed) {
    removed.steps += early.steps;
    removed.bytes += early.bytes;
    return removed;
  });
}

Printout report_removal(const Run& run, const Removed& removed) {
  Printout report;
  report.lines = {fmt::format("Deleted {} steps of {}, and freed {}", removed.steps, to_string(run.id()),
                              size_text(removed.bytes))};
  if (removed.unrecorded) {
    report.warnings = {
        "The store takes no write yet, so their manifests stay until the next `tidepool rm`: " +
        removed.unrecorded->message};
  }
  if (removed.away) {
    report.warnings.push_back(
        "Their files on a shard that is away stay until a later deletion in this run: " +
        removed.away->message);
  }
  if (!removed.kept_first) return report;
  if (const Result<int64_t> first = run.numbering().number_of(0))
    report.lines.push_back(fmt::format("Kept step {}, which holds the static fields of every step", *first));
  return report;
}

// Names the steps that the run keeps out of the timeline. A store that cannot tell changes nothing.
void report_superseded(const Reader& reader, const RunId& run, Printout& report) {
  const auto tenures = reader.history(run.name).and_then(tenures_in);
  if (!tenures) return;
  const auto found = parts_of(*tenures).and_then(
      [&](const std::vector<TimelinePart>& parts) { return superseded_in(*tenures, parts); });
  for (const SupersededSteps& steps : found.value_or(std::vector<SupersededSteps>())) {
    if (steps.successor.run.id() == run) report.lines.push_back(to_string(steps) + '.');
  }
}

Result<Printout> restore_older(const Run& run, Printout report) {
  report.lines.push_back(fmt::format("The timeline is now as if {} had never run", to_string(run.id())));
  return restore_older_runs(run).map([&] { return report; });
}

// The one of those that the command can mean, if there is just one.
Result<std::optional<Run>> deleted_run(Store& store, const SeeRun& request) {
  const Result<std::vector<RunInfo>> all = list_runs(store, request.name);
  if (!all) return fail(all.error());
  std::vector<Run> found;
  for (const RunInfo& info : *all) {
    const Run run = borrow_run(store, info);
    Result<bool> fits = request.run.value_or(run.id().run) == run.id().run ? run.deleted() : false;
    if (fits == true) {
      fits = request.purpose == SeeRun::kRestoreOlder ? has_file(run.store(), layout::supersedes(run.id()))
                                                      : false;
      if (fits == false) fits = has_remains(run);
    }
    if (!fits) return fail(fits.error());
    if (*fits) found.push_back(run);
  }
  return found.size() == 1 ? std::optional(found.front()) : std::nullopt;
}

}  // namespace

Result<SeenRun> see_run(const Reader& reader, const SeeRun& request,
                        const std::function<bool(const RunId&)>& is_closed_in_pool) {
  Result<Run> run = reader.unambiguous_run(request.name, request.run);
  if (!run && run.error().code == Code::kNotFound && request.is_to_remove_it()) {
    const Result<std::optional<Run>> deleted = deleted_run(reader.store(), request);
    if (!deleted) return fail(deleted.error());
    if (*deleted) run = **deleted;
  }
  if (!run) return fail(run.error());
  const Result<bool> closed = run->closed();
  if (!closed) return fail(closed.error());
  // A lost manifest is among them.
  const Result<std::vector<StepState>> steps = request.purpose == SeeRun::kRemoveSteps
                                                   ? list_steps(run->store(), run->info())
                                                   : std::vector<StepState>();
  if (!steps) return fail(steps.error());
  return count_rule_changes(run->store(), run->id()).map([&](uint64_t changes) {
    return SeenRun{run->id(), steps->size(),
                   *closed || (request.is_to_remove_it() && is_closed_in_pool(run->id())), changes};
  });
}

Result<Run> run_as_seen(Store& store, const SeenRun& seen) {
  return read_run_info(store, seen.id).and_then([&](const RunInfo& info) -> Result<Run> {
    if (info.declaration.id != seen.id) return fail(Code::kInvalid, "the order has only a run's name");
    return borrow_run(store, info);
  });
}

Result<Printout> remove_as_ordered(const Reader& reader, const Run& run, const RemoveResults& order) {
  if (!order.before && !order.run.is_closed) return fail(still_open(run.id()));
  const Result<Removed> removed =
      order.before ? remove_steps(run, *order.before, order.run.published) : remove_all(run);
  if (!removed) return fail(removed.error());
  Printout report = report_removal(run, *removed);
  if (order.before) return report;
  if (order.restore_older)
    return restore_older(run, removed->steps + removed->bytes > 0 ? std::move(report) : Printout());
  report_superseded(reader, run.id(), report);
  return report;
}

}  // namespace tp
