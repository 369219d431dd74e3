#pragma once

#include <cstdint>
#include <functional>

namespace tp {

// Each lane has its own threads, so slow work in one never holds up another.
enum class Lane : uint8_t {
  kControl,   // Small reads and writes of the store.
  kBulk,      // Packs.
  kAnalysis,  // Whole-step analyses, at low priority.
  kPlugin,    // Waiting for plug-ins' processes, which may hang. At low priority too.
  kProof,     // The files by which helpers show each other their store. All other use of it waits for them.
  kSpare,     // What is worth doing only on a core that has nothing else to do.
  kPublish,   // What assemblers ask of the store, for several steps at once.
  kUpkeep,    // Windows and expiry, at low priority.
  kOwners,    // What users have done to their results, such as deleting them.
};
constexpr size_t kLanes = 9;

// Runs blocking work away from the loop.
class Workers {
 public:
  virtual ~Workers() = default;
  // `work` runs on another thread, and then `done` on the loop.
  virtual void run(Lane lane, std::function<void()> work, std::function<void()> done) = 0;
};

}  // namespace tp
