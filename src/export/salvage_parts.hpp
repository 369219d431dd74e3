// What salvage writes of a whole step: each box of each part, and its scalars and texts.
#pragma once

#include "export/salvage.hpp"
#include "reader/describe.hpp"
#include "reader/unpublished.hpp"

namespace tp {

// Fills entry["blocks"], ["unended"], ["attributes"] and ["lost"], and counts in `summary`.
Result<> write_parts(const Run& run, const UnpublishedStep& step, const std::filesystem::path& folder,
                     Json& entry, SalvagedStep& summary);

// What starts a .npy file.
std::string npy_header(Dtype dtype, const std::vector<uint64_t>& shape);

}  // namespace tp
