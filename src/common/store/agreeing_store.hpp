// Some S3 servers test a create's condition and write in two steps, so two creates can both win. Here the
// callers first agree on the file's bytes, by Paxos over plain writes and listings. A create that slips then
// only writes the same bytes again. Callers that race with the same bytes may all be told that they have won.
#pragma once

#include "common/store/store.hpp"

namespace tp {

std::unique_ptr<Store> make_agreeing_store(std::unique_ptr<Store> store);

}  // namespace tp
