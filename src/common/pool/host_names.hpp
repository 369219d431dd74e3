// A pool file may spell a helper's host otherwise than the helper advertises it.
#pragma once

#include <string>

namespace tp {

// "host-a" and "host-a.example.org" are one host.
inline bool same_host(const std::string& a, const std::string& b) {
  return a == b || a.starts_with(b + '.') || b.starts_with(a + '.');
}

}  // namespace tp
