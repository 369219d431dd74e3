// What becomes of the copies that an earlier release has left on this helper's disk, if the store cannot
// simply go on with them.
#pragma once

#include "helper/ledger/members.hpp"

namespace tp {

// Admits the copies that Members holds back, unless the run's folder shows them to be of an abandoned
// attempt. Those keep their votes until the helper drains, since their own folder may be put back.
Task<> admit_earlier_copies(Node& node, Members& members);

// Drops a copy whose ledger cannot move. Its votes go aside if they can be of use there.
Task<Result<>> give_up_copy(Node& node, Members& members, std::shared_ptr<Member> member);

}  // namespace tp
