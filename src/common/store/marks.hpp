// Sets of names that are kept as empty files in one folder. Changes of different names never undo each
// other, and there are no contents to be damaged. Every call blocks.
#pragma once

#include <set>

#include "common/store/store.hpp"

namespace tp {

constexpr const char* kRevokedTokens = ".revoked";

Result<std::set<std::string>> read_marks(Store& store, const std::string& folder);
// Both durably.
Result<> add_marks(Store& store, const std::string& folder, const std::set<std::string>& names);
Result<> remove_mark(Store& store, const std::string& folder, const std::string& name);

}  // namespace tp
