// Each subcommand has a file and a namespace of its own, with one static Command in it.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

#include "common/base/result.hpp"

namespace tp::cli {

// An error is printed, and the program exits with 1.
using Action = std::function<Result<>()>;

struct Command {
  // `define` adds the options, and returns what to do once they are parsed.
  Command(const char* name, const char* summary, Action (*define)(CLI::App&)) noexcept;

  const char* name;
  const char* summary;
  Action (*define)(CLI::App&);
};

}  // namespace tp::cli
