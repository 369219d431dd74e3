#include "front/cli/decimal.hpp"

#include <fmt/core.h>

#include <charconv>
#include <cmath>

namespace tp::cli {
namespace {

// Rewrites the number at the start of `text` without its leading zeros. Returns what is wrong, if anything.
template <class Number>
std::string rewrite(std::string& text, bool has_unit) {
  const char* end = text.data() + text.size();
  const size_t start = std::min(text.find_first_not_of(" \t+"), text.size());
  Number number = 0;
  const auto [stop, error] = std::from_chars(text.data() + start, end, number);
  const std::string rest(stop, end);
  if (error == std::errc::result_out_of_range) return fmt::format("{} is too large", text);
  if (error != std::errc() || (has_unit ? rest.starts_with('x') : !rest.empty())) {
    return fmt::format("expected a whole decimal number{}, but got '{}'",
                       std::is_signed_v<Number> ? "" : " that is not negative", text);
  }
  text = std::to_string(number) + rest;
  return {};
}

// NaN is neither below nor above a range, so CLI11's check lets it through.
std::string refuse_nan(const std::string& text) {
  return std::isnan(std::strtod(text.c_str(), nullptr)) ? fmt::format("expected a number, but got '{}'", text)
                                                        : "";
}

}  // namespace

void read_numbers_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string described = option->get_type_name();  // Such as "UINT:SIZE [b, kb(=1000b), ...]".
    const std::string type = described.substr(0, described.find(':'));
    if (type == "FLOAT" && option->get_name() != "--fill-value") option->check(refuse_nan);
    if (option->get_expected_min() == 0 || (type != "INT" && type != "UINT")) continue;
    const auto convert = type == "INT" ? rewrite<int64_t> : rewrite<uint64_t>;
    const bool has_unit = described.find(":SIZE") != std::string::npos;
    option->transform(CLI::Validator([=](std::string& text) { return convert(text, has_unit); }, ""));
  }
}

}  // namespace tp::cli
