// All that can happen to a Member, but for the requests to its registers.
#pragma once

#include "common/env/journal.hpp"
#include "common/env/loop.hpp"
#include "helper/ledger/messages.hpp"

namespace tp {
namespace member_event {

// clang-format off
// Its helper and its disk.
struct Loaded { const LedgerPart* part; Journal::EntryId entry; };  // That entry is in the journal.
struct Unlisted {};    // From now on it counts as restarted, and its promises are void.
struct ReadFailed {};  // On the disk that has this copy.
struct RetryDue {};    // If its last write failed, it writes its state again.

// Senders.
struct Wanted { Instant at; };                      // A proposer has called, or a sender has shown life.
struct Visited { const std::vector<Visit>* visits; };
struct Ended { StepIndex last; };                   // A quorum has taken that proposal.

// Publishers.
struct Assembling { bool is_at_it; };   // Its own, with the oldest step.
struct Stalled { StepProblem problem; };
struct Advanced { StepIndex published; std::optional<Handoff> handoff; };  // So many manifests are durable.

// Handovers.
struct Watched {};                      // A driver copies it while it votes, and will ask what has changed.
struct Copied { Instant at; };          // A driver has got on with a large ledger.
struct Recorded { uint64_t number; };   // The store has this epoch.
struct Told { HelperId fellow; };       // It has synced what has replaced this copy.
struct Carried {};                      // So has a quorum of a later epoch's members.
// clang-format on

using Any = std::variant<CopyEvent, Loaded, Unlisted, ReadFailed, RetryDue, Wanted, Visited, Ended,
                         Assembling, Stalled, Advanced, Watched, Copied, Recorded, Told, Carried>;

}  // namespace member_event

using MemberEvent = member_event::Any;

}  // namespace tp
