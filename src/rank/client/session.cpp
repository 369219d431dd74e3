#include "rank/client/session.hpp"

#include <set>

#include "common/protocol/check.hpp"
#include "common/protocol/find_vote.hpp"
#include "common/protocol/keep_open.hpp"
#include "rank/client/effort.hpp"
#include "rank/client/history.hpp"
#include "rank/client/open_step.hpp"
#include "rank/client/seat_order.hpp"

namespace tp {
namespace {

using EffortRef = std::shared_ptr<Effort>;

struct RunState {
  Declaration declaration;
  History history;
  std::map<BlockKey, EffortRef> efforts;  // That wait for a retry.
  std::set<BlockKey> put_off;             // Staged once, and left for the next attempt to commit.
  Joined joined;
  SeatOrder seats;
  std::unique_ptr<OpenStepTeller> open_step;  // Only for the first writer.

  [[nodiscard]] bool is_ending(const OutgoingBlock& block) const {
    return declaration.writers > 0 && tp::is_ending(block.slot);
  }
};

// A lost part cannot be sent again: only the program has its values.
bool ends_the_send(const Error& error) { return error.permanent() || error.code == Code::kCorrupt; }

// Whether a commit risks running past the attempt's end, and a new attempt would give it much longer. A block
// that has had BUSY before waits in a long queue, and one more costs it nothing.
bool is_too_late(const Staged& staged, Duration spent, bool is_retry) {
  const Duration past_a_fault = kMostLate + 2 * kLateFactor * staged.prepare_ms * 1ms;
  return staged.binding && spent > kLeastLate && (is_retry || spent + past_a_fault > kAnswerBy);
}

}  // namespace

class Session::State {
 public:
  State(Loop& loop, Network& network, SessionConfig config)
      : loop_(loop),
        prefers_raw_(config.encode == Encode::kHelper),
        shrinkers_(config.encode == Encode::kAuto ? config.workers : nullptr),
        line_(loop, network, std::move(config.seeds), config.shared) {
    if (config.shared) scope_.spawn(keep_an_uplink());
    line_.on_fetch = [this](const Fetch& fetch) {
      if (const EffortRef effort = find(fetch.ticket)) effort->on_fetch();
    };
    line_.on_shrink = [this](const Shrink& shrink) {
      if (const EffortRef effort = find(shrink.ticket); effort && shrinkers_ != nullptr)
        effort->start_shrinking(*shrinkers_, shrink.has_left);
    };
    line_.on_beat = [this, tell = std::move(config.on_lack_of_cores)](const Beat& beat) {
      tell(line_.lacks_cores());
      for (const auto& [ticket, reason] : beat.reasons) {
        if (const EffortRef effort = find(ticket)) effort->note_reason(reason);
      }
    };
  }

  template <class T>
  void start(Task<T> work, std::function<void(T)> done) {
    scope_.spawn(finish(std::move(work), std::move(done)));
  }

  // The declaration takes effect only once the pool has accepted it.
  Task<Result<RunHandle>> open(Declaration declaration, Duration timeout, bool awaits_store) {
    const Join request{.declaration = declaration, .awaits_store = awaits_store};
    const Result<Joined> joined = co_await until_answered(request, timeout);
    if (!joined) co_return fail(joined.error());
    declaration.id.uid = joined->uid;
    const auto known =
        std::ranges::find(runs_, declaration.id, [](const RunState& run) { return run.declaration.id; });
    const auto handle = static_cast<RunHandle>(known - runs_.begin());
    if (known == runs_.end()) runs_.push_back({declaration});
    runs_[handle].joined = *joined;
    if (joined->is_finished) runs_[handle].history.note_written_before(kMaxSteps);
    recent_.note_use(declaration.id);
    line_.attach(declaration);
    co_return handle;
  }

  [[nodiscard]] RunUid uid_of(RunHandle run) const { return runs_.at(run).declaration.id.uid; }
  [[nodiscard]] bool is_finished(RunHandle run) const { return runs_.at(run).joined.is_finished; }
  [[nodiscard]] bool is_unproved(RunHandle run) const { return runs_.at(run).joined.is_unproved; }

  Task<Result<std::string>> ask(Declaration run, uint16_t type, std::string request, Duration timeout) {
    const bool wants_votes =
        type == CheckRun::kType && deserialize<CheckRun>(bytes_of(request)).value_or(CheckRun()).wants_votes;
    for (RunState& each : runs_) {
      if (wants_votes && each.declaration.id == run.id) each.history.await_votes();
    }
    const Forward forward{run.id, run.slot_count(), type, std::move(request)};
    const Result<std::string> reply = co_await until_answered(forward, timeout);
    if (reply && type == CheckRun::kType) note_progress(run.id, *reply, wants_votes);
    co_return reply;
  }

  Task<Result<SeatPlace>> find_step(RunHandle handle, uint32_t seat, std::optional<int64_t> number,
                                    std::optional<SeatPlace> presumed, Duration timeout) {
    RunState& run = runs_.at(handle);
    const FindStep request{run.declaration.id, seat, number, presumed};
    const Result<SeatPlace> place = co_await ask_about(run, request, timeout);
    if (place) run.seats.note_place(seat, *place);
    seats_changed_.notify();
    co_return place;
  }

  Task<Result<SendReport>> send(RunHandle handle, OutgoingBlock block, Instant called) {
    RunState& run = runs_.at(handle);
    recent_.note_use(run.declaration.id);
    if (run.declaration.writers == 0) return send_for_vote(run, std::move(block), called);
    if (run.open_step) run.open_step->note_sent(block.step, run.is_ending(block));
    if (run.is_ending(block)) return send_ending(run, std::move(block), called);
    return send_earlier_part(run, std::move(block), called);
  }

  void note_begun(RunHandle handle, StepIndex step, int64_t number) {
    RunState& run = runs_.at(handle);
    const auto tell = [this, &run](const StepBegun& begun) { return ask_about(run, begun, kMemory); };
    if (!run.open_step) run.open_step = std::make_unique<OpenStepTeller>(loop_, tell);
    run.open_step->note_begun({run.declaration.id, step, number});
  }

 private:
  // A published block that is sent again needs no room, so it is never refused.
  void note_progress(const RunId& id, const std::string& reply, bool has_votes) {
    for (RunState& run : runs_) {
      if (run.declaration.id != id || !(has_votes || run.history.is_blank())) continue;
      const RunProgress progress = deserialize<RunProgress>(bytes_of(reply)).value_or(RunProgress());
      if (run.history.is_blank()) run.history.note_published(progress.published);
      if (!has_votes || progress.state == RunProgress::State::kAsleep) continue;
      run.history.note_votes(run.declaration, progress.voted);
      run.history.note_written_before(progress.state == RunProgress::State::kOpen ? progress.published
                                                                                  : kMaxSteps);
    }
  }

  template <class Request>
  Task<Result<typename Request::Reply>> ask_about(const RunState& run, Request request, Duration timeout) {
    const Result<std::string> reply =
        co_await ask(run.declaration, Request::kType, serialize(request), timeout);
    co_return reply.and_then(
        [](const std::string& bytes) { return deserialize<typename Request::Reply>(bytes_of(bytes)); });
  }

  // It outlasts the attempt, since a search of the store may take longer.
  Task<> find_parts(RunState& run, FindParts question) {
    const Result<FindParts::Reply> answer = co_await ask_about(run, question, kMemory);
    if (!answer) co_await sleep(loop_, kQueueSlack);
    run.seats.end_search(question, answer, loop_.now());
    seats_changed_.notify();
  }

  Result<> check_turn(RunState& run, const OutgoingBlock& ending) {
    return run.seats.check_turn(ending).and_then([&] {
      if (std::optional<FindParts> question = run.seats.begin_search(run.declaration.id, ending, loop_.now()))
        scope_.spawn(find_parts(run, std::move(*question)));
      return run.seats.check_parts(ending, loop_.now());
    });
  }

  // It has no register, so nothing is ever in doubt. Its commit only shows that a holder is still there.
  Task<Result<SendReport>> send_earlier_part(RunState& run, OutgoingBlock part, Instant called) {
    if (part.step < run.history.published()) co_return SendReport{Outcome::kSaved, {}};
    const EffortRef effort = effort_for(run, part, called);
    Result<Staged> staged = co_await effort->stage(part, false, called + kCommitBy);
    line_.return_buffers();
    if (!staged && !staged.error().permanent()) keep_for_retry(run, part.key(), effort);
    if (staged) {
      const Commit request{{run.declaration.id, part.step},
                           {{part.slot, part.digest}, *staged, as_ms(loop_.now() - effort->since())}};
      const Result<Saved> saved = co_await commit(run, *effort, part, request, called + kAnswerBy);
      if (!saved && !is_final(saved.error())) co_return SendReport{Outcome::kBusy, saved.error().message};
      if (!saved) staged = fail(saved.error());
    }
    if (!staged && !staged.error().permanent()) co_return SendReport{Outcome::kBusy, staged.error().message};
    // A closed run may have the step already, which its ending finds out.
    if (!staged && staged.error().code != Code::kClosed) co_return fail(staged.error());
    run.seats.note_part(part, staged.value_or(Staged()), loop_.now());
    seats_changed_.notify();
    co_return SendReport{Outcome::kSaved, {}};
  }

  Task<Result<SendReport>> send_ending(RunState& run, OutgoingBlock ending, Instant called) {
    run.seats.begin_attempt(ending);
    Result<SendReport> report = co_await send_for_vote(run, ending, called);
    run.seats.end_attempt(ending);
    if (report && report->outcome == Outcome::kInDoubt) run.history.note_doubt(ending);
    if (report && report->outcome == Outcome::kSaved) run.seats.note_saved(ending);
    if (!report) run.seats.note_refused(ending, report.error());
    run.seats.forget_before(run.history.published());
    seats_changed_.notify();
    co_return report;
  }

  Task<Result<Staged>> stage_ending(RunState& run, Effort& effort, OutgoingBlock ending, Instant deadline) {
    const auto waits = [&](const auto& leave) {
      return !leave && !ends_the_send(leave.error()) && loop_.now() < deadline &&
             ending.step >= run.history.published();
    };
    Result<Buffers> record = run.seats.record_to_stage(ending);
    for (; waits(record); record = run.seats.record_to_stage(ending)) co_await seats_changed_.until(deadline);
    if (!record) co_return fail(record.error());
    ending.record = std::move(*record);
    const Result<Staged> staged = co_await effort.stage(ending, false, deadline);
    if (!staged || !staged->binding) co_return staged;
    Result<> turn = check_turn(run, ending);
    for (; waits(turn); turn = check_turn(run, ending)) co_await seats_changed_.until(deadline);
    co_return turn.and_then([&] { return staged; });
  }

  Task<Result<SendReport>> send_for_vote(RunState& run, OutgoingBlock block, Instant called) {
    History& history = run.history;
    block.label = history.label_for(block);
    Commit request{{run.declaration.id, block.step}, {.key = {block.slot, block.digest}}};
    const EffortRef effort = effort_for(run, block, called);
    if (block.step >= history.published() && !effort->commit) {
      // A block that cannot be refused loses nothing by a late commit.
      const bool may_look_up = history.is_inherited(block) && !run.is_ending(block);
      const Instant commit_by =
          called + (history.may_refuse(block) || may_look_up ? kCommitBy : kAnswerBy - kMostLate);
      const bool was_staged = effort->is_staged();
      Task<Result<Staged>> staging = run.is_ending(block) ? stage_ending(run, *effort, block, commit_by)
                                                          : effort->stage(block, prefers_raw_, commit_by);
      Result<Staged> staged = co_await staging;
      // BUSY costs only another call, which commits at once and has all its time for that. A call with other
      // values, or a late one, must stage again, so no block is put off twice.
      if (staged && !was_staged && history.may_refuse(block) &&
          is_too_late(*staged, loop_.now() - called, effort->since() < called) &&
          run.put_off.insert(block.key()).second) {
        staged = fail(Code::kUnavailable, "the ledger is slow, so the next attempt will commit");
      }
      line_.return_buffers();
      if (!staged && staged.error().code == Code::kClosed)
        co_return co_await compare(run, effort, block, request, called + kAnswerBy);
      if (!staged && ends_the_send(staged.error())) co_return fail(staged.error());
      // An ending that waits long for its turn is staged anew, since its holders may go meanwhile.
      if (!staged && !(was_staged && run.is_ending(block))) keep_for_retry(run, block.key(), effort);
      if (!staged && may_look_up) {
        const Inbox<Result<>> looking(loop_);
        start<Result<>>(look_up(run, request.step, request.block.key), looking.sink());
        const std::optional<Result<>> found = co_await looking.until(called + kAnswerBy);
        if (found && *found) co_return SendReport{Outcome::kSaved, {}};
        if (found && found->error().code == Code::kConflict) co_return fail(found->error());
      }
      // Another thread's commit is about to settle what this attempt must answer.
      while (!staged && history.is_committing(block) && loop_.now() + kQueueSlack < called + kAnswerBy)
        co_await sleep(loop_, kRetryPause);
      if (!staged && block.step >= history.published())  // Or else the manifest has the answer by now.
        co_return history.without_verdict(run.declaration, block, staged.error().message);
      request.block.staged = staged.value_or(Staged());
      request.block.waited_ms = as_ms(loop_.now() - effort->since());
    }
    run.put_off.erase(block.key());
    const bool resumes = effort->commit.has_value();
    if (!resumes && !request.block.staged.binding) history.note_published(block.step + 1);
    std::shared_ptr<void> in_progress =
        block.step < history.published() ? nullptr : history.begin_commit(block);
    const Result<Saved> saved = co_await commit(run, *effort, block, request, called + kAnswerBy);
    if (saved) {
      history.note_saved(block);
      history.note_published(saved->published);
      if (!resumes || block.step < history.published()) co_return SendReport{Outcome::kSaved, {}};
    } else if (is_final(saved.error())) {
      if (saved.error().code == Code::kConflict) history.note_rejected(block);
      if (saved.error().code == Code::kClosed) history.note_refused(block);
      co_return fail(saved.error());
    }
    if (effort->commit) keep_for_retry(run, block.key(), effort);
    if (resumes && !effort->commit) {
      in_progress.reset();
      co_return co_await send_for_vote(run, std::move(block), called);
    }
    co_return history.without_verdict(run.declaration, block, saved.error().message);
  }

  // Succeeds if another process has saved the block. Its vote alone does not show that: its copies may be
  // lost.
  Task<Result<>> look_up(RunState& run, StepName step, RecordKey key) {
    const FindVote question{step, key.slot};
    const Result<FindVote::Reply> vote = co_await ask_about(run, question, kAnswerBy);
    if (!vote) co_return fail(vote.error());
    run.history.note_published(vote->published);
    if (!vote->chosen) co_return fail(Code::kUnavailable, "it has no vote");
    if (vote->chosen->key.digest != key.digest)
      co_return fail(conflict_at(run.declaration, step.step, key, vote->chosen->key.digest));
    const FindParts search{step, {*vote->chosen}};
    const Result<FindParts::Reply> copies = co_await ask_about(run, search, kAnswerBy);
    if (!copies) co_return fail(copies.error());
    co_return copies->lost.empty() ? Result<>() : fail(Code::kUnavailable, "its copies are lost");
  }

  // A closed run takes no block, but knows those that it has. A commit with no binding only asks.
  Task<Result<SendReport>> compare(RunState& run, EffortRef effort, const OutgoingBlock& block,
                                   const Commit& request, Instant deadline) {
    const Result<Saved> saved = co_await commit(run, *effort, block, request, deadline);
    if (saved) run.history.note_saved(block);
    if (saved) co_return SendReport{Outcome::kSaved, {}};
    if (is_final(saved.error())) co_return fail(saved.error());
    co_return run.history.without_verdict(run.declaration, block, saved.error().message);
  }

  // It is the uplink that tells the pool which runs are alive.
  Task<> keep_an_uplink() {
    for (;;) {
      co_await sleep(loop_, kKeepOpenPeriod);
      for (uint32_t tries = 0; tries < kCallsAtOnce && !recent_.runs().empty(); ++tries) {
        const Inbox<Result<NoReply>> answer(loop_);
        line_.call(Keep{recent_.runs()}, answer.sink());
        const Result<NoReply> kept = co_await answer;
        if (kept) break;
      }
    }
  }

  // An error that is not final leaves the block in doubt. A commit that is only slow has most often gone
  // through, so a retry waits on for it. Whatever its answer, the block is then staged anew, since the faults
  // that held it up may have taken its holders.
  Task<Result<Saved>> commit(const RunState& run, Effort& effort, const OutgoingBlock& block, Commit request,
                             Instant deadline) {
    Scope placing;
    const bool resumes = effort.commit.has_value();
    Result<Saved> saved = fail(Code::kTimeout, "no helper answered the commit");
    for (uint32_t failures = 0; loop_.now() < deadline; ++failures) {
      if (!effort.commit) line_.call(run.declaration, request, {}, effort.commit.emplace(loop_).sink());
      std::optional<Result<Saved>> answer = co_await effort.commit->until(deadline);
      if (!answer) break;
      effort.commit.reset();
      saved = std::move(*answer);
      if (saved || is_final(saved.error()) || resumes) break;
      if (saved.error().code == Code::kNotFound && !std::exchange(request.block.is_decided, true))
        placing.spawn(replace_holders(effort, block, request.block.staged.holders, deadline));
      co_await sleep(loop_, std::min(pause_after(failures), deadline - loop_.now()));
    }
    co_return saved;
  }

  // The vote stands, so fresh receipts are all that SAVED lacks. They race with the late holders' answers,
  // which cost no bytes and so have a start if there is time.
  Task<> replace_holders(Effort& effort, const OutgoingBlock& block, Holders late, Instant deadline) {
    co_await sleep(loop_, std::min(kMostLate, deadline - kIdleTime - loop_.now()));
    const Result<Staged> placed = co_await effort.place_again(block, std::move(late), deadline);
    if (placed) (effort.commit ? *effort.commit : effort.commit.emplace(loop_)).push(Saved());
  }

  // The uplink keeps trying until the timeout, so an earlier failure is the uplink's own.
  template <class Request>
  Task<Result<typename Request::Reply>> until_answered(Request request, Duration timeout) {
    const Instant deadline = loop_.now() + timeout;
    const Inbox<Result<typename Request::Reply>> answers(loop_);
    for (uint32_t failures = 0;; ++failures) {
      request.timeout_ms = as_ms(deadline - loop_.now());
      line_.call(request, answers.sink());
      Result<typename Request::Reply> answer = co_await answers;
      if (answer || answer.error().permanent() || loop_.now() >= deadline) co_return answer;
      co_await sleep(loop_, pause_after(failures));
    }
  }

  // The attempt has the effort to itself, so another thread's gets one of its own.
  EffortRef effort_for(RunState& run, const OutgoingBlock& block, Instant called) {
    Instant since = called;
    if (const auto earlier = run.efforts.extract(block.key())) {
      const EffortRef& effort = earlier.mapped();
      if (effort->digest() == block.digest && called < effort->rested + kStagedLasts) return effort;
      since = effort->since();
      // Its values would change again, so it would only go to the back of the queue.
      if (effort->digest() != block.digest) run.put_off.insert(block.key());
    }
    if (by_ticket_.size() >= prune_at_) {
      std::erase_if(by_ticket_, [](const auto& item) { return item.second.expired(); });
      prune_at_ = 2 * by_ticket_.size() + 1;
    }
    auto effort =
        std::make_shared<Effort>(loop_, line_, run.declaration, ++last_ticket_, block.digest, since);
    by_ticket_[last_ticket_] = effort;
    return effort;
  }

  [[nodiscard]] EffortRef find(uint64_t ticket) const {
    const auto found = by_ticket_.find(ticket);
    return found == by_ticket_.end() ? nullptr : found->second.lock();
  }

  void keep_for_retry(RunState& run, const BlockKey& key, const EffortRef& effort) {
    effort->rested = loop_.now();
    run.efforts[key] = effort;
    scope_.spawn(withdraw_unless_retried(run, key));
  }

  Task<> withdraw_unless_retried(RunState& run, BlockKey key) {
    co_await sleep(loop_, kStagedLasts);
    const auto effort = run.efforts.find(key);
    if (effort != run.efforts.end() && loop_.now() >= effort->second->rested + kStagedLasts)
      run.efforts.erase(effort);
  }

  template <class T>
  Task<> finish(Task<T> work, std::function<void(T)> done) {
    T result = co_await work;
    // From the loop, so that the callback may destroy the session.
    loop_.post([alive = std::weak_ptr(alive_), done = std::move(done), result = std::move(result)] {
      if (!alive.expired()) done(result);
    });
  }

  Loop& loop_;
  bool prefers_raw_;
  Workers* shrinkers_;
  Line line_;
  std::deque<RunState> runs_;
  Signal seats_changed_{loop_};
  RecentRuns recent_;
  std::map<uint64_t, std::weak_ptr<Effort>> by_ticket_;
  uint64_t last_ticket_ = 0;
  size_t prune_at_ = 0;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Scope scope_;
};

Session::Session(Loop& loop, Network& network, SessionConfig config)
    : state_(std::make_unique<State>(loop, network, std::move(config))) {}

Session::~Session() = default;

void Session::open(Declaration declaration, Duration timeout, std::function<void(Result<RunHandle>)> done,
                   bool awaits_store) {
  state_->start(state_->open(std::move(declaration), timeout, awaits_store), std::move(done));
}

RunUid Session::uid_of(RunHandle run) const { return state_->uid_of(run); }

bool Session::is_finished(RunHandle run) const { return state_->is_finished(run); }

bool Session::is_unproved(RunHandle run) const { return state_->is_unproved(run); }

void Session::find_step(RunHandle run, uint32_t seat, std::optional<int64_t> number, Duration timeout,
                        std::function<void(Result<SeatPlace>)> done, std::optional<SeatPlace> presumed) {
  state_->start(state_->find_step(run, seat, number, presumed, timeout), std::move(done));
}

void Session::note_begun(RunHandle run, StepIndex step, int64_t number) {
  state_->note_begun(run, step, number);
}

void Session::send(RunHandle run, OutgoingBlock block, Instant called,
                   std::function<void(Result<SendReport>)> done) {
  state_->start(state_->send(run, std::move(block), called), std::move(done));
}

void Session::ask_raw(const Declaration& run, uint16_t type, std::string request, Duration timeout,
                      std::function<void(Result<std::string>)> done) {
  state_->start(state_->ask(run, type, std::move(request), timeout), std::move(done));
}

}  // namespace tp
