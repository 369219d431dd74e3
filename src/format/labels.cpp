#include "format/labels.hpp"

#include <cmath>

namespace tp {
namespace {

bool agree(int64_t one, int64_t other) { return one == other; }
bool agree(double one, double other) {
  constexpr double kRounding = 1e-9;
  return std::abs(one - other) <= kRounding * std::max(std::abs(one), std::abs(other));
}

template <class T>
std::string describe_clash(const Declaration& declaration, std::span<const PackedRecord> records,
                           std::optional<T> StepLabel::*part, std::string_view what) {
  const auto claim = [&](const RecordHeader& header) {
    const FieldBlock place = declaration.block_at(header.slot);
    return fmt::format("block {} of field '{}' has {}", place.block, declaration.fields[place.field].name,
                       *(header.label.*part));
  };
  const RecordHeader* first = nullptr;
  for (const PackedRecord& record : records) {
    const RecordHeader& header = record.entry.header;
    if (!(header.label.*part)) continue;
    if (first == nullptr) first = &header;
    if (agree(*(first->label.*part), *(header.label.*part))) continue;
    return fmt::format("the blocks disagree on the {}: {}, but {}. The step is published with the first",
                       what, claim(*first), claim(header));
  }
  return {};
}

}  // namespace

std::string describe_label_clash(const Declaration& declaration, std::span<const PackedRecord> records) {
  const std::string cycles = describe_clash(declaration, records, &StepLabel::cycle, "cycle");
  return cycles.empty() ? describe_clash(declaration, records, &StepLabel::time, "time") : cycles;
}

}  // namespace tp
