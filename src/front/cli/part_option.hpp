#pragma once

#include <CLI/CLI.hpp>
#include <regex>

#include "operator/load/workload.hpp"

namespace tp::cli {

inline CLI::Option* add_part_option(CLI::App& app, load::Part& part, const std::string& help) {
  const auto parse = [&part](const std::string& text) {
    std::smatch numbers;
    if (std::regex_match(text, numbers, std::regex(R"((\d{1,6})/(\d{1,6}))"))) {
      part = {static_cast<uint32_t>(std::stoul(numbers[1])), static_cast<uint32_t>(std::stoul(numbers[2]))};
      if (part.index < part.count) return;
    }
    throw CLI::ValidationError("--part", "expected I/N with I from 0 to N-1, such as 0/4, but got " + text);
  };
  return app.add_option_function<std::string>("--part", parse, help)->type_name("I/N");
}

}  // namespace tp::cli
