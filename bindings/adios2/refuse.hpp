// ADIOS2 reports errors by exceptions, which its C and Fortran interfaces turn into statuses.
#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "common/format/text.hpp"

namespace tp::adios {

template <class... Arguments>
[[noreturn]] void refuse(fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  throw std::invalid_argument("tidepool: " + fmt::format(why, std::forward<Arguments>(arguments)...));
}

}  // namespace tp::adios
