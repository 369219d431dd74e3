// Tells a job that restarts how far its simulation has come.
#include <tidepool/steps.h>

#include <thread>

#include "front/capi/calls.hpp"
#include "front/capi/engine_calls.hpp"
#include "front/capi/writing.hpp"
#include "rank/writer/waiting.hpp"

namespace tp::capi {
namespace {

constexpr Duration kEndLookPeriod = 250ms;

// kUnavailable while the run may have complete steps that are not published.
Result<> check_caught_up(Writer& writer, const RunEnd& run) {
  if (!run.is_open) return {};
  return writer.progress_of({.id = run.id}).and_then([&](const RunProgress& progress) -> Result<> {
    if (progress.state != RunProgress::State::kOpen)
      return fail(Code::kUnavailable, "{} is open, but this pool is not serving it", to_string(run.id));
    if (!progress.is_working_before(kMaxSteps)) return {};
    return fail(Code::kUnavailable, "the pool has yet to publish saved steps of {}: see `tidepool status`",
                to_string(run.id));
  });
}

Result<std::vector<RunEnd>> list_ends(Writer& writer, const ListRunEnds& request, Duration timeout) {
  for (const Instant deadline = now() + timeout;; std::this_thread::sleep_for(kEndLookPeriod)) {
    Result<std::vector<RunEnd>> ends = writer.list_ends(request, deadline - now());
    if (ends || ends.error().permanent()) return ends;
    if (now() + kEndLookPeriod >= deadline)
      return fail(Code::kUnavailable, "cannot list the runs of {}: {}", request.name, ends.error().message);
  }
}

// `ends` is a first answer to the request. Empty if the newer runs have no step.
Result<std::optional<int64_t>> find_next_step(Writer& writer, const ListRunEnds& request,
                                              std::vector<RunEnd> ends) {
  for (Instant headway = now(); std::ranges::any_of(ends, &RunEnd::is_open);) {
    Result<> caught_up;
    for (const RunEnd& run : ends)
      caught_up = caught_up.and_then([&] { return check_caught_up(writer, run); });
    if (!caught_up && (caught_up.error().permanent() || now() - headway >= writer.open_timeout()))
      return fail(caught_up.error().permanent() ? caught_up.error()
                                                : Error{Code::kUnavailable, caught_up.error().message});
    if (!caught_up) std::this_thread::sleep_for(kEndLookPeriod);
    const Result<std::vector<RunEnd>> again = list_ends(writer, request, writer.open_timeout());
    if (!again) return fail(again.error());
    if (std::exchange(ends, *again) != *again) headway = now();
    if (caught_up) break;
  }
  const std::optional<int64_t> last = ends.empty() ? std::nullopt : ends.back().last;
  if (!last || ends.back().id.run == request.after) return std::nullopt;
  if (*last == INT64_MAX)
    return fail(Code::kInvalid, "no step can follow the last of {}", to_string(ends.back().id));
  return *last + 1;
}

}  // namespace
}  // namespace tp::capi

tidepool_status tidepool_step_after_saved(tidepool_sim* sim, int64_t* number) {
  return tp::capi::with_writer(
      sim == nullptr ? nullptr : &sim->pool, [&](tp::Writer& writer) -> tp::Result<> {
        if (number == nullptr) return tp::capi::null_argument("number");
        const tp::ListRunEnds request{sim->run.declaration.id.name};
        return tp::capi::list_ends(writer, request, writer.open_timeout())
            .and_then([&](const auto& ends) { return tp::capi::find_next_step(writer, request, ends); })
            .map([&](std::optional<int64_t> next) { *number = next.value_or(0); });
      });
}

tidepool_status tidepool_engine_step_after(tidepool_sim* sim, const char* run, double seconds,
                                           int64_t* number) {
  return tp::capi::with_writer(&sim->pool, [&](tp::Writer& writer) -> tp::Result<> {
    const tp::ListRunEnds request{sim->run.declaration.id.name, run};
    const auto ends = tp::capi::list_ends(
        writer, request, seconds > 0 ? tp::capi::timeout_of(seconds) : writer.open_timeout());
    if (!ends)
      return tp::fail(ends.error().permanent() ? ends.error()
                                               : tp::Error{tp::Code::kTimeout, ends.error().message});
    std::vector<tp::RunEnd> awaited = *ends;
    std::erase_if(awaited, [&](const tp::RunEnd& end) {
      return end.id == sim->run.declaration.id && end.id.run == run;
    });
    return tp::capi::find_next_step(writer, request, awaited)
        .and_then([&](std::optional<int64_t> next) -> tp::Result<> {
          if (!next) return tp::fail(tp::Code::kNotFound, "no later run has a step");
          *number = *next;
          return {};
        });
  });
}

tidepool_status tidepool_engine_leave_if_superseded(tidepool_sim* sim) {
  return tp::capi::with_writer(&sim->pool, [&](tp::Writer& writer) -> tp::Result<> {
    if (!writer.has_ended_steps(sim->run)) return {};
    const tp::RunId& id = sim->run.declaration.id;
    const auto ends = tp::capi::list_ends(writer, {id.name, id.run}, writer.open_timeout());
    if (!ends) return tp::fail(ends.error());
    if (ends->empty() || ends->back().id.run == id.run) return {};
    writer.disown(sim->run);
    return tp::fail(tp::Code::kClosed, "a later run has superseded {}", to_string(id));
  });
}

tidepool_status tidepool_engine_last_run(tidepool_pool* pool, const char* name, const char** run) {
  return tp::capi::with_writer(pool, [&](tp::Writer& writer) {
    const tp::ListRunEnds request{.name = name, .may_be_new = true};
    const auto list = [&] { return tp::capi::list_ends(writer, request, writer.open_timeout()); };
    return list()
        .and_then([&](const auto& ends) { return tp::capi::find_next_step(writer, request, ends); })
        .and_then([&](std::optional<int64_t> /*once_published*/) { return list(); })
        .map([&](const std::vector<tp::RunEnd>& ends) {
          thread_local std::string kept;
          kept = !ends.empty() && ends.back().last ? ends.back().id.run : "";
          *run = kept.c_str();
        });
  });
}

tidepool_status tidepool_engine_default_run(tidepool_pool* pool, const char* /*name*/, const char** run) {
  return tp::capi::with_writer(pool, [&](tp::Writer& /*writer*/) {
    return tp::choose_run(nullptr, {}).map([&](tp::Launch chosen) {
      thread_local std::string kept;
      kept = std::move(chosen.run);
      *run = kept.c_str();
    });
  });
}

bool tidepool_engine_was_finished(const tidepool_sim* sim) { return sim->run.was_finished; }
