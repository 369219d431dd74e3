#include "common/expression/formula.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <functional>
#include <map>
#include <numbers>
#include <set>
#include <span>

namespace tp::expression {
namespace {

using Ids = std::vector<uint32_t>;
using Function = double (*)(double, double);

class TermList {
 public:
  uint32_t add(Term term) {
    const size_t at = std::ranges::find(terms_, term) - terms_.begin();
    if (at < terms_.size()) return at;
    uint64_t depth = 0;
    for (const uint32_t argument : term.arguments) depth = std::max(depth, depths_[argument]);
    depths_.push_back(depth + (term.op == Op::kDerivative ? 1 : 0));
    terms_.push_back(std::move(term));
    return at;
  }
  uint32_t add(Op op, Ids arguments) { return add({.op = op, .arguments = std::move(arguments)}); }
  uint32_t number(double value) { return add({.number = value}); }
  uint32_t square(uint32_t of) { return add(Op::kMultiply, {of, of}); }
  // Directions count as a vector's components do: 0 for x.
  uint32_t slope(uint32_t of, size_t direction) {
    return add({.op = Op::kDerivative, .arguments = {of}, .axis = static_cast<uint32_t>(2 - direction)});
  }
  // Of `count` terms, from the left.
  uint32_t sum(size_t count, const std::function<uint32_t(size_t)>& term) {
    uint32_t total = term(0);
    for (size_t at = 1; at < count; ++at) total = add(Op::kAdd, {total, term(at)});
    return total;
  }

  [[nodiscard]] const Term& operator[](uint32_t id) const { return terms_[id]; }
  [[nodiscard]] size_t size() const { return terms_.size(); }
  [[nodiscard]] uint64_t nested_derivatives(uint32_t id) const { return depths_[id]; }
  std::vector<Term> up_to(uint32_t result) && {
    terms_.resize(result + 1);
    return std::move(terms_);
  }

 private:
  std::vector<Term> terms_;
  std::vector<uint64_t> depths_;
};

uint32_t curl(TermList& list, const Ids& vector, size_t direction) {
  const size_t next = (direction + 1) % 3;
  const size_t last = (direction + 2) % 3;
  return list.add(Op::kSubtract, {list.slope(vector[last], next), list.slope(vector[next], last)});
}

uint32_t vorticity(TermList& list, const Ids& vector) {
  if (vector.size() == 2) return curl(list, vector, 2);
  return list.add(Op::kSqrt, {list.sum(3, [&](size_t at) { return list.square(curl(list, vector, at)); })});
}

// Half the squared norm of the gradient's skew part, less that of its symmetric part, is -trace(A A) / 2.
uint32_t q_criterion(TermList& list, const Ids& vector) {
  const uint32_t squares =
      list.sum(vector.size(), [&](size_t at) { return list.square(list.slope(vector[at], at)); });
  const uint32_t products = list.sum(vector.size() == 2 ? 1 : 3, [&](size_t at) {
    const size_t next = (at + 1) % vector.size();
    return list.add(Op::kMultiply, {list.slope(vector[at], next), list.slope(vector[next], at)});
  });
  return list.add(Op::kSubtract, {list.add(Op::kMultiply, {list.number(-0.5), squares}), products});
}

uint32_t power(TermList& list, const Ids& ids) {
  const Term exponent = list[ids[1]];
  if (exponent.op == Op::kNumber && exponent.number == 2) return list.square(ids[0]);
  if (exponent.op == Op::kNumber && exponent.number == 0.5) return list.add(Op::kSqrt, {ids[0]});
  return list.add({.op = Op::kFunction, .arguments = ids, .function = std::pow});
}

// As in Python, it has the divisor's sign.
double remainder_of(double number, double divisor) {
  const double rest = std::fmod(number, divisor);
  if (rest == 0) return std::copysign(0.0, divisor);
  return (rest < 0) != (divisor < 0) ? rest + divisor : rest;
}

double sign_of(double number) { return number > 0 ? 1 : number < 0 ? -1 : number - number; }
double is_nan(double number) { return std::isnan(number) ? 1 : 0; }
double is_finite(double number) { return std::isfinite(number) ? 1 : 0; }

struct Meaning {
  size_t least = 1;  // Arguments.
  size_t most = 1;
  std::function<uint32_t(TermList&, const Ids&)> build;
};

Meaning plain(Op op, size_t arguments) {
  return {arguments, arguments, [op](TermList& list, const Ids& ids) { return list.add(op, ids); }};
}

Meaning swapped(Op op) {
  return {2, 2, [op](TermList& list, const Ids& ids) { return list.add(op, {ids[1], ids[0]}); }};
}

Meaning of_two(Function function, size_t arguments = 2) {
  return {arguments, arguments, [function](TermList& list, const Ids& ids) {
            return list.add({.op = Op::kFunction, .arguments = ids, .function = function});
          }};
}

template <double (*kFunction)(double)>
Meaning of_one() {
  return of_two([](double number, double /*unused*/) { return kFunction(number); }, 1);
}

Meaning slope_along(size_t direction) {
  return {1, 1, [direction](TermList& list, const Ids& ids) { return list.slope(ids[0], direction); }};
}

Meaning curl_along(size_t direction) {
  return {3, 3, [direction](TermList& list, const Ids& ids) { return curl(list, ids, direction); }};
}

const std::map<std::string_view, Meaning>& meanings() {
  static const std::map<std::string_view, Meaning> all{
      {"+",
       {1, 2,
        [](TermList& list, const Ids& ids) { return ids.size() == 1 ? ids[0] : list.add(Op::kAdd, ids); }}},
      {"-",
       {1, 2,
        [](TermList& list, const Ids& ids) {
          return list.add(ids.size() == 1 ? Op::kNegate : Op::kSubtract, ids);
        }}},
      {"*", plain(Op::kMultiply, 2)},
      {"/", plain(Op::kDivide, 2)},
      {"%", of_two(remainder_of)},
      {"**", {2, 2, power}},
      {"<", plain(Op::kLess, 2)},
      {"<=", plain(Op::kLessOrEqual, 2)},
      {">", swapped(Op::kLess)},
      {">=", swapped(Op::kLessOrEqual)},
      {"==", plain(Op::kEqual, 2)},
      {"!=",
       {2, 2,
        [](TermList& list, const Ids& ids) { return list.add(Op::kNot, {list.add(Op::kEqual, ids)}); }}},
      {"and", plain(Op::kAnd, 2)},
      {"or", plain(Op::kOr, 2)},
      {"not", plain(Op::kNot, 1)},
      {"abs", plain(Op::kAbs, 1)},
      {"sqrt", plain(Op::kSqrt, 1)},
      {"minimum", plain(Op::kMinimum, 2)},
      {"maximum", plain(Op::kMaximum, 2)},
      {"where", plain(Op::kWhere, 3)},
      {"clip",
       {3, 3,
        [](TermList& list, const Ids& ids) {
          return list.add(Op::kMinimum, {list.add(Op::kMaximum, {ids[0], ids[1]}), ids[2]});
        }}},
      {"exp", of_one<std::exp>()},
      {"expm1", of_one<std::expm1>()},
      {"log", of_one<std::log>()},
      {"log1p", of_one<std::log1p>()},
      {"log2", of_one<std::log2>()},
      {"log10", of_one<std::log10>()},
      {"cbrt", of_one<std::cbrt>()},
      {"sin", of_one<std::sin>()},
      {"cos", of_one<std::cos>()},
      {"tan", of_one<std::tan>()},
      {"arcsin", of_one<std::asin>()},
      {"arccos", of_one<std::acos>()},
      {"arctan", of_one<std::atan>()},
      {"sinh", of_one<std::sinh>()},
      {"cosh", of_one<std::cosh>()},
      {"tanh", of_one<std::tanh>()},
      {"floor", of_one<std::floor>()},
      {"ceil", of_one<std::ceil>()},
      {"round", of_one<std::nearbyint>()},
      {"sign", of_one<sign_of>()},
      {"isnan", of_one<is_nan>()},
      {"isfinite", of_one<is_finite>()},
      {"arctan2", of_two(std::atan2)},
      {"hypot", of_two(std::hypot)},
      {"ddx", slope_along(0)},
      {"ddy", slope_along(1)},
      {"ddz", slope_along(2)},
      {"divergence",
       {2, 3,
        [](TermList& list, const Ids& ids) {
          return list.sum(ids.size(), [&](size_t at) { return list.slope(ids[at], at); });
        }}},
      {"vorticity", {2, 3, vorticity}},
      {"vorticity_x", curl_along(0)},
      {"vorticity_y", curl_along(1)},
      {"vorticity_z", curl_along(2)},
      {"qcriterion", {2, 3, q_criterion}},
  };
  return all;
}

Result<uint32_t> add_call(const SyntaxNode& node, const Ids& arguments, TermList& list) {
  const auto found = meanings().find(node.name);
  if (found == meanings().end()) {
    std::vector<std::string_view> names;
    for (const auto& [name, meaning] : meanings()) {
      if (name.size() > 2 && name != "and" && name != "not") names.push_back(name);
    }
    return fail(Code::kInvalid, "there is no such function, but there are {}", fmt::join(names, ", "));
  }
  const Meaning& meaning = found->second;
  if (arguments.size() < meaning.least || arguments.size() > meaning.most) {
    return fail(Code::kInvalid, "{} takes {} argument{}, not {}", node.name,
                fmt::join(std::set{meaning.least, meaning.most}, " or "), meaning.most > 1 ? "s" : "",
                arguments.size());
  }
  const auto is_number = [&](uint32_t id) { return list[id].op == Op::kNumber; };
  if ((node.name == "and" || node.name == "or") && std::ranges::any_of(arguments, is_number))
    return fail(Code::kInvalid, "it joins conditions, not bits: write flags & 4 as floor(flags / 4) % 2");
  const uint32_t id = meaning.build(list, arguments);
  if (list.nested_derivatives(id) <= kMaxNestedDerivatives) return id;
  return fail(Code::kInvalid, "derivatives are nested more than {} deep", kMaxNestedDerivatives);
}

Result<uint32_t> add_name(const SyntaxNode& node, std::vector<Operand>& operands, TermList& list) {
  if (node.kind == SyntaxNode::Kind::kName && !node.component) {
    if (node.name == "pi") return list.number(std::numbers::pi);
    if (node.name == "nan") return list.number(NAN);
  }
  const Operand operand{node.name, node.component};
  const auto at = static_cast<uint32_t>(std::ranges::find(operands, operand) - operands.begin());
  if (at == kMaxOperands) return fail(Code::kInvalid, "it names over {} fields or components", kMaxOperands);
  if (at == operands.size()) operands.push_back(operand);
  return list.add({.op = Op::kOperand, .operand = at});
}

}  // namespace

std::vector<Extent> Formula::margins() const {
  std::vector<Extent> all(terms.size());
  for (size_t id = terms.size(); id-- > 0;) {
    Extent needed = all[id];
    if (terms[id].op == Op::kDerivative) ++needed[terms[id].axis];
    for (const uint32_t argument : terms[id].arguments)
      std::ranges::transform(all[argument], needed, all[argument].begin(), std::ranges::max);
  }
  return all;
}

Extent Formula::reach() const {
  Extent widest{};
  for (const Extent& margin : margins())
    std::ranges::transform(widest, margin, widest.begin(), std::ranges::max);
  return widest;
}

Result<Formula> compile(std::string_view text) {
  return parse(text).and_then(std::bind_front(compile_nodes, text));
}

Result<Formula> compile_nodes(std::string_view text, const std::vector<SyntaxNode>& nodes) {
  Formula formula;
  TermList list;
  Ids stack;
  for (const SyntaxNode& node : nodes) {
    const Ids arguments(stack.end() - static_cast<ptrdiff_t>(node.arguments), stack.end());
    stack.resize(stack.size() - node.arguments);
    Result<uint32_t> id = node.kind == SyntaxNode::Kind::kNumber ? list.number(node.number)
                          : node.kind == SyntaxNode::Kind::kCall ? add_call(node, arguments, list)
                                                                 : add_name(node, formula.operands, list);
    if (id && list.size() > kMaxTerms) id = fail(Code::kInvalid, "it takes over {} operations", kMaxTerms);
    if (!id) return fail(error_at(text, node.position, id.error().message));
    stack.push_back(*id);
  }
  if (formula.operands.empty()) return fail(Code::kInvalid, "it names no field");
  formula.terms = std::move(list).up_to(stack.back());
  return formula;
}

}  // namespace tp::expression
