#include "helper/publish/step_sum.hpp"

#include "common/format/text.hpp"

namespace tp {
namespace {

std::string difference_between(const FieldKind& one, const FieldKind& other) {
  constexpr std::array kKinds{"an array", "a column of rows", "a scalar", "a text"};
  if (one.kind == other.kind) return describe_difference({.fields = {one.spec}}, {.fields = {other.spec}});
  return fmt::format("field '{}' is {}, not {}", one.spec.name, kKinds.at(static_cast<size_t>(one.kind)),
                     kKinds.at(static_cast<size_t>(other.kind)));
}

TilingFault disagreement(uint32_t one, uint32_t other, std::string_view difference) {
  return {fmt::format("writer {} disagrees with writer {}{}", other, one, difference),
          {std::min(one, other), std::max(one, other)}};
}

std::optional<TilingFault> compare_levels(uint32_t coarse_level, const FieldTotal& coarse,
                                          uint32_t fine_level, const FieldTotal& fine) {
  const auto& [one_seat, one] = coarse.form.first();
  const auto& [other_seat, other] = fine.form.first();
  if (one.kind != other.kind)
    return disagreement(one_seat, other_seat, ": " + difference_between(one, other));
  if (one.spec.dtype == other.spec.dtype && one.spec.rank() == other.spec.rank()) return std::nullopt;
  return disagreement(one_seat, other_seat,
                      fmt::format(": field '{}' is {} with {} axes on level {}, but {} with {} on level {}",
                                  one.spec.name, type_text(one.spec.dtype), one.spec.rank(), coarse_level,
                                  type_text(other.spec.dtype), other.spec.rank(), fine_level));
}

}  // namespace

void StepSum::add(SummedPack pack) {
  auto owned = std::make_unique<SummedPack>(std::move(pack));
  PartSum& sum = owned->sum;
  for (FieldSum& field : sum.fields) {
    FieldTotal& total = fields[{field.name, field.level}];
    uint32_t seat = UINT32_MAX;
    for (const PartBoxes& entry : sum.rosters[field.roster]) seat = std::min(seat, owned->seat(entry.part));
    FieldKind form{field.kind, sum.forms[field.form]};
    form.spec.name = field.name;
    form.spec.units = field.units;
    total.form.add({seat, std::move(form)}, [](const FieldKind& one, const FieldKind& other) {
      return difference_between(one, other).empty();
    });
    total.value.add({seat, std::exchange(field.value, {})}, std::equal_to<>());
    total.stats.merge(std::exchange(field.stats, {}));
    total.error = std::max(total.error, field.error);
    total.terms.emplace_back(packs.size(), &field);
  }
  for (GivenAttributes& given : std::exchange(sum.attributes, {})) {
    for (auto& [owner, named] : given.attributes) {
      for (auto& [name, value] : named)
        attributes[{owner, name}].add({owned->seat(given.part), std::move(value)}, std::equal_to<>());
    }
  }
  packs.push_back(std::move(owned));
}

std::optional<TilingFault> StepSum::find_disagreement() const {
  size_t names = 0;
  for (auto field = fields.begin(), coarsest = field; field != fields.end(); ++field) {
    const auto& [name, level] = field->first;
    const Testimony<FieldKind>& form = field->second.form;
    if (form.dissent()) {
      return disagreement(form.first().first, form.dissent()->first,
                          fmt::format("{}: {}", level > 0 ? fmt::format(" on level {}", level) : "",
                                      difference_between(form.first().second, form.dissent()->second)));
    }
    if (name != coarsest->first.first) coarsest = field;
    names += coarsest == field ? 1 : 0;
    if (auto fault = compare_levels(coarsest->first.second, coarsest->second, level, field->second))
      return fault;
  }
  if (names <= kMaxFieldsInAStep) return std::nullopt;
  return TilingFault{
      fmt::format("its writers have {} fields in all, and the limit is {}", names, kMaxFieldsInAStep)};
}

std::optional<TilingFault> find_number_clash(std::span<const PackedRecord> parts) {
  std::map<int64_t, std::vector<Slot>> seats;
  for (const PackedRecord& part : parts) {
    const RecordHeader& header = part.entry.header;
    if (is_ending(header.slot)) seats[number_in(header.digest)].push_back(header.slot);
  }
  if (seats.size() <= 1) return std::nullopt;
  const auto most =
      seats.extract(std::ranges::max_element(seats, {}, [](const auto& item) { return item.second.size(); }));
  TilingFault fault{fmt::format(
      "the writers disagree on its number: writer {} has {}, but writer {} has {}. Every writer must end "
      "every step, also with nothing in it",
      most.mapped().front(), most.key(), seats.begin()->second.front(), seats.begin()->first)};
  for (const auto& [number, others] : seats)
    fault.slots.insert(fault.slots.end(), others.begin(), others.end());
  std::ranges::sort(fault.slots);
  return fault;
}

}  // namespace tp
