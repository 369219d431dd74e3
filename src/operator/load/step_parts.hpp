// Cuts a synthetic writer's step into parts, with the writing library's own cutter.
#pragma once

#include "common/format/part_builder.hpp"
#include "operator/load/step_plan.hpp"

namespace tp::load {

// Sees each part before it is compressed. Tests change it.
using PartHook = std::function<void(PartContents&)>;

// In order, so the last is the ending. Runs on any thread, and holds the raw values of one part at a time.
std::vector<Record> make_parts(const Workload& workload, const FieldSource& source, const WritersStep& of,
                               const PartHook& hook = nullptr);

}  // namespace tp::load
