// Places a few records with one piece of parity instead of a second copy of each. Each record goes to a
// failure domain of its own, and the parity goes last, with their receipts, so its holder knows who has what.
#pragma once

#include "async/inbox.hpp"
#include "async/task.hpp"
#include "place/placer.hpp"

namespace tp {

// How many records a stripe should have. It leaves half of the domains to choose from, and to hedge to.
size_t stripe_width(const View& view);

// Each piece is one record, in one buffer. What cannot be striped after all is mirrored.
Task<> place_stripe(Loop& loop, Placer& placer, std::vector<Piece> pieces,
                    std::vector<Inbox<Result<Receipts>>> answers);

}  // namespace tp
