// Which of a record's holders are enough without the others. No I/O.
//
// Two holders that each give up a copy, because the other has one, lose the record. So a copy goes only once
// f + 1 other helpers, its *keepers*, have said that they have it, and from before they were asked until it
// has gone its own holder tells nobody the same. A drainer refuses to, and the holder of a surplus copy keeps
// that copy if it has. Whoever is counted on can then give up only later, and on as good a proof.
#pragma once

#include "helper/hold/messages.hpp"
#include "helper/node/directory.hpp"

namespace tp {

// A helper that has a record on its disk.
struct KnownCopy {
  Incarnation holder{};
  bool is_repair = false;  // As Held::is_repair.
};

struct Keepers {
  Holders holders;  // At most `enough`. The first is to pack the record.
  size_t domains = 0;
};

// As many failure domains as possible, and otherwise the earliest in an order that all helpers derive alike.
// Copies that the sender placed come first: votes name those, and the room for repairs is reckoned for them.
Keepers choose_keepers(std::vector<KnownCopy> copies, const RecordVersion& record, const Directory& pool,
                       size_t enough);

}  // namespace tp
