#include "writer/watch.hpp"

namespace tp {
namespace {

using State = RunProgress::State;

constexpr Slot kSentries = 16;
constexpr Duration kJoinSpreadForEachRank = 1ms;
constexpr Duration kFirstPause = 250ms;
constexpr Duration kLongestPause = 8s;
constexpr Duration kWatchTime = 50s;  // After its last block.
constexpr Duration kSkipNoticeAfter = 30s;

constexpr Duration kBlockedAfter = 5s;
constexpr Duration kBlockageForgottenAfter = 10s;
constexpr Duration kBlockedQuestionPeriod = 2s;
constexpr Duration kNoticePeriodForEachRank = 1s;
constexpr Duration kLeastNoticePeriod = 1min;
constexpr Duration kLongestNoticePeriod = 10min;

constexpr Duration kLeastLeavingPause = 5ms;
constexpr Duration kLongestLeavingPause = 500ms;
constexpr Duration kLeavingPatience = 10s;  // Without a step being published.
constexpr Duration kLongestLeaving = 60s;

}  // namespace

Watch::Watch(const Declaration& declaration, Launch launch, std::shared_ptr<Trail> trail, uint64_t lot,
             Instant now)
    : declaration_(declaration),
      launch_(std::move(launch)),
      trail_(std::move(trail)),
      lot_(lot),
      sentry_(launch_.ranks > 1 && launch_.ranks <= kSentries),
      due_(now + share_of(kJoinSpreadForEachRank * launch_.ranks)) {
  trail_->join();
}

Duration Watch::share_of(Duration time) const {
  return Duration(lot_ % static_cast<uint64_t>(time.count() + 1));
}

Duration Watch::notice_period() const {
  const auto writers = static_cast<int64_t>(declaration_.slot_count() / std::max<size_t>(trail_->slots(), 1));
  return std::clamp(kNoticePeriodForEachRank * writers, kLeastNoticePeriod, kLongestNoticePeriod);
}

void Watch::took(const BlockKey& block) {
  const auto [step, slot] = block;
  trail_->note(step, slot, declaration_.field_at(slot).every);
  sentry_ |= slot % ((declaration_.slot_count() + kSentries - 1) / kSentries) == 0;
  if (std::exchange(phase_, Phase::kWriting) == Phase::kWriting) return;
  trail_->join();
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
  if (doom_ && (doom_->code == Code::kClosed || now - blockage_->since >= kBlockedAfter)) return fail(*doom_);
  return answer;
}

void Watch::caller_waits(Instant now) {
  if (!blockage_ || doom_ || now - blockage_->refused > kBlockageForgottenAfter) return;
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

void Watch::leave(const Leave& how, Instant now) {
  if (phase_ != Phase::kWriting && (!how.last || leave_.last)) return;
  hang_up();
  phase_ = Phase::kLeaving;
  leave_ = how;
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
  std::optional<Seat> seat;
  if (!leaving || leave_.speaks_for_process) {
    seat = Seat{.launch = launch_.id,
                .rank = launch_.rank,
                .ranks = launch_.ranks,
                .end = leave_.last ? *leave_.last + 1 : 0,
                .awaited = blockage_ ? blockage_->awaited : std::nullopt};
  }
  CheckRun request{.run = declaration_.id, .visit = trail_->next_visit(seat)};
  if (leaving) {
    request.visit.slip = trail_->slip();
    request.visit.last = leave_.last;
  }
  asks_for_caller_ = blockage_ && std::exchange(blockage_->has_caller, false);
  request.look_in_store = asks_for_caller_ || (leaving && sentry_ && due_ == left_);
  awaited_serial_ = request.visit.serial;
  due_ = Instant::max();
  return request;
}

bool Watch::answered(const CheckRun& question, const Result<RunProgress>& answer, Instant now) {
  if (question.visit.serial != awaited_serial_ || phase_ == Phase::kLeft) return false;
  awaited_serial_ = 0;
  if (answer) {
    judge(question, *answer, now);
    if (answer->published > published_) last_headway_ = now;
    published_ = std::max(published_, answer->published);
  }
  if (phase_ == Phase::kLeaving) {
    go_on_leaving(answer, now);
    if (settled() || !answer || answer->state != State::kAsleep) return false;
    due_ = Instant::max();
    return true;
  }
  const bool open = !answer || answer->state == State::kOpen;
  if (sentry_ && open && !doom_ && published_ < saved_before_ && now - last_saved_ < kWatchTime) {
    due_ = std::min(due_, now + pause_);
    pause_ = std::min(2 * pause_, kLongestPause);
  }
  return false;
}

void Watch::reopened(const Result<>& outcome, Instant now) {
  if (phase_ != Phase::kLeaving) return;
  if (outcome) {
    due_ = now + leaving_pause(now);
  } else if (outcome.error().code == Code::kClosed) {
    hang_up();
  } else {
    go_on_leaving(fail(outcome.error()), now);
  }
}

Duration Watch::leaving_pause(Instant now) const {
  return std::clamp<Duration>((now - left_) / 2, kLeastLeavingPause, kLongestLeavingPause);
}

void Watch::go_on_leaving(const Result<RunProgress>& answer, Instant now) {
  const bool unfinished = !answer || answer->state == State::kAsleep || answer->is_working_before(end()) ||
                          (leave_.last && answer->is_complete_through(*leave_.last));
  if (doom_ || !unfinished) return hang_up();
  // One rank that learns of a fault is enough to fail a job, and many others are still to leave.
  if (answer && !sentry_ && answer->roll.present >= kSentries) return hang_up();
  if ((answer || leave_.last) && now - last_headway_ < kLeavingPatience && now - left_ < kLongestLeaving) {
    due_ = now + leaving_pause(now);
    return;
  }
  hang_up();
  if (!answer && leave_.last) {
    return found({answer.error().code, fmt::format("cannot tell the pool that {} is finished: {}",
                                                   to_string(declaration_.id), answer.error().message)});
  }
  if (!sentry_ || published_ >= end()) return;
  const std::string cause = answer ? answer->problem : answer.error().message;
  notices_.push_back(fmt::format("{} is not known to be published from step {} on{}{}. See `tidepool status`",
                                 to_string(declaration_.id), declaration_.step_number(published_),
                                 cause.empty() ? "" : ": ", cause));
}

void Watch::judge(const CheckRun& question, const RunProgress& progress, Instant now) {
  if (doom_) return;
  const std::string run = to_string(declaration_.id);
  if (progress.state == State::kRemoved) {
    doom_ = {Code::kClosed, fmt::format("{} has been removed from the store while the pool still had it, so "
                                        "nothing more of it can be published. Use another run name",
                                        run)};
  } else if (progress.problem_is_permanent) {
    doom_ = {Code::kInvalid,
             fmt::format("step {} of {} cannot be published, nor can any later step: {}",
                         declaration_.step_number(progress.published), run, progress.problem)};
  } else if (progress.state == State::kOpen) {
    judge_gap(question, progress, now);
  }
  if (doom_) return found(*doom_);
  const StepRemark& remark = progress.remark;
  if (remark.message.empty() || trail_->blocks_in(remark.step) == 0 || std::exchange(remarked_, true)) return;
  found({Code::kInvalid,
         fmt::format("in step {} of {}, {}", declaration_.step_number(remark.step), run, remark.message)});
}

void Watch::judge_gap(const CheckRun& question, const RunProgress& progress, Instant now) {
  const Gap gap{declaration_, launch_, *trail_, progress};
  if (question.visit.leaving) {
    if (gap.is_final_after_leaving(question.visit.seat.has_value())) {
      doom_ = gap.error();
    } else if (sentry_ && gap.is_suspect_after_leaving() && !progress.is_working_before(end())) {
      notices_.push_back(gap.describe() +
                         ". No later step is published until another process sends the rest");
    }
  } else if (blockage_ && asks_for_caller_ && blockage_->step >= progress.refused_from) {
    if (progress.is_working_before(progress.incomplete)) return;
    blockage_->gap = ". The cause is that " + gap.describe();
    if (now - blockage_->since < kBlockedAfter) return;
    if (gap.is_deadlock()) doom_ = gap.error();
    if (gap.was_skipped() && std::exchange(blockage_->awaited, progress.incomplete) != progress.incomplete)
      blockage_->next_question = now;
  } else if (progress.overtaken && gap.was_skipped()) {
    if (!skipped_since_ || skipped_since_->first != progress.incomplete)
      skipped_since_ = {progress.incomplete, now};
    if (now - kSkipNoticeAfter < skipped_since_->second) return;
    skipped_since_->second = Instant::max();
    notices_.push_back(gap.describe() + ". Later steps are saved, but not published until it is complete");
  }
}

void Watch::found(Error error) { warning_ = failure_ = std::move(error); }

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
