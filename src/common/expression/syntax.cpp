#include "common/expression/syntax.hpp"

#include <algorithm>
#include <charconv>
#include <tao/pegtl/ascii.hpp>
#include <tao/pegtl/memory_input.hpp>
#include <tao/pegtl/parse.hpp>
#include <tao/pegtl/rules.hpp>

namespace tp::expression {
namespace {

// The grammar never goes back over a rule that has acted: it chooses by looking ahead, or refuses.
namespace grammar {

using namespace tao::pegtl;  // NOLINT(google-build-using-namespace)

enum Fault : uint8_t { kValue, kBracket, kOperator, kCaret, kEquals, kChain, kComponent, kQuote };
constexpr std::array kCauses{"a number, a field or a function must follow",
                             "a closing bracket is missing",
                             "an operator or the end must follow",
                             "write a power with **",
                             "compare with ==",
                             "comparisons cannot be chained: join them with &",
                             "a component is a whole number in square brackets",
                             "a name must follow, and a closing backquote"};
template <Fault kFault>
struct Refuse : success {};
template <class Rule, Fault kFault>
using Need = sor<Rule, Refuse<kFault>>;

struct Blanks : star<space> {};
template <char kSign>
using Token = seq<one<kSign>, Blanks>;
struct Enter : success {};
struct Leave : success {};
template <class Rule>
using Nested = seq<Enter, Rule, Leave>;

// It waits until its arguments have been read.
template <class Rule>
struct Operator : seq<Rule> {};
template <size_t kArguments>
struct Apply : success {};
template <class Sign, class Operand>
using Infix = seq<Operator<Sign>, Blanks, Operand, Apply<2>>;
template <class Sign, class Operand>
using Prefix = seq<Operator<Sign>, Blanks, Nested<Operand>, Apply<1>>;

struct Expression;
struct Signed;

struct Digits : plus<digit> {};
struct Number : seq<sor<seq<Digits, opt<one<'.'>, star<digit>>>, seq<one<'.'>, Digits>>,
                    opt<one<'e', 'E'>, opt<one<'+', '-'>>, Digits>> {};
struct Word : seq<sor<identifier_first, not_range<0, 127>>, star<sor<identifier_other, not_range<0, 127>>>> {
};
struct Name : seq<Word> {};
struct QuotedName : plus<not_one<'`'>> {};
struct Component : seq<Digits> {};
struct Reference : seq<sor<Name, seq<one<'`'>, Need<QuotedName, kQuote>, Need<one<'`'>, kQuote>>>, Blanks,
                       opt<Token<'['>, Need<Component, kComponent>, Blanks, Need<one<']'>, kComponent>>> {};
struct Hint : sor<seq<at<one<'^'>>, Refuse<kCaret>>, seq<at<one<'='>>, Refuse<kEquals>>> {};
struct Close : sor<one<')'>, Hint, Refuse<kBracket>> {};
struct Argument : seq<Expression> {};
struct Call : seq<at<Word, Blanks, one<'('>>, Operator<Word>, Blanks, Token<'('>,
                  Nested<list<Argument, Token<','>>>, Close, Apply<0>> {};
struct Group : seq<Token<'('>, Nested<Expression>, Close> {};
struct Atom : seq<sor<Number, Call, Reference, Group, Refuse<kValue>>, Blanks> {};

struct Power : seq<Atom, opt<Infix<two<'*'>, Nested<Signed>>>> {};
struct Signed : sor<Prefix<one<'-', '+', '~'>, Signed>, Power> {};
struct Product : seq<Signed, star<Infix<one<'*', '/', '%'>, Signed>>> {};
struct Sum : seq<Product, star<Infix<one<'+', '-'>, Product>>> {};
struct Relation : sor<seq<one<'<', '>'>, opt<one<'='>>>, seq<one<'=', '!'>, one<'='>>> {};
struct Comparison : seq<Sum, opt<Infix<Relation, Sum>, opt<at<Relation>, Refuse<kChain>>>> {};
struct Negation : sor<Prefix<keyword<'n', 'o', 't'>, Negation>, Comparison> {};
struct Both : seq<Negation, star<Infix<sor<one<'&'>, keyword<'a', 'n', 'd'>>, Negation>>> {};
struct Expression : seq<Both, star<Infix<sor<one<'|'>, keyword<'o', 'r'>>, Both>>> {};
struct Whole : seq<Blanks, Expression, sor<eof, Hint, Refuse<kOperator>>> {};

}  // namespace grammar

struct Refusal {
  size_t position = 0;
  std::string cause;
};

struct Building {
  std::vector<SyntaxNode> nodes;
  std::vector<SyntaxNode> waiting;
  size_t depth = 0;
};

SyntaxNode node_of(SyntaxNode::Kind kind, const auto& input) {
  return {.kind = kind, .position = input.position().byte, .name = input.string()};
}

template <class Number>
Number number_of(const auto& input) {
  Number number{};
  if (std::from_chars(input.begin(), input.end(), number).ec != std::errc())
    throw Refusal{input.position().byte, "this number is out of range"};
  return number;
}

template <class Rule>
struct Build : tao::pegtl::nothing<Rule> {};

template <grammar::Fault kFault>
struct Build<grammar::Refuse<kFault>> {
  static void apply(const auto& input, Building& /*built*/) {
    throw Refusal{input.position().byte, grammar::kCauses[kFault]};
  }
};
template <>
struct Build<grammar::Enter> {
  static void apply(const auto& input, Building& built) {
    if (++built.depth > kMaxNesting)
      throw Refusal{input.position().byte, fmt::format("it is nested more than {} deep", kMaxNesting)};
  }
};
template <>
struct Build<grammar::Leave> {
  static void apply0(Building& built) { --built.depth; }
};
template <class Rule>
struct Build<grammar::Operator<Rule>> {
  static void apply(const auto& input, Building& built) {
    std::string& name = built.waiting.emplace_back(node_of(SyntaxNode::Kind::kCall, input)).name;
    for (const auto& [sign, word] : {std::pair("&", "and"), {"|", "or"}, {"~", "not"}}) {
      if (name == sign) name = word;
    }
  }
};
template <>
struct Build<grammar::Argument> {
  static void apply0(Building& built) { ++built.waiting.back().arguments; }
};
template <size_t kArguments>
struct Build<grammar::Apply<kArguments>> {
  static void apply0(Building& built) {
    built.nodes.emplace_back(std::move(built.waiting.back())).arguments += kArguments;
    built.waiting.pop_back();
  }
};
template <>
struct Build<grammar::Number> {
  static void apply(const auto& input, Building& built) {
    built.nodes.push_back({.position = input.position().byte, .number = number_of<double>(input)});
  }
};
template <>
struct Build<grammar::Name> {
  static void apply(const auto& input, Building& built) {
    built.nodes.push_back(node_of(SyntaxNode::Kind::kName, input));
  }
};
template <>
struct Build<grammar::QuotedName> {
  static void apply(const auto& input, Building& built) {
    built.nodes.push_back(node_of(SyntaxNode::Kind::kQuotedName, input));
  }
};
template <>
struct Build<grammar::Component> {
  static void apply(const auto& input, Building& built) {
    built.nodes.back().component = number_of<uint32_t>(input);
  }
};

}  // namespace

Error error_at(std::string_view text, size_t position, std::string_view cause) {
  if (position >= text.size()) return {Code::kInvalid, fmt::format("at its end: {}", cause)};
  const auto starts_a_character = [](char byte) { return (static_cast<uint8_t>(byte) & 0xC0U) != 0x80; };
  // fmt's own quoting aborts on bytes that are not UTF-8.
  constexpr size_t kShownBytes = 16;
  size_t end = std::min(text.size(), position + kShownBytes);
  while (end < text.size() && !starts_a_character(text[end])) ++end;
  return {Code::kInvalid, fmt::format("at character {}, \"{}\": {}",
                                      std::ranges::count_if(text.substr(0, position), starts_a_character) + 1,
                                      text.substr(position, end - position), cause)};
}

Result<std::vector<SyntaxNode>> parse(std::string_view text) {
  if (text.size() > kMaxTextBytes)
    return fail(Code::kInvalid, "it has {} bytes, and the limit is {}", text.size(), kMaxTextBytes);
  Building built;
  try {
    tao::pegtl::memory_input input(text.data(), text.size(), "");
    tao::pegtl::parse<grammar::Whole, Build>(input, built);
  } catch (const Refusal& refusal) {
    return fail(error_at(text, refusal.position, refusal.cause));
  }
  return std::move(built.nodes);
}

}  // namespace tp::expression
