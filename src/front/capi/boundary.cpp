#include "front/capi/boundary.hpp"

#include <array>

namespace tp::capi {
namespace {

// A fixed size, so that reporting an error cannot itself fail.
constexpr size_t kMaxMessageBytes = 4095;
thread_local std::array<char, kMaxMessageBytes + 1> last_error{};

}  // namespace

tidepool_status report(tidepool_status status, std::string_view message) noexcept {
  last_error[message.copy(last_error.data(), kMaxMessageBytes)] = '\0';
  return status;
}

}  // namespace tp::capi

const char* tidepool_last_error() { return tp::capi::last_error.data(); }

tidepool_status tidepool_refuse(const char* message) {
  return tp::capi::report(TIDEPOOL_INVALID, message == nullptr ? "" : message);
}

const char* tidepool_version() { return TIDEPOOL_VERSION; }
