#include "helper/hold/scrubber.hpp"

namespace tp {
namespace {

constexpr Duration kLongWait = 10s;  // Most records are stored sooner. It is also the time between rounds.
constexpr int kRestsForARead = 15;
constexpr Duration kLongestScrubRest = 1s;  // A read may have waited for a pause or a hung disk.

}  // namespace

Scrubber::Scrubber(Node& node, Journal& journal, Holdings& holdings, Stripes& stripes)
    : node_(node), journal_(journal), holdings_(holdings), stripes_(stripes) {
  scope_.spawn(run());
}

Task<> Scrubber::run() {
  for (Instant began = node_.loop.now();; began = std::max(began + kLongWait, node_.loop.now() - kLongWait)) {
    co_await sleep(node_.loop, began + kLongWait - node_.loop.now());
    std::set<StepName> steps;
    for (const auto& [step, batch] : holdings_.batches()) steps.insert(step);
    for (const auto& [step, stripes] : stripes_.by_step()) steps.insert(step);
    for (const StepName& step : steps) co_await check_step(step);
  }
}

Task<> Scrubber::check_step(StepName step) {
  const auto is_due = [this](const auto& held) {
    return held->entry && node_.loop.now() - held->since >= kLongWait;
  };
  const std::vector<HeldRef> records = holdings_.of(step);
  for (const HeldRef& held : records) {
    if (!is_due(held)) continue;
    Task<> checking = check(*held->entry, [this, held, entry = held->entry](const Result<>& outcome) {
      if (held->entry == entry) holdings_.note_check(held, outcome);
    });
    co_await checking;
  }
  const std::vector<StripeRef> stripes = stripes_.of(step);
  for (const StripeRef& held : stripes) {
    if (!is_due(held)) continue;
    Task<> checking = check(*held->entry, std::bind_front(&Stripes::note_check, &stripes_, held));
    co_await checking;
  }
}

Task<> Scrubber::check(Journal::EntryId entry, std::function<void(const Result<>&)> note) {
  const Instant began = node_.loop.now();
  const Inbox<Result<>> outcomes(node_.loop);
  journal_.verify(entry, outcomes.sink());
  const Result<> outcome = co_await outcomes;
  note(outcome);
  co_await sleep(node_.loop, std::min(kRestsForARead * (node_.loop.now() - began), kLongestScrubRest));
}

}  // namespace tp
