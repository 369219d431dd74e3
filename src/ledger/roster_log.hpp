// Keeps a member's roster on its disk, in a few journal entries.
#pragma once

#include "env/journal.hpp"
#include "ledger/roster.hpp"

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
  void release();

  Journal& journal_;
  Write write_;
  Roster roster_;
  Journal::EntryIds entries_;
  size_t writes_ = 0;  // Since the last of the whole roster began, that one included.
  size_t under_way_ = 0;
  bool has_failed_ = false;  // Only a write of the whole roster mends that.
  bool discarded_ = false;
};

}  // namespace tp
