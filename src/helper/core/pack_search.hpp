// Looks for records in a step's packs, with a limited number of calls to the store.
#pragma once

#include "helper/hold/step_files.hpp"

namespace tp {

struct SoughtBlocks {
  std::set<RecordKey> keys;
  std::set<Incarnation> holders;  // As their votes name them.
};

// What has been read of a step's folder.
struct PacksRead {
  enum class Outcome : uint8_t {
    kUnfinished,
    kHasAll,
    kLacksSome,  // The store answered every question, so it lacks what is not here.
    kUnreadable,
  };

  [[nodiscard]] bool has(const RecordKey& key) const { return is_published || records.contains(key); }

  bool is_published = false;
  std::set<std::string> names;
  std::set<RecordKey> records;
  Outcome outcome = Outcome::kUnfinished;  // These two are of the last look.
  size_t calls = 0;
};

constexpr size_t kLeastCallsForAStep = 3;  // Its folder, one pack's index and its manifest.

// Goes on from what has been `read`. Blocks.
PacksRead read_further_packs(Store& store, const StepName& step, const SoughtBlocks& sought, PacksRead read,
                             size_t most_calls);

}  // namespace tp
