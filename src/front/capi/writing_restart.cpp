// Tells a job that restarts how far its simulation has come. That takes both the store and the pool.
#include <tidepool/steps.h>

#include <ranges>
#include <thread>

#include "front/capi/calls.hpp"
#include "front/capi/writing.hpp"
#include "rank/writer/waiting.hpp"
#include "results/reader/reader.hpp"

namespace tp::capi {
namespace {

// kUnavailable while the run may have complete steps that are not published.
Result<> check_caught_up(Writer& writer, const Run& run) {
  const Result<RunState> state = run.state();
  if (!state) return fail(state.error());
  if (*state != RunState::kOpen) return {};
  return writer.progress_of(run.declaration()).and_then([&](const RunProgress& progress) -> Result<> {
    if (progress.state != RunProgress::State::kOpen)
      return fail(Code::kUnavailable, "{} is open, but this pool is not serving it", to_string(run.id()));
    if (!progress.is_working_before(kMaxSteps)) return {};
    return fail(Code::kUnavailable, "the pool has yet to publish saved steps of {}: see `tidepool status`",
                to_string(run.id()));
  });
}

Result<std::optional<int64_t>> last_complete_step(Writer& writer, const Run& run) {
  constexpr Duration kLookPeriod = 250ms;
  std::optional<int64_t> seen;
  for (Instant headway = now();; std::this_thread::sleep_for(kLookPeriod)) {
    const Result<> caught_up = check_caught_up(writer, run);
    Result<std::optional<int64_t>> last = run.last_published();
    if (caught_up || !last) return last;
    if (std::exchange(seen, *last) != *last) headway = now();
    if (caught_up.error().permanent() || now() - headway >= writer.open_timeout())
      return fail(caught_up.error());
  }
}

Result<> find_next_step(Writer& writer, const std::vector<Run>& runs, int64_t& number) {
  number = 0;
  for (const Run& run : std::views::reverse(runs)) {
    const Result<std::optional<int64_t>> last = last_complete_step(writer, run);
    if (!last) return fail(last.error());
    if (!*last) continue;
    if (**last == INT64_MAX)
      return fail(Code::kInvalid, "no step can follow the last of {}", to_string(run.id()));
    number = **last + 1;
    break;
  }
  return {};
}

}  // namespace
}  // namespace tp::capi

tidepool_status tidepool_step_after_saved(tidepool_sim* sim, int64_t* number) {
  return tp::capi::with_writer(
      sim == nullptr ? nullptr : &sim->pool, [&](tp::Writer& writer) -> tp::Result<> {
        if (number == nullptr) return tp::capi::null_argument("number");
        return tp::Reader::open(writer.path())
            .and_then([&](const tp::Reader& reader) { return reader.runs(sim->run.declaration.id.name); })
            .and_then([&](const auto& runs) { return tp::capi::find_next_step(writer, runs, *number); });
      });
}
