#include "helper/publish/arrangement.hpp"

#include "common/format/step_index.hpp"

namespace tp {
namespace {

uint32_t seat_of_piece(const Arrangement::Piece& piece) { return seat_of(piece.part->header.slot); }

std::vector<Arrangement::Piece> pieces_in_order(const StepSum& step, const FieldTotal& field) {
  std::vector<Arrangement::Piece> pieces;
  for (uint32_t term = 0; term < field.terms.size(); ++term) {
    const SummedPack& pack = *step.packs[field.terms[term].first];
    const std::vector<PartBoxes>& roster = pack.sum.rosters[field.terms[term].second->roster];
    for (uint32_t entry = 0; entry < roster.size(); ++entry) {
      const std::vector<CutBox>& boxes = pack.sum.layouts[roster[entry].layout];
      if (!boxes.empty()) pieces.push_back({term, entry, pack.parts.at(roster[entry].part), &boxes});
    }
  }
  std::ranges::sort(pieces, {}, [](const Arrangement::Piece& piece) {
    const Slot slot = piece.part->header.slot;
    return std::tuple(seat_of(slot), is_ending(slot), slot);
  });
  return pieces;
}

// A writer counts its own rows from 0. This puts them after those of the writers before it.
std::optional<TilingFault> place_rows(FieldSpec& column, std::span<StoredBlock> blocks,
                                      std::map<uint32_t, uint64_t>& rows) {
  for (const StoredBlock& block : blocks) rows[block.block] += block.box.cells();
  std::map<uint32_t, uint64_t> firsts;
  uint64_t& total = column.shape[2] = 0;
  for (const auto& [seat, count] : rows) firsts[seat] = std::exchange(total, total + count);
  for (StoredBlock& block : blocks) {
    if (block.box.end(2) > rows[block.block]) {
      return TilingFault{
          fmt::format("writer {} has appended rows without column '{}'", block.block, column.name),
          {block.block}};
    }
    block.box.start[2] += firsts[block.block];
  }
  return std::nullopt;
}

Arrangement arrange_afresh(const StepSum& step, const FieldTotal& field, FieldKind form, uint32_t level) {
  Arrangement made{pieces_in_order(step, field)};
  IndexLayout layout;
  std::vector<StoredBlock> blocks;
  for (const Arrangement::Piece& piece : made.pieces) {
    layout.seats.push_back(seat_of_piece(piece));
    layout.files.push_back(field.terms[piece.term].first);
    layout.box_counts.push_back(static_cast<uint32_t>(piece.boxes->size()));
    for (const CutBox& box : *piece.boxes)
      blocks.push_back(
          {.block = layout.seats.back(), .box = {box.start, box.extent, box.stack}, .inset = box.inset});
  }
  if (form.kind == ArrayKind::kRows) made.fault = place_rows(form.spec, blocks, made.rows);
  if (!made.fault) made.fault = check_writers_boxes(form.spec, level, blocks);
  for (const StoredBlock& block : blocks) {
    layout.add_box(block.box, form.spec.rank(), block.inset);
    made.cells += block.box.cells();
  }
  made.boxes = blocks.size();
  made.layout = encode_index_layout(layout);
  return made;
}

}  // namespace

std::shared_ptr<const Arrangement> Arranger::arrange(const FieldTotal& field, uint32_t level) {
  FieldKind form = field.form.first().second;
  form.spec.holes |= level > 0;
  std::vector<std::pair<uint32_t, uint32_t>> rosters;
  rosters.reserve(field.terms.size());
  for (const auto& [pack, term] : field.terms) rosters.emplace_back(pack, term->roster);
  const FieldSpec& spec = form.spec;
  std::shared_ptr<const Arrangement>& known =
      known_[serialize(std::tuple(rosters, form.kind, spec.rank(), spec.domain(), spec.holes, spec.nodal))];
  if (!known) known = std::make_shared<const Arrangement>(arrange_afresh(step_, field, form, level));
  return known;
}

}  // namespace tp
