#include "rank/writer/watch.hpp"

namespace tp {
namespace {

using State = RunProgress::State;

constexpr Duration kFirstJoiningPause = 5ms;
constexpr Duration kLongestJoiningPause = 2s;
constexpr Duration kFirstPause = 250ms;
constexpr Duration kLongestPause = 8s;
constexpr Duration kWatchTime = 50s;  // After its last block.
constexpr Duration kOvertakingNoticeAfter = 30s;

constexpr size_t kMostRemarkBytes = 1000;
constexpr const char* kMoreRemarks = ". Later steps have disputes too";

constexpr Duration kNoticePeriodForEachRank = 1s;
constexpr Duration kLeastNoticePeriod = 1min;
constexpr Duration kLongestNoticePeriod = 10min;

}  // namespace

Watch::Watch(const Declaration& declaration, Launch launch, std::shared_ptr<Attendance> attendance,
             uint64_t lot, Instant now)
    : declaration_(declaration),
      launch_(std::move(launch)),
      attendance_(std::move(attendance)),
      lot_(lot),
      keeps_asking_(launch_.is_judge || (launch_.ranks > 1 && launch_.ranks <= kSentries)),
      due_(now),
      writers_(launch_.ranks),
      is_first_writer_(launch_.is_alone() && attendance_->lock()->end == 0) {
  join();
}

void Watch::note_number(StepIndex step, std::optional<int64_t> number) {
  if (number) attendance_->lock()->names.note(step, *number);
}

Error Watch::finished_error(StepIndex last) const {
  return {Code::kClosed,
          fmt::format("{} has been declared finished with {}", to_string(declaration_.id), name(last))};
}

void Watch::join() {
  const auto process = attendance_->lock();
  ++process->connections;
  process->is_checked = false;
}

void Watch::skip_joining() {
  if (!std::exchange(joining_, false)) return;
  just_opened_ = false;
  due_ = Instant::max();
}

void Watch::note_in_store() {
  if (!doom_ || doom_->code != Code::kClosed) return;
  if (failure_ && failure_->message == doom_->message) warning_ = failure_ = std::nullopt;
  doom_.reset();
}

Duration Watch::notice_period() const {
  return std::clamp(kNoticePeriodForEachRank * static_cast<int64_t>(writers_), kLeastNoticePeriod,
                    kLongestNoticePeriod);
}

void Watch::took(const BlockKey& block) {
  const auto [step, slot] = block;
  {
    const auto process = attendance_->lock();
    process->begin = std::min(process->begin, step);
    process->end = std::max(process->end, step + 1);
    process->is_checked = process->has_waited = false;
  }
  if (untold_remark_) notices_.push_back(*std::exchange(untold_remark_, std::nullopt));
  keeps_asking_ |= slot % ((declaration_.slot_count() + kSentries - 1) / kSentries) == 0;
  if (blockage_ && step < refused_from_) blockage_->dead_end.reset();
  if (std::exchange(phase_, Phase::kWriting) == Phase::kWriting) return;
  join();
  due_ = Instant();
}

Result<SendReport> Watch::attempted(StepIndex step, Result<SendReport> answer, Instant now) {
  if (!answer) return answer;
  if (answer->outcome == Outcome::kSaved) {
    blockage_.reset();
    last_saved_ = now;
    saved_before_ = std::max(saved_before_, step + 1);
    pause_ = kFirstPause;
    if (keeps_asking_ && !doom_ && awaited_serial_ == 0) due_ = std::min(due_, now + pause_);
    return answer;
  }
  if (!blockage_ || blockage_->is_over(now)) {
    const Duration turn(keeps_asking_ ? 0 : lot_ % static_cast<uint64_t>(notice_period().count()));
    blockage_ = Blockage{.since = now, .step = step, .next_notice = now + Blockage::kNoticeAfter + turn};
    // Any rank that may be too far ahead asks soon, so that its timeout can name the missing block.
    blockage_->next_question = keeps_asking_ || step >= refused_from_
                                   ? now + kFirstPause
                                   : blockage_->next_notice - Blockage::kQuestionPeriod;
  }
  blockage_->refused = now;
  blockage_->step = std::min(blockage_->step, step);
  blockage_->reason = answer->reason;
  if (doom_ && doom_->code == Code::kClosed) return fail(*doom_);
  if (ends_with_ && step > *ends_with_ && answer->outcome == Outcome::kBusy)
    return fail(finished_error(*ends_with_));
  return answer;
}

void Watch::caller_waits(Instant now, bool closing) {
  if (!blockage_ || blockage_->is_over(now)) return;
  Blockage& blockage = *blockage_;
  if (!blockage.has_caller(now)) {
    blockage.dead_end.reset();
    blockage.is_closing = false;
  }
  blockage.waited = now;
  if (closing && !std::exchange(blockage.is_closing, true)) blockage.next_question = now;
  if (now >= blockage.next_question && awaited_serial_ == 0) {
    const bool is_eager = keeps_asking_ || (blockage.step >= refused_from_ && blockage.cause.empty());
    blockage.wants_answer = true;
    blockage.next_question = now + (is_eager ? Blockage::kQuestionPeriod : notice_period());
    due_ = now;
  }
  if (now < blockage.next_notice) return;
  blockage.next_notice = now + notice_period();
  notices_.push_back(fmt::format("still waiting, after {:.0f} s, to save {} of {}: {}{}",
                                 to_seconds(now - blockage.since), name(blockage.step),
                                 to_string(declaration_.id), blockage.reason, blockage.cause));
}

std::optional<Error> Watch::dead_end(Instant now) const {
  return blockage_ && blockage_->has_caller(now) ? blockage_->dead_end : std::nullopt;
}

Result<> Watch::take_dead_end() {
  if (!blockage_ || !blockage_->dead_end) return {};
  blockage_->next_question = Instant();
  note_checked();
  return fail(*std::exchange(blockage_->dead_end, std::nullopt));
}

CheckRun Watch::question() {
  CheckRun request{.run = declaration_.id, .visit = {.writer = process_token(), .seat = launch_.seat}};
  Visit& visit = request.visit;
  if (launch_.has_peers) visit.launch = launch_.key;
  request.wants_votes = joining_ && !is_first_writer_;
  {
    const auto process = attendance_->lock();
    visit.serial = ++process->visits;
    visit.leaving = process->connections == 0;
  }
  const bool leaving = phase_ == Phase::kLeaving;
  if (visit.seat) visit.seat->is_done = visit.leaving && leave_.is_done;
  if (leaving && must_tell_end()) visit.last = leave_.last;
  request.is_just_opened = std::exchange(just_opened_, false);
  asks_for_caller_ = blockage_ && std::exchange(blockage_->wants_answer, false);
  request.look_in_store = asks_for_caller_ || (leaving && (keeps_asking_ || leave_.at_exit) && due_ == left_);
  awaited_serial_ = visit.serial;
  due_ = Instant::max();
  return request;
}

bool Watch::answered(const CheckRun& question, const Result<RunProgress>& answer, Instant now) {
  if (question.visit.serial != awaited_serial_ || phase_ == Phase::kLeft) return false;
  awaited_serial_ = 0;
  if (joining_) go_on_joining(answer, now);
  if (turned_away_) {
    note_checked();
    phase_ == Phase::kWriting ? leave({}, now) : hang_up();
    return false;
  }
  if (answer) {
    judge(question, *answer, now);
    if (answer->published > published_) last_headway_ = now;
    published_ = std::max(published_, answer->published);
    writers_ = std::max(writers_, answer->roll.present);
  }
  if (phase_ == Phase::kLeaving) {
    go_on_leaving(answer, now);
    if (settled()) attendance_->lock()->has_waited = true;
    if (settled() || !answer || answer->state != State::kAsleep) return false;
    due_ = Instant::max();
    return true;
  }
  if (joining_) return answer.has_value();
  const bool open = !answer || answer->state == State::kOpen;
  if (keeps_asking_ && open && !doom_ && published_ < saved_before_ && now - last_saved_ < kWatchTime) {
    due_ = std::min(due_, now + pause_);
    pause_ = std::min(2 * pause_, kLongestPause);
  }
  return false;
}

// Each program is on a quorum's roster before it reads the answer, so of two at most one finds its seat free.
void Watch::go_on_joining(const Result<RunProgress>& answer, Instant now) {
  joining_ = answer ? answer->state == State::kAsleep : !answer.error().permanent();
  if (joining_ && !answer) {
    pause_ = std::clamp(2 * pause_, kFirstJoiningPause, kLongestJoiningPause);
    due_ = now + pause_;
  }
  if (joining_ || !answer || !launch_.seat || launch_.is_alone()) return;
  const auto process = attendance_->lock();
  process->has_seat |= !answer->roll.contested.contains(launch_.seat->number);
  turned_away_ = !process->has_seat;
}

void Watch::reopened(const Result<>& outcome, Instant now) {
  just_opened_ = outcome.has_value();
  if (joining_ && outcome) due_ = now;
  if (joining_ && !outcome) go_on_joining(fail(outcome.error()), now);
  if (phase_ != Phase::kLeaving) return;
  if (outcome || (outcome.error().code == Code::kClosed && must_tell_end())) {
    due_ = now + leaving_pause(now);
  } else if (outcome.error().code == Code::kClosed) {
    note_checked();
    hang_up();
  } else {
    go_on_leaving(fail(outcome.error()), now);
  }
}

void Watch::judge(const CheckRun& question, const RunProgress& progress, Instant now) {
  const std::string run = to_string(declaration_.id);
  const bool leaving = phase_ == Phase::kLeaving;
  // What the program has done with its results since it closed is its own affair.
  if (progress.state == State::kRemoved && leaving && leave_.at_exit) return hang_up();
  note_number(progress.incomplete, progress.incomplete_number);
  note_number(progress.published, progress.problem_number);
  const bool is_news = !doom_;
  if (progress.state == State::kRemoved) {
    doom_ = {Code::kClosed, fmt::format("{} has been removed from the store while the pool still had it, so "
                                        "nothing more of it can be published. Use another run name",
                                        run)};
  } else if (progress.problem_is_permanent) {
    doom_ = {Code::kInvalid, fmt::format("{} of {} cannot be published, nor can any later step: {}",
                                         name(progress.published), run, progress.problem)};
  }
  if (progress.state == State::kOpen) refused_from_ = std::max(refused_from_, progress.refused_from);
  if (progress.state == State::kOpen) ends_with_ = progress.last;
  if (doom_ && leaving && leave_.last) return fail_leaving(*doom_);
  if (doom_ && is_news) found(*doom_);
  if (doom_ && leaving) {
    note_checked();
    return hang_up();
  }
  for (const StepRemark& remark : progress.remarks) judge_remark(remark);
  if (question.visit.last) judge_end(*question.visit.last, progress);
  if (question.visit.leaving) return judge_leaving(progress);
  if (progress.state != State::kOpen) return;
  if (blockage_ && asks_for_caller_) judge_blockage(*blockage_, progress, now);
  if (!doom_ && (!blockage_ || blockage_->step < refused_from_)) judge_overtaking(progress, now);
}

// A process hears of each only once.
void Watch::judge_remark(const StepRemark& remark) {
  if (doom_) return;
  const auto process = attendance_->lock();
  if (!launch_.is_judge && (remark.step < process->begin || remark.step >= process->end)) return;
  if (remark.step <= process->remarked) return;
  process->remarked = remark.step;
  std::string text = fmt::format("in {} of {}, {}", process->names.of(declaration_, remark.step),
                                 to_string(declaration_.id), remark.message);
  // The step is published, and the job may have handled the error.
  if (launch_.is_judge) return notices_.push_back(std::move(text));
  // To refuse a later block for it would leave a gap, which holds up the whole run.
  if (!failure_) {
    failure_ = {Code::kInvalid, text};
    untold_remark_ = std::move(text);
  } else if (!failure_->message.ends_with(kMoreRemarks)) {
    failure_->message += failure_->message.size() < kMostRemarkBytes ? ". Also, " + text : kMoreRemarks;
  }
}

void Watch::judge_blockage(Blockage& blockage, const RunProgress& progress, Instant now) {
  blockage.dead_end.reset();
  blockage.cause.clear();
  if (blockage.step < refused_from_ || progress.is_working_before(progress.incomplete)) return;
  blockage.cause = ". The cause is that " +
                   (doom_ ? doom_->message : describe_gap(declaration_, progress, name(progress.incomplete)));
  if (now - blockage.since < Blockage::kNoticeAfter) return;
  blockage.dead_end = doom_;
  if (!doom_ && launch_.is_alone() && blockage.is_closing && attendance_->lock()->connections == 1)
    blockage.dead_end = gap_error(declaration_, launch_, progress, name(progress.incomplete));
}

void Watch::judge_overtaking(const RunProgress& progress, Instant now) {
  if (!progress.overtaken) return;
  if (!overtaken_since_ || overtaken_since_->first != progress.incomplete)
    overtaken_since_ = {progress.incomplete, now};
  if (now - kOvertakingNoticeAfter < overtaken_since_->second) return;
  overtaken_since_->second = Instant::max();
  notices_.push_back(describe_gap(declaration_, progress, name(progress.incomplete)) +
                     ". Later steps are saved, but not published until it is complete");
}

Result<> Watch::take_warning() {
  if (!warning_) return {};
  return fail(*std::exchange(warning_, std::nullopt));
}

Result<> Watch::take_failure() {
  warning_.reset();
  if (failure_ && failure_->message == untold_remark_) untold_remark_.reset();
  if (!failure_) return {};
  return fail(*std::exchange(failure_, std::nullopt));
}

}  // namespace tp
