#include "writer/gaps.hpp"

namespace tp {

bool Gap::was_skipped() const {
  return trail.resumed_after(progress.incomplete, progress.lacking).has_value();
}

bool Gap::is_empty() const { return progress.lacking.size() == declaration.blocks_in(progress.incomplete); }

bool Gap::is_lacking(const StepSlot& block) const {
  return block.first == progress.incomplete && progress.lacking.contains(block.second);
}

LaunchRoll Gap::own_roll() const {
  const auto own = progress.roll.launches.find(launch.id);
  return own == progress.roll.launches.end() ? LaunchRoll() : own->second;
}

// A launch of several ranks answers for the steps of a run that it has named, unless others have that open. A
// single process may be one of many.
bool Gap::launch_is_all() const {
  return launch.owns_run || (launch.ranks > 1 && progress.roll.present == own_roll().present);
}

// Blocks that the launch never sends may be those of another program, if the run is named.
bool Gap::is_launch_s_part() const {
  return launch.owns_run || was_skipped() || (is_empty() && trail.has_any_of(progress.lacking));
}

bool Gap::is_abandoned() const { return progress.incomplete < own_roll().abandoned_before; }

// A later step is complete, and took every writer, so none is left to be at work on this one.
bool Gap::all_have_skipped_it(bool seated) const {
  if (!progress.overtaken || !is_empty() || !was_skipped() || launch.ranks == 0) return false;
  const uint64_t writers =
      launch_is_all() ? launch.ranks : std::max<uint64_t>(launch.ranks, progress.roll.seen);
  const size_t share = trail.blocks_in(*progress.overtaken);
  if (share == 0 || writers * share > declaration.blocks_in(*progress.overtaken)) return false;
  if (seated && (launch_is_all() || (writers > 1 && progress.roll.present == 0))) return true;
  const std::optional<StepSlot> slip = trail.slip();
  return slip && is_lacking(*slip);
}

bool Gap::is_final_after_leaving(bool seated) const {
  const auto lacking = [this](const StepSlot& slip) { return is_lacking(slip); };
  const bool all_have_left = progress.roll.present == 0;
  // The block may have moved to a rank that is between two connections.
  const bool may_come = launch_is_all() && own_roll().is_whole && !is_abandoned();
  return (all_have_left && is_abandoned() && launch_is_all() && is_launch_s_part()) ||
         (all_have_left && !may_come && std::ranges::any_of(progress.roll.slips, lacking)) ||
         all_have_skipped_it(seated);
}

bool Gap::is_open(StepIndex end) const {
  return progress.incomplete < kMaxSteps && (progress.incomplete < end || !is_empty() || progress.overtaken);
}

bool Gap::is_suspect_after_leaving(bool is_exiting, Duration stay) const {
  constexpr Duration kLaunchHasStarted = 10s;  // Sooner, its other ranks may be about to open the run.
  return progress.roll.present == 0 &&
         (is_exiting || was_skipped() || launch.ranks == 1 || is_abandoned() || stay >= kLaunchHasStarted);
}

bool Gap::is_deadlock(bool has_no_more) const {
  return (launch.owns_run && launch.ranks == 1 && (has_no_more || was_skipped())) ||
         (launch_is_all() && own_roll().awaited == progress.incomplete) || all_have_skipped_it(true);
}

std::string Gap::describe() const {
  const StepIndex step = progress.incomplete;
  std::string text = fmt::format("step {} of {} ", declaration.step_number(step), to_string(declaration.id));
  if (is_empty()) {
    text += "has no blocks";
  } else {
    const std::vector<Slot> slots = declaration.slots_in(step);
    const auto first =
        std::ranges::find_if(slots, [&](Slot slot) { return progress.lacking.contains(slot); });
    const FieldBlock place = declaration.block_at(first == slots.end() ? 0 : *first);
    text +=
        fmt::format("is missing {} of its {} blocks, the first being block {} of field '{}'",
                    progress.lacking.size(), slots.size(), place.block, declaration.fields[place.field].name);
  }
  if (const std::optional<StepIndex> next = trail.resumed_after(step, progress.lacking))
    text += fmt::format(", and this process skipped to step {}", declaration.step_number(*next));
  return text;
}

Error Gap::error() const {
  std::string text = describe() + ". Neither it nor any later step can be published";
  if (is_empty()) {
    text += fmt::format(
        ". A run needs every step from its first_step, which is {}, at its step_stride, which is {}",
        declaration.first_step, declaration.step_stride);
  }
  if (launch.owns_run && launch.ranks == 1 && trail.slots() < declaration.slot_count()) {
    text += fmt::format(
        ". This process has the run to itself, since no launcher started it with others. Processes that "
        "share a "
        "run must name it: pass run=NAME, or set {}",
        kRunVariable);
  }
  return {Code::kInvalid, std::move(text)};
}

}  // namespace tp
