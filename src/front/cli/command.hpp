// Each subcommand has a file and a namespace of its own, with one static Command in it.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

#include "common/base/result.hpp"

namespace tp::cli {

// An error is printed, and the program exits with 1.
using Action = std::function<Result<>()>;

// Under which heading --help lists a command.
enum class Audience : uint8_t { kUsers, kOperators, kTesters };

struct Command {
  // `define` adds the options, and returns what to do once they are parsed.
  Command(Audience audience, const char* name, const char* summary, Action (*define)(CLI::App&)) noexcept;

  Audience audience;
  const char* name;
  const char* summary;
  Action (*define)(CLI::App&);
};

}  // namespace tp::cli
