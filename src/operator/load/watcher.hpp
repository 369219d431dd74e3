// A reader that notes when each step becomes visible in the store.
#pragma once

#include <mutex>
#include <thread>

#include "common/store/store.hpp"
#include "operator/load/record_file.hpp"
#include "operator/load/scoreboard.hpp"

namespace tp::load {

// A checksum of the manifest's envelope header, which has the checksum of the rest. kNotFound if the step is
// not published.
Result<uint64_t> manifest_fingerprint(Store& store, const RunId& run, StepIndex step);

// Watches the simulations that `part` owns, from threads of its own, until it is destroyed. It polls for a
// step quickly only once this part's ranks have saved their blocks of it and its stragglers are due.
class Watcher {
 public:
  Watcher(const Workload& workload, const Part& part, Store& store, const Scoreboard& board,
          const RecordFile& record, const RecordClock& clock);

  [[nodiscard]] uint64_t steps_seen() const { return seen_; }
  [[nodiscard]] uint64_t steps_expected() const { return watched_.size() * workload_.steps; }
  // The latest failure of the store or the record, or empty.
  [[nodiscard]] std::string last_problem() const;

 private:
  struct Watched {
    uint32_t simulation = 0;
    uint64_t local_ranks = 0;
    StepIndex next = 0;           // The oldest step not yet seen.
    bool following_seen = false;  // The one after it was seen first.
    Instant next_slow_poll;
    RunUid uid = RunUid::kUnknown;  // Until the run is declared.
  };

  void watch(const std::stop_token& stop, size_t first, size_t stride);
  // True if `next` was there.
  bool poll(Watched& watched);
  void note(const Sighting& sighting);
  void complain(const Error& error);

  const Workload& workload_;
  Store& store_;
  const Scoreboard& board_;
  const RecordFile& record_;
  const RecordClock& clock_;
  std::vector<Watched> watched_;
  std::atomic<uint64_t> seen_ = 0;
  mutable std::mutex mutex_;
  std::string problem_;
  std::vector<std::jthread> threads_;
};

}  // namespace tp::load
