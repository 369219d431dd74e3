#include "writer/gaps.hpp"

namespace tp {

bool Gap::was_skipped() const {
  return trail.resumed_after(progress.incomplete, progress.lacking).has_value();
}

bool Gap::is_empty() const { return progress.lacking.size() == declaration.blocks_in(progress.incomplete); }

bool Gap::is_lacking(const StepSlot& block) const {
  return block.first == progress.incomplete && progress.lacking.contains(block.second);
}

// A later step is complete, and took every writer, so none is left to be at work on this one.
bool Gap::all_have_skipped_it(bool launch_is_all) const {
  if (!progress.overtaken || !is_empty() || !was_skipped() || launch.ranks == 0) return false;
  const uint64_t writers = std::max<uint64_t>(launch.ranks, progress.roll.seen);
  if (writers * trail.slots() > declaration.slot_count()) return false;
  const std::optional<StepSlot> slip = trail.slip();
  return launch_is_all || (slip && is_lacking(*slip));
}

bool Gap::is_final_after_leaving(bool seated) const {
  const Roll& roll = progress.roll;
  const auto lacking = [this](const StepSlot& slip) { return is_lacking(slip); };
  return progress.incomplete < roll.abandoned_before ||
         (roll.present == 0 && std::ranges::any_of(roll.slips, lacking)) || all_have_skipped_it(seated);
}

bool Gap::is_deadlock() const {
  return (launch.owns_run && launch.ranks == 1) || all_have_skipped_it(launch.owns_run);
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
