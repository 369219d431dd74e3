// One connection's watch on whether a run gets published: when to ask the pool, and what to tell the user. No
// I/O.
#pragma once

#include "client/session.hpp"
#include "writer/gaps.hpp"

namespace tp {

Error finished_error(const Declaration& declaration, StepIndex last);

class Watch {
 public:
  // How sure it is that the process has no more to send.
  enum class Parting : uint8_t {
    kOfThread,  // Another thread may be about to connect.
    kOfProcess,
    kAtExit,  // It has left before, and only asks again.
  };
  struct Leave {
    Parting parting = Parting::kOfProcess;
    std::optional<StepIndex> last;  // The run ends with this step.
  };

  // `lot` is random, and spreads the calls and notices of a job's ranks.
  Watch(const Declaration& declaration, Launch launch, std::shared_ptr<Trail> trail, uint64_t lot,
        Instant now);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() { hang_up(); }

  // True until the run's roster has heard of this process.
  [[nodiscard]] bool is_joining() const { return joining_; }
  // An error if the step may be one that another program of this rank has sent for another simulation. All
  // later calls then fail too.
  Result<> check_turn(StepIndex step);
  // The user has handed over a block.
  void took(const BlockKey& block, Instant now);
  // The answer to an attempt, or the error that ends the block's attempts if it can never be saved.
  Result<SendReport> attempted(StepIndex step, Result<SendReport> answer, Instant now);
  // The calling thread is waiting for blocks to be saved, or has just been refused. `closing`: after that it
  // will hang up.
  void caller_waits(Instant now, bool closing = false);
  // Why the callers that are waiting now seem to do so in vain. Their blocks are still tried.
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
  Result<> take_warning();
  Result<> take_failure();
  // Lines for standard error.
  std::vector<std::string> take_notices() { return std::exchange(notices_, {}); }
  [[nodiscard]] std::optional<StepIndex> last_step() const { return leave_.last; }
  [[nodiscard]] bool must_tell_end() const { return leave_.last && !end_is_told_; }
  // What the rank's next program needs the pool to know.
  [[nodiscard]] const std::optional<Visit>& unheard_leaving() const { return unheard_leaving_; }
  [[nodiscard]] StepIndex end() const { return trail_->end(); }  // Of the steps that the process has begun.

 private:
  enum class Phase : uint8_t { kWriting, kLeaving, kLeft };
  struct Blockage {
    Instant since;
    Instant refused;  // Last.
    StepIndex step = 0;
    std::string reason;
    Instant next_notice;
    Instant next_question;
    bool has_caller = false;
    std::string gap;                   // What the run waits for, if that is the cause.
    std::optional<StepIndex> awaited;  // As in Seat.
    Instant waited;                    // When a caller last did.
    bool closing = false;
    std::optional<Error> dead_end;
  };

  void judge(const CheckRun& question, const RunProgress& progress, Instant now);
  void go_on_joining(const Result<RunProgress>& answer, Instant now);
  void judge_end(StepIndex last, const RunProgress& progress);
  void judge_leaving(const Visit& visit, const RunProgress& progress, Instant now);
  void judge_blockage(Blockage& blockage, const RunProgress& progress, Instant now);
  void judge_skip(const RunProgress& progress, Instant now);
  void go_on_leaving(const Result<RunProgress>& answer, Instant now);
  void found(Error error);
  void fail_leaving(Error error);
  [[nodiscard]] Duration share_of(Duration time) const;
  [[nodiscard]] Duration notice_period() const;
  [[nodiscard]] Duration leaving_pause(Instant now) const;

  const Declaration& declaration_;
  const Launch launch_;
  const std::shared_ptr<Trail> trail_;
  const uint64_t lot_;
  bool sentry_;  // It is one of the few ranks of the run that keep asking.

  Phase phase_ = Phase::kWriting;
  bool joining_ = true;
  bool just_opened_ = true;
  bool remarked_ = false;
  Leave leave_;
  bool end_is_told_ = false;  // The pool has leave_.last for good.
  bool leaving_failed_ = false;
  std::optional<Visit> unheard_leaving_;
  Instant due_;
  Duration pause_{0};
  uint64_t awaited_serial_ = 0;   // Of the question that is out, if one is.
  bool asks_for_caller_ = false;  // That question is on behalf of a caller who is blocked.
  StepIndex first_own_step_ = 0;  // Those before it are its rank's other programs'.
  StepIndex saved_before_ = 0;
  StepIndex published_ = 0;
  StepIndex refused_from_ = 0;
  std::optional<StepIndex> ends_with_;  // By any writer's word.
  Instant last_saved_;
  Instant left_;
  Instant last_headway_;
  std::optional<Blockage> blockage_;
  std::optional<std::pair<StepIndex, Instant>> skipped_since_;

  std::optional<Error> doom_;  // The run can never be published, whatever is sent.
  std::optional<Error> warning_;
  std::optional<Error> failure_;
  std::vector<std::string> notices_;
};

}  // namespace tp
