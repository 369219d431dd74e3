#include "helper/core/runs_at_start.hpp"

#include "helper/ledger/left_runs.hpp"

namespace tp {
namespace {

constexpr Duration kListingTime = 10s;
constexpr Duration kLongestPause = 60s;

// A run that is resumed gets a new mark and then loses its old one, and one listing could miss both.
Result<std::set<std::string>> list_unfinished(Store& store) {
  std::set<std::string> subjects;
  for (int listings = 0; listings < 2; ++listings) {
    const Result<Notes> notes = list_notes(store, Principal());
    if (!notes) return fail(notes.error());
    for (const std::string& note : notes->present) subjects.emplace(subject_of(note));
    for (const std::string& note : notes->away) subjects.emplace(subject_of(note));
  }
  return subjects;
}

}  // namespace

RunsAtStart::RunsAtStart(Node& node, std::function<bool()> is_wanted) : node_(node) {
  scope_.spawn(watch(std::move(is_wanted)));
}

// The sooner it has looked, the fewer later runs count.
Task<> RunsAtStart::watch(std::function<bool()> is_wanted) {
  for (Duration pause = 1s; !unfinished_ || !unfinished_->empty();
       pause = std::min(2 * pause, kLongestPause)) {
    co_await sleep(node_.loop, pause);
    if (is_wanted()) co_await are_finished();
  }
}

Task<bool> RunsAtStart::are_finished() {
  if (unfinished_ && unfinished_->empty()) co_return true;
  const auto listing = node_.in_store(Lane::kControl, list_unfinished);
  const std::optional<Result<std::set<std::string>>> now = co_await listing.within(kListingTime);
  if (!now || !*now) co_return false;
  if (!unfinished_) unfinished_ = **now;
  std::erase_if(*unfinished_, [&](const std::string& run) { return !(*now)->contains(run); });
  const bool are_all = unfinished_->empty();
  co_return are_all;
}

}  // namespace tp
