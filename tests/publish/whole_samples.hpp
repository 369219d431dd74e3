// Parts of a whole step, and its draft, made without a pool.
#pragma once

#include <random>

#include "common/format/part_builder.hpp"
#include "helper/publish/draft.hpp"

namespace tp::whole_samples {

inline Declaration run_of(uint32_t writers) { return {.id = {"sim", "0", RunUid{7}}, .writers = writers}; }

inline std::vector<float> values_of(uint32_t seat, uint32_t field, uint64_t cells) {
  std::mt19937 random(seat * 4096 + field);
  std::vector<float> values(cells);
  for (float& value : values) value = static_cast<float>(random() % 100'000);
  return values;
}

// The whole step 41 of one writer: its row of the fields f0, f1, ..., two rows of a table, and a text.
inline Record ending_of(const Declaration& run, uint32_t seat, uint32_t fields, uint64_t cells) {
  const FieldSpec column{.name = "ions/x", .dimensions = 1, .shape = {1, 1, kMaxRows}};
  const FieldSpec text{.name = "note", .dimensions = 1, .shape = {1, 1, 1}, .dtype = Dtype::kUint8};
  const std::vector<float> rows = values_of(seat, 0, 2);
  PartContents contents{{{&column, ArrayKind::kRows, 0, {{}, {1, 1, 2}}, std::as_bytes(std::span(rows))},
                         {&text, ArrayKind::kText, 0, {}, bytes_of("calm")}},
                        {{"", {{"title", {"blast"}}}}}};
  std::vector<FieldSpec> specs(fields, {.dimensions = 2, .shape = {1, run.writers, cells}});
  std::vector<std::vector<float>> values(fields);
  for (uint32_t field = 0; field < fields; ++field) {
    specs[field].name = fmt::format("f{}", field);
    values[field] = values_of(seat, field, cells);
    contents.arrays.push_back({&specs[field],
                               ArrayKind::kBoxes,
                               0,
                               {{0, seat, 0}, {1, 1, cells}},
                               std::as_bytes(std::span(values[field]))});
  }
  Record part = build_part({run.id, 0, 41, seat, 0}, contents).value();
  make_ending(part, {}, {});
  return part;
}

// From one pack that holds each writer's ending, in order.
inline Result<StepDraft> draft_of(const Declaration& run, const std::vector<PackEntry>& entries,
                                  PartSum sum) {
  std::vector<PackedRecord> parts;
  SummedPack pack{"0.pack", {}, std::move(sum)};
  for (const PackEntry& entry : entries) {
    pack.parts[entry.spread->position] = &entry;
    parts.push_back({pack.file, entry});
  }
  StepSum step;
  step.add(std::move(pack));
  return draft_whole_step(run, 0, parts, step);
}

// Each stored form of a tiny step.
struct TinyStep {
  Declaration run = run_of(2);
  Buffers pack = encode_pack(std::vector{ending_of(run, 0, 2, 4), ending_of(run, 1, 2, 4)});
  std::vector<PackEntry> entries = decode_pack_index(pack[0].span()).value();
  std::vector<const RecordHeader*> headers{&entries[0].header, &entries[1].header};
  StepDraft draft = draft_of(run, entries, decode_part_sum(pack[1].span(), headers).value()).value();
  Buffer index = join(finish_index(draft.manifest, draft.index, "0.index"));
};

}  // namespace tp::whole_samples
