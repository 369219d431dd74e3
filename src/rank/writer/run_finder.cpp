#include "rank/writer/run_finder.hpp"

namespace tp {
namespace {

constexpr Duration kFindTime = 3s;
constexpr Duration kLeastPause = 250ms;

Duration pause_at(Duration age) { return std::clamp(age / 4, kLeastPause, kLongestFindPause); }

}  // namespace

void RunFinder::find(Declaration declaration, Starter starter, Duration timeout,
                     std::function<void(Result<NamedRun>)> done) {
  scope_.spawn(pursue(std::move(declaration), std::move(starter), timeout, std::move(done)));
}

Task<Result<FoundRun>> RunFinder::ask(const Declaration& declaration, const Starter& starter,
                                      Duration timeout, bool only_shows_life) {
  const Instant deadline = loop_.now() + timeout;
  FindRun request{{declaration.id.name, starter.mark}, declaration.id.run, std::nullopt, starter.is_named};
  if (const std::optional<Branch>& branch = starter.branch) {
    const Inbox<Result<Stamp>> stamping(loop_);
    session_.ask(declaration, GetStamp(), timeout, stamping.sink());
    const Result<Stamp> stamp = co_await stamping;
    if (!stamp) co_return fail(stamp.error());
    // A rank may outlive its launch, whose mark is then free for the next.
    if (only_shows_life && branch->pid != 0 && !is_running(branch->pid, branch->birth)) co_return FoundRun();
    request.site = {branch->machine, branch->identity,
                    static_cast<uint64_t>((loop_.now() - branch->began) / 1ms), *stamp};
  }
  const Inbox<Result<FoundRun>> answer(loop_);
  session_.ask(declaration, request, deadline - loop_.now(), answer.sink());
  co_return co_await answer;
}

Task<> RunFinder::pursue(Declaration declaration, Starter starter, Duration timeout,
                         std::function<void(Result<NamedRun>)> done) {
  const Instant began = loop_.now();
  Instant deadline = began + timeout;
  Result<FoundRun> found = fail(Code::kTimeout, "no answer");
  bool had_rival = false;
  while (loop_.now() < deadline) {
    Result<FoundRun> answer = co_await ask(declaration, starter, std::min(kFindTime, deadline - loop_.now()));
    if (!answer && answer.error().permanent()) co_return done(fail(answer.error()));
    if (answer && answer->is_first) scope_.spawn(show_life(declaration, starter));
    if (answer && starter.is_named) co_return done(NamedRun{declaration.id.run});
    if (answer && answer->run && starter.may_be_a_part && *answer->run != declaration.id.run) {
      co_return done(fail(Code::kInvalid,
                          "cannot tell whether {} belongs to an earlier launch or to another part of this "
                          "heterogeneous step: {}",
                          to_string(declaration.id), kRemedy));
    }
    if (answer && answer->run) co_return done(NamedRun{*answer->run, had_rival});
    // To give up sooner would leave this launch short of a machine, and so a rival of the next.
    had_rival |= answer && answer->has_rival;
    if (had_rival) deadline = std::max(deadline, began + 3 * kSilenceOfTheEnded / 2);
    if (answer || !found) found = std::move(answer);
    co_await sleep(loop_, std::min(pause_at(loop_.now() - began), deadline - loop_.now()));
  }
  if (!found) {
    co_return done(fail(Code::kUnavailable, "cannot open {} within {:.3g} s; is the pool up? Last error: {}",
                        to_string(declaration.id), to_seconds(timeout), found.error().message));
  }
  done(
      fail(Code::kInvalid,
           "cannot tell whether the newest run of {} belongs to this launch or to an earlier launch with the "
           "same address, since its ranks had gone before this machine's were started, or both launches are "
           "running: {}",
           declaration.id.name, kRemedy));
}

// For the machines that start late.
Task<> RunFinder::show_life(Declaration declaration, Starter starter) {
  const Instant began = loop_.now();
  while (starter.branch && loop_.now() - starter.branch->began < kLaunchSpread) {
    co_await sleep(loop_, pause_at(loop_.now() - began));
    (void)co_await ask(declaration, starter, kFindTime, true);
  }
}

}  // namespace tp
