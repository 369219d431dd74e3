// Assertions on a Result that show its message.
#pragma once

#include <gmock/gmock.h>

#include "common/base/result.hpp"

namespace tp {

// The value. An error fails the test.
template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <class T>
testing::AssertionResult fails_with(const Result<T>& result, Code code, std::string_view words = "") {
  if (result) return testing::AssertionFailure() << "it succeeded";
  const Error& error = result.error();
  if (error.code == code && error.message.find(words) != std::string::npos)
    return testing::AssertionSuccess();
  return testing::AssertionFailure() << "code " << static_cast<int>(error.code) << ": " << error.message;
}

}  // namespace tp
