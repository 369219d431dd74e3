// Some S3 servers test a create's condition and write in two steps, so two creates can both win. Here the
// callers first agree on the file's bytes, by Paxos over plain writes and listings. A create that slips then
// only writes the same bytes again. Callers that race with the same bytes may all be told that they have won.
#pragma once

#include "store/store.hpp"

namespace tp {

std::unique_ptr<Store> make_agreeing_store(std::unique_ptr<Store> store);

// True if a create has left a vote for the file, so that the next one may write those bytes. For any store.
Result<bool> has_vote_for(Store& store, const std::string& key);

}  // namespace tp
