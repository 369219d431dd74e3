#include "operator/load/step_parts.hpp"

#include "rank/writer/cutter.hpp"

namespace tp::load {

std::vector<Record> make_parts(const Workload& workload, const FieldSource& source, const WritersStep& of,
                               const PartHook& hook) {
  const std::vector<PlannedField> fields = planned_fields(workload, of.id.simulation);
  const RunId run = workload.run_of(of.id.simulation);
  std::vector<Record> parts;
  std::vector<Digest> earlier;
  Cutter cutter;
  const auto cut = [&] {
    RawPart raw = cutter.cut();
    PartContents contents{std::move(raw.arrays)};
    if (hook) hook(contents);
    Result<Record> part = build_part({run, of.step, planned_number(of.step), of.id.rank, raw.n}, contents);
    invariant(part.has_value(), "a checked workload has only valid parts");
    return parts.emplace_back(std::move(*part)).header.digest;
  };

  std::vector<Box> boxes;
  std::optional<uint32_t> level;
  for (const PlannedField& field : fields) {
    if (std::exchange(level, field.level) != field.level)
      boxes = planned_boxes(workload, of.id, of.step, field.level);
    std::vector<StepPiece> pieces;
    for (const Box& box : boxes) {
      const ArrayView unmade{.dtype = workload.dtype, .extent = box.extent};
      cut_into_pieces({&field.spec, field.kind, field.level, box, unmade}, pieces);
    }
    for (const StepPiece& piece : pieces) {
      if (cutter.is_full_for(piece)) earlier.push_back(cut());
      const auto values = std::make_shared<FreshBuffer>(piece.stored_bytes());
      fill_planned(source, of, field, piece.box, values->bytes);
      cutter.add(piece, Slab(values, values->bytes.data()));
    }
  }
  cut();
  make_ending(parts.back(), earlier, {});
  return parts;
}

}  // namespace tp::load
