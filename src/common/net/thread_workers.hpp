#pragma once

#include <memory>

#include "common/env/loop.hpp"
#include "common/env/workers.hpp"

namespace tp::net {

// Destroying it waits for the work that is running, drops the rest, and calls no more `done`.
std::unique_ptr<Workers> make_thread_workers(Loop& loop);

}  // namespace tp::net
