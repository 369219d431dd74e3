#include "common/format/part_sum.hpp"

#include <bit>
#include <cmath>
#include <set>

#include "common/format/chunks.hpp"
#include "common/format/distinct.hpp"
#include "common/format/envelope.hpp"

namespace tp {
namespace {

// A part's table, with the positions that its forms and layouts have in the sum.
struct Summand {
  uint32_t part = 0;
  const PartTable* table = nullptr;
  std::vector<uint32_t> forms;
  std::vector<uint32_t> layouts;
};

struct Term {
  const Summand* from = nullptr;
  const Section* section = nullptr;
};

// The sections that each FieldSum is made of, in the order of the sum.
auto group_terms(std::span<const Summand> summands, const NameRange& range) {
  using Key = std::tuple<std::string_view, uint32_t, ArrayKind, uint32_t, std::string_view, std::string_view,
                         uint64_t>;
  std::map<Key, std::vector<Term>> groups;
  for (const Summand& summand : summands) {
    auto next = groups.begin();  // Most parts have the same fields, so the hint spares the search.
    for (const Section& section : summand.table->sections) {
      if (!range.has(section.name)) continue;
      const Key key(section.name, section.level, section.kind, summand.forms[section.form], section.units,
                    has_boxes(section.kind) ? "" : section.value,
                    std::bit_cast<uint64_t>(section.mark.value_or(NAN)));
      next = groups.try_emplace(next, key);
      (next++)->second.push_back({&summand, &section});
    }
  }
  return groups;
}

Result<FieldSum> sum_terms(std::span<const Term> terms, DistinctValues<std::vector<PartBoxes>>& rosters) {
  const Section& first = *terms.front().section;
  FieldSum field{std::string(first.name), std::string(first.units), first.kind, first.level,
                 terms.front().from->forms[first.form]};
  if (!has_boxes(first.kind)) field.value = first.value;
  field.mark = first.mark;
  std::vector<PartBoxes> roster;
  std::vector<Stats> stats;
  stats.reserve(terms.size());
  for (const auto& [from, section] : terms) {
    roster.push_back({from->part, from->layouts[section->layout]});
    field.first_chunks.push_back(section->first_chunk);
    field.chunk_counts.push_back(section->chunk_count);
    field.error = std::max(field.error, section->error);
    if (!has_boxes(first.kind)) continue;
    if (const Result<> read = from->table->read_stats(*section, stats.emplace_back()); !read)
      return fail(read.error());
  }
  field.stats = sum_of(stats);
  field.roster = rosters.position_of(roster);
  return field;
}

// Nothing if a part, a layout or a box is impossible.
std::optional<uint64_t> cells_of_roster(const PartSum& sum, const FieldSum& field, size_t parts) {
  uint64_t cells = 0;
  for (const PartBoxes& entry : sum.rosters[field.roster]) {
    if (entry.part >= parts || entry.layout >= sum.layouts.size()) return std::nullopt;
    for (const Box& box : sum.layouts[entry.layout]) {
      if (!is_box_of(sum.forms[field.form], box)) return std::nullopt;
      cells += box.cells();
    }
  }
  return cells;
}

bool fits_its_parts(const PartSum& sum, const FieldSum& field, uint64_t cells,
                    std::span<const RecordHeader* const> parts) {
  const std::vector<PartBoxes>& roster = sum.rosters[field.roster];
  if (roster.empty() || field.first_chunks.size() != roster.size() ||
      field.chunk_counts.size() != roster.size())
    return false;
  for (size_t i = 0; i < roster.size(); ++i) {
    if (uint64_t{field.first_chunks[i]} + field.chunk_counts[i] > parts[roster[i].part]->chunks.size() ||
        field.chunk_counts[i] < sum.layouts[roster[i].layout].size())
      return false;
  }
  if (field.kind > ArrayKind::kText || !std::isfinite(field.error) || field.error < 0) return false;
  const FieldSpec& form = sum.forms[field.form];
  if (field.kind != ArrayKind::kBoxes && (form.rank() != 1 || field.level > 0)) return false;
  if (has_boxes(field.kind)) return field.level < kMaxLevels && stats_fit(field.stats, form.dtype, cells);
  return cells == 0 &&
         (field.kind == ArrayKind::kText ? form.dtype == Dtype::kUint8 && field.value.size() <= kMaxTextBytes
                                         : field.value.size() == size_of(form.dtype));
}

bool is_sound_sum(const PartSum& sum, std::span<const RecordHeader* const> parts) {
  for (FieldSpec form : sum.forms) {
    form.name = "of a sum";
    if (!normalize_field(form)) return false;
  }
  std::map<std::pair<uint32_t, uint32_t>, std::optional<uint64_t>> counted_cells;
  for (const FieldSum& field : sum.fields) {
    if (field.form >= sum.forms.size() || field.roster >= sum.rosters.size()) return false;
    const auto [cells, is_new] = counted_cells.try_emplace({field.roster, field.form});
    if (is_new) cells->second = cells_of_roster(sum, field, parts.size());
    if (!cells->second || !fits_its_parts(sum, field, *cells->second, parts)) return false;
  }
  return std::ranges::all_of(sum.attributes,
                             [&](const GivenAttributes& given) { return given.part < parts.size(); });
}

}  // namespace

bool is_box_of(const FieldSpec& field, const Box& box) {
  return is_block_sized(box, field.dtype) && box.cells() > 0 && intersect(box, field.domain()) == box;
}

uint64_t memory_of(const FieldSum& field) {
  return sizeof field + field.name.size() + field.units.size() + field.value.size() + memory_of(field.stats) +
         2 * sizeof(uint32_t) * field.first_chunks.capacity();
}

Result<PartSum> sum_parts(const std::map<uint32_t, PartTable>& tables, const NameRange& range) {
  PartSum sum;
  DistinctValues forms(sum.forms);
  DistinctValues layouts(sum.layouts);
  DistinctValues rosters(sum.rosters);
  std::vector<Summand> summands;
  for (const auto& [part, table] : tables) {
    Summand& summand = summands.emplace_back(Summand{part, &table});
    for (const FieldSpec& form : table.forms) summand.forms.push_back(forms.position_of(form));
    for (const auto& layout : table.layouts) summand.layouts.push_back(layouts.position_of(layout));
    const auto is_same = [&](const GivenAttributes& given) {
      return given.attributes == summand.table->attributes && given.repeated == summand.table->repeated;
    };
    if (range.from.empty() && !(table.attributes.empty() && table.repeated.empty()) &&
        std::ranges::none_of(sum.attributes, is_same))
      sum.attributes.push_back({part, table.attributes, table.repeated});
  }
  uint64_t bytes = 0;
  for (const auto& [key, terms] : group_terms(summands, range)) {
    const std::string_view name = terms.front().section->name;
    if (bytes > range.most_bytes && name != sum.fields.back().name) {
      sum.rest = name;
      break;
    }
    Result<FieldSum> field = sum_terms(terms, rosters);
    if (!field) return fail(field.error());
    bytes += memory_of(*field);
    sum.fields.push_back(std::move(*field));
  }
  return sum;
}

Buffer encode_part_sum(const PartSum& sum) { return wrap(FileKind::kPartSum, sum); }

Result<PartSum> decode_part_sum(ByteSpan bytes, std::span<const RecordHeader* const> parts) {
  Result<PartSum> sum = unwrap<PartSum>(FileKind::kPartSum, bytes);
  if (sum && !is_sound_sum(*sum, parts)) return fail(Code::kCorrupt, "a pack's sum does not fit its parts");
  return sum;
}

}  // namespace tp
