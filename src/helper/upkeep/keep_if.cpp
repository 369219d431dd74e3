#include "helper/upkeep/keep_if.hpp"

#include <cmath>
#include <set>

#include "common/expression/condition.hpp"
#include "common/format/derived.hpp"
#include "common/format/text.hpp"
#include "results/reader/figures.hpp"

namespace tp::upkeep {
namespace {

using expression::Fact;

constexpr int64_t kMostExact = int64_t{1} << 53;  // Float64 has every integer up to here.

// By level.
using FieldLevels = std::map<uint32_t, const FieldResult*>;

// Statistics leave such cells out, and a step that has them may be the one in which the run blew up.
bool has_blown_up(const FieldResult& field) {
  const auto has = [](const Stats& stats) { return stats.nan_count + stats.inf_count > 0; };
  return has(field.stats) || (field.recount && has(*field.recount));
}

// NaN if it is not known.
double number_of(const Fact& fact, const FieldResult& field) {
  const Stats all = statistics_of(field);
  if (fact.component && *fact.component >= all.components()) return NAN;
  const Stats& stats = fact.component && all.components() > 1 ? all.parts[*fact.component] : all;
  const auto count = static_cast<double>(stats.count);
  if (fact.kind == Fact::Kind::kCount) return count;
  if (fact.kind == Fact::Kind::kFeatures) {
    const std::optional<uint64_t> features = count_of_features(field);
    return features ? static_cast<double>(*features) : NAN;
  }
  if (stats.count == 0) return NAN;
  switch (fact.kind) {
    case Fact::Kind::kMin:
      return stats.min;
    case Fact::Kind::kMax:
      return stats.max;
    case Fact::Kind::kMean:
      return stats.mean;
    case Fact::Kind::kVariance:
      return variance(stats);
    case Fact::Kind::kDeviation:
      return std::sqrt(variance(stats));
    case Fact::Kind::kSum:
      return stats.mean * count;
    default:
      return stats.count + stats.fill_count == 1 ? stats.min : NAN;
  }
}

class Judge {
 public:
  Judge(const Step& step, const FindDerived& find_derived) : step_(step), find_derived_(find_derived) {}

  Result<Judgement> judge(const expression::Condition& condition) && {
    for (const Fact& fact : condition.facts) {
      if (const Result<> read = read_field(fact); !read) return fail(read.error());
      if (doubt_.empty() && fact.is_of_values()) check_values(fact.field);
      if (!doubt_.empty()) return Judgement{true, doubt_};
    }
    // What a refined level shows must not be lost for what a coarse one does.
    for (const uint32_t level : levels_) {
      std::vector<double> numbers;
      numbers.reserve(condition.facts.size());
      for (const Fact& fact : condition.facts) numbers.push_back(number_on(level, fact));
      const std::optional<bool> holds = condition.holds(numbers);
      if (!holds) return Judgement{true, "a number that the condition needs is unknown, NaN or infinite"};
      if (*holds) return Judgement{};
    }
    return Judgement{false};
  }

 private:
  Result<> read_field(const Fact& fact) {
    const std::vector<Derivation>& all = step_.declaration().derived;
    const auto derivation =
        std::ranges::find_if(all, [&](const Derivation& one) { return one.field.name == fact.field; });
    const bool is_sent = !step_.outline().ids_of(fact.field).empty();
    if (is_sent && (fact.is_label() || derivation != all.end()))
      doubt_ = fmt::format("{} has two meanings, since the step has such a field", quoted_text(fact.field));
    if (fact.is_label() || !doubt_.empty() || fields_.contains(fact.field)) return {};
    if (derivation == all.end())
      return load(step_, fact.field).map([&](const FieldLevels& found) { take(fact.field, found); });
    return read_derived(*derivation);
  }

  // Whether a sent field's statistics are the numbers that its user sees.
  void check_values(const std::string& name) {
    if (step_.outline().ids_of(name).empty()) return;
    for (const auto& [level, result] : fields_.at(name)) {
      const FieldSpec& field = step_.spec(*result);
      const Stats stats = statistics_of(*result);
      if (is_integer(field.dtype) && stats.count > 0 && std::max(-stats.min, stats.max) >= double{kMostExact})
        doubt_ = fmt::format("'{}' has integers that float64 cannot hold", name);
      if (doubt_.empty()) doubt_ = problem_of_packing(field);
    }
  }

  // An expression can hide a NaN in the fields that it names.
  Result<> read_derived(const Derivation& derivation) {
    if (!derived_) {
      Result<std::optional<Step>> found = find_derived_();
      if (!found) return fail(found.error());
      if (*found && (*found)->number() == step_.number()) derived_ = std::move(*found);
    }
    const Result<expression::Formula> formula = expression::compile(derivation.expression);
    if (!derived_ || !formula) {
      doubt_ = "it has no derived step";
      return {};
    }
    for (const expression::Operand& operand : formula->operands) {
      const std::vector<uint32_t> ids = step_.outline().ids_of(operand.field);
      if (ids.empty() || step_.outline().spec(ids.front()).is_static) continue;
      if (const Result<FieldLevels> sound = load(step_, operand.field); !sound) return fail(sound.error());
    }
    const std::string& name = derivation.field.name;
    return load(*derived_, name).map([&](const FieldLevels& found) { take(name, found); });
  }

  Result<FieldLevels> load(const Step& step, const std::string& name) {
    return step.load(step.outline().ids_of(name)).map([&](const std::vector<const FieldResult*>& results) {
      FieldLevels levels;
      if (results.empty()) doubt_ = fmt::format("it has no field {}", quoted_text(name));
      for (const FieldResult* result : results) {
        const StepFields::Entry& entry = step.outline().entry(result->field);
        levels[entry.level] = result;
        if (entry.kind == ArrayKind::kText) doubt_ = fmt::format("'{}' is a text", name);
        if (step.spec(*result).is_static) doubt_ = fmt::format("'{}' is static", name);
        if (has_blown_up(*result)) doubt_ = fmt::format("'{}' has NaN or infinite cells", name);
      }
      return levels;
    });
  }

  void take(const std::string& name, const FieldLevels& levels) {
    fields_[name] = levels;
    for (const auto& [level, result] : levels) levels_.insert(level);
  }

  // A field that lacks the level counts with the next coarser one that it has, or else its coarsest.
  [[nodiscard]] double number_on(uint32_t level, const Fact& fact) const {
    if (fact.kind == Fact::Kind::kTime) return step_.manifest().label.time.value_or(NAN);
    if (fact.kind == Fact::Kind::kStep) {
      const int64_t number = step_.number();
      return number >= -kMostExact && number <= kMostExact ? static_cast<double>(number) : NAN;
    }
    const FieldLevels& levels = fields_.at(fact.field);
    const auto finer = levels.upper_bound(level);
    return number_of(fact, *(finer == levels.begin() ? finer : std::prev(finer))->second);
  }

  const Step& step_;
  const FindDerived& find_derived_;
  std::optional<Step> derived_;
  std::map<std::string, FieldLevels> fields_;
  std::set<uint32_t> levels_{0};
  std::string doubt_;
};

}  // namespace

Result<Judgement> judge_step(const Step& step, const FindDerived& find_derived) {
  const Result<Step> described = step.with_attributes();
  if (!described) return fail(described.error());
  return expression::compile_condition(step.declaration().keep_if)
      .and_then([&](const expression::Condition& condition) {
        return Judge(*described, find_derived).judge(condition);
      });
}

}  // namespace tp::upkeep
