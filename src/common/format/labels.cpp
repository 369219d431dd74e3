#include "common/format/labels.hpp"

#include <cmath>

namespace tp {
namespace {

bool agree(int64_t one, int64_t other) { return one == other; }
bool agree(double one, double other) {
  constexpr double kRounding = 1e-9;
  return std::abs(one - other) <= kRounding * std::max(std::abs(one), std::abs(other));
}

// The first record that gives this part of the label, and the first that disagrees with it. Either may be
// null.
template <class T>
std::pair<const RecordHeader*, const RecordHeader*> find_clash(std::span<const PackedRecord> records,
                                                               std::optional<T> StepLabel::*part) {
  const RecordHeader* first = nullptr;
  for (const PackedRecord& record : records) {
    const RecordHeader& header = record.entry.header;
    if (!(header.label.*part)) continue;
    if (first == nullptr) first = &header;
    if (!agree(*(first->label.*part), *(header.label.*part))) return {first, &header};
  }
  return {first, nullptr};
}

template <class T>
std::optional<T> agreed(std::span<const PackedRecord> records, std::optional<T> StepLabel::*part) {
  const auto [first, other] = find_clash(records, part);
  return first == nullptr || other != nullptr ? std::nullopt : first->label.*part;
}

template <class T>
std::string describe_clash(const Declaration& declaration, std::span<const PackedRecord> records,
                           std::optional<T> StepLabel::*part, std::string_view what) {
  const auto claim = [&](const RecordHeader& header) {
    if (header.part) return fmt::format("writer {} has {}", header.slot, *(header.label.*part));
    const FieldBlock place = declaration.block_at(header.slot);
    return fmt::format("block {} of field '{}' has {}", place.block, declaration.fields[place.field].name,
                       *(header.label.*part));
  };
  const auto [first, other] = find_clash(records, part);
  if (other == nullptr) return {};
  return fmt::format("the {3} disagree on the {0}: {1}, but {2}. The step is published with no {0}", what,
                     claim(*first), claim(*other), first->part ? "writers" : "blocks");
}

}  // namespace

std::string describe_label_clash(const Declaration& declaration, std::span<const PackedRecord> records) {
  const std::string cycles = describe_clash(declaration, records, &StepLabel::cycle, "cycle");
  return cycles.empty() ? describe_clash(declaration, records, &StepLabel::time, "time") : cycles;
}

StepLabel agreed_label(std::span<const PackedRecord> records) {
  return {.cycle = agreed(records, &StepLabel::cycle), .time = agreed(records, &StepLabel::time)};
}

}  // namespace tp
