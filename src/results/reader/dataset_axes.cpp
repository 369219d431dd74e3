#include "results/reader/dataset_axes.hpp"

#include <limits>

#include "common/format/axes.hpp"

namespace tp {
namespace {

struct AxisUse {
  Variable* variable;
  std::optional<size_t> axis;  // Which of its own. None for that of its components.
};

// One axis of the dataset.
struct SharedAxis {
  bool even = true;
  AxisSpan span;                        // The longest.
  std::vector<const AxisSpan*> course;  // For each step. Null where no field on it is present.
  std::vector<AxisUse> uses;
  bool moves = false;

  // If either moves, they must be alike in the steps that have both, and there must be some.
  [[nodiscard]] bool admits(const SharedAxis& other) const {
    if (even != other.even) return false;
    if (!moves && !other.moves) return span == other.span;
    bool have_met = false;
    for (size_t position = 0; position < course.size(); ++position) {
      if (course[position] == nullptr || other.course[position] == nullptr) continue;
      if (*course[position] != *other.course[position]) return false;
      have_met = true;
    }
    return have_met || (kind() == ArrayKind::kRows && other.kind() == ArrayKind::kRows);
  }

  [[nodiscard]] ArrayKind kind() const { return uses.front().variable->kind; }

  void absorb(const SharedAxis& other) {
    moves |= other.moves;
    span = std::max(span, other.span);
    std::ranges::transform(course, other.course, course.begin(),
                           [](const AxisSpan* a, const AxisSpan* b) { return a == nullptr ? b : a; });
    uses.push_back(other.uses.front());
  }

  [[nodiscard]] bool varies_in(auto AxisSpan::*member) const {
    return std::ranges::any_of(
        course, [&](const AxisSpan* then) { return then != nullptr && then->*member != span.*member; });
  }
};

using Rivals = std::vector<SharedAxis>;  // They want one name.

void join(Rivals& rivals, SharedAxis own) {
  const auto same = std::ranges::find_if(rivals, [&](const SharedAxis& axis) { return axis.admits(own); });
  if (same == rivals.end()) return rivals.push_back(std::move(own));
  same->absorb(own);
}

SharedAxis own_axis(SurveyedField& surveyed, size_t number, const FieldAxis& newest) {
  const ArrayKind kind = surveyed.variable.kind;
  SharedAxis axis{kind == ArrayKind::kBoxes && !newest.stretched,
                  {newest.length, newest.origin, newest.spacing},
                  {},
                  {{&surveyed.variable, number}}};
  std::set<AxisSpan> spans;
  for (const StepGrid* grid : surveyed.grids) {
    axis.course.push_back(grid == nullptr ? nullptr : &grid->at(number));
    if (grid != nullptr) spans.insert(grid->at(number));
  }
  if (!spans.empty()) axis.span = *spans.rbegin();
  // xarray would join texts of one byte across the steps, and to netCDF a length of 0 is no limit.
  if (kind == ArrayKind::kText) axis.span.size = std::max<uint64_t>(axis.span.size, 2);
  axis.moves = spans.size() > 1 || kind == ArrayKind::kRows;
  return axis;
}

// Returns the names of those that it adds.
std::vector<std::string> add_tracks(const SharedAxis& shared, Axis& axis, Dataset& dataset,
                                    UniqueNames& names) {
  std::vector<std::string> added;
  const auto add = [&]<class T>(const char* suffix, T AxisSpan::*member, double absent) {
    std::string name = axis.name + suffix;
    std::ranges::replace(name, ' ', '_');  // CF lists coordinates with spaces between them.
    Track track{names.take(name), std::is_integral_v<T>};
    for (const AxisSpan* span : shared.course)
      track.values.push_back(span == nullptr ? absent : static_cast<double>(span->*member));
    added.push_back(track.name);
    dataset.tracks.push_back(std::move(track));
  };
  const ArrayKind kind = shared.kind();
  if (!shared.moves || kind == ArrayKind::kText) return added;
  if (kind == ArrayKind::kRows || shared.varies_in(&AxisSpan::size)) add("_size", &AxisSpan::size, 0);
  if (shared.varies_in(&AxisSpan::origin) || shared.varies_in(&AxisSpan::spacing)) {
    axis.even = false;
    add("_origin", &AxisSpan::origin, std::numeric_limits<double>::quiet_NaN());
    add("_spacing", &AxisSpan::spacing, std::numeric_limits<double>::quiet_NaN());
  }
  return added;
}

void assign(const AxisUse& use, const SharedAxis& shared, const std::string& name,
            const std::vector<std::string>& tracks) {
  Variable& variable = *use.variable;
  (use.axis ? variable.axes[*use.axis] : variable.component_axis) = name;
  if (!use.axis) return;
  variable.tracks.insert(variable.tracks.end(), tracks.begin(), tracks.end());
  FieldSpec& field = variable.field;
  (*use.axis < field.outer.size() ? field.outer[*use.axis].length
                                  : field.shape[*use.axis + 3 - field.rank()]) = shared.span.size;
  for (size_t position = 0; position < shared.course.size(); ++position)
    variable.is_padded |= variable.present[position] && shared.course[position]->size < shared.span.size;
}

// The name goes to the axis that most fields share; among equals, to the one with the fewest cells. But a
// field that holds coordinates shares its own name with their axis.
void name_axes(const std::string& wanted, Rivals& rivals, Dataset& dataset, UniqueNames& names) {
  std::ranges::stable_sort(rivals, {},
                           [](const SharedAxis& axis) { return std::pair(axis.even, axis.span); });
  const auto has_coordinates = [&](const SharedAxis& axis) {
    return std::ranges::any_of(axis.uses, [&](const AxisUse& use) {
      return use.variable->field.name == wanted && holds_coordinates(use.variable->field);
    });
  };
  const auto common = std::ranges::max_element(
      rivals, {}, [&](const SharedAxis& axis) { return std::pair(has_coordinates(axis), axis.uses.size()); });
  for (const SharedAxis& shared : rivals) {
    const std::string own = &shared == &*common ? wanted : wanted + "_" + shared.uses[0].variable->field.name;
    Axis axis{has_coordinates(shared) ? wanted : names.take(own), shared.span.size, shared.span.origin,
              shared.span.spacing, shared.even};
    const std::vector<std::string> tracks = add_tracks(shared, axis, dataset, names);
    for (const AxisUse& use : shared.uses) assign(use, shared, axis.name, tracks);
    dataset.axes.push_back(std::move(axis));
  }
}

}  // namespace

void lay_out_axes(std::span<SurveyedField> fields, Dataset& dataset, UniqueNames& names) {
  std::map<std::string, Rivals> wanted;
  Rivals components;
  for (SurveyedField& surveyed : fields) {
    Variable& variable = surveyed.variable;
    const FieldSpec& field = variable.field;
    std::vector<FieldAxis> axes = axes_of(field);
    if (variable.kind == ArrayKind::kScalar) axes.clear();
    if (variable.kind == ArrayKind::kRows) axes[0].name = table_of_column(field.name);
    if (variable.kind == ArrayKind::kText) axes[0].name = field.name + "_bytes";
    variable.axes.resize(axes.size());
    for (size_t axis = 0; axis < axes.size(); ++axis)
      join(wanted[axes[axis].name], own_axis(surveyed, axis, axes[axis]));
    if (const size_t count = values_in(field.dtype); count > 1)
      join(components, {false, {count}, {}, {{&variable, std::nullopt}}});
  }
  for (auto& [name, rivals] : wanted) name_axes(name, rivals, dataset, names);
  name_axes("component", components, dataset, names);
}

}  // namespace tp
