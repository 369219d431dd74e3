// Asks the store about the copies that Members doubts.
#pragma once

#include "helper/ledger/members.hpp"

namespace tp {

// Trusts those whose chain the run's folder has, and brings the pool back to that chain if it goes by an
// abandoned one. The others stay until the helper drains, since their folders may be put back.
Task<> settle_doubts(Node& node, Members& members);

// Drops a copy whose folder is not in the store. Its votes go aside if they can be of use there.
Task<Result<>> give_up_copy(Node& node, Members& members, std::shared_ptr<Member> member);

}  // namespace tp
