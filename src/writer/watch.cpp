#include "writer/watch.hpp"

namespace tp {
namespace {

using State = RunProgress::State;

constexpr Slot kSentries = 16;
constexpr Duration kFirstJoiningPause = 5ms;
constexpr Duration kLongestJoiningPause = 2s;
constexpr Duration kFirstPause = 250ms;
constexpr Duration kLongestPause = 8s;
constexpr Duration kWatchTime = 50s;  // After its last block.
constexpr Duration kSkipNoticeAfter = 30s;

constexpr Duration kBlockedAfter = 5s;
constexpr Duration kBlockageForgottenAfter = 10s;
constexpr Duration kBlockedQuestionPeriod = 2s;
constexpr Duration kCallerGoneAfter = 1500ms;  // One that waits says so three times as often.
constexpr Duration kNoticePeriodForEachRank = 1s;
constexpr Duration kLeastNoticePeriod = 1min;
constexpr Duration kLongestNoticePeriod = 10min;

constexpr Duration kLeastLeavingPause = 5ms;
constexpr Duration kLongestLeavingPause = 500ms;
constexpr Duration kLeavingPatience = 10s;  // Without a step being published.
constexpr Duration kLongestLeaving = 60s;

}  // namespace

Error finished_error(const Declaration& declaration, StepIndex last) {
  return {Code::kClosed, fmt::format("{} has been declared finished with step {}", to_string(declaration.id),
                                     declaration.step_number(last))};
}

Watch::Watch(const Declaration& declaration, Launch launch, std::shared_ptr<Trail> trail, uint64_t lot,
             Instant now)
    : declaration_(declaration),
      launch_(std::move(launch)),
      trail_(std::move(trail)),
      lot_(lot),
      sentry_(launch_.ranks > 1 && launch_.ranks <= kSentries),
      due_(now) {
  trail_->join(now);
}

Result<> Watch::check_turn(StepIndex step) {
  if (step >= first_own_step_) return {};
  first_own_step_ = kMaxSteps;
  return fail(
      Code::kInvalid,
      "another program has opened {} as rank {} of this launch, and this one does not go on after its "
      "steps, so it may be another simulation. Name the run: pass `run`, or set {}, to one name for "
      "each simulation",
      to_string(declaration_.id), launch_.rank, kRunVariable);
}

Duration Watch::share_of(Duration time) const {
  return Duration(lot_ % static_cast<uint64_t>(time.count() + 1));
}

Duration Watch::notice_period() const {
  const auto writers = static_cast<int64_t>(declaration_.slot_count() / std::max<size_t>(trail_->slots(), 1));
  return std::clamp(kNoticePeriodForEachRank * writers, kLeastNoticePeriod, kLongestNoticePeriod);
}

void Watch::took(const BlockKey& block, Instant now) {
  const auto [step, slot] = block;
  trail_->note(step, slot, declaration_.field_at(slot).every);
  sentry_ |= slot % ((declaration_.slot_count() + kSentries - 1) / kSentries) == 0;
  if (blockage_ && step < refused_from_) blockage_->dead_end.reset();
  if (std::exchange(phase_, Phase::kWriting) == Phase::kWriting) return;
  trail_->join(now);
  unheard_leaving_.reset();
  due_ = Instant();
}

Result<SendReport> Watch::attempted(StepIndex step, Result<SendReport> answer, Instant now) {
  if (!answer) return answer;
  if (answer->outcome == Outcome::kSaved) {
    blockage_.reset();
    last_saved_ = now;
    saved_before_ = std::max(saved_before_, step + 1);
    pause_ = kFirstPause;
    if (sentry_ && !doom_ && awaited_serial_ == 0) due_ = std::min(due_, now + pause_);
    return answer;
  }
  if (!blockage_ || now - blockage_->refused > kBlockageForgottenAfter) {
    const Instant notice = now + kBlockedAfter + (sentry_ ? 0s : share_of(notice_period()));
    blockage_ = Blockage{.since = now, .step = step, .next_notice = notice};
    blockage_->next_question = sentry_ ? now + kFirstPause : notice - kBlockedQuestionPeriod;
  }
  blockage_->refused = now;
  blockage_->step = std::min(blockage_->step, step);
  blockage_->reason = answer->reason;
  if (doom_ && doom_->code == Code::kClosed) return fail(*doom_);
  if (ends_with_ && step > *ends_with_ && answer->outcome == Outcome::kBusy)
    return fail(finished_error(declaration_, *ends_with_));
  return answer;
}

void Watch::caller_waits(Instant now, bool closing) {
  if (!blockage_ || now - blockage_->refused > kBlockageForgottenAfter) return;
  trail_->note_waiting(now);
  if (now - std::exchange(blockage_->waited, now) > kCallerGoneAfter) {
    blockage_->dead_end.reset();
    blockage_->closing = false;
  }
  if (closing && !std::exchange(blockage_->closing, true)) blockage_->next_question = now;
  if (now >= blockage_->next_question && awaited_serial_ == 0) {
    blockage_->has_caller = true;
    blockage_->next_question = now + (sentry_ ? kBlockedQuestionPeriod : notice_period());
    due_ = now;
  }
  if (now < blockage_->next_notice) return;
  blockage_->next_notice = now + notice_period();
  notices_.push_back(fmt::format("still waiting, after {:.0f} s, to save step {} of {}: {}{}",
                                 to_seconds(now - blockage_->since),
                                 declaration_.step_number(blockage_->step), to_string(declaration_.id),
                                 blockage_->reason, blockage_->gap));
}

std::optional<Error> Watch::dead_end(Instant now) const {
  return blockage_ && now - blockage_->waited <= kCallerGoneAfter ? blockage_->dead_end : std::nullopt;
}

Result<> Watch::take_dead_end() {
  if (!blockage_ || !blockage_->dead_end) return {};
  blockage_->next_question = Instant();
  trail_->note_checked();
  return fail(*std::exchange(blockage_->dead_end, std::nullopt));
}

void Watch::leave(const Leave& how, Instant now) {
  const bool is_news = how.last > leave_.last;
  const bool is_retry = how.last && phase_ == Phase::kLeft && leaving_failed_;
  if (phase_ != Phase::kWriting && !is_news && !is_retry) return;
  hang_up();
  phase_ = Phase::kLeaving;
  leave_ = {how.parting, std::max(how.last, leave_.last)};
  if (is_news) end_is_told_ = how.parting == Parting::kAtExit;
  if (how.parting == Parting::kAtExit) trail_->note_checked();
  joining_ = just_opened_ = false;
  leaving_failed_ = false;
  blockage_.reset();
  awaited_serial_ = 0;
  due_ = left_ = last_headway_ = now;
}

void Watch::hang_up() {
  if (std::exchange(phase_, Phase::kLeft) == Phase::kWriting) trail_->leave();
  due_ = Instant::max();
}

CheckRun Watch::question() {
  const bool leaving = phase_ == Phase::kLeaving;
  const bool at_exit = leaving && leave_.parting == Parting::kAtExit;
  std::optional<Seat> seat;
  if (!leaving || leave_.parting != Parting::kOfThread) {
    seat = Seat{.launch = launch_.id,
                .rank = launch_.rank,
                .ranks = launch_.ranks,
                .end = leave_.last ? *leave_.last + 1 : 0,
                .awaited = blockage_ ? blockage_->awaited : std::nullopt,
                .exiting = at_exit,
                .program = launch_.program,
                .is_worker = launch_.is_worker};
  }
  CheckRun request{.run = declaration_.id, .visit = trail_->next_visit(seat)};
  if (leaving) request.visit.slip = trail_->slip();
  if (request.visit.leaving && seat && launch_.program != 0) unheard_leaving_ = request.visit;
  if (leaving && must_tell_end()) request.visit.last = leave_.last;
  request.is_just_opened = std::exchange(just_opened_, false);
  asks_for_caller_ = blockage_ && std::exchange(blockage_->has_caller, false);
  request.look_in_store = asks_for_caller_ || (leaving && (sentry_ || at_exit) && due_ == left_);
  awaited_serial_ = request.visit.serial;
  due_ = Instant::max();
  return request;
}

bool Watch::answered(const CheckRun& question, const Result<RunProgress>& answer, Instant now) {
  if (question.visit.serial != awaited_serial_ || phase_ == Phase::kLeft) return false;
  awaited_serial_ = 0;
  if (joining_) go_on_joining(answer, now);
  if (answer && answer->state != State::kAsleep) unheard_leaving_.reset();
  if (answer) {
    judge(question, *answer, now);
    if (answer->published > published_) last_headway_ = now;
    published_ = std::max(published_, answer->published);
  }
  if (phase_ == Phase::kLeaving) {
    go_on_leaving(answer, now);
    if (settled()) trail_->note_waited();
    if (settled() || !answer || answer->state != State::kAsleep) return false;
    due_ = Instant::max();
    return true;
  }
  if (joining_) return answer.has_value();
  const bool open = !answer || answer->state == State::kOpen;
  if (sentry_ && open && !doom_ && published_ < saved_before_ && now - last_saved_ < kWatchTime) {
    due_ = std::min(due_, now + pause_);
    pause_ = std::min(2 * pause_, kLongestPause);
  }
  return false;
}

void Watch::go_on_joining(const Result<RunProgress>& answer, Instant now) {
  joining_ = answer ? answer->state == State::kAsleep : !answer.error().permanent();
  if (joining_ && !answer) {
    pause_ = std::clamp(2 * pause_, kFirstJoiningPause, kLongestJoiningPause);
    due_ = now + pause_;
  }
  if (!answer) return;
  for (const Forerunners& others : answer->roll.forerunners) {
    if (others.writer == process_token()) first_own_step_ = others.end;
  }
}

void Watch::reopened(const Result<>& outcome, Instant now) {
  just_opened_ = outcome.has_value();
  if (joining_ && outcome) due_ = now;
  if (joining_ && !outcome) go_on_joining(fail(outcome.error()), now);
  if (phase_ != Phase::kLeaving) return;
  if (outcome || (outcome.error().code == Code::kClosed && must_tell_end())) {
    due_ = now + leaving_pause(now);
  } else if (outcome.error().code == Code::kClosed) {
    trail_->note_checked();
    hang_up();
  } else {
    go_on_leaving(fail(outcome.error()), now);
  }
}

Duration Watch::leaving_pause(Instant now) const {
  return std::clamp<Duration>((now - left_) / 2, kLeastLeavingPause, kLongestLeavingPause);
}

void Watch::go_on_leaving(const Result<RunProgress>& answer, Instant now) {
  if (settled()) return;
  if (!answer && leave_.parting == Parting::kAtExit && trail_->has_waited()) return hang_up();
  const bool unfinished = !answer || answer->state == State::kAsleep || answer->is_working_before(end()) ||
                          (leave_.last && answer->is_complete_through(*leave_.last));
  if (!unfinished) return hang_up();
  // One rank that learns of a fault is enough to fail a job, and many others are still to leave.
  if (answer && !sentry_ && answer->roll.present >= kSentries) return hang_up();
  if ((answer || must_tell_end()) && now - last_headway_ < kLeavingPatience &&
      now - left_ < kLongestLeaving) {
    due_ = now + leaving_pause(now);
    return;
  }
  if (must_tell_end()) {
    return fail_leaving(
        {!answer && answer.error().permanent() ? answer.error().code : Code::kUnavailable,
         fmt::format("cannot tell the pool that {} is finished: {}", to_string(declaration_.id),
                     answer ? "its ledger has no members" : answer.error().message)});
  }
  hang_up();
  if (!sentry_ || published_ >= end()) return;
  const std::string cause = answer ? answer->problem : answer.error().message;
  notices_.push_back(fmt::format("{} is not known to be published from step {} on{}{}. See `tidepool status`",
                                 to_string(declaration_.id), declaration_.step_number(published_),
                                 cause.empty() ? "" : ": ", cause));
}

void Watch::judge(const CheckRun& question, const RunProgress& progress, Instant now) {
  const std::string run = to_string(declaration_.id);
  const bool leaving = phase_ == Phase::kLeaving;
  // What the program has done with its results since it closed is its own affair.
  if (progress.state == State::kRemoved && leaving && leave_.parting == Parting::kAtExit) return hang_up();
  const bool is_news = !doom_;
  if (progress.state == State::kRemoved) {
    doom_ = {Code::kClosed, fmt::format("{} has been removed from the store while the pool still had it, so "
                                        "nothing more of it can be published. Use another run name",
                                        run)};
  } else if (progress.problem_is_permanent) {
    doom_ = {Code::kInvalid,
             fmt::format("step {} of {} cannot be published, nor can any later step: {}",
                         declaration_.step_number(progress.published), run, progress.problem)};
  }
  if (progress.state == State::kOpen) refused_from_ = std::max(refused_from_, progress.refused_from);
  if (progress.state == State::kOpen) ends_with_ = progress.last;
  if (doom_ && leaving && leave_.last) return fail_leaving(*doom_);
  if (doom_ && is_news) found(*doom_);
  if (doom_ && leaving) {
    trail_->note_checked();
    return hang_up();
  }

  const StepRemark& remark = progress.remark;
  if (!doom_ && !remarked_ && !remark.message.empty() && trail_->blocks_in(remark.step) > 0 &&
      trail_->is_first_remark(remark.step)) {
    remarked_ = true;
    found({Code::kInvalid,
           fmt::format("in step {} of {}, {}", declaration_.step_number(remark.step), run, remark.message)});
  }
  if (question.visit.last) judge_end(*question.visit.last, progress);
  if (question.visit.leaving) return judge_leaving(question.visit, progress, now);
  if (progress.state != State::kOpen) return;
  if (blockage_ && asks_for_caller_) judge_blockage(*blockage_, progress, now);
  if (!doom_ && (!blockage_ || blockage_->step < refused_from_)) judge_skip(progress, now);
}

void Watch::judge_end(StepIndex last, const RunProgress& progress) {
  const std::string run = to_string(declaration_.id);
  if (progress.state == State::kClosed)
    return fail_leaving({Code::kClosed, fmt::format("{} was closed before it was finished", run)});
  if (progress.last > last) {
    return fail_leaving(
        {Code::kConflict, fmt::format("another writer has said that {} ends with step {}", run,
                                      declaration_.step_number(progress.last.value_or(0)))});
  }
  if (progress.last && next_due(declaration_, *progress.last + 1) <= last)
    return fail_leaving(finished_error(declaration_, *progress.last));
  if (!progress.last && progress.end > last + 1) {
    return fail_leaving({Code::kConflict, fmt::format("{} cannot end with step {}, since another writer has "
                                                      "given it step {}",
                                                      run, declaration_.step_number(last),
                                                      declaration_.step_number(progress.end - 1))});
  }
  if (progress.state == State::kFinished && next_due(declaration_, progress.end) <= last)
    return fail_leaving(finished_error(declaration_, std::max<StepIndex>(progress.end, 1) - 1));
  end_is_told_ = progress.state == State::kFinished || progress.last.has_value();
}

// A process that may yet come back says no more than it is sure of. It asks again as it exits, unless it
// knows that it could learn nothing from that. A rank of a launch always does, for its fellows' sake.
void Watch::judge_leaving(const Visit& visit, const RunProgress& progress, Instant now) {
  if (settled() || progress.state == State::kAsleep) return;
  if (progress.state != State::kOpen) return trail_->note_checked();
  const Gap gap{declaration_, launch_, *trail_, progress};
  if (gap.is_final_after_leaving(visit.seat.has_value())) return fail_leaving(gap.error());
  const bool is_exiting = visit.seat && visit.seat->exiting;
  const bool is_for_good = is_exiting || (visit.seat && !visit.seat->returned);
  const bool is_open = gap.is_open(std::max(end(), leave_.last ? *leave_.last + 1 : 0));
  if (is_exiting || (launch_.ranks == 1 && (is_for_good || !is_open))) trail_->note_checked();
  // It has waited for its steps to be published when it closed.
  const bool has_waited = is_exiting && trail_->has_waited();
  const bool asks_again = !has_waited && (progress.is_working_before(end()) ||
                                          (leave_.last && progress.is_complete_through(*leave_.last)));
  const bool is_suspect = gap.is_suspect_after_leaving(is_exiting, now - trail_->first_joined());
  if (is_for_good && is_open && !asks_again && is_suspect && trail_->is_first_notice(progress.incomplete))
    notices_.push_back(gap.describe() + ". No later step is published until another process sends the rest");
  if (has_waited) hang_up();
}

void Watch::judge_blockage(Blockage& blockage, const RunProgress& progress, Instant now) {
  blockage.dead_end.reset();
  if (blockage.step < refused_from_ || progress.is_working_before(progress.incomplete)) return;
  const Gap gap{declaration_, launch_, *trail_, progress};
  blockage.gap = ". The cause is that " + (doom_ ? doom_->message : gap.describe());
  if (now - blockage.since < kBlockedAfter) return;
  blockage.dead_end = doom_;
  const bool has_no_more = (blockage.closing && trail_->connections() == 1) || trail_->is_process_stuck(now);
  if (doom_ || !(has_no_more || trail_->all_threads_wait(now))) return blockage.awaited.reset();
  if (gap.is_deadlock(has_no_more)) blockage.dead_end = gap.error();
  if (!gap.was_skipped() && !(has_no_more && launch_.owns_run)) return blockage.awaited.reset();
  if (std::exchange(blockage.awaited, progress.incomplete) != progress.incomplete)
    blockage.next_question = now;
}

void Watch::judge_skip(const RunProgress& progress, Instant now) {
  const Gap gap{declaration_, launch_, *trail_, progress};
  if (!progress.overtaken || !gap.was_skipped()) return;
  if (!skipped_since_ || skipped_since_->first != progress.incomplete)
    skipped_since_ = {progress.incomplete, now};
  if (now - kSkipNoticeAfter < skipped_since_->second) return;
  skipped_since_->second = Instant::max();
  notices_.push_back(gap.describe() + ". Later steps are saved, but not published until it is complete");
}

void Watch::found(Error error) { warning_ = failure_ = std::move(error); }

void Watch::fail_leaving(Error error) {
  leaving_failed_ = true;
  trail_->note_checked();
  found(std::move(error));
  hang_up();
}

Result<> Watch::take_warning() {
  if (!warning_) return {};
  return fail(*std::exchange(warning_, std::nullopt));
}

Result<> Watch::take_failure() {
  warning_.reset();
  if (!failure_) return {};
  return fail(*std::exchange(failure_, std::nullopt));
}

}  // namespace tp
