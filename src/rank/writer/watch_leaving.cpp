// The Watch of a connection that closes or finishes its run.
#include "rank/writer/watch.hpp"

namespace tp {
namespace {

using State = RunProgress::State;

constexpr Duration kLeastLeavingPause = 5ms;
constexpr Duration kLongestLeavingPause = 500ms;
constexpr Duration kLeavingPatience = 10s;  // Without a step being published.
constexpr Duration kLongestLeaving = 60s;
constexpr Duration kFinishingNoticePeriod = 1min;

bool is_being_closed(const RunProgress& progress) {
  return progress.is_closing && progress.state != State::kOpen;
}

}  // namespace

void Watch::leave(const Leave& how, Instant now) {
  is_finishing_ = how.last && !how.at_exit;
  const bool is_news = how.last > leave_.last;
  const bool is_retry = how.last && phase_ == Phase::kLeft && leaving_failed_;
  if (phase_ != Phase::kWriting && !is_news && !is_retry) return;
  hang_up();
  phase_ = Phase::kLeaving;
  leave_ = {how.is_done, how.at_exit, std::max(how.last, leave_.last)};
  if (is_news) end_is_told_ = how.at_exit;
  if (how.at_exit) note_checked();
  joining_ = just_opened_ = false;
  leaving_failed_ = false;
  blockage_.reset();
  awaited_serial_ = 0;
  is_complete_ = false;
  due_ = left_ = last_headway_ = now;
  next_notice_ = now + kLeavingPatience;
}

void Watch::hang_up() {
  if (std::exchange(phase_, Phase::kLeft) == Phase::kWriting) --attendance_->lock()->connections;
  due_ = Instant::max();
}

Duration Watch::leaving_pause(Instant now) const {
  return std::clamp<Duration>((now - left_) / 2, kLeastLeavingPause, kLongestLeavingPause);
}

bool Watch::is_worth_awaiting(const RunProgress& progress) const {
  if (is_being_closed(progress)) return true;
  return progress.is_working_before(end()) || (leave_.last && progress.is_complete_through(*leave_.last));
}

void Watch::await_close(const Result<RunProgress>& answer, Instant now) {
  due_ = now + leaving_pause(now);
  if (now < next_notice_) return;
  next_notice_ = now + kFinishingNoticePeriod;
  const std::string cause = answer ? answer->problem : answer.error().message;
  notices_.push_back(
      fmt::format("all steps of {} are saved. Still waiting, after {:.0f} s, for the pool to publish "
                  "them and close the run{}{}",
                  to_string(declaration_.id), to_seconds(now - left_), cause.empty() ? "" : ": ", cause));
}

void Watch::go_on_leaving(const Result<RunProgress>& answer, Instant now) {
  if (settled()) return;
  if (!answer && leave_.at_exit && attendance_->lock()->has_waited) return hang_up();
  const bool is_heard = answer && answer->state != State::kAsleep;
  if (is_heard && !is_worth_awaiting(*answer)) return hang_up();
  // One rank that learns of a fault is enough to fail a job, and many others are still to leave.
  if (answer && !keeps_asking_ && answer->roll.present >= kSentries && !must_tell_end()) return hang_up();
  if (is_heard && leave_.last)
    is_complete_ =
        is_being_closed(*answer) || (answer->is_complete_through(*leave_.last) && !answer->problem_rests);
  if (is_finishing_ && is_complete_ && !must_tell_end() && (answer || !answer.error().permanent()))
    return await_close(answer, now);
  const bool must_be_heard = must_tell_end() || (launch_.is_judge && !is_heard);
  const bool is_closing = answer && is_being_closed(*answer);  // That shows no headway until it is done.
  if ((answer || must_be_heard) && (is_closing || now - last_headway_ < kLeavingPatience) &&
      now - left_ < kLongestLeaving) {
    due_ = now + leaving_pause(now);
    return;
  }
  const std::string run = to_string(declaration_.id);
  if (must_be_heard) {
    return fail_leaving({!answer && answer.error().permanent() ? answer.error().code : Code::kUnavailable,
                         fmt::format("cannot {} that {} is {}: {}", leave_.last ? "tell the pool" : "check",
                                     run, leave_.last ? "finished" : "published",
                                     answer ? "its ledger has no members" : answer.error().message)});
  }
  hang_up();
  if (is_closing)
    notices_.push_back(fmt::format("{} is finished, but not yet closed, so do not move its folder", run));
  if (!keeps_asking_ || published_ >= end()) return;
  const std::string cause = answer ? answer->problem : answer.error().message;
  notices_.push_back(fmt::format("{} is not known to be published from {} on{}{}. See `tidepool status`", run,
                                 name(published_), cause.empty() ? "" : ": ", cause));
}

std::optional<Error> Watch::objection_to_end(StepIndex last, const RunProgress& progress) const {
  const std::string run = to_string(declaration_.id);
  if (progress.state == State::kClosed)
    return Error{Code::kClosed, fmt::format("{} was closed before it was finished", run)};
  if (progress.last > last) {
    return Error{Code::kConflict, fmt::format("another writer has said that {} ends with {}", run,
                                              name(progress.last.value_or(0)))};
  }
  if (progress.last && next_due(declaration_, *progress.last + 1) <= last)
    return finished_error(*progress.last);
  if (!progress.last && progress.end > last + 1) {
    return Error{Code::kConflict, fmt::format("{} cannot end with {}, since another writer has "
                                              "given it {}",
                                              run, name(last), name(progress.end - 1))};
  }
  if (progress.state == State::kFinished && next_due(declaration_, progress.end) <= last)
    return finished_error(std::max<StepIndex>(progress.end, 1) - 1);
  return std::nullopt;
}

void Watch::judge_end(StepIndex last, const RunProgress& progress) {
  if (std::optional<Error> objection = objection_to_end(last, progress)) {
    leave_.last.reset();
    return fail_leaving(std::move(*objection));
  }
  end_is_told_ = progress.state == State::kFinished || progress.last.has_value();
}

// The process asks again as it exits, if it has yet to give up its seat, or to name a gap.
void Watch::judge_leaving(const RunProgress& progress) {
  if (settled() || progress.state == State::kAsleep) return;
  if (progress.state != State::kOpen) return note_checked();
  const bool has_gap = progress.has_gap();
  if (has_gap && launch_.may_have_other_jobs && progress.roll.present > 0) {
    notices_.push_back(describe_gap(declaration_, progress, name(progress.incomplete)) +
                       ". A writer that has not closed the run may yet send the rest");
    note_checked();
    return hang_up();
  }
  const bool judges_its_launch = launch_.seat && !launch_.has_judge;
  if (has_gap && (launch_.is_judge || (judges_its_launch && leave_.is_done && progress.roll.is_over)))
    return fail_leaving(gap_error(declaration_, launch_, progress, name(progress.incomplete)));

  const bool keeps_seat =
      judges_its_launch && !launch_.is_worker && !leave_.is_done && (launch_.ranks > 1 || has_gap);
  // Of the many ranks that exit after all have closed, only the last few speak.
  const bool is_among_last = progress.roll.held < kSentries;
  const bool is_unattended = has_gap && progress.roll.present == 0 && !launch_.has_judge;
  const bool is_last_word = leave_.at_exit || (leave_.is_done && launch_.ranks == 1);
  if (!keeps_seat && (is_last_word || !is_unattended)) note_checked();
  const bool has_waited = leave_.at_exit && attendance_->lock()->has_waited;
  if (is_unattended && is_last_word && is_among_last && (has_waited || !is_worth_awaiting(progress)) &&
      std::exchange(attendance_->lock()->noticed, progress.incomplete) != progress.incomplete) {
    notices_.push_back(describe_gap(declaration_, progress, name(progress.incomplete)) +
                       ". No later step is published until another process sends the rest");
  }
  if (has_waited) hang_up();
}

void Watch::fail_leaving(Error error) {
  leaving_failed_ = true;
  note_checked();
  found(std::move(error));
  hang_up();
}

}  // namespace tp
