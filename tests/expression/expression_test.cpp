#include <gmock/gmock.h>

#include <cmath>

#include "common/expression/evaluator.hpp"

namespace tp::expression {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsNan;

// Every operand has these values along x.
std::vector<double> values_of(std::string_view text, const std::vector<double>& line, Axis x = {}) {
  const Formula formula = compile(text).value();
  x.length = static_cast<int64_t>(line.size());
  const Frame frame{{.extent = {1, 1, line.size()}}, {0, 0, formula.reach()[2]}};
  std::vector<double> cells(frame.lengths().back() + kOverrun, 1e99);
  for (size_t at = 0; at < frame.lengths().back(); ++at) {
    const int64_t cell = x.cell_at(static_cast<int64_t>(at - frame.halo[2]));
    if (cell >= 0 && cell < x.length) cells[at] = line[cell];
  }
  const size_t count = formula.operands.size();
  std::vector<double> out(line.size());
  Evaluator(formula, std::vector(count, Grid{Axis(), Axis(), x}), std::vector(count, true))
      .run(frame, std::vector(count, OperandCells{{cells.data()}, strides_of(frame.lengths())}), out.data());
  return out;
}

double at_three(std::string_view text) { return values_of(text, {3})[0]; }

std::string refusal_of(const std::string& text) {
  const Result<Formula> formula = compile(text);
  return formula ? "accepted" : formula.error().message;
}

std::string repeated(std::string_view piece, size_t count) {
  std::string text;
  for (; count > 0; --count) text += piece;
  return text;
}

Axis uneven(std::vector<double> points, int64_t period = 0) {
  Axis axis{.period = period};
  axis.set_coordinates(std::make_shared<const std::vector<double>>(std::move(points)));
  return axis;
}

TEST(Expression, BindsOperatorsAsPythonDoes) {
  EXPECT_EQ(at_three("1 + 2 * u - 4 / 2 - 1"), 4);
  EXPECT_EQ(at_three("-u**2"), -9);
  EXPECT_EQ(at_three("2**u**2"), 512);
  EXPECT_EQ(at_three("2**-u"), 0.125);
  EXPECT_EQ(at_three("-u % 5"), 2);
  EXPECT_EQ(at_three(" (1.5e1 + .5 + 1.) /\n u "), 5.5);
  EXPECT_EQ(at_three("u > 2 & u < 4"), 1);
  EXPECT_EQ(at_three("not u > 2 or u != 3"), 0);
  EXPECT_EQ(at_three("~(u == 3) | (u >= 3) and u <= 3"), 1);
  EXPECT_EQ(at_three("2 * (u + 2) * (u + 2) + 2"), 52);
}

TEST(Expression, TreatsNanAsNumPyDoes) {
  for (const char* text :
       {"minimum(u, nan)", "minimum(nan, u)", "maximum(u, nan)", "clip(nan, 0, u)", "sign(u * nan)"})
    EXPECT_THAT(at_three(text), IsNan()) << text;
  EXPECT_EQ(at_three("(nan < u) + (nan == u) + 2 * (nan != u) + where(nan, 4, u) + isnan(u)"), 6);
}

TEST(Expression, NamesEachOperandOnce) {
  EXPECT_THAT(compile("`a/b c` * v[1] + v[ 2 ] * v[1] + pi * `pi` + notes + ρ").value().operands,
              ElementsAre(Operand{"a/b c"}, Operand{"v", 1}, Operand{"v", 2}, Operand{"pi"}, Operand{"notes"},
                          Operand{"ρ"}));
}

TEST(Expression, SaysWhereAndWhyItIsRefused) {
  for (const auto& [text, message] : std::initializer_list<std::pair<const char*, const char*>>{
           {"", "at its end: a number, a field"},
           {"ρ + * v", "at character 5, \"* v\": a number"},
           {"u + * \xff\xff\xffw), \xe5", "at character 5"},
           {"(u + v", "at its end: a closing bracket"},
           {"u v", "at character 3, \"v\": an operator"},
           {"sqrt(u^2)", "write a power with **"},
           {"u = 1", "compare with =="},
           {"0 < u < 1", "at character 7, \"< 1\": comparisons cannot be chained"},
           {"u[x]", "whole number"},
           {"u[99999999999]", "out of range"},
           {"1e999 * u", "out of range"},
           {"`u", "closing backquote"},
           {"2 * max(u)", "at character 5, \"max(u)\": there is no such function"},
           {"where(u & 4, 1, 0)", "joins conditions, not bits"},
           {"qcriterion(u)", "takes 2 or 3 arguments, not 1"},
           {"1 + pi", "names no field"}})
    EXPECT_THAT(refusal_of(text), HasSubstr(message)) << text;
}

TEST(Expression, HoldsItsLimits) {
  EXPECT_EQ(refusal_of(repeated("(", 32) + "u" + repeated(")", 32)), "accepted");
  for (const char* opening : {"(", "-", "abs(", "not ", "2**"})
    EXPECT_THAT(refusal_of(repeated(opening, 33) + "u"), HasSubstr("nested more than 32"));
  EXPECT_EQ(refusal_of("u " + repeated("+u", 499)), "accepted");
  EXPECT_THAT(refusal_of("u" + repeated("+u", 500)), HasSubstr("limit is 1000"));
  EXPECT_EQ(compile("ddx(ddx(ddy(ddx(u))))").value().reach(), (Extent{0, 1, 3}));
  EXPECT_THAT(refusal_of("ddz(ddx(ddx(ddy(ddx(u)))))"), HasSubstr("nested more than 4"));
  EXPECT_THAT(refusal_of("a+b+c+d+e+f+g+h+i+j+k+l+m+n+o+p+q"), HasSubstr("over 16 fields"));
  std::string many = "u";
  for (int number = 0; number < 35; ++number) many += fmt::format("+qcriterion(u+{0},u-{0},u*{0})", number);
  EXPECT_THAT(refusal_of(many), HasSubstr("over 512 operations"));
}

TEST(Derivative, IsOneSidedAtTheEnds) {
  EXPECT_THAT(values_of("ddx(u)", {1, 2, 4, 7, 11}, {.spacing = 2}), ElementsAre(0.5, 0.75, 1.25, 1.75, 2));
  EXPECT_THAT(values_of("ddx(ddx(2 * u))", {1, 2, 4, 7, 11}), ElementsAre(1, 1.5, 2, 1.5, 1));
  EXPECT_THAT(values_of("ddx(u) + ddy(u)", {5}), ElementsAre(0));
}

TEST(Derivative, GoesAroundAPeriodicAxis) {
  EXPECT_THAT(values_of("ddx(u)", {1, 2, 4, 8}, {.period = 4}), ElementsAre(-3, 1.5, 3, -1.5));
  EXPECT_THAT(values_of("ddx(u)", {1, 2, 4, 8, 1}, {.period = 4}), ElementsAre(-3, 1.5, 3, -1.5, -3));
}

TEST(Derivative, IsExactForAParabolaOnAnUnevenAxis) {
  const std::vector<double> x{0, 1, 3, 4, 8};
  EXPECT_THAT(values_of("ddx(x * x)", x, uneven(x)),
              ::testing::Pointwise(::testing::DoubleNear(1e-14), std::vector<double>{1, 2, 6, 8, 12}));
}

TEST(Derivative, RoundsAsADivisionDoes) {
  std::vector<double> line(1000);
  for (size_t at = 0; at < line.size(); ++at) line[at] = std::sin(static_cast<double>(at));
  line[500] = INFINITY;
  const std::vector<double> slopes = values_of("ddx(u)", line, {.spacing = 0.3});
  for (size_t at = 1; at + 1 < line.size(); ++at)
    ASSERT_EQ(slopes[at], (line[at + 1] - line[at - 1]) / 0.6) << at;
}

}  // namespace
}  // namespace tp::expression
