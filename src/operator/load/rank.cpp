#include "operator/load/rank.hpp"

#include "operator/load/step_plan.hpp"

namespace tp::load {
namespace {

// A simulation that starts after the others opens this long before its first block is due.
constexpr Duration kOpenLead = 2s;

Answer answer_of(const Result<SendReport>& report) {
  if (!report) return Answer::kError;
  if (report->outcome == Outcome::kSaved) return Answer::kSaved;
  return report->outcome == Outcome::kBusy ? Answer::kBusy : Answer::kInDoubt;
}

auto sleep_until(Loop& loop, Instant when) { return sleep(loop, when - loop.now()); }

}  // namespace

Rank::Rank(RankContext& context, RankId id, RankLinks links, Seeds seeds)
    : context_(context),
      id_(id),
      links_(std::move(links)),
      session_(context.loop, links_.to_helpers(),
               {std::move(seeds), context.workload.encode, links_.shared(), &context.maker.workers()}),
      next_(context.loop),
      declaration_(*normalize(context.workload.declaration_of(id.simulation))) {}

Task<Result<>> Rank::get_ready() {
  context_.maker.make(id_, 0, next_);
  MadeBlock first = co_await next_;
  context_.making_time += first.took;
  if (const std::optional<Shrinking> shrinking = context_.maker.shrink_ahead(context_.loop, first.block))
    first.block.shrunk = co_await shrinking->result;
  next_.push(std::move(first));
  const Workload& workload = context_.workload;
  if (workload.cold || from_seconds(workload.stagger_s * id_.simulation) > kOpenLead) co_return Result<>();
  co_return co_await open();
}

Task<Result<>> Rank::open() {
  co_await context_.turnstile.pass();
  const Inbox<Result<Session::RunHandle>> opened(context_.loop);
  session_.open(declaration_, context_.timeout, opened.sink());
  const Result<Session::RunHandle> run = co_await opened;
  if (!run) co_return fail(run.error().code, "cannot open: {}", run.error().message);
  run_ = *run;
  if (!context_.workload.has_whole_steps()) co_return Result<>();
  const Inbox<Result<SeatPlace>> found(context_.loop);
  session_.find_step(*run, id_.rank, std::nullopt, context_.timeout, found.sink());
  const Result<SeatPlace> place = co_await found;
  if (!place) co_return fail(place.error().code, "cannot take its seat: {}", place.error().message);
  co_return Result<>();
}

Task<> Rank::make_at(Instant when, StepIndex step) {
  co_await sleep_until(context_.loop, when);
  context_.maker.make(id_, step, next_);
}

Task<Result<>> Rank::run(Instant start) {
  const Workload& workload = context_.workload;
  Loop& loop = context_.loop;
  if (!run_) {
    co_await sleep_until(loop, start + workload.due_after(id_, 0) - (workload.cold ? 0s : kOpenLead));
    const Result<> opened = co_await open();
    if (!opened) co_return opened;
  }
  // Blocks are made between bursts if there is time, so that the work does not compete with sending.
  const Duration making_lead = std::max(from_seconds(workload.period_s / 2), 2 * context_.making_time);
  for (StepIndex step = 0; step < workload.steps; ++step) {
    const Instant free_since = loop.now();
    MadeBlock made = co_await next_;
    Instant due = start + workload.due_after(id_, step);
    if (workload.period_s == 0 && step > 0) due = std::max({due, free_since, made.ready});
    std::optional<Shrinking> shrinking =
        step == 0 ? std::nullopt : context_.maker.shrink_ahead(loop, made.block);
    co_await sleep_until(loop, due);
    if (shrinking && !shrinking->result.empty()) made.block.shrunk = co_await shrinking->result;
    shrinking.reset();
    if (step + 1 < workload.steps) {
      scope_.spawn(make_at(start + workload.due_after(id_, step + 1) - making_lead, step + 1));
    }
    const Attempt first{.id = id_, .step = step, .due = context_.clock.micros(due)};
    ++context_.sending;
    Result<> saved = co_await save(std::move(made.block), std::move(made.earlier), first);
    --context_.sending;
    context_.maker.recycle(made);
    if (!saved) co_return saved;
    ++context_.board.saved[id_.simulation];
    if (const std::optional<StepIndex> old = workload.resends_after(id_, step))
      saved = co_await send_again(*old);
    if (!saved) co_return saved;
  }
  co_return Result<>();
}

Task<Result<>> Rank::send_again(StepIndex step) {
  const Attempt again{.id = id_,
                      .step = step,
                      .variant = changed_.contains(step) ? 1U : 0U,
                      .resend = true,
                      .due = context_.clock.now()};
  const Inbox<MadeBlock> remade(context_.loop);
  context_.maker.make_again(id_, step, again.variant, remade);
  MadeBlock made = co_await remade;
  co_return co_await save(std::move(made.block), std::move(made.earlier), again);
}

void Rank::note_answer(Attempt& attempt, Instant called, const Result<SendReport>& report) const {
  attempt.start = context_.clock.micros(called);
  attempt.end = context_.clock.now();
  attempt.answer = answer_of(report);
  attempt.reason = report ? report->reason : report.error().message;
}

void Rank::replace_parts(std::vector<OutgoingBlock> parts, const Attempt& attempt) {
  for (const auto& part : std::exchange(parts_, {})) backlog_.withdraw(part.first, std::nullopt);
  for (OutgoingBlock& part : parts) {
    const Backlog::Ticket ticket =
        backlog_.add_part({.step = planned_number(part.step), .key = part.key()}, 0, 0);
    (parts_[ticket] = attempt).digest = part.digest;
    backlog_.prepared(ticket, std::move(part));
  }
  send_parts();
}

void Rank::send_parts() {
  for (Backlog::Attempt& started : backlog_.start_attempts()) {
    const Instant called = context_.loop.now();
    auto done = [this, called, ticket = started.ticket,
                 attempt = parts_.at(started.ticket)](const Result<SendReport>& report) mutable {
      note_answer(attempt, called, report);
      context_.lines += part_line(attempt);
      backlog_.answered(ticket, report);
      send_parts();
    };
    session_.send(run_.value(), std::move(started.block), called, std::move(done));
  }
}

Task<Result<>> Rank::save(OutgoingBlock block, std::vector<OutgoingBlock> earlier, Attempt attempt) {
  Loop& loop = context_.loop;
  const Instant deadline = loop.now() + context_.timeout;
  const Inbox<Result<SendReport>> reports(loop);
  bool may_change = !attempt.resend && context_.workload.changes_refused(id_, attempt.step);
  replace_parts(std::move(earlier), attempt);
  for (;;) {
    co_await context_.turnstile.pass();
    const Instant called = loop.now();
    session_.send(run_.value(), block, called, reports.sink());
    const Result<SendReport> report = co_await reports;
    note_answer(attempt, called, report);
    attempt.digest = block.digest;
    context_.lines += attempt_line(attempt);
    if (attempt.answer == Answer::kSaved) co_return Result<>();
    if (!report) co_return fail(report.error().code, "step {}: {}", attempt.step, attempt.reason);
    if (const Result<> parts = backlog_.take_failure(); !parts) co_return parts;
    if (loop.now() >= deadline) {
      co_return fail(Code::kTimeout, "step {} was not saved within {} s: {}", attempt.step,
                     to_seconds(context_.timeout), attempt.reason);
    }
    ++context_.board.retries;
    // Bytes that are in doubt may be saved, so only a clean refusal allows others.
    if (std::exchange(may_change, false) && attempt.answer == Answer::kBusy) {
      const Inbox<MadeBlock> remade(loop);
      changed_.insert(attempt.step);
      context_.maker.make_again(id_, attempt.step, ++attempt.variant, remade);
      MadeBlock made = co_await remade;
      block = std::move(made.block);
      replace_parts(std::move(made.earlier), attempt);
    }
  }
}

}  // namespace tp::load
