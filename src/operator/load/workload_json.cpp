#include <nlohmann/json.hpp>

#include "operator/load/choices.hpp"
#include "operator/load/workload.hpp"

namespace tp::load {
namespace {

template <class AnyWorkload, class Visit>
void for_each_entry(AnyWorkload& workload, bool has_whole_steps, Visit visit) {
  visit("prefix", workload.prefix);
  visit("run", workload.run);
  visit("seed", workload.seed);
  visit("simulations", workload.simulations);
  visit("ranks", workload.ranks);
  visit("busy_simulations", workload.busy_simulations);
  visit("busy_factor", workload.busy_factor);
  visit("steps", workload.steps);
  visit("block", workload.block);
  visit("dtype", workload.dtype);
  visit("kind", workload.kind);
  visit("file", workload.file);
  visit("file_shape", workload.file_shape);
  visit("file_checksum", workload.file_checksum);
  visit("fill_value", workload.fill_value);
  visit("bound", workload.bound);
  visit("error", workload.error);
  visit("codec", workload.codec);
  visit("encode", workload.encode);
  visit("features_above", workload.features_above);
  visit("pictures", workload.pictures);
  visit("period_s", workload.period_s);
  visit("spread_s", workload.spread_s);
  visit("stagger_s", workload.stagger_s);
  visit("stragglers", workload.stragglers);
  visit("straggler_delay_s", workload.straggler_delay_s);
  visit("view_delay_s", workload.view_delay_s);
  visit("cold", workload.cold);
  visit("change_refused", workload.change_refused);
  visit("resend", workload.resend);
  if (!has_whole_steps) return;
  visit("load", workload.load);
  visit("fields", workload.fields);
  visit("boxes", workload.boxes);
  visit("rows", workload.rows);
}

}  // namespace

void to_json(nlohmann::json& json, const Workload& workload) {
  for_each_entry(workload, workload.has_whole_steps(), [&]<class T>(const char* name, const T& value) {
    if constexpr (std::is_enum_v<T>) {
      json[name] = choice_name(value);
    } else if constexpr (std::is_same_v<T, std::optional<double>>) {
      if (value) json[name] = *value;
    } else {
      json[name] = value;
    }
  });
  json["largest"] = workload.largest;
  json["together"] = workload.together;
}

void from_json(const nlohmann::json& json, Workload& workload) {
  for_each_entry(workload, json.contains("load"), [&]<class T>(const char* name, T& value) {
    if constexpr (std::is_enum_v<T>) {
      const std::optional<T> choice = choice_named<T>(json.at(name).get<std::string>());
      if (!choice) throw std::invalid_argument(fmt::format("unknown {} {}", name, json.at(name).dump()));
      value = *choice;
    } else if constexpr (std::is_same_v<T, std::optional<double>>) {
      if (json.contains(name)) value = json.at(name).get<double>();
    } else {
      json.at(name).get_to(value);
    }
  });
  workload.largest = json.value("largest", workload.largest);  // Older records lack these two.
  workload.together = json.value("together", workload.together);
}

}  // namespace tp::load
