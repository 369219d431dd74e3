// Two declarations agree when every property reads the same. Numbers print exactly, and every NaN alike.
#include <cmath>

#include "common/format/axes.hpp"
#include "common/format/narrowing.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

using Properties = std::vector<std::pair<std::string_view, std::string>>;

std::string number_text(std::optional<double> number) {
  if (!number) return "none";
  return std::isnan(*number) ? "nan" : fmt::to_string(*number + 0.0);  // Adding zero turns -0 into 0.
}

std::string bound_text(const FieldSpec& field) {
  constexpr std::array kKinds{"lossless", "absolute", "range-relative", "pointwise"};
  const char* kind = kKinds.at(static_cast<size_t>(field.bound));
  return field.bound == BoundKind::kLossless ? kind : fmt::format("{} {}", kind, field.error);
}

template <class Describe>
std::string along_axes(const FieldSpec& field, Describe describe) {
  std::vector<std::string> texts;
  for (const FieldAxis& axis : axes_of(field)) texts.push_back(describe(axis));
  return fmt::format("({})", fmt::join(texts, ", "));
}

Properties properties_of(const FieldSpec& field) {
  return {{"shape", axes_text(field, field.domain().lengths())},
          {"dtype", type_text(given_type(field))},
          {"as_float32", fmt::to_string(field.narrowed)},
          {"nodal", axes_text(field, field.nodal)},
          {"periodic", axes_text(field, field.periodic)},
          {"mean_over", fmt::to_string(field.over_time.windows[0])},
          {"variance_over", fmt::to_string(field.over_time.windows[1])},
          {"min_over", fmt::to_string(field.over_time.windows[2])},
          {"max_over", fmt::to_string(field.over_time.windows[3])},
          {"drop_snapshots", fmt::to_string(field.over_time.drops_snapshots)},
          {"store", fmt::to_string(!field.unstored)},
          {"blocks", fmt::to_string(field.blocks)},
          {"every", fmt::to_string(field.every)},
          {"static", fmt::to_string(field.is_static)},
          {"error bound", bound_text(field)},
          {"codec", kCodecModeNames.at(static_cast<size_t>(field.codec))},
          {"fill_value", number_text(field.fill_value)},
          {"holes", fmt::to_string(field.holes)},
          {"units", quoted_text(field.units)},
          {"axes", along_axes(field, [](const FieldAxis& axis) { return quoted_text(axis.name); })},
          {"origin", along_axes(field, [](const FieldAxis& axis) { return number_text(axis.origin); })},
          {"spacing", along_axes(field, [](const FieldAxis& axis) { return number_text(axis.spacing); })},
          {"features_above", number_text(field.features_above)},
          {"pictures", fmt::to_string(field.pictures)},
          {"plugins", fmt::format("[{:?}]", fmt::join(field.plugins, ", "))}};
}

Properties properties_of(const Declaration& declaration) {
  std::vector<std::string> derived(declaration.derived.size());
  std::ranges::transform(declaration.derived, derived.begin(),
                         [](const Derivation& one) { return one.field.name + " = " + one.expression; });
  return {{"name", quoted_text(declaration.id.name)},
          {"run", quoted_text(declaration.id.run)},
          {"writers", declaration.writers > 0 ? fmt::to_string(declaration.writers) : "none"},
          {"expiry", to_string(declaration.expiry)},
          {"derive", fmt::format("[{:?}]", fmt::join(derived, ", "))},
          {"keep_if", fmt::format("{:?}", declaration.keep_if)},
          {"first_step", fmt::to_string(declaration.first_step)},
          {"step_stride", fmt::to_string(declaration.step_stride)}};
}

void compare(std::string_view subject, const Properties& existing, const Properties& offered,
             std::vector<std::string>& differences) {
  for (size_t at = 0; at < existing.size(); ++at) {
    if (existing[at] == offered[at]) continue;
    differences.push_back(fmt::format("{}{} is declared as {}, not {}", subject, existing[at].first,
                                      existing[at].second, offered[at].second));
  }
}

void compare(std::string_view subject, const Attributes& existing, const Attributes& offered,
             std::vector<std::string>& differences) {
  Attributes both = existing;
  both.insert(offered.begin(), offered.end());
  for (const auto& entry : both) {
    const auto text_in = [&](const Attributes& attributes) {
      const auto found = attributes.find(entry.first);
      return found == attributes.end() ? "none" : to_string(found->second);
    };
    if (text_in(existing) == text_in(offered)) continue;
    differences.push_back(fmt::format("{}attribute '{}' is declared as {:.200}, not {:.200}", subject,
                                      entry.first, text_in(existing), text_in(offered)));
  }
}

void compare(const FieldSpec& existing, const FieldSpec& offered, std::vector<std::string>& differences) {
  const std::string subject = fmt::format("field '{}': ", existing.name);
  compare(subject, properties_of(existing), properties_of(offered), differences);
  compare(subject, existing.attributes, offered.attributes, differences);
}

std::string first_of(std::vector<std::string> differences) {
  constexpr size_t kMostShown = 12;
  if (const size_t count = differences.size(); count > kMostShown) {
    differences.resize(kMostShown);
    differences.push_back(fmt::format("and {} more", count - kMostShown));
  }
  return fmt::to_string(fmt::join(differences, "; "));
}

const FieldSpec* find_field(const Declaration& declaration, const std::string& name) {
  const auto found = std::ranges::find(declaration.fields, name, &FieldSpec::name);
  return found == declaration.fields.end() ? nullptr : &*found;
}

}  // namespace

std::string describe_difference(const Declaration& existing, const Declaration& offered) {
  if (serialize(existing) == serialize(offered)) return {};  // The usual case, once for every rank.
  std::vector<std::string> differences;
  compare("", properties_of(existing), properties_of(offered), differences);
  compare("", existing.attributes, offered.attributes, differences);
  for (const FieldSpec& field : existing.fields) {
    if (const FieldSpec* other = find_field(offered, field.name)) {
      compare(field, *other, differences);
    } else {
      differences.push_back(fmt::format("field '{}' is declared, but missing here", field.name));
    }
  }
  for (const Derivation& one : existing.derived) {
    for (const Derivation& other : offered.derived) {
      if (one.field.name == other.field.name) compare(one.field, other.field, differences);
    }
  }
  for (const FieldSpec& field : offered.fields) {
    if (find_field(existing, field.name) != nullptr) continue;
    differences.push_back(fmt::format("field '{}' is given here, but not declared", field.name));
  }
  return first_of(std::move(differences));
}

std::string describe_difference(const FieldSpec& existing, const FieldSpec& offered) {
  std::vector<std::string> differences;
  compare(existing, offered, differences);
  return first_of(std::move(differences));
}

}  // namespace tp
