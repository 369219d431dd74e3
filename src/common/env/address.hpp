#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tp {

using Address = std::string;  // "host:port"

inline std::string_view host_of(std::string_view address) { return address.substr(0, address.rfind(':')); }

// Nothing unless the address ends in a colon and a port's number.
inline std::optional<uint16_t> port_of(std::string_view address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  uint16_t port = 0;
  const char* end = address.data() + address.size();
  const auto [stop, error] = std::from_chars(address.data() + colon + 1, end, port);
  return error == std::errc() && stop == end ? std::optional(port) : std::nullopt;
}

}  // namespace tp
