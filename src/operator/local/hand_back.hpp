// What root makes in a helper's folder must stay the helper's to use.
#pragma once

#include <filesystem>

#include "common/base/result.hpp"

namespace tp::local {

// If root calls it, gives all that root owns under `folder` to the folder's owner. It follows no link inside,
// and leaves a store alone, which sees to its own files.
Result<> hand_back(const std::filesystem::path& folder);

}  // namespace tp::local
