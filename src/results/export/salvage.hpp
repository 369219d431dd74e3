// Writes the saved blocks of a run's unpublished steps as .npy files, with an index.json that places them.
#pragma once

#include "common/store/claims.hpp"
#include "results/export/output.hpp"
#include "results/reader/run.hpp"

namespace tp {

// Marks a nodal box in index.json whose record has no rim.
constexpr const char* kLacksLastLayers = "lacks_last_layers";

struct SalvagedStep {
  int64_t number = 0;
  size_t written = 0;
  size_t missing = 0;
  size_t unconfirmed = 0;         // Blocks that may have been saved after the snapshot.
  std::vector<std::string> lost;  // Names each saved block that could not be read, and why.
  std::string tiling_fault;
  size_t cut_short = 0;  // Boxes with kLacksLastLayers.
  // Of a whole step.
  size_t unended = 0;            // Arrays that were written although no saved ending names them.
  std::vector<Slot> unended_by;  // The writers that are `missing`.
};

struct SalvageReport {
  bool closed = false;
  Currency currency = Currency::kCurrent;  // Of the snapshot that says which blocks are saved.
  std::vector<SalvagedStep> steps;
};

// `folder` must be absent or empty. kInvalid if the run is open and its ledger was never put in the store.
// Lost blocks are reported, and do not stop the others from being written.
Result<SalvageReport> salvage(const Run& run, const std::filesystem::path& folder, const Progress& progress);

}  // namespace tp
