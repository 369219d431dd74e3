// A step's manifest before its analyses, or why it can never have one. No I/O.
#pragma once

#include "helper/publish/step_sum.hpp"

namespace tp {

// What a whole step's draft has beside its manifest.
struct IndexDraft {
  Buffers values;                    // The chunks of scalars and texts, which start the file.
  std::vector<Buffers> places;       // For each of the step's fields: its section, or all but the figures.
  std::vector<FieldResult> figures;  // Likewise, if the section lacks them. They have no blocks.
  Declaration described;             // Has each of those fields, for the analyses.
  StepAttributes attributes;         // Those that came with the step.
  RepeatedAttributes repeated;       // Those of them whose values are yet to be found.
  std::vector<Digest> endings;
  uint64_t memory = 0;  // About what it takes.
};

struct StepDraft {
  Manifest manifest;  // That of a whole step has a FieldResult for each field that wants an analysis.
  std::string remark;
  std::optional<TilingFault> fault;
  IndexDraft index;

  // Only the first few are kept.
  void add_remark(std::string_view sentence);
};

// Of a declared run's step.
StepDraft draft_blocks(const Declaration& declaration, StepIndex step, std::span<const PackedRecord> records);
// Adds the step's packs to a sum that has none. It is told how much memory the draft has so far.
using SumPacks = std::function<Result<>(StepSum& sum, uint64_t drafted_bytes)>;
// Stores the chunks of some scalars and texts in a file of the step, and gives its name.
using PutValues = std::function<Result<std::string>(const Buffers& values)>;

// `parts` are those that count, in slot order, and `sum` has them all. If its range ends early, it is
// replaced by those of the following ranges in turn.
Result<StepDraft> draft_whole_step(const Declaration& declaration, StepIndex step,
                                   std::span<const PackedRecord> parts, StepSum& sum,
                                   const SumPacks& sum_packs = {}, const PutValues& put_values = {});

// The index file of an analysed whole step. Completes the manifest, which then names it.
Buffers finish_index(Manifest& manifest, IndexDraft index, std::string file_name);

}  // namespace tp
