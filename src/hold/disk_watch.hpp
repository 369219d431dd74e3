// Notices that the disk has died under a helper that lives on, and that has nothing to read or write. Its
// partners must then stop counting on it.
#pragma once

#include "hold/holdings.hpp"

namespace tp {

class DiskWatch {
 public:
  DiskWatch(Node& node, Journal& journal, const Holdings& holdings, const Stripes& stripes);

  // True if the disk has lately failed to read what this helper holds, or has hung for seconds.
  [[nodiscard]] bool fails() const { return node_.loop.now() < fails_until_; }

 private:
  Task<> run();
  [[nodiscard]] std::optional<Journal::EntryId> any_entry() const;
  void note_failure(std::string_view why, Instant until);

  Node& node_;
  Journal& journal_;
  const Holdings& holdings_;
  const Stripes& stripes_;
  Instant fails_until_ = Instant::min();
  Scope scope_;
};

}  // namespace tp
