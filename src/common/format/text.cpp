// Checking and quoting of untrusted text.
#include "common/format/text.hpp"

#include <bit>

namespace tp {
namespace {

// Takes one character off `text`. Empty if it does not start with well-formed UTF-8.
std::optional<char32_t> take_character(std::string_view& text) {
  const auto lead = static_cast<uint8_t>(text.front());
  const auto ones = static_cast<size_t>(std::countl_one(lead));
  const size_t length = std::max<size_t>(ones, 1);
  if (ones == 1 || length > 4 || length > text.size()) return std::nullopt;
  char32_t code = lead & (0x7FU >> ones);
  for (const char c : text.substr(1, length - 1)) {
    const auto byte = static_cast<uint8_t>(c);
    if ((byte & 0xC0U) != 0x80U) return std::nullopt;
    code = code << 6U | (byte & 0x3FU);
  }
  text.remove_prefix(length);
  constexpr std::array<char32_t, 4> kLeast{0, 0x80, 0x800, 0x10000};
  if (code < kLeast[length - 1] || code > 0x10FFFF || (code >= 0xD800 && code < 0xE000)) return std::nullopt;
  return code;
}

}  // namespace

// "{:?}" gets only whole characters. In a program with Debian 12's libspdlog, whose own copy of fmt then
// serves it, text that ends inside a character aborts.
std::string quoted_text(std::string_view text) {
  std::string quoted;
  for (std::string_view rest = text.substr(0, kMaxNameBytes); !rest.empty();) {
    std::string_view after = rest;
    const bool is_whole = take_character(after).has_value();
    const size_t length = is_whole ? rest.size() - after.size() : 1;
    if (is_whole) {
      const std::string one = fmt::format("{:?}", rest.substr(0, length));
      quoted.append(one, 1, one.size() - 2);
    } else {
      quoted += fmt::format("\\x{:02x}", static_cast<uint8_t>(rest.front()));
    }
    rest.remove_prefix(length);
  }
  return fmt::format("\"{}\"{}", quoted, text.size() > kMaxNameBytes ? "..." : "");
}

Result<> check_name(std::string_view what, std::string_view name) {
  if (name.empty()) return fail(Code::kInvalid, "{} is empty", what);
  if (name.size() > kMaxNameBytes) {
    return fail(Code::kInvalid, "{} is too long: {} has {} bytes, and the limit is {}", what,
                quoted_text(name), name.size(), kMaxNameBytes);
  }
  return check_text(what, name);
}

Result<> check_text(std::string_view what, std::string_view text, std::string_view allowed) {
  for (std::string_view rest = text; !rest.empty();) {
    const bool is_allowed = allowed.find(rest.front()) != std::string_view::npos;
    const auto code = take_character(rest);
    if (!code) return fail(Code::kInvalid, "{} is not valid UTF-8: {}", what, quoted_text(text));
    if (!is_allowed && (*code < 0x20 || (*code >= 0x7F && *code < 0xA0))) {
      return fail(Code::kInvalid, "{} has a control character: {}", what, quoted_text(text));
    }
  }
  return {};
}

}  // namespace tp
