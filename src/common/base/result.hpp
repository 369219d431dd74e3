// Expected failures travel as Result; a broken invariant stops the process.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace tp {

// The numbers are part of the wire format.
enum class Code : uint8_t {
  kInvalid = 1,       // Bad input. Permanent.
  kConflict = 2,      // Other bytes or another declaration already hold this name. Permanent.
  kDenied = 3,        // The key does not allow this. Permanent.
  kClosed = 4,        // The run takes no more blocks. Permanent.
  kNotFound = 5,      // Absent.
  kCorrupt = 6,       // Present, but damaged or of an unknown format version.
  kUnavailable = 7,   // A peer, disk or service failed. A retry may succeed.
  kTimeout = 8,       // No answer in time. The request may still take effect.
  kNoSpace = 9,       // The store is full or over its quota. A retry succeeds once there is room.
  kRevoked = 10,      // The pool has proved that it no longer takes this token. Permanent.
  kUnsupported = 11,  // The peer's release lacks this message. A retry succeeds once it is upgraded.
};

enum class WaitCause : uint8_t;  // See common/protocol/cause.hpp.

struct Error {
  Code code = Code::kUnavailable;
  std::string message;
  WaitCause cause{};  // Of a refusal that makes a rank wait.

  // True if repeating the same request cannot help.
  [[nodiscard]] bool permanent() const { return code <= Code::kClosed || code == Code::kRevoked; }
};

template <class T = void>
using Result = tl::expected<T, Error>;

inline tl::unexpected<Error> fail(Error error) { return tl::unexpected<Error>(std::move(error)); }

template <class... Args>
tl::unexpected<Error> fail(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return fail(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

[[noreturn]] void broken_invariant(const char* what);

// Stops the process, in release builds too. Never use it on input from a peer or a user.
inline void invariant(bool holds, const char* what) {
  if (!holds) broken_invariant(what);
}

}  // namespace tp
