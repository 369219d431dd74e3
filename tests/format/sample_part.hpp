// A part with every kind of array, for tests and fuzzers.
#pragma once

#include <deque>
#include <numeric>

#include "common/format/part_builder.hpp"

namespace tp {

// Owns what its contents point at.
class SamplePart {
 public:
  SamplePart() {
    const FieldSpec rho{.name = "rho", .shape = {4, 4, 4}, .bound = BoundKind::kRangeRelative, .error = 0.01};
    FieldSpec speed = rho;
    speed.name = "speed";
    speed.units = "m/s";
    for (const Box& box : {Box{{2, 0, 0}, {2, 4, 4}}, Box{{0, 0, 0}, {1, 4, 4}}}) {
      add_ramp(speed, ArrayKind::kBoxes, 0, box, 0);
      add_ramp(rho, ArrayKind::kBoxes, 0, box, 100.0F * static_cast<float>(box.start[0]));
    }
    add_ramp({.name = "rho", .shape = {8, 8, 8}, .holes = true}, ArrayKind::kBoxes, 1, {{2, 2, 2}, {2, 2, 2}},
             7);
    add_ramp({.name = "ions/x", .dimensions = 1, .shape = {1, 1, kMaxRows}}, ArrayKind::kRows, 0,
             {{0, 0, 5}, {1, 1, 3}}, 1);
    add_ramp({.name = "dt", .dimensions = 1, .shape = {1, 1, 1}}, ArrayKind::kScalar, 0, {{}, {1, 1, 1}},
             0.5);
    fields.push_back({.name = "note", .dimensions = 1, .shape = {1, 1, 1}, .dtype = Dtype::kUint8});
    contents.arrays.push_back({&fields.back(), ArrayKind::kText, 0, {}, bytes_of("two\nlines")});
    contents.attributes = {{"", {{"title", {"blast"}}}}, {"rho", {{"long_name", {"density"}}}}};
  }
  SamplePart(const SamplePart&) = delete;
  SamplePart& operator=(const SamplePart&) = delete;

  // Its cells count up from `first`.
  void add_ramp(FieldSpec field, ArrayKind kind, uint32_t level, const Box& box, float first) {
    std::vector<float>& cells = values.emplace_back(box.cells());
    std::iota(cells.begin(), cells.end(), first);
    contents.arrays.push_back(
        {&fields.emplace_back(std::move(field)), kind, level, box, std::as_bytes(std::span(cells))});
  }
  [[nodiscard]] Result<Record> build() const { return build_part(place, contents); }

  PartPlace place{.run = {"jet", "7"}, .step = 3, .number = -41, .seat = 2, .n = 1};
  PartContents contents;
  std::deque<FieldSpec> fields;
  std::deque<std::vector<float>> values;
};

}  // namespace tp
