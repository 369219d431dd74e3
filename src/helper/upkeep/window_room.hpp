// A window's claim on the room that ballast holds. It blocks.
#pragma once

#include "common/store/store.hpp"

namespace tp::upkeep {

// Ballast is owed only to runs that have stored something ahead of their next step. If no run of any pool
// has, it is dropped, which gives true.
Result<bool> drop_unowed_ballast(Store& store);

}  // namespace tp::upkeep
