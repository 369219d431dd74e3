#include "common/expression/condition.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "common/expression/kernels.hpp"

namespace tp::expression {
namespace {

using NodeKind = SyntaxNode::Kind;

// By Fact::Kind.
constexpr std::array<std::string_view, 8> kStatistics{"min", "max", "mean",  "variance",
                                                      "std", "sum", "count", "features"};
constexpr std::array<std::string_view, 11> kTruths{
    "<", "<=", ">", ">=", "==", "!=", "and", "or", "not", "isnan", "isfinite"};

bool is_reference(const SyntaxNode& node) {
  return node.kind == NodeKind::kName || node.kind == NodeKind::kQuotedName;
}

bool is_word(const SyntaxNode& node, std::string_view word) {
  return node.kind == NodeKind::kName && !node.component && node.name == word;
}

std::optional<Fact::Kind> statistic_called(const SyntaxNode& node) {
  const auto* found = std::ranges::find(kStatistics, node.name);
  if (node.kind != NodeKind::kCall || found == kStatistics.end()) return std::nullopt;
  return static_cast<Fact::Kind>(found - kStatistics.begin());
}

bool is_truth(const SyntaxNode& node) {
  return node.kind == NodeKind::kCall && std::ranges::count(kTruths, node.name) > 0;
}

// `~max(u) > 50` compares 0 or 1 with 50, so it would drop every step.
bool is_tilde_before_a_number(std::string_view text, const std::vector<SyntaxNode>& nodes, size_t at) {
  return is_truth(nodes[at]) && text.substr(nodes[at].position).starts_with('~') && !is_truth(nodes[at - 1]);
}

// What is wrong with a call that is no statistic of a field, if anything.
std::string problem_of_call(const SyntaxNode& call) {
  if (statistic_called(call)) {
    if (call.arguments != 1)
      return fmt::format("{} takes one field: for two numbers there are minimum and maximum", call.name);
    return fmt::format("{} takes the name of a field: derive one for an expression", call.name);
  }
  std::vector<SyntaxNode> trial(call.arguments, {.kind = NodeKind::kQuotedName});
  trial.push_back(call);
  const Result<Formula> formula = compile_nodes("", trial);
  if (!formula && formula.error().message.find("no such function") != std::string::npos)
    return fmt::format("there is no such function: a field's statistics are {}",
                       fmt::join(kStatistics, ", "));
  if (formula && formula->reach() != Extent{})
    return "a derivative is no single number: derive a field for it";
  return {};
}

// Gives the node that stands for the fact.
SyntaxNode note_fact(const Fact& fact, std::vector<Fact>& facts) {
  const auto same = std::ranges::find_if(facts, [&](const Fact& other) {
    return std::tie(other.kind, other.field, other.component) ==
           std::tie(fact.kind, fact.field, fact.component);
  });
  const size_t number = same - facts.begin();
  if (same == facts.end()) facts.push_back(fact);
  return {.kind = NodeKind::kQuotedName, .position = fact.position, .name = std::to_string(number)};
}

// In postfix order a call's only argument is the node before it.
Result<std::vector<SyntaxNode>> take_facts(std::string_view text, const std::vector<SyntaxNode>& nodes,
                                           std::vector<Fact>& facts) {
  std::vector<SyntaxNode> rest;
  for (size_t at = 0; at < nodes.size(); ++at) {
    const SyntaxNode& node = nodes[at];
    const auto statistic = at + 1 < nodes.size() && nodes[at + 1].arguments == 1 && is_reference(node)
                               ? statistic_called(nodes[at + 1])
                               : std::nullopt;
    std::string problem = node.kind == NodeKind::kCall ? problem_of_call(node) : "";
    if (statistic == Fact::Kind::kFeatures && node.component)
      problem = "features are those of the whole field";
    if (!statistic && is_word(node, "nan"))
      problem = "no number compares with nan, and a step that has one is kept anyway";
    if (is_tilde_before_a_number(text, nodes, at))
      problem = "~ applies only to what comes next: write ~(max(u) > 50), or use not";
    if (!problem.empty()) return fail(error_at(text, node.position, problem));
    if (statistic) {
      rest.push_back(note_fact({*statistic, node.name, node.component, node.position}, facts));
      ++at;
    } else if (is_reference(node) && !is_word(node, "pi")) {
      const Fact::Kind kind = is_word(node, "step")   ? Fact::Kind::kStep
                              : is_word(node, "time") ? Fact::Kind::kTime
                                                      : Fact::Kind::kScalar;
      rest.push_back(note_fact({kind, node.name, node.component, node.position}, facts));
    } else {
      rest.push_back(node);
    }
  }
  return rest;
}

}  // namespace

std::optional<bool> Condition::holds(std::span<const double> numbers) const {
  std::vector<std::array<double, kOverrun>> values(formula.terms.size());
  for (size_t id = 0; id < values.size(); ++id) {
    const Term& term = formula.terms[id];
    std::array<const double*, 3> arguments{values[0].data(), values[0].data(), values[0].data()};
    std::ranges::transform(term.arguments, arguments.begin(), [&](uint32_t of) { return values[of].data(); });
    double& value = values[id][0];
    if (term.op == Op::kNumber) value = term.number;
    if (term.op == Op::kOperand) value = numbers[term.operand];
    if (term.op == Op::kFunction) value = term.function(*arguments[0], *arguments[1]);
    if (term.op > Op::kFunction) operate(term.op, arguments, values[id].data(), 1);
    if (!std::isfinite(value)) return std::nullopt;
  }
  return values.back()[0] != 0;
}

Result<Condition> compile_condition(std::string_view text) {
  Condition condition;
  const Result<std::vector<SyntaxNode>> nodes =
      parse(text).and_then([&](const auto& parsed) { return take_facts(text, parsed, condition.facts); });
  if (!nodes) return fail(nodes.error());
  Result<Formula> formula = compile_nodes(text, *nodes);
  if (!formula) return fail(formula.error());
  if (!is_truth(nodes->back()))
    return fail(
        error_at(text, text.size(), "this is a number, not a condition: compare it, as in max(u) > 50"));
  condition.formula = std::move(*formula);
  return condition;
}

}  // namespace tp::expression
