#include "results/reader/removal_order.hpp"

#include <thread>

#include "common/base/wording.hpp"
#include "results/reader/removal.hpp"

namespace tp {
namespace {

Result<Removed> remove_all(const Run& run, const RemovalHooks& hooks) {
  constexpr auto kLookAgain = std::chrono::milliseconds(200);
  constexpr auto kPatience = std::chrono::seconds(60);  // Without a new file to delete.
  using Clock = std::chrono::steady_clock;
  Result<bool> closed = run.closed();
  if (closed == false && !hooks.is_closed_in_pool(run.id())) return remove_run(run);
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

// The run that the command names, if it is deleted and still replaces older ones.
std::optional<Run> deleted_restart(const Reader& reader, const RemoveResults& order) {
  for (const PastRun& past : reader.history(order.name).value_or(std::vector<PastRun>())) {
    if (past.deleted && past.run.id().run == order.run) return past.run;
  }
  return std::nullopt;
}

}  // namespace

Result<Printout> remove_as_ordered(const Reader& reader, const RemoveResults& order,
                                   const RemovalHooks& hooks) {
  if (order.all == order.before.has_value())
    return fail(Code::kInvalid, "give one of --before STEP and --all");
  if (order.restore_older) {
    if (!order.all || !order.run) return fail(Code::kInvalid, "--restore-older needs --all and --run");
    if (const std::optional<Run> deleted = deleted_restart(reader, order))
      return hooks.permit(*deleted).and_then([&] { return restore_older(*deleted, {}); });
  }
  const Result<Run> run = reader.unambiguous_run(order.name, order.run);
  if (const Result<> permitted = run.and_then(hooks.permit); !permitted) return fail(permitted.error());
  const Result<Removed> removed = order.before ? remove_steps(*run, *order.before) : remove_all(*run, hooks);
  if (!removed) return fail(removed.error());
  Printout report = report_removal(*run, *removed);
  if (order.restore_older) return restore_older(*run, std::move(report));
  if (order.all) report_superseded(reader, run->id(), report);
  return report;
}

}  // namespace tp
