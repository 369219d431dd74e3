#include "helper/core/seat_desk.hpp"

#include "common/async/heartbeat.hpp"
#include "common/format/seats.hpp"
#include "common/protocol/tuning.hpp"
#include "helper/ledger/rules.hpp"
#include "helper/publish/recall_number.hpp"

namespace tp {

class SeatDesk::Search {
 public:
  Search(SeatDesk& desk, RunRef run, uint32_t seat) : desk_(desk), run_(std::move(run)), seat_(seat) {}

  Task<Result<SeatPlace>> find(std::optional<int64_t> number, std::optional<SeatPlace> presumed) {
    if (presumed && presumed->next < kMaxSteps) {
      const Result<bool> ended = co_await read_register(presumed->next);
      if (ended && !*ended) co_return *presumed;
    }
    const Result<StepIndex> next = co_await find_next();
    if (!next) co_return fail(next.error());
    SeatPlace place{*next};
    // Backwards in growing strides, and then by halves: a resend is most often of a recent step.
    StepIndex low = 0;
    StepIndex high = *next;
    for (uint64_t stride = 1; low < high; stride = std::min(2 * stride, kMaxSteps)) {
      const StepIndex step = high - std::min(stride, (high - low + 1) / 2);
      const Result<int64_t> found = co_await number_of(step);
      if (!found) co_return fail(found.error());
      if (!place.last) place.last = *found;
      if (*found == number) place.sought = step;
      if (!number || place.sought) break;
      if (*found < *number) low = step + 1;
      if (*found > *number) high = step;
    }
    co_return place;
  }

  Task<Result<>> check_turn(StepIndex step, int64_t number) {
    if (step == 0) co_return Result<>();
    const Result<int64_t> previous = co_await number_of(step - 1);
    if (previous && *previous < number) co_return Result<>();
    const Result<bool> is_repeated = co_await read_register(step);
    if (!is_repeated || *is_repeated) co_return is_repeated.map([](bool /*yes*/) {});
    co_return previous ? lost_a_step() : fail(previous.error());
  }

 private:
  static constexpr size_t kMostNumbers = 4096;

  [[nodiscard]] tl::unexpected<Error> lost_a_step() const {
    return fail(Code::kConflict,
                "the ledger of {} has lost a step of writer {}; go on under another run name",
                to_string(run_->declaration.id), seat_);
  }

  Task<Result<StepIndex>> find_next() {
    const uint64_t window = open_step_limit(run_->declaration);
    StepIndex low = 0;
    StepIndex unended = kMaxSteps;
    for (uint64_t stride = 1;;) {
      const StepIndex high = std::min(unended, published_ + window);
      if (low >= high) co_return low;
      const StepIndex step = low + std::min(stride - 1, (high - low) / 2);
      const Result<bool> ended = co_await read_register(step);
      if (!ended) co_return fail(ended.error());
      if (!*ended) unended = step;
      if (*ended && step >= published_) stride = std::min(2 * stride, window);
      low = std::max(*ended ? step + 1 : low, published_);
    }
  }

  // A commit that is half done is completed, so that a later search cannot find less.
  Task<Result<bool>> read_register(StepIndex step) {
    const BlockName block{run_->declaration.id, step, seat_};
    const Result<Decision> decision =
        co_await desk_.proposer_.finish(block, desk_.node_.loop.now() + kAnswerBy);
    if (!decision && decision.error().code == Code::kClosed) co_return false;
    if (!decision) co_return fail(Error{Code::kUnavailable, decision.error().message});
    published_ = std::max(published_, decision->published);
    if (decision->kind == Decision::Kind::kChosen) voted_[step] = decision->binding.digest;
    co_return decision->kind != Decision::Kind::kEmpty;
  }

  // Of a step that the seat has ended.
  Task<Result<int64_t>> number_of(StepIndex step) {
    if (step >= published_ && !voted_.contains(step)) {
      const Result<bool> ended = co_await read_register(step);
      if (!ended) co_return fail(ended.error());
      if (!*ended) co_return lost_a_step();
    }
    if (voted_.contains(step)) co_return number_in(voted_.at(step));
    const StepName name{run_->declaration.id, step};
    if (desk_.numbers_.contains(name)) co_return desk_.numbers_.at(name);
    const Result<int64_t> number = co_await recall_number(desk_.node_, run_, step);
    if (desk_.numbers_.size() >= kMostNumbers) desk_.numbers_.clear();
    if (number) desk_.numbers_[name] = *number;
    co_return number;
  }

  SeatDesk& desk_;
  RunRef run_;
  uint32_t seat_;
  StepIndex published_ = 0;
  std::map<StepIndex, Digest> voted_;
};

SeatDesk::SeatDesk(Node& node, Proposer& proposer, Admit admit)
    : node_(node), proposer_(proposer), admit_(std::move(admit)) {
  node_.rpc.serve<FindStep>(Access::kAnyKey, [this](FindStep request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
  node_.rpc.serve<FindVote>(Access::kAnyKey, [this](FindVote request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
}

Task<Result<>> SeatDesk::check_turn(RunRef run, StepIndex step, RecordKey ending) {
  Search search(*this, std::move(run), ending.slot);
  co_return co_await search.check_turn(step, number_in(ending.digest));
}

Task<> SeatDesk::answer(FindStep request, Caller caller) {
  const Result<RunRef> run = admit_(request.run, caller.principal());
  if (!run) co_return caller.refuse(run.error());
  if (const uint32_t writers = (*run)->declaration.writers; request.seat >= writers) {
    co_return caller.refuse(
        {Code::kInvalid, fmt::format("run {} has no writer {}: it was opened with {} writers",
                                     to_string(request.run), request.seat, writers)});
  }
  const Heartbeat heartbeat(node_.loop, caller, kMostLate);
  Search search(*this, *run, request.seat);
  const Result<SeatPlace> place = co_await search.find(request.number, request.presumed);
  caller.reply(place);
}

Task<> SeatDesk::answer(FindVote request, Caller caller) {
  const Result<> valid = admit_(request.step.run, caller.principal()).and_then([&](const RunRef& run) {
    return run->declaration.check_block(request.step.step, request.slot, {});
  });
  if (!valid) co_return caller.refuse(valid.error());
  const BlockName block{request.step.run, request.step.step, request.slot};
  const Result<Decision> decision = co_await proposer_.finish(block, node_.loop.now() + kAnswerBy);
  if (!decision) co_return caller.refuse({Code::kUnavailable, decision.error().message});
  FindVote::Reply reply{decision->published};
  if (decision->kind == Decision::Kind::kChosen)
    reply.chosen = {{request.slot, decision->binding.digest}, decision->holders};
  caller.reply(reply);
}

}  // namespace tp
