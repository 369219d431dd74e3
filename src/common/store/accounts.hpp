// Readers as people name them, and the accounts of this machine that they stand for.
#pragma once

#include "common/store/posix_access.hpp"

namespace tp {

// `reader` is an account's name, "group:" and a group's, or "everyone". kNotFound if this machine has none of
// that name. Blocks.
Result<> add_account(const std::string& reader, Admitted& admitted);
// For a name that can only be an account's.
Result<> add_user_account(const std::string& user, Admitted& admitted);

}  // namespace tp
