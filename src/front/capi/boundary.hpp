// The C boundary: errors become a status and a per-thread message, and no exception gets past.
#pragma once

#include <tidepool/tidepool.h>

#include <exception>
#include <new>
#include <string_view>

#include "common/base/result.hpp"
#include "common/codec/floats.hpp"

namespace tp::capi {

// Sets the text of tidepool_last_error(), and returns `status`.
tidepool_status report(tidepool_status status, std::string_view message) noexcept;

inline tidepool_status status_of(tidepool_status status) { return status; }
inline tidepool_status status_of(const Result<>& result) {
  static_assert(static_cast<int>(Code::kInvalid) == TIDEPOOL_INVALID &&
                static_cast<int>(Code::kTimeout) == TIDEPOOL_TIMEOUT);
  if (result) return TIDEPOOL_OK;
  if (result.error().code == Code::kRevoked) return report(TIDEPOOL_DENIED, result.error().message);
  const Code code = result.error().code == Code::kNoSpace ? Code::kUnavailable : result.error().code;
  return report(static_cast<tidepool_status>(code), result.error().message);
}

// The body of every exported function that can fail. `body` returns a Result<> or a tidepool_status.
template <class Body>
tidepool_status guarded(Body&& body) noexcept {
  const codec::DefaultFloatMode float_mode;  // The threads that `body` starts inherit it.
  try {
    return status_of(body());
  } catch (const std::bad_alloc&) {
    return report(TIDEPOOL_NO_MEMORY, "out of memory");
  } catch (const std::exception& error) {
    return report(TIDEPOOL_INTERNAL, error.what());
  } catch (...) {
    return report(TIDEPOOL_INTERNAL, "unknown exception");
  }
}

// The error for a pointer argument that must not be null.
inline tl::unexpected<Error> null_argument(const char* name) {
  return fail(Code::kInvalid, "{} is null", name);
}

}  // namespace tp::capi
