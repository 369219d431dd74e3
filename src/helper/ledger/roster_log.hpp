// Keeps a member's roster on its disk, in a few journal entries. Each may keep a segment from reuse for as
// long as the run lives. An entry replaces the last ones unless they are over twice its size, so both the
// number of entries and the times that a visit is written grow with the logarithm of the writers.
#pragma once

#include "common/env/journal.hpp"
#include "helper/ledger/roster.hpp"

namespace tp {

// Its owner must live until each write has ended.
class RosterLog {
 public:
  using Written = std::function<void(const Result<Journal::EntryId>&)>;
  using Write = std::function<void(std::vector<Visit>, Written)>;  // Appends an entry with these visits.

  RosterLog(Journal& journal, Write write) : journal_(journal), write_(std::move(write)) {}

  [[nodiscard]] const Roster& roster() const { return roster_; }
  // `done` runs once all who have come or left are synced.
  void note(const std::vector<Visit>& visits, std::function<void(Result<>)> done);
  // Takes in an entry from before a restart.
  void load(const std::vector<Visit>& visits, Journal::EntryId entry);
  void discard();

 private:
  struct Layer {
    Roster roster;
    uint64_t first_write = 0;  // It has all that was written from this one on.
  };

  // Gives the layer that is to be written.
  const Layer& add_layer(const std::vector<Visit>& visits);
  void release(uint64_t first_write, uint64_t end);

  Journal& journal_;
  Write write_;
  Roster roster_;
  std::vector<Layer> layers_;
  std::map<uint64_t, Journal::EntryId> entries_;  // By the number of their write.
  uint64_t writes_ = 0;
  size_t under_way_ = 0;
  bool has_failed_ = false;  // Only a write of the whole roster mends that.
  bool discarded_ = false;
};

}  // namespace tp
