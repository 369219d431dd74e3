// Checks a store against the record of a load test, promise by promise.
#pragma once

#include "common/store/store.hpp"
#include "helper/hold/pack_rules.hpp"
#include "operator/verify/history.hpp"

namespace tp::verify {

struct VerifyOptions {
  Expectations expectations;
  load::Part part;       // Parts take whole steps in turn. Part 0 also makes the checks that need no cells.
  uint32_t threads = 0;  // 0: one for each core.
  // A running pool may keep the blocks of an incomplete step on its own disks for a while.
  Duration write_back_wait = kLongestWait + 30s;
  // It counts blocks, or the fields of whole steps. Called from any thread, one at a time.
  std::function<void(uint64_t compared, uint64_t of)> progress;
};

// The record must have all of the generator's parts. An error means that the check could not be made.
Result<Findings> verify(const load::LoadRecord& record, Store& store, const VerifyOptions& options);

}  // namespace tp::verify
