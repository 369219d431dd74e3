// Checks one step in the store against what its ranks sent and were told.
#pragma once

#include <mutex>

#include "load/record.hpp"
#include "store/store.hpp"
#include "verify/cells.hpp"
#include "verify/findings.hpp"

namespace tp::verify {

struct RecordedStep {
  uint32_t simulation = 0;
  StepIndex step = 0;
  load::Attempts attempts;
  bool publishable = false;             // It and all earlier steps had every block acknowledged.
  std::optional<uint64_t> fingerprint;  // As the watching reader first saw it.
};

// Call begin(), then compare() for each of blocks() from any threads, then finish(). A store that cannot be
// reached is an error; one that has lost or damaged something is a finding.
class StepCheck {
 public:
  StepCheck(const load::Workload& workload, const load::FieldSource& field, Store& store,
            const RecordedStep& recorded);

  // Checks all that needs no cells. Blocks of an incomplete step have until `packs_due` to reach the store.
  Result<> begin(Instant packs_due);
  [[nodiscard]] size_t blocks() const { return comparable_.size(); }
  Result<> compare(size_t block);
  Findings finish();

 private:
  struct Comparable {
    const StoredBlock* stored = nullptr;
    uint32_t variant = 0;
  };

  Result<> check_published();
  Result<> check_unpublished(Instant packs_due);
  void check_block(const StoredBlock* stored, uint32_t rank);
  void breach(Promise promise, std::string_view what);
  // The record does not say what the pool was doing, so a loss counts against both promises that forbid it.
  void lost(std::string_view what);

  const load::Workload& workload_;
  const load::FieldSource& field_;
  Store& store_;
  RecordedStep recorded_;
  Declaration declaration_;
  std::vector<load::Attempts> by_rank_;
  Manifest manifest_;
  std::vector<Comparable> comparable_;
  std::mutex mutex_;  // Guards what follows, during compare().
  CellTally tally_;
  Findings findings_;
};

}  // namespace tp::verify
