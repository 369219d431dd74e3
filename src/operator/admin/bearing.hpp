// How many further failures a pool bears, from one look. No I/O.
#pragma once

#include "operator/admin/health.hpp"

namespace tp {

// So many may fail now, whichever they are, with no block lost and no rank kept waiting.
struct Bearing {
  uint32_t wanted = 0;  // The pool's setting. The next two are at most that.
  uint32_t helpers = 0;
  uint32_t domains = 0;
  std::string cause;  // Why that is fewer, if it is.
};

Bearing bearing_of(const PoolStatus& pool, const HelperReports& reports);

// True if that needs attention. A pool with the default setting may be of two helpers, or on one machine.
inline bool falls_short(const Bearing& bearing) {
  return bearing.wanted > 1 && bearing.domains < bearing.wanted;
}

// "The pool is set to bear 2 failures, and now bears 1: ..."
std::string describe(const Bearing& bearing);

// A line that says what etcd needs to bear as many, or nothing if it has that, or the setting is the default.
std::string advice_on_etcd(uint32_t failures, size_t etcd_members);

}  // namespace tp
