#include "rank/writer/gaps.hpp"

#include <fmt/format.h>

namespace tp {
namespace {

bool is_empty(const Declaration& declaration, const RunProgress& progress) {
  return progress.lacking.size() == declaration.blocks_in(progress.incomplete);
}

std::string list_late_writers(const Declaration& declaration, const SlotSet& lacking) {
  constexpr size_t kMostNamed = 8;
  std::vector<Slot> first;
  for (Slot seat = 0; seat < declaration.writers && first.size() < kMostNamed; ++seat) {
    if (lacking.contains(seat)) first.push_back(seat);
  }
  return fmt::format("{} of its {} writers: writer{} {}{}", lacking.size(), declaration.writers,
                     first.size() == 1 ? "" : "s", fmt::join(first, ", "),
                     lacking.size() > first.size() ? " and more" : "");
}

}  // namespace

std::string describe_gap(const Declaration& declaration, const RunProgress& progress, std::string_view name) {
  const std::string step = fmt::format("{} of {}", name, to_string(declaration.id));
  if (declaration.writers > 0)
    return fmt::format("{} has not been ended by {}", step, list_late_writers(declaration, progress.lacking));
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

Error gap_error(const Declaration& declaration, const Launch& launch, const RunProgress& progress,
                std::string_view name) {
  std::string text =
      describe_gap(declaration, progress, name) + ". Neither it nor any later step can be published";
  if (launch.is_alone() && !is_empty(declaration, progress)) {
    text += ". This process has the run to itself, since no launcher started it with others. To share it: ";
    text += kRemedy;
  }
  return {Code::kInvalid, std::move(text)};
}

}  // namespace tp
