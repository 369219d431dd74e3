// How a SimulatedRank writes whole steps.
#include "common/async/side_by_side.hpp"
#include "ranks.hpp"
#include "whole_steps.hpp"

namespace tp::sim {

Task<> SimulatedRank::run_seat(const std::vector<Errand>& errands) {
  std::optional<Session::RunHandle> run;
  std::optional<SeatPlace> place;  // It is asked for again after a refusal.
  const Inbox<bool> ended(process());
  size_t under_way = 0;
  Scope steps;
  for (const Errand& errand : errands) {
    co_await sleep(process(), began_ + errand.due - scheduler_.now());
    if (!run) run = co_await open();
    if (!run) co_return;
    if (!place || errand.step < place->next) place = co_await find_step(*run, errand);
    if (!place || errand.step > place->next) break;  // The run is closed.
    if (!errand.once) place->next = std::max(place->next, errand.step + 1);
    steps.spawn(deliver_step(*run, errand, ended));
    for (++under_way; under_way > 0 && (!plan_.puts || !place || !ended.empty()); --under_way) {
      const bool is_taken = co_await ended;
      if (!is_taken) place.reset();
    }
  }
  for (; under_way > 0; --under_way) co_await ended;
}

Task<std::optional<SeatPlace>> SimulatedRank::find_step(Session::RunHandle run, Errand errand) {
  const RunFacts& facts = history_.runs.at(plan_.run);
  const auto count_ended = [&] {
    StepIndex step = 0;
    while (history_.decision({plan_.run, step, errand.slot})) ++step;
    return step;
  };
  for (;;) {
    const StepIndex before = count_ended();
    const Inbox<Result<SeatPlace>> found(process());
    session_->find_step(run, errand.slot, number_of(facts, errand.step, errand.slot), 10s, found.sink());
    const Result<SeatPlace> place = co_await found;
    if (!place && !place.error().permanent()) continue;
    const bool is_right =
        place && before <= place->next && place->next <= count_ended() &&
        (place->next == 0 ? !place->last : place->last == number_of(facts, place->next - 1, errand.slot)) &&
        (errand.step < place->next ? place->sought == errand.step : !place->sought);
    scheduler_.require(is_right, "seat_is_found", "{} hears of step {}: {}", site.name, errand.step,
                       place ? fmt::format("next is {}", place->next) : place.error().message);
    if (!is_right) co_return std::nullopt;
    checks_.on_seat_found(process(), {plan_.run, place->next, errand.slot});
    if (place->sought) scheduler_.count("resend_found_its_number");
    co_return *place;
  }
}

// All its parts go at once, so the session must hold the ending back.
Task<> SimulatedRank::deliver_step(Session::RunHandle run, Errand errand, Inbox<bool> ended) {
  const BlockName seat{plan_.run, errand.step, errand.slot};
  const Duration due = scheduler_.now();
  for (;;) {
    const std::vector<OutgoingBlock> parts = make_parts(history_, seat, errand.variant);
    const auto deliver_part = [&](size_t n) -> Task<> {
      for (bool is_over = false; !is_over;) {
        const Result<SendReport> answer = co_await send(run, parts[n]);
        is_over = !answer || answer->outcome == Outcome::kSaved;
      }
    };
    Task<> delivering = side_by_side(process(), parts.size() - 1, parts.size(), deliver_part);
    if (errand.once) {
      co_await delivering;
      scheduler_.count("step_abandoned");
      co_return ended.push(true);
    }
    Scope earlier;
    earlier.spawn(std::move(delivering));
    for (bool changes = false; !changes;) {
      const Result<SendReport> answer = co_await send(run, parts.back());
      checks_.stall_is_under_two_seconds(process(), seat, due);
      if (!answer && answer.error().code == Code::kCorrupt) break;  // It writes the step again.
      if (!answer || answer->outcome == Outcome::kSaved) co_return ended.push(answer.has_value());
      changes =
          answer->outcome == Outcome::kBusy && plan_.changes_refused_bytes && scheduler_.random.chance(0.7);
      if (changes) ++errand.variant;
    }
  }
}

}  // namespace tp::sim
