#include "common/format/derived.hpp"

#include <set>

#include "common/expression/condition.hpp"
#include "common/format/axes.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

Result<FittedOperand> find_operand(const expression::Operand& operand, std::span<const FieldSpec> fields) {
  const auto field = std::ranges::lower_bound(fields, operand.field, {}, &FieldSpec::name);
  if (field == fields.end() || field->name != operand.field)
    return fail(Code::kNotFound, "there is no field {}", quoted_text(operand.field));
  if (is_complex(field->dtype)) return fail(Code::kInvalid, "'{}' is complex", field->name);
  const size_t components = components_of(field->dtype);
  if (operand.component ? *operand.component < components : components == 1)
    return FittedOperand{&*field, operand.component.value_or(0)};
  return fail(Code::kInvalid, "name one of the components of '{0}', from {0}[0] to {0}[{1}]", field->name,
              components - 1);
}

// Models of the atmosphere have a field `pi`.
Result<> check_constants(std::string_view text, std::span<const FieldSpec> fields) {
  return expression::parse(text).and_then([&](const std::vector<expression::SyntaxNode>& nodes) -> Result<> {
    for (const expression::SyntaxNode& node : nodes) {
      if (node.kind != expression::SyntaxNode::Kind::kName || node.component || node.name != "pi" ||
          !std::ranges::binary_search(fields, node.name, {}, &FieldSpec::name))
        continue;
      return fail(expression::error_at(
          text, node.position, "pi is a field too: write `pi` in backquotes, or the number in digits"));
    }
    return {};
  });
}

// Of a Point's five.
std::optional<size_t> axis_named(const FieldSpec& field, std::string_view name) {
  const std::vector<FieldAxis> axes = axes_of(field);
  const size_t at = std::ranges::find(axes, name, &FieldAxis::name) - axes.begin();
  return at < axes.size() ? std::optional(at + kMaxAxes - axes.size()) : std::nullopt;
}

// Fewer axes go by their names if they were given the lead's, and else to the last ones, as in NumPy.
Result<> align(FittedOperand& operand, const FieldSpec& lead) {
  const FieldSpec& field = *operand.field;
  const Point own = field.domain().lengths();
  const Point wanted = lead.domain().lengths();
  std::vector<size_t> places;
  for (const FieldAxis& axis : axes_of(field)) {
    if (const auto place = axis_named(lead, axis.name)) places.push_back(*place);
  }
  const bool goes_by_names =
      field.rank() < lead.rank() && !field.axis_names[2].empty() && places.size() == field.rank();
  for (size_t axis = kMaxAxes - field.rank(), at = 0; axis < kMaxAxes; ++axis, ++at) {
    const size_t place = goes_by_names ? places[at] : axis;
    if (own[axis] == 1 && wanted[place] != 1) continue;
    if (own[axis] != wanted[place] || (goes_by_names && !std::ranges::is_sorted(places))) {
      return fail(Code::kInvalid, "'{}' has the shape {}, which does not fit the {} of '{}'", field.name,
                  axes_text(field, own), axes_text(lead, wanted), lead.name);
    }
    operand.axes[place] = axis;
  }
  operand.is_full = own == wanted && !goes_by_names;
  return {};
}

// The axis that has the direction's name, or else the one in its usual place, if that is no other
// direction's.
Result<uint32_t> axis_of_direction(const FieldSpec& field, uint32_t direction) {
  constexpr std::array<std::string_view, 3> kNames{"z", "y", "x"};
  const std::optional<size_t> named = axis_named(field, kNames[direction]);
  if (named && *named >= kStackAxes) return *named - kStackAxes;
  if (!named && direction + field.dimensions >= 3 &&
      std::ranges::count(kNames, axis_name(field, direction)) == 0)
    return direction;
  return fail(Code::kInvalid, "'{}' has no axis {} to take a derivative along", field.name,
              kNames[direction]);
}

// The order of a product's factors must not decide by which spacing it is differentiated.
Result<> check_spacing(const std::set<const FieldSpec*>& fields, size_t axis) {
  const auto spacing = [axis](const FieldSpec* field) {
    return std::pair(field->spacing[axis], field->stretched[axis] ? axis_name(*field, axis) : "");
  };
  for (const FieldSpec* field : fields) {
    const FieldSpec* first = *fields.begin();
    if (spacing(field) == spacing(first)) continue;
    return fail(Code::kInvalid, "'{}' and '{}' are in one derivative, but differ in their spacing along {}",
                first->name, field->name, axis_name(*first, axis));
  }
  return {};
}

// Smaller fields are differentiated on the grid of a full one, so a spacing that they state must be its.
Result<> check_spacing(const std::set<const FittedOperand*>& operands, const FieldSpec& lead, size_t axis) {
  std::set<const FieldSpec*> full;
  for (const FittedOperand* operand : operands) {
    if (operand->is_full) full.insert(operand->field);
  }
  const FieldSpec& grid = full.empty() ? lead : **full.begin();
  for (const FittedOperand* operand : operands) {
    const std::optional<size_t> own = operand->axes[kStackAxes + axis];
    if (operand->is_full || !own || *own < kStackAxes || lead.shape[axis] == 1) continue;
    const double spacing = operand->field->spacing[*own - kStackAxes];
    if (spacing == 1 || spacing == grid.spacing[axis]) continue;
    return fail(Code::kInvalid,
                "'{}' is differentiated on the grid of '{}', but they differ in their spacing along {}",
                operand->field->name, grid.name, axis_name(grid, axis));
  }
  return check_spacing(full, axis);
}

Result<> direct_derivatives(FittedFormula& fitted) {
  const FieldSpec& lead = *fitted.operands[fitted.lead].field;
  std::vector<std::set<const FittedOperand*>> named;  // By each term.
  for (expression::Term& term : fitted.formula.terms) {
    std::set<const FittedOperand*>& fields = named.emplace_back();
    if (term.op == expression::Op::kOperand) fields.insert(&fitted.operands[term.operand]);
    for (const uint32_t argument : term.arguments)
      fields.insert(named[argument].begin(), named[argument].end());
    if (term.op != expression::Op::kDerivative) continue;
    const Result<uint32_t> axis = axis_of_direction(lead, term.axis);
    if (!axis) return fail(axis.error());
    term.axis = *axis;
    if (Result<> agrees = check_spacing(fields, lead, *axis); !agrees) return agrees;
    for (const FittedOperand& operand : fitted.operands) {
      if (operand.is_full && operand.field->stretched[*axis] && lead.shape[*axis] > kMaxStretchedPoints)
        return fail(Code::kInvalid, "a stretched axis may have {} points at most", kMaxStretchedPoints);
    }
  }
  return {};
}

FieldSpec result_of(FieldSpec options, const FittedFormula& fitted) {
  const FieldSpec& lead = *fitted.operands[fitted.lead].field;
  FieldSpec field = std::move(options);
  std::tie(field.dimensions, field.shape, field.outer, field.origin, field.spacing, field.axis_names,
           field.nodal) = std::tie(lead.dimensions, lead.shape, lead.outer, lead.origin, lead.spacing,
                                   lead.axis_names, lead.nodal);
  field.dtype = Dtype::kFloat64;  // A result may need more range or digits than its operands have.
  for (const FittedOperand& operand : fitted.operands) {
    if (!operand.is_full) continue;
    for (size_t axis = 3 - lead.dimensions; axis < 3; ++axis)
      field.periodic[axis] |= operand.field->periodic[axis];
  }
  return field;
}

Result<> check_derivation(Derivation& derivation, const Declaration& run) {
  const FieldSpec& field = derivation.field;
  if (field.unstored && field.over_time.longest() > 0) {
    return fail(
        Code::kInvalid,
        "windows are computed from stored values: store it, with drop_snapshots to let them go again");
  }
  if (field.is_static || field.holes || field.fill_value || field.narrowed || field.recount ||
      field.every != 1)
    return fail(Code::kInvalid, "it has an option that only fields which are sent can have");
  if (Result<> text = check_text("its expression", derivation.expression, "\t\r\n"); !text) return text;
  if (run.writers == 0) return fit_formula(derivation, run.fields).map([](const FittedFormula& /*fits*/) {});
  return expression::compile(derivation.expression)
      .and_then([&](const expression::Formula& formula) -> Result<> {
        for (const Derivation& other : run.derived) {
          if (&other == &derivation ||
              std::ranges::count(formula.operands, other.field.name, &expression::Operand::field) == 0)
            continue;
          return fail(Code::kInvalid, "'{}' is derived too: write its expression in its place",
                      other.field.name);
        }
        return {};
      });
}

// Empty if there may be steps that have the fact.
std::string problem_of(const expression::Fact& fact, const Declaration& run) {
  using Kind = expression::Fact::Kind;
  const auto sent = std::ranges::find(run.fields, fact.field, &FieldSpec::name);
  const auto derived =
      std::ranges::find_if(run.derived, [&](const Derivation& one) { return one.field.name == fact.field; });
  const bool is_sent = sent != run.fields.end();
  const bool is_derived = derived != run.derived.end();
  if (fact.is_label())
    return is_sent || is_derived ? fmt::format("{0} is a field too: write max({0}) for that", fact.field)
                                 : "";
  if (is_sent && is_derived) return "a field that is sent and a derived one both have this name";
  if (!is_sent && !is_derived)
    return run.writers > 0 ? "" : fmt::format("there is no field {}", quoted_text(fact.field));
  const FieldSpec& field = is_sent ? *sent : derived->field;
  const size_t components = components_of(field.dtype);
  if (fact.component && *fact.component >= components)
    return fmt::format("'{}' has no such component", field.name);
  if (fact.kind == Kind::kFeatures && !field.features_above)
    return fmt::format("'{}' has no features_above", field.name);
  if (fact.kind == Kind::kScalar &&
      (is_derived || field.domain().cells() > 1 || (components > 1 && !fact.component)))
    return fmt::format("'{0}' is no single number: name one of its statistics, such as max({0})", field.name);
  return is_sent && fact.is_of_values() ? problem_of_packing(field) : "";
}

}  // namespace

std::string problem_of_packing(const FieldSpec& field) {
  for (const auto& [name, neutral] : {std::pair("scale_factor", 1), {"add_offset", 0}}) {
    const auto found = field.attributes.find(name);
    if (found == field.attributes.end() || std::ranges::count(found->second.reals, neutral) > 0 ||
        std::ranges::count(found->second.integers, neutral) > 0)
      continue;
    return fmt::format("the statistics of '{}' do not apply its {}: derive a field for the numbers meant",
                       field.name, name);
  }
  return {};
}

Result<FittedFormula> fit_formula(const Derivation& derivation, std::span<const FieldSpec> fields) {
  Result<expression::Formula> formula = expression::compile(derivation.expression);
  if (!formula) return fail(formula.error());
  if (const Result<> clear = check_constants(derivation.expression, fields); !clear)
    return fail(clear.error());
  FittedFormula fitted{std::move(*formula)};
  for (const expression::Operand& operand : fitted.formula.operands) {
    const Result<FittedOperand> found = find_operand(operand, fields);
    if (!found) return fail(found.error());
    fitted.operands.push_back(*found);
  }
  const auto size = [](const FittedOperand& one) {
    return std::pair(one.field->domain().cells(), one.field->rank());
  };
  fitted.lead = std::ranges::max_element(fitted.operands, {}, size) - fitted.operands.begin();
  for (FittedOperand& operand : fitted.operands) {
    if (const Result<> fits = align(operand, *fitted.operands[fitted.lead].field); !fits)
      return fail(fits.error());
  }
  fitted.result = result_of(derivation.field, fitted);
  return direct_derivatives(fitted).and_then([&] { return normalize_field(fitted.result); }).map([&] {
    return std::move(fitted);
  });
}

Result<> normalize_derivations(Declaration& declaration) {
  std::vector<Derivation>& all = declaration.derived;
  if (all.size() > kMaxDerivations)
    return fail(Code::kInvalid, "there are {} derived fields, and the limit is {}", all.size(),
                kMaxDerivations);
  const auto name_of = [](const Derivation& one) -> const std::string& { return one.field.name; };
  std::ranges::sort(all, {}, name_of);
  if (const auto twin = std::ranges::adjacent_find(all, {}, name_of); twin != all.end())
    return fail(Code::kInvalid, "derived field {} is declared twice", quoted_text(twin->field.name));
  for (Derivation& derivation : all) {
    if (Result<> sound = normalize_field(derivation.field); !sound) return sound;
    if (const Result<> sound = check_derivation(derivation, declaration); !sound)
      return fail(Code::kInvalid, "derived field '{}': {}", derivation.field.name, sound.error().message);
  }
  return {};
}

Result<> check_condition(const Declaration& declaration) {
  const std::string& text = declaration.keep_if;
  if (text.empty()) return {};
  return check_text("it", text, "\t\r\n")
      .and_then([&] { return expression::compile_condition(text); })
      .and_then([&](const expression::Condition& condition) {
        for (const expression::Fact& fact : condition.facts) {
          if (const std::string problem = problem_of(fact, declaration); !problem.empty())
            return Result<>(fail(expression::error_at(text, fact.position, problem)));
        }
        return Result<>();
      })
      .map_error([](const Error& error) {
        return Error{Code::kInvalid, "keep_if: " + error.message};
      });
}

}  // namespace tp
