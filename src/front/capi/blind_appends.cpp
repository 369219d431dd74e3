#include "front/capi/blind_appends.hpp"

#include "front/capi/engine_calls.hpp"
#include "front/capi/exit_guard.hpp"
#include "rank/writer/notice.hpp"

namespace tp::capi {
namespace {

void fail_blind_appends(const RunId& run, const std::string& why) {
  print_notice(fmt::format("steps that were appended to {} while the store was down may be missing from the "
                           "timeline: {}. They are saved, and can be read by that run's name",
                           to_string(run), why)
                   .c_str());
  note_loss_for_exit();
}

// The job's other ranks may have gone on to its next opening.
std::vector<RunEnd> without_own_openings(std::vector<RunEnd> ends, const RunId& run) {
  const std::string_view launch = std::string_view(run.run).substr(0, run.run.size() - kEngineOpeningBytes);
  std::erase_if(ends, [&](const RunEnd& end) {
    return end.id.run != run.run && end.id.run.starts_with(launch) && !end.last;
  });
  return ends;
}

}  // namespace

bool has_successor(const std::vector<RunEnd>& newest_first, const RunId& run) {
  const auto own = std::ranges::find(newest_first, run.run, [](const RunEnd& end) { return end.id.run; });
  return std::any_of(newest_first.begin(), own, [](const RunEnd& end) { return end.last || !end.is_closed; });
}

void BlindAppends::note(Writer& writer, const RunId& run) {
  std::unique_lock lock(mutex_);
  has_another_ = std::exchange(unchecked_, run).has_value();
  if (has_another_) return;
  lock.unlock();
  ask(writer, run);
}

void BlindAppends::ask(Writer& writer, const RunId& run) {
  writer.ask_until_answered(run, {run.name}, [this, &writer, run](const Result<std::vector<RunEnd>>& ends) {
    std::unique_lock lock(mutex_);
    if (!unchecked_) return;
    const bool is_sound = ends && !has_successor(without_own_openings(*ends, run), run);
    if (std::exchange(has_another_, false) && is_sound) {
      lock.unlock();
      return ask(writer, run);
    }
    if (!is_sound) fail_blind_appends(run, ends ? "the simulation has a newer run" : ends.error().message);
    unchecked_.reset();
    checked_.notify_all();
  });
}

void BlindAppends::settle(Duration limit) {
  std::unique_lock lock(mutex_);
  if (unchecked_ && limit > 0s)
    print_notice("waiting for the store, to check the steps that were appended while it was down");
  checked_.wait_for(lock, limit, [this] { return !unchecked_; });
  if (const std::optional<RunId> run = std::exchange(unchecked_, std::nullopt))
    fail_blind_appends(*run, "the store has not said whether the simulation has a newer run");
}

}  // namespace tp::capi
