// Tells a job that restarts how far its simulation has come.
#include <tidepool/steps.h>

#include <thread>

#include "common/base/digest.hpp"
#include "common/protocol/admin.hpp"
#include "front/capi/calls.hpp"
#include "front/capi/engine_calls.hpp"
#include "front/capi/writing.hpp"

namespace tp::capi {
namespace {

constexpr Duration kEndLookPeriod = 250ms;
constexpr Duration kPatience = 2s;  // With the store. A run that is open goes on without it.
constexpr Duration kNoteTime = 3s;
// A note in a ledger. It is the least, so the handover of a very large roster keeps it.
constexpr uint64_t kSuperseded = 1;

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

// Until it is answered, or the connection's time for opening is up. `what` follows "cannot".
template <class Request>
Result<typename Request::Reply> ask(Writer& writer, const RunId& about, const Request& request,
                                    const std::string& what) {
  for (const Instant deadline = now() + writer.open_timeout();; std::this_thread::sleep_for(kEndLookPeriod)) {
    Result<typename Request::Reply> reply = writer.ask(about, request, deadline - now());
    if (reply || reply.error().permanent()) return reply;
    if (now() + kEndLookPeriod >= deadline)
      return fail(Code::kUnavailable, "cannot {}: {}", what, reply.error().message);
  }
}

Result<std::vector<RunEnd>> list_ends(Writer& writer, const ListRunEnds& request) {
  return ask(writer, {request.name, request.before}, request, "list the runs of " + request.name);
}

// A part of the name of each run that several ranks of the launch open through the engine.
std::string mark_of(uint64_t key) { return fmt::format("{:012x}", mix(key, 1) >> 16U); }

// In BP5, Close waits for all the ranks of a file. Here some may still be writing a file that this one has
// closed. They live, so their steps will come, and no later step may be published before those.
Result<> await_peers(Writer& writer, const RunEnd& run) {
  const Result<uint64_t> key = launch_key({});
  if (!key || !run.is_open || run.id.run.find(mark_of(*key)) == std::string::npos) return {};
  for (;; std::this_thread::sleep_for(kEndLookPeriod)) {
    const Result<RunProgress> progress = writer.progress_of({.id = run.id});
    if (progress ? !progress->has_gap() : progress.error().permanent())
      return progress.map([](const RunProgress& /*whole*/) {});
  }
}

// The ends, once the runs have published their complete steps.
Result<std::vector<RunEnd>> settled_ends(Writer& writer, const ListRunEnds& request) {
  Result<std::vector<RunEnd>> ends = list_ends(writer, request);
  for (Instant headway = now(); ends && std::ranges::any_of(*ends, &RunEnd::is_open);) {
    Result<> caught_up;
    for (const RunEnd& run : *ends)
      caught_up = caught_up.and_then([&] { return check_caught_up(writer, run); });
    if (!caught_up && (caught_up.error().permanent() || now() - headway >= writer.open_timeout()))
      return fail(caught_up.error().permanent() ? caught_up.error()
                                                : Error{Code::kUnavailable, caught_up.error().message});
    if (!caught_up) std::this_thread::sleep_for(kEndLookPeriod);
    const std::vector<RunEnd> former = *std::exchange(ends, list_ends(writer, request));
    if (ends && *ends != former) headway = now();
    if (caught_up) break;
  }
  return ends;
}

Result<int64_t> step_after(const std::vector<RunEnd>& ends) {
  const std::optional<int64_t> last = ends.empty() ? std::nullopt : ends.back().last;
  if (last == INT64_MAX)
    return fail(Code::kInvalid, "no step can follow the last of {}", to_string(ends.back().id));
  return last ? *last + 1 : 0;
}

Result<std::vector<RunEnd>> settle_predecessors(Writer& writer, const RunId& own) {
  const ListRunEnds request{own.name, own.run};
  Result<std::vector<RunEnd>> ends = list_ends(writer, request);
  if (!ends || std::ranges::none_of(*ends, &RunEnd::is_open)) return ends;
  for (const RunEnd& run : *ends) {
    if (const Result<> whole = await_peers(writer, run); !whole) return fail(whole.error());
  }
  return settled_ends(writer, request);
}

// While a run is open, a late block could complete one more step between two writers' looks.
Result<int64_t> follow(Writer& writer, const RunId& own, const std::vector<RunEnd>& settled) {
  if (std::ranges::all_of(settled, &RunEnd::is_closed)) return step_after(settled);
  for (const RunEnd& run : settled) {
    if (run.is_closed) continue;
    const Result<NoReply> closed = ask(writer, run.id, CloseRun{run.id}, "close " + to_string(run.id));
    if (!closed) return fail(closed.error());
  }
  return list_ends(writer, {own.name, own.run}).and_then(step_after);
}

template <class Request>
Result<typename Request::Reply> ask_for_ever(Writer& writer, const RunId& about, const Request& request) {
  for (;; std::this_thread::sleep_for(kEndLookPeriod)) {
    Result<typename Request::Reply> reply = writer.ask(about, request, writer.open_timeout());
    if (reply || reply.error().permanent()) return reply;
  }
}

// A ledger keeps the launches that have visited its run until that falls idle. So a visit that stands for no
// launch is a note, which stops no writer and needs no store.
CheckRun leaving_note(const RunId& run, uint64_t note) {
  return {.run = run,
          .visit = {.writer = note, .serial = 1, .leaving = true, .launch = note},
          .is_just_opened = true};
}

Result<bool> has_note(Writer& writer, const RunId& run, uint64_t note) {
  const CheckRun question{.run = run, .visit = {.leaving = true, .launch = note}};
  return ask_for_ever(writer, run, question).map([&](const RunProgress& progress) {
    return progress.roll.launches.contains(note);
  });
}

// While this one is there, the ledger has lost no other.
uint64_t note_of_this_process() { return mix(process_token(), kSuperseded) | 1U; }

// True if the ledger shows that no program has written the file anew since this one last asked the store.
Result<bool> is_undisturbed(Writer& writer, const RunId& own) {
  const Result<bool> is_superseded = has_note(writer, own, kSuperseded);
  if (is_superseded != false) return is_superseded.map([](bool /*it_is*/) { return false; });
  return has_note(writer, own, note_of_this_process());
}

Result<bool> is_superseded(tidepool_sim& sim) {
  Writer& writer = sim.pool.writer;
  const RunId& own = sim.run.declaration.id;
  const ListRunEnds request{own.name};
  const Result<bool> has_own_note = has_note(writer, own, note_of_this_process());
  if (!has_own_note) return has_own_note;
  if (!*has_own_note) std::ignore = writer.ask(own, leaving_note(own, note_of_this_process()), kNoteTime);
  Result<std::vector<RunEnd>> ends = writer.ask(own, request, kPatience);
  if (!ends && !ends.error().permanent()) {
    const Result<bool> may_go_on = *has_own_note ? is_undisturbed(writer, own) : false;
    // No step can be published without the first writer, so that one checks for all.
    if (may_go_on == true && sim.steps->seat() == 0) sim.pool.blind_appends.note(writer, own);
    if (may_go_on != false) return may_go_on.map([](bool /*it_may*/) { return false; });
    ends = ask_for_ever(writer, own, request);
  }
  return ends.map([&](const std::vector<RunEnd>& newest_first) { return has_successor(newest_first, own); });
}

Result<Launch> launch_of_opening(const tidepool_declaration& given, uint64_t opening) {
  Result<Launch> launch = choose_run(given.run, {});
  // Plain processes may share a launch's key.
  const Result<uint64_t> key = given.writers > 1 ? launch_key({}) : Surroundings().process;
  if (!launch || !key) return launch ? fail(key.error()) : launch;
  // Readers may leave out all from the dash on, which a launch's own name may have already.
  const char separator = launch->has_own_run && launch->run.find('-') != std::string::npos ? '.' : '-';
  launch->run =
      with_suffix(launch->run, fmt::format("{}{}{:012x}", separator, mark_of(*key), opening >> 16U));
  launch->is_logged = false;
  if (launch->ranks != given.writers) launch->seat.reset();
  return launch;
}

}  // namespace
}  // namespace tp::capi

tidepool_status tidepool_step_after_saved(tidepool_sim* sim, int64_t* number) {
  return tp::capi::with_writer(sim == nullptr ? nullptr : &sim->pool,
                               [&](tp::Writer& writer) -> tp::Result<> {
                                 if (number == nullptr) return tp::capi::null_argument("number");
                                 return tp::capi::settled_ends(writer, {sim->run.declaration.id.name})
                                     .and_then(tp::capi::step_after)
                                     .map([&](int64_t next) { *number = next; });
                               });
}

tidepool_status tidepool_engine_open(tidepool_pool* pool, const tidepool_declaration* declaration,
                                     uint64_t opening, tidepool_sim** sim) {
  return tp::capi::with_writer(pool, [&](tp::Writer& writer) {
    return tp::capi::launch_of_opening(*declaration, opening)
        .and_then([&](tp::Launch&& launch) {
          return tp::capi::convert(declaration).and_then([&](tp::Declaration&& converted) {
            return tp::capi::open_run(*pool, std::move(converted), declaration->writer, std::move(launch));
          });
        })
        .and_then([&](tidepool_sim* opened) -> tp::Result<> {
          *sim = opened;
          if (!opened->run.was_finished && !writer.has_ended_steps(opened->run)) return {};
          return tp::fail(
              tp::Code::kConflict,
              "another program of this launch has written {}: give each a `tidepool run` of its own",
              to_string(opened->run.declaration.id));
        });
  });
}

tidepool_status tidepool_engine_follow(tidepool_sim* sim, int64_t* number) {
  return tp::capi::with_writer(&sim->pool, [&](tp::Writer& writer) {
    const tp::RunId& own = sim->run.declaration.id;
    return tp::capi::settle_predecessors(writer, own)
        .and_then([&](const auto& settled) { return tp::capi::follow(writer, own, settled); })
        .map([&](int64_t next) { *number = next; });
  });
}

tidepool_status tidepool_engine_find_file(tidepool_sim* sim, const char* path, int64_t* number) {
  return tp::capi::with_writer(&sim->pool, [&](tp::Writer& writer) -> tp::Result<> {
    const tp::RunId& own = sim->run.declaration.id;
    const tp::Result<std::vector<tp::RunEnd>> settled = tp::capi::settle_predecessors(writer, own);
    if (!settled) return tp::fail(settled.error());
    return tp::capi::ask(writer, own, tp::FindFile{own.name, own.run, path},
                         "search the files of " + own.name)
        .and_then([&](const tp::FindFile::Reply& found) -> tp::Result<int64_t> {
          if (found.number || !found.has_paths) return found.number.value_or(0);
          return tp::capi::follow(writer, own, *settled);
        })
        .map([&](int64_t first) { *number = first; });
  });
}

tidepool_status tidepool_engine_supersede(tidepool_sim* sim) {
  return tp::capi::with_writer(&sim->pool, [&](tp::Writer& writer) {
    const tp::RunId& own = sim->run.declaration.id;
    return tp::capi::list_ends(writer, {own.name, own.run}).map([&](const std::vector<tp::RunEnd>& ends) {
      for (const tp::RunEnd& run : ends) {
        const tp::CheckRun note = tp::capi::leaving_note(run.id, tp::capi::kSuperseded);
        if (run.is_open && !writer.ask(run.id, note, tp::capi::kNoteTime)) writer.tell(note);
      }
    });
  });
}

tidepool_status tidepool_engine_leave_open(tidepool_sim* sim) {
  return tp::capi::with_writer(&sim->pool, [&](tp::Writer& writer) {
    const tp::CheckRun note =
        tp::capi::leaving_note(sim->run.declaration.id, tp::capi::note_of_this_process());
    std::ignore = writer.ask(note.run, note, tp::capi::kNoteTime);  // Without it, an append needs the store.
    return tp::Result<>();
  });
}

tidepool_status tidepool_engine_is_open(tidepool_sim* sim, bool* is_open) {
  using State = tp::RunProgress::State;
  return tp::capi::with_writer(&sim->pool, [&](tp::Writer& writer) {
    const tp::CheckRun question{.run = sim->run.declaration.id, .visit = {.leaving = true}};
    return tp::capi::ask_for_ever(writer, question.run, question).map([&](const tp::RunProgress& run) {
      *is_open = (run.state == State::kOpen || run.state == State::kAsleep) && !run.last && !run.is_closing;
    });
  });
}

tidepool_status tidepool_engine_is_superseded(tidepool_sim* sim, bool* is_superseded) {
  return tp::capi::with_writer(&sim->pool, [&](tp::Writer& /*writer*/) {
    return tp::capi::is_superseded(*sim).map([&](bool is) { *is_superseded = is; });
  });
}
