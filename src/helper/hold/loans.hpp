// A stripe's repair needs its other records, and after a burst write-back takes them first. Reading them from
// the store would make repair wait for it. So a record that a parity's holder has asked for is kept on the
// disk for a while after it is stored, as a *loan*. Nothing counts on a loan, and it goes if room is short.
#pragma once

#include "helper/hold/holdings.hpp"

namespace tp {

class Loans {
 public:
  Loans(Node& node, Journal& journal, const Holdings& holdings)
      : node_(node), journal_(journal), holdings_(holdings) {}

  // Takes the entry of a record that is being dropped.
  void keep(const Held& held, Journal::EntryId entry);
  [[nodiscard]] std::optional<Journal::EntryId> find(const StepName& step, const RecordVersion& record) const;
  void end_all() { end_before(Instant::max()); }

 private:
  struct Loan {
    Journal::EntryId entry;
    Instant until;
  };

  Task<> run();
  void end_before(Instant when);

  Node& node_;
  Journal& journal_;
  const Holdings& holdings_;
  std::map<std::pair<StepName, RecordVersion>, Loan> loans_;
  bool running_ = false;
  Scope scope_;
};

}  // namespace tp
