// Notices that the disk has died under a helper that lives on, even if that has nothing to read or write.
// What one of its journals holds must then get to another disk.
#pragma once

#include "helper/node/node.hpp"
#include "helper/node/watched_journal.hpp"

namespace tp {

class DiskWatch {
 public:
  using AnyEntry = std::function<std::optional<Journal::EntryId>()>;

  // `contents` names what the journal holds, for the log. `on_failure` runs after each read that fails, and
  // while a write hangs.
  DiskWatch(
      Node& node, WatchedJournal& journal, const char* contents, AnyEntry any_entry,
      std::function<void()> on_failure = [] {});

  // True if the disk has lately failed to read what this helper holds, or has hung for seconds.
  [[nodiscard]] bool fails() const { return has_hung_write_ || node_.loop.now() < fails_until_; }
  // True only until the disk works again, or there is nothing left to read.
  [[nodiscard]] bool fails_now() const { return has_hung_write_ || fails_now_; }

 private:
  Task<> watch_reads();
  Task<> watch_writes();
  void note_failure(std::string_view why, Instant until);

  Node& node_;
  WatchedJournal& journal_;
  const char* contents_;
  AnyEntry any_entry_;
  std::function<void()> on_failure_;
  Instant fails_until_ = Instant::min();
  bool fails_now_ = false;
  bool has_hung_write_ = false;
  Scope scope_;
};

}  // namespace tp
