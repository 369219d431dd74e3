#pragma once

#include "common/format/manifest.hpp"

namespace tp {

// Empty if a step's records, in slot order, agree on its cycle and time. A record may give neither, and times
// may differ by rounding.
std::string describe_label_clash(const Declaration& declaration, std::span<const PackedRecord> records);

// The first cycle and the first time that the records give, but neither if they disagree on it.
StepLabel agreed_label(std::span<const PackedRecord> records);

}  // namespace tp
