#include "client/session.hpp"

#include <deque>

#include "client/commit.hpp"
#include "client/history.hpp"
#include "client/open.hpp"
#include "client/staging.hpp"

namespace tp {
namespace {

// From the start of the user's call. A rank without STAGED by the cut-off never commits in this attempt,
// which leaves a commit the time to get past one faulty helper.
constexpr Duration kLastOffer = 900ms;
constexpr Duration kCutOff = 1150ms;
constexpr Duration kLastTry = 1600ms;
constexpr Duration kAnswerBy = 1900ms;
constexpr Duration kPromptStaging = 400ms;
constexpr Duration kLookAgain = 10ms;
constexpr Duration kRetryGrace = 50ms;
constexpr Duration kStagedLasts = 2s;  // A commit does not ask whether the holders are still there.

struct RunState {
  OpenRun run;
  History history;
  std::map<BlockKey, std::shared_ptr<Effort>> efforts;
  StepIndex steps_begun = 0;
  Instant step_due;    // When the newest of those began.
  Instant first_call;  // For that step.
  Instant last_saved;

  void note_published(StepIndex steps) {
    history.note_published(steps);
    efforts.erase(efforts.begin(), efforts.lower_bound({history.published(), 0}));
  }
};

// A block that is staged, or whose step is published.
struct Ready {
  Commit commit;
  Address helper;
  Instant due = Instant::max();
  std::weak_ptr<Effort> effort;

  void take_from(const std::shared_ptr<Effort>& staged) {
    commit.staged = *std::exchange(staged->staged, std::nullopt);
    commit.again = staged->was_committed;
    helper = staged->helper;
    due = staged->due.value_or(due);
    effort = staged;
  }
};

}  // namespace

class Session::State {
 public:
  State(Loop& loop, Network& network, SessionConfig config) : rank_(loop, network, std::move(config)) {}

  template <class T>
  void start(Task<T> work, std::function<void(T)> done) {
    scope_.spawn(finish(std::move(work), std::move(done)));
  }

  Task<Result<RunHandle>> open(Declaration declaration, Duration timeout) {
    const Open request{std::move(declaration)};
    Result<Opened> opened = co_await open_run(rank_, request, timeout);
    if (!opened) co_return fail(opened.error());
    co_return add_run(request.declaration, std::move(*opened));
  }

  Task<Result<SendReport>> send(RunHandle handle, OutgoingBlock block, Instant called) {
    RunState& state = runs_.at(handle);
    History& history = state.history;
    const Declaration& declaration = state.run.declaration;
    if (const Instant turn = turn_of(state, block); turn > rank_.loop.now()) {
      co_await sleep(rank_.loop, std::min(turn, called + kLastOffer) - rank_.loop.now());
      co_return history.without_verdict(declaration, block, "ranks take turns to call in a large burst");
    }
    Ready ready{.commit = {{declaration.id, block.step, block.slot}, block.digest, {}}};
    if (block.step >= history.published()) {
      const std::shared_ptr<Effort> effort = effort_for(state, block, called);
      const Result<> staged = co_await stage(state, block, effort, called);
      if (!staged && is_final(staged.error())) co_return fail(staged.error());
      // Another thread's commit is about to settle what this attempt must answer.
      while (!staged && history.is_committing(block) && rank_.loop.now() < called + kAnswerBy - kLookAgain)
        co_await sleep(rank_.loop, kLookAgain);
      if (staged) {
        ready.take_from(effort);
      } else if (block.step >= history.published()) {  // Or else the manifest has the answer by now.
        co_return history.without_verdict(declaration, block, staged.error().message);
      }
    }
    ready.commit.group = state.run.group_of(block.slot);
    ready.commit.age_ms = as_ms(rank_.loop.now() - state.step_due);
    const Result<Saved> saved = co_await commit(state, block, ready, called + kAnswerBy);
    if (saved) co_return SendReport{Outcome::kSaved, {}};
    if (is_final(saved.error())) co_return fail(saved.error());
    prepare_retry(ready);
    if (ready.commit.again) co_return co_await send(handle, std::move(block), called);
    co_return history.without_verdict(declaration, block, saved.error().message);
  }

 private:
  Task<Result<Saved>> commit(RunState& state, const OutgoingBlock& block, const Ready& ready,
                             Instant deadline) {
    std::shared_ptr<void> call;
    if (ready.commit.staged.binding) {
      call = state.history.begin_commit(block);
    } else {
      state.note_published(block.step + 1);
    }
    Result<Saved> saved = co_await commit_block(rank_, ready.commit, ready.helper, ready.due, deadline);
    if (saved) {
      state.history.note_saved(block);
      state.last_saved = rank_.loop.now();
      rank_.stagger.span.note_saved(*saved, state.efforts.size());
      state.efforts.erase(block.key());
      state.note_published(saved->published);
    } else if (saved.error().code == Code::kConflict) {
      state.history.note_rejected(block);
    }
    co_return saved;
  }

  // A commit with no answer has most often gone through, and a new offer would queue before it learned so. So
  // it is sent once more, and only then is the block staged anew.
  void prepare_retry(const Ready& unanswered) {
    if (unanswered.effort.use_count() != 1) return;  // Gone, or another thread's by now.
    Effort& effort = *unanswered.effort.lock();
    const Commit& commit = unanswered.commit;
    if (effort.staged || effort.offer || effort.transfer) return;
    if (commit.again) {
      effort.leave_helper(rank_);
    } else if (commit.staged.binding && commit.digest == effort.digest) {
      effort.staged = commit.staged;
      effort.was_committed = true;
      effort.rested = rank_.loop.now();
    }
  }

  // Only a block that may be refused is ever put off.
  Instant turn_of(RunState& state, const OutgoingBlock& block) {
    if (block.step >= state.steps_begun) {
      state.steps_begun = block.step + 1;
      state.step_due = rank_.loop.now();
      rank_.stagger.span.begin_step(rank_.view());
      state.first_call = state.step_due +
                         rank_.stagger.take_delay(state.run.lot_of(block), state.step_due - state.last_saved);
    }
    return block.step + 1 == state.steps_begun && state.history.may_refuse(block) ? state.first_call
                                                                                  : Instant();
  }

  // Succeeds if effort->staged is set, and may be committed now.
  Task<Result<>> stage(const RunState& state, const OutgoingBlock& block,
                       const std::shared_ptr<Effort>& effort, Instant called) {
    if (++effort->attempts > 1) effort->met_delay = true;
    Instant commit_by = called + kCutOff;
    if (!effort->staged) {
      // When a whole queue is turned out at once, ranks that share a thread must still answer in time.
      const auto may_end_early = [&] {
        return effort->attempts > 1 && rank_.tempo.in_crowd() && state.history.may_refuse(block);
      };
      Staging staging(rank_, state.run, block, *effort);
      Result<Staged> staged = co_await staging.run(called + kLastOffer, commit_by, may_end_early);
      if (!staged && !is_final(staged.error()) && state.history.is_in_doubt(block)) {
        // A late commit can do no worse than IN_DOUBT, so there is time for another helper.
        commit_by = called + kLastTry;
        staged = co_await staging.run(commit_by, commit_by, may_end_early);
      }
      effort->rested = rank_.loop.now();
      if (effort.use_count() == 1) {  // No retry will find it, or what is left of its helper's budget.
        withdraw(*effort);
        if (effort->due && effort->rested - called > kPromptStaging) rank_.shun(effort->helper);
      }
      if (effort->offer) scope_.spawn(withdraw_unless_retried(effort));
      if (!staged) co_return fail(staged.error());
      if (rank_.loop.now() - called > kPromptStaging) effort->met_delay = true;
      // BUSY costs only another call, which commits at once and has all its time for that.
      if (effort->met_delay && !effort->replaces_staged && staged->binding && state.history.may_refuse(block))
        commit_by = std::min(commit_by, called + kAnswerBy - rank_.tempo.commit_time());
      effort->staged = std::move(*staged);
      effort->was_committed = false;
    }
    if (rank_.loop.now() <= commit_by) co_return Result<>();
    co_return fail(Code::kUnavailable, "the block was staged too late for this attempt");
  }

  template <class T>
  Task<> finish(Task<T> work, std::function<void(T)> done) {
    T result = co_await work;
    // From the loop, so that the callback may destroy the session.
    rank_.loop.post([alive = std::weak_ptr(alive_), done = std::move(done), result = std::move(result)] {
      if (!alive.expired()) done(result);
    });
  }

  // A grant to a rank that is not there to use it would hold up others, unless the helper has the values.
  // But in a crowd, ranks that are short of CPU must not each need a new connection for being a little late.
  Task<> withdraw_unless_retried(std::weak_ptr<Effort> watched) {
    const uint64_t attempts = watched.lock()->attempts;
    const Duration grace = kRetryGrace + rank_.tempo.leisure() / (watched.lock()->offer->has_values ? 1 : 4);
    co_await sleep(rank_.loop, grace);
    const std::shared_ptr<Effort> effort = watched.lock();
    if (effort && effort->attempts == attempts) withdraw(*effort);
  }

  // The rank's patience may be longer than an attempt, and then no offer would ever time out.
  void withdraw(Effort& effort) {
    const std::unique_ptr<PendingOffer> offer = std::move(effort.offer);
    if (!offer || !offer->is_ignored(rank_.loop.now(), kLastOffer / 3)) return;
    effort.leave_helper(rank_);
    rank_.doubt_view();
  }

  RunHandle add_run(const Declaration& declaration, Opened opened) {
    rank_.stagger.expect(opened.new_blocks, declaration.slot_count(),
                         {opened.view.version(), opened.view.machines()});
    rank_.adopt(std::move(opened.view));
    rank_.heard_of_crowd(opened.crowd, 0);
    rank_.tempo.expect_company(declaration.slot_count());
    const auto same = [&](const RunState& state) { return state.run.declaration.id == declaration.id; };
    const auto handle = static_cast<RunHandle>(std::ranges::find_if(runs_, same) - runs_.begin());
    if (handle == runs_.size()) runs_.push_back({{declaration, opened.first_group}});
    return handle;
  }

  std::shared_ptr<Effort> effort_for(RunState& state, const OutgoingBlock& block, Instant called) {
    std::shared_ptr<Effort>& effort = state.efforts[block.key()];
    if (effort.use_count() > 1)
      return std::make_shared<Effort>(Effort{block.digest, called});  // Another thread's.
    if (!effort) effort = std::make_shared<Effort>(Effort{block.digest, called});
    if (effort->due) *effort->due += rank_.loop.now() - effort->rested;  // That time was the user's.
    if (effort->digest != block.digest || (effort->staged && called > effort->rested + kStagedLasts)) {
      withdraw(*effort);
      effort->digest = block.digest;
      effort->transfer.reset();
      if (std::exchange(effort->staged, std::nullopt)) {
        effort->replaces_staged = effort->starts_over = true;
        // A helper that was slow once would only use up the rest of its budget, and this attempt with it.
        if (effort->due && *effort->due - called < kBudget / 2 && effort->held_up_by.empty()) {
          effort->keep_off_helper(rank_);
          effort->leave_helper(rank_);
        }
      }
    }
    return effort;
  }

  Rank rank_;
  std::deque<RunState> runs_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Scope scope_;
};

Session::Session(Loop& loop, Network& network, SessionConfig config)
    : state_(std::make_unique<State>(loop, network, std::move(config))) {}
Session::~Session() = default;

void Session::open(Declaration declaration, Duration timeout, std::function<void(Result<RunHandle>)> done) {
  state_->start(state_->open(std::move(declaration), timeout), std::move(done));
}

void Session::send(RunHandle run, OutgoingBlock block, Instant called,
                   std::function<void(Result<SendReport>)> done) {
  state_->start(state_->send(run, std::move(block), called), std::move(done));
}

}  // namespace tp
