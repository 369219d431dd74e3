// Waiting for other processes, with a limit and with progress shown.
#pragma once

#include <string>

#include "common/base/poll.hpp"
#include "common/env/loop.hpp"

namespace tp::local {

// Takes one line for the operator.
using Progress = std::function<void(const std::string&)>;

// Passes on at most one line a second, none in the first, and the same line again only after ten.
inline Progress throttled(Progress progress) {
  return [progress = std::move(progress), last = Instant::clock::now(),
          shown = std::string()](const std::string& line) mutable {
    if (Instant::clock::now() - last < (line == shown ? 10s : 1s)) return;
    last = Instant::clock::now();
    shown = line;
    progress(line);
  };
}

}  // namespace tp::local
