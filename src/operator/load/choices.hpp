// The names of a workload's choices, on the command line and in records.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "operator/load/workload.hpp"
#include "rank/sharing/rank_links.hpp"

namespace tp::load {

// In the order of the enum's values.
constexpr auto choice_names(Dtype /*tag*/) { return std::array{"float32", "float64"}; }
constexpr auto choice_names(LoadKind /*tag*/) { return std::array{"blocks", "fields", "amr", "particles"}; }
constexpr auto choice_names(FieldKind /*tag*/) { return std::array{"turbulence", "fill", "noise"}; }
constexpr auto choice_names(BoundKind /*tag*/) { return std::array{"lossless", "abs", "rel", "pointwise"}; }
constexpr auto choice_names(CodecMode /*tag*/) { return kCodecModeNames; }
constexpr auto choice_names(UplinkChoice /*tag*/) { return std::array{"shared", "private"}; }
constexpr auto choice_names(Encode /*tag*/) { return std::array{"helper", "rank", "auto"}; }

template <class Choice>
std::string_view choice_name(Choice choice) {
  return choice_names(choice).at(static_cast<size_t>(choice));
}

template <class Choice>
std::optional<Choice> choice_named(std::string_view name) {
  const auto names = choice_names(Choice{});
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) return std::nullopt;
  return static_cast<Choice>(found - names.begin());
}

}  // namespace tp::load
