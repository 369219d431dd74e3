// One connection's watch on whether a run gets published: when to ask the pool, and what to tell the user.
// Any writer may send any block at any time, so a gap is an error only once no writer is left. No I/O.
#pragma once

#include "rank/client/session.hpp"
#include "rank/writer/attendance.hpp"
#include "rank/writer/blockage.hpp"
#include "rank/writer/gaps.hpp"

namespace tp {

class Watch {
 public:
  struct Leave {
    bool is_done = false;           // The process's program will send no more.
    bool at_exit = false;           // It has left before, and only asks again.
    std::optional<StepIndex> last;  // The run ends with this step.
  };

  // `lot` is random, and spreads the calls and notices of a job's ranks.
  Watch(const Declaration& declaration, Launch launch, std::shared_ptr<Attendance> attendance, uint64_t lot,
        Instant now);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() { hang_up(); }

  // True until the run's roster has heard of this process.
  [[nodiscard]] bool is_joining() const { return joining_; }
  // No other process writes to the run, and this one had sent nothing before this connection.
  [[nodiscard]] bool is_first_writer() const { return is_first_writer_; }
  // For a run that is finished, and so has no roster.
  void skip_joining();
  // The run has been opened again, so it is in the store, whatever was heard before.
  void note_in_store();
  // Another program has asked for this one's seat. It must not send.
  [[nodiscard]] bool is_turned_away() const { return turned_away_; }
  // The user has handed over a block.
  void took(const BlockKey& block);
  // The answer to an attempt, or the error that ends the block's attempts if it can never be saved.
  Result<SendReport> attempted(StepIndex step, Result<SendReport> answer, Instant now);
  // The calling thread is waiting for blocks to be saved, or has just been refused. `closing`: after that it
  // will hang up.
  void caller_waits(Instant now, bool closing = false);
  // True if the last attempt was not saved, so that the next is most likely its retry.
  [[nodiscard]] bool is_blocked(Instant now) const { return blockage_ && !blockage_->is_over(now); }
  // A sentence to add, on the block or the fault for which the pool refuses this connection's. Or nothing.
  [[nodiscard]] std::string cause() const { return blockage_ ? blockage_->cause : ""; }
  // Why the callers that are waiting now do so in vain. Their blocks are still tried.
  [[nodiscard]] std::optional<Error> dead_end(Instant now) const;
  // The latest such finding, for one caller. The next needs the pool's word again.
  Result<> take_dead_end();
  // The pool takes the steps before this one, however many are open.
  [[nodiscard]] StepIndex refused_from() const { return refused_from_; }
  // Requires that no block is being tried. It lasts until settled(), and a new block undoes it.
  void leave(const Leave& how, Instant now);
  [[nodiscard]] bool settled() const { return phase_ != Phase::kLeaving; }
  void hang_up();

  [[nodiscard]] Instant next_question() const { return due_; }
  // Call it once that time has come.
  CheckRun question();
  // True if the run must be opened again, which is followed by reopened().
  [[nodiscard]] bool answered(const CheckRun& question, const Result<RunProgress>& answer, Instant now);
  void reopened(const Result<>& outcome, Instant now);

  // What is wrong with the run is an error of one take_warning(), and of one take_failure() as well.
  // What a published step had to leave out is one of the latter only.
  Result<> take_warning();
  Result<> take_failure();
  // Lines for standard error.
  std::vector<std::string> take_notices() { return std::exchange(notices_, {}); }
  [[nodiscard]] std::optional<StepIndex> last_step() const { return leave_.last; }
  [[nodiscard]] bool must_tell_end() const { return leave_.last && !end_is_told_; }
  void note_number(StepIndex step, std::optional<int64_t> number);
  [[nodiscard]] std::string name(StepIndex step) const {
    return attendance_->lock()->names.of(declaration_, step);
  }
  [[nodiscard]] Error finished_error(StepIndex last) const;
  // Past the steps that the process answers for.
  [[nodiscard]] StepIndex end() const { return launch_.is_judge ? kMaxSteps : attendance_->lock()->end; }

 private:
  enum class Phase : uint8_t { kWriting, kLeaving, kLeft };

  void join();
  void go_on_joining(const Result<RunProgress>& answer, Instant now);
  void judge(const CheckRun& question, const RunProgress& progress, Instant now);
  void judge_remark(const StepRemark& remark);
  void judge_blockage(Blockage& blockage, const RunProgress& progress, Instant now);
  void judge_overtaking(const RunProgress& progress, Instant now);
  void found(Error error) { warning_ = failure_ = std::move(error); }
  void note_checked() { attendance_->lock()->is_checked = true; }
  [[nodiscard]] Duration notice_period() const;

  // In watch_leaving.cpp.
  void judge_end(StepIndex last, const RunProgress& progress);
  [[nodiscard]] std::optional<Error> objection_to_end(StepIndex last, const RunProgress& progress) const;
  void judge_leaving(const RunProgress& progress);
  void go_on_leaving(const Result<RunProgress>& answer, Instant now);
  void fail_leaving(Error error);
  [[nodiscard]] bool is_worth_awaiting(const RunProgress& progress) const;
  void await_close(const Result<RunProgress>& answer, Instant now);
  [[nodiscard]] Duration leaving_pause(Instant now) const;

  static constexpr Slot kSentries = 16;

  const Declaration& declaration_;
  const Launch launch_;
  const std::shared_ptr<Attendance> attendance_;
  const uint64_t lot_;
  bool keeps_asking_;  // It is one of the few ranks of the run that keep asking.

  Phase phase_ = Phase::kWriting;
  bool joining_ = true;
  bool just_opened_ = true;
  bool turned_away_ = false;
  Leave leave_;
  bool end_is_told_ = false;  // The pool has leave_.last for good.
  bool is_finishing_ =
      false;                  // The latest to leave is a call of finish(), which has a time limit of its own.
  bool is_complete_ = false;  // By the latest answer, the pool needs no writer to publish and close the run.
  Instant next_notice_;
  bool leaving_failed_ = false;
  Instant due_;
  Duration pause_{0};
  uint64_t awaited_serial_ = 0;   // Of the question that is out, if one is.
  bool asks_for_caller_ = false;  // That question is on behalf of a caller who is blocked.
  uint64_t writers_;              // The most that are known to have had the run open at once.
  const bool is_first_writer_;
  StepIndex saved_before_ = 0;
  StepIndex published_ = 0;
  StepIndex refused_from_ = 0;
  std::optional<StepIndex> ends_with_;  // By any writer's word.
  Instant last_saved_;
  Instant left_;
  Instant last_headway_;
  std::optional<Blockage> blockage_;
  std::optional<std::pair<StepIndex, Instant>> overtaken_since_;

  std::optional<Error> doom_;  // The run can never be published, whatever is sent.
  std::optional<Error> warning_;
  std::optional<Error> failure_;
  std::optional<std::string> untold_remark_;  // A notice, if the program goes on without having flushed.
  std::vector<std::string> notices_;
};

}  // namespace tp
