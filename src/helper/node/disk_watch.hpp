// Notices that the disk has died under a helper that lives on, and that has nothing to read or write. What
// one of its journals holds must then get to another disk.
#pragma once

#include "common/env/journal.hpp"
#include "helper/node/node.hpp"

namespace tp {

class DiskWatch {
 public:
  using AnyEntry = std::function<std::optional<Journal::EntryId>()>;

  // `contents` names what the journal holds, for the log. `on_failure` runs after each read that fails.
  DiskWatch(
      Node& node, Journal& journal, const char* contents, AnyEntry any_entry,
      std::function<void()> on_failure = [] {});

  // True if the disk has lately failed to read what this helper holds, or has hung for seconds.
  [[nodiscard]] bool fails() const { return node_.loop.now() < fails_until_; }
  // True only until a read works again, or there is nothing left to read.
  [[nodiscard]] bool fails_now() const { return fails_now_; }

 private:
  Task<> run();
  void note_failure(std::string_view why, Instant until);

  Node& node_;
  Journal& journal_;
  const char* contents_;
  AnyEntry any_entry_;
  std::function<void()> on_failure_;
  Instant fails_until_ = Instant::min();
  bool fails_now_ = false;
  Scope scope_;
};

}  // namespace tp
