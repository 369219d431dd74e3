// Computes a share of a window, from the store into the store.
#pragma once

#include "common/store/store.hpp"
#include "helper/upkeep/window.hpp"

namespace tp::upkeep {

// Blocks. It fails if a step that counts has been deleted since the plan was made.
Result<WindowResult> compute_share(Store& store, const Share& share);

void merge_into(WindowResult& total, WindowResult share);

// Writes a file of a window's step, and gives its name. That follows from its bytes, so attempts that fail
// again and again take no more room than one. Blocks.
Result<std::string> put_window_file(Store& store, const WindowName& window, const Buffers& contents,
                                    std::string_view suffix);

}  // namespace tp::upkeep
