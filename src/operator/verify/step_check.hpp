// Checks one step in the store against what its ranks sent and were told.
#pragma once

#include <mutex>

#include "common/store/store.hpp"
#include "operator/load/record.hpp"
#include "operator/verify/cells.hpp"
#include "operator/verify/findings.hpp"

namespace tp::verify {

struct RecordedStep {
  uint32_t simulation = 0;
  StepIndex step = 0;
  load::Attempts attempts;
  bool publishable = false;             // It and all earlier steps had every block acknowledged.
  std::optional<uint64_t> fingerprint;  // As the watching reader first saw it.
};

// Call begin(), then compare() for each of pieces() from any threads, then finish(). A store that cannot be
// reached is an error; one that has lost or damaged something is a finding.
class StepCheck {
 public:
  StepCheck(const load::Workload& workload, const load::FieldSource& field, Store& store,
            const RecordedStep& recorded);
  virtual ~StepCheck() = default;

  // Checks all that needs no cells. Blocks of an incomplete step have until `packs_due` to reach the store.
  Result<> begin(Instant packs_due);
  [[nodiscard]] virtual size_t pieces() const = 0;
  virtual Result<> compare(size_t piece) = 0;
  virtual Findings finish() { return findings_; }

 protected:
  // What a stored block was made from.
  struct Originals {
    std::function<void(const Box&, std::span<std::byte>)> fill;
    std::function<std::string()> name;  // For findings.
  };

  // The rest of begin(), for a step that is published.
  virtual Result<> check_contents() = 0;
  // Judges what the step has of a rank, if anything. Gives the variant, if the rank sent those bytes.
  std::optional<uint32_t> check_digest(uint32_t rank, const Digest* stored);
  // Adds a block's cells to the tally. False if it cannot be read.
  Result<bool> compare_block(const FieldSpec& field, const FieldResult& published, const StoredBlock& stored,
                             const Originals& originals, CellTally& tally);
  // These two are thread-safe.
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
  Findings findings_;

 private:
  Result<> check_published();
  Result<> check_unpublished(Instant packs_due);

  std::mutex mutex_;  // Guards the findings, during compare().
};

}  // namespace tp::verify
