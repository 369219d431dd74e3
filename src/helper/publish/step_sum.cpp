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

void end_range_at(StepSum& sum, std::string name) {
  if (!sum.range.has(name)) return;
  for (auto field = sum.fields.lower_bound({name, 0}); field != sum.fields.end();
       field = sum.fields.erase(field))
    sum.field_bytes -= field->second.bytes;
  sum.range.until = std::move(name);
}

// If they do, `kept` gets the fill value.
bool agree_but_for_fill(FieldKind& kept, const FieldKind& other) {
  const FieldKind& filled = kept.spec.fill_value ? kept : other;
  FieldKind bare = kept.spec.fill_value ? other : kept;
  if (bare.spec.fill_value || bare.spec.bound == BoundKind::kLossless) return false;
  bare.spec.fill_value = filled.spec.fill_value;
  if (!difference_between(bare, filled).empty()) return false;
  kept = std::move(bare);
  return true;
}

// If they agree, `kept` gets the best way to the value that either has.
bool agree_on_attribute(AttributeWord& kept, AttributeWord& other) {
  if (kept.stand_in.digest != other.stand_in.digest) return false;
  kept.stand_in.sent = std::max(kept.stand_in.sent, other.stand_in.sent);
  if (!kept.value) kept.value = std::move(other.value);
  return true;
}

void add_attributes(StepSum& sum, uint32_t seat, const std::string& owner, Attributes given) {
  while (!given.empty() && sum.attribute_bytes <= kMaxAttributeBytes) {
    Attributes one;
    auto& [name, value] = *one.insert(given.extract(given.begin())).position;
    size_t& largest = sum.attribute_sizes[{owner, name}];
    if (const size_t size = size_in_bytes(one); size > largest)
      sum.attribute_bytes += size - std::exchange(largest, size);
    const RepeatedAttribute stand_in{digest_of_attribute(value)};
    sum.attributes[{owner, name}].add({seat, {stand_in, std::move(value)}}, agree_on_attribute);
  }
}

// With those of earlier ranges.
std::pair<size_t, uint64_t> count_names_and_arrays(const StepSum& sum) {
  std::pair counts(sum.names_before, sum.arrays_before);
  for (std::string_view last; const auto& [key, total] : sum.fields) {
    counts.first += std::exchange(last, key.first) != key.first ? 1 : 0;
    counts.second += total.boxes;
  }
  return counts;
}

}  // namespace

void StepSum::add(SummedPack pack) {
  auto owned = std::make_unique<SummedPack>(std::move(pack));
  PartSum& sum = owned->sum;
  if (sum.rest) end_range_at(*this, *sum.rest);
  for (FieldSum& field : std::exchange(sum.fields, {})) {
    if (!range.has(field.name)) continue;
    FieldTotal& total = fields[{field.name, field.level}];
    uint32_t seat = UINT32_MAX;
    for (const PartBoxes& entry : sum.rosters[field.roster]) {
      seat = std::min(seat, owned->seat(entry.part));
      total.boxes += sum.layouts[entry.layout].size();
      if (total.marks.size() < 3 && (!has_boxes(field.kind) || !sum.layouts[entry.layout].empty()))
        total.marks.emplace(field.mark, owned->seat(entry.part));
    }
    const auto merged_bytes = [&] {
      if (total.terms.empty()) return uint64_t{0};
      const auto& other = total.value.dissent();
      return sizeof total + memory_of(total.stats) + total.value.first().second.size() +
             (other ? other->second.size() : 0);
    };
    field_bytes -= total.bytes;
    total.bytes -= merged_bytes();
    FieldKind form{field.kind, sum.forms[field.form]};
    form.spec.name = field.name;
    form.spec.units = field.units;
    if (!form.spec.fill_value) total.without_fill = std::min(seat, total.without_fill.value_or(seat));
    total.form.add({seat, std::move(form)}, [this](FieldKind& kept, const FieldKind& other) {
      return difference_between(kept, other).empty() || (may_lack_fill && agree_but_for_fill(kept, other));
    });
    total.value.add({seat, std::exchange(field.value, {})}, std::equal_to<>());
    total.stats.merge(std::exchange(field.stats, {}));
    total.error = std::max(total.error, field.error);
    total.terms.emplace_back(packs.size(), std::make_unique<FieldSum>(std::move(field)));
    total.bytes += merged_bytes() + memory_of(*total.terms.back().second);
    field_bytes += total.bytes;
  }
  while (field_bytes > range.most_bytes && fields.begin()->first.first != fields.rbegin()->first.first)
    end_range_at(*this, fields.rbegin()->first.first);
  for (GivenAttributes& given : std::exchange(sum.attributes, {})) {
    if (!range.from.empty()) break;
    for (auto& [owner, named] : given.attributes)
      add_attributes(*this, owned->seat(given.part), owner, std::move(named));
    for (const auto& [name, stand_in] : given.repeated) {
      if (attribute_bytes > kMaxAttributeBytes) break;
      if (attribute_sizes.emplace(name, kLeastLongAttributeBytes).second)
        attribute_bytes += kLeastLongAttributeBytes;
      attributes[name].add({owned->seat(given.part), {stand_in}}, agree_on_attribute);
    }
  }
  for (const auto& layout : sum.layouts) layout_bytes += std::span(layout).size_bytes();
  packs.push_back(std::move(owned));
}

StepSum StepSum::next_range() const {
  const auto [names, arrays] = count_names_and_arrays(*this);
  return {{*range.until, std::nullopt, range.most_bytes}, names, arrays, may_lack_fill, marks};
}

uint64_t StepSum::memory_to_draft() const {
  uint64_t boxes = 0;
  for (const auto& [key, total] : fields) boxes = std::max(boxes, total.boxes);
  return field_bytes + layout_bytes + boxes * kBytesToArrangeABox;
}

std::optional<TilingFault> StepSum::find_disagreement() const {
  if (attribute_bytes > kMaxAttributeBytes) {
    return TilingFault{fmt::format("its writers' attributes together have more than the limit of {} bytes",
                                   kMaxAttributeBytes)};
  }
  for (auto field = fields.begin(), coarsest = field; field != fields.end(); ++field) {
    const auto& [name, level] = field->first;
    const Testimony<FieldKind>& form = field->second.form;
    if (form.dissent()) {
      return disagreement(form.first().first, form.dissent()->first,
                          fmt::format("{}: {}", level > 0 ? fmt::format(" on level {}", level) : "",
                                      difference_between(form.first().second, form.dissent()->second)));
    }
    if (name != coarsest->first.first) coarsest = field;
    if (auto fault = compare_levels(coarsest->first.second, coarsest->second, level, field->second))
      return fault;
  }
  const auto [names, arrays] = count_names_and_arrays(*this);
  const char* how_many = range.until ? "at least " : "";
  if (arrays > kMaxArraysInAStep) {
    return TilingFault{fmt::format("its writers have {}{} arrays in all, and the limit is {}", how_many,
                                   arrays, kMaxArraysInAStep)};
  }
  if (names <= kMaxFieldsInAStep) return std::nullopt;
  return TilingFault{fmt::format("its writers have {}{} fields in all, and the limit is {}", how_many, names,
                                 kMaxFieldsInAStep)};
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
