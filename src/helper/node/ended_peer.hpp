// Tells a process that has ended from one that is only silent.
#pragma once

#include <system_error>

#include "common/base/result.hpp"

namespace tp {

// A name that does not resolve, or a machine with no route to it, says nothing of the helper there.
inline bool shows_a_closed_port(const Error& error) {
  const auto is = [&](int number) { return error.message.ends_with(std::system_category().message(number)); };
  return is(ECONNREFUSED) || is(ECONNRESET);
}

}  // namespace tp
