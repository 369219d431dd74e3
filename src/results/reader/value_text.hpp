// A single value as `tidepool show` and the page give it.
#pragma once

#include "results/reader/step.hpp"

namespace tp {

// A scalar with all its digits and its type, or a text in quotes. Blocks.
Result<std::string> value_text(const Step& step, const FieldResult& field);

}  // namespace tp
