// What the store proves of a step. Whatever drops a step's records, parity, votes or other packs goes by
// this.
#pragma once

#include "common/format/manifest.hpp"
#include "common/store/run_folder.hpp"

namespace tp {

struct StepVerdict {
  enum class Kind : uint8_t {
    kAbsent,
    kWhole,    // Its manifest is this run's and fits the declaration, and the files that it names are there.
    kDeleted,  // A mark says so.
    kDamaged,  // Some other file has its manifest's name. Copies elsewhere may be the only ones.
  };
  Kind kind = Kind::kAbsent;
  std::string damage;
  std::vector<std::string>
      garbage;  // The files in its folder that nothing needs, on the shards that were asked.

  [[nodiscard]] bool lets_copies_go() const { return kind == Kind::kWhole || kind == Kind::kDeleted; }
};

std::vector<std::string> names_other_than(const std::vector<StoreEntry>& files,
                                          const std::vector<std::string>& kept);

// Blocks.
Result<StepVerdict> judge_step(RunFolder& folder, StepIndex step);

}  // namespace tp
