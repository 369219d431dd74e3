#include "writer/gaps.hpp"

namespace tp {
namespace {

bool is_empty(const Declaration& declaration, const RunProgress& progress) {
  return progress.lacking.size() == declaration.blocks_in(progress.incomplete);
}

}  // namespace

std::string describe_gap(const Declaration& declaration, const RunProgress& progress) {
  const std::string step =
      fmt::format("step {} of {}", declaration.step_number(progress.incomplete), to_string(declaration.id));
  if (is_empty(declaration, progress)) {
    return fmt::format(
        "{} has no blocks (a run needs every step from its first_step, which is {}, at its step_stride, "
        "which is {})",
        step, declaration.first_step, declaration.step_stride);
  }
  const std::vector<Slot> slots = declaration.slots_in(progress.incomplete);
  const auto first = std::ranges::find_if(slots, [&](Slot slot) { return progress.lacking.contains(slot); });
  const FieldBlock place = declaration.block_at(first == slots.end() ? 0 : *first);
  return fmt::format("{} is missing {} of its {} blocks, the first being block {} of field '{}'", step,
                     progress.lacking.size(), slots.size(), place.block,
                     declaration.fields[place.field].name);
}

Error gap_error(const Declaration& declaration, const Launch& launch, const RunProgress& progress) {
  std::string text = describe_gap(declaration, progress) + ". Neither it nor any later step can be published";
  if (launch.is_alone() && !is_empty(declaration, progress)) {
    text += ". This process has the run to itself, since no launcher started it with others. To share it: ";
    text += kRemedy;
  }
  return {Code::kInvalid, std::move(text)};
}

}  // namespace tp
