// Makes the parts of a writer's step. Any thread may, and parts may be built side by side.
//
// The same step again must give the same digests. So where a step is cut may depend only on the arrays and
// their order, never on time, the size of a buffer or earlier steps.
#pragma once

#include "common/format/part.hpp"

namespace tp {

struct PartArray {
  // It has passed normalize_field(). Arrays of one field and level are quickest if they share the object.
  const FieldSpec* field = nullptr;
  ArrayKind kind = ArrayKind::kBoxes;
  uint32_t level = 0;
  Box box;  // Unused for a scalar or text. An empty one only says that the step has the field.
  // In C order, of the field's stored type. Nobody may change them during build_part().
  ByteSpan values;
  Inset inset{};
  Rim rim = 0;  // Its layers follow the box in `values`.
};

struct PartContents {
  std::vector<PartArray> arrays;
  // All that the writer gave with this step. Those in a PartArray's field are not sent.
  StepAttributes attributes;
  bool leaves_out_long_ones = false;  // The digest does not depend on it.
};

struct PartPlace {
  RunId run;
  StepIndex step = 0;  // In no digest, so header.step may be set later.
  int64_t number = 0;
  uint32_t seat = 0;
  uint32_t n = 0;  // Its position among the seat's parts of this step.
};

// Compresses the arrays, of which there may be none. kInvalid if they are past a limit of
// common/format/part.hpp, a box is outside its field, or two arrays of one field and level disagree on the
// field or on a scalar.
Result<Record> build_part(const PartPlace& place, const PartContents& contents);

// A value would be stored with every writer's cells, in each step that gives it. So if a step's long
// attributes are many bytes, they travel in a part of their own. That has the ending's `n`, and is the last
// that it names.
bool are_sent_apart(const StepAttributes& attributes);
StepAttributes long_ones_among(StepAttributes attributes);

// Makes the step's last part its ending. `earlier` has the digest of each part before it, in order. Cheap.
void make_ending(Record& last, std::span<const Digest> earlier, const StepLabel& label);
// The ending's digest stays as it is, since it covers those attributes already.
void name_part_of_attributes(Record& ending, const Digest& part);

}  // namespace tp
