// Who gets a store's last room. What is stored ahead of a run's next step can be neither published nor
// deleted, so it is written only beside ballast, and only a next step may take that. These calls block.
#pragma once

#include "common/protocol/names.hpp"
#include "common/store/store.hpp"

namespace tp {

// kNoSpace unless the step is next, or so many bytes are free. In the room that is kept for users who have
// little, what lies ahead could use up the owner's part, and no ballast would give that back.
Result<> check_next_or_free(Store& store, const StepName& step, uint64_t bytes);

struct RoomWanted {
  uint64_t bytes = 0;
  uint64_t seed = 0;
  uint64_t ballast_of_other_runs = 0;
  bool has_lacked_room = false;  // So the store is likely to be full, and a next step to drop the ballast.
  uint64_t packs_under_way = 0;  // The most bytes that all helpers may be writing.
};

struct RoomFound {
  uint64_t ballast = 0;             // That the run relies on.
  std::optional<uint64_t> grow_to;  // The file must wait until there is so much, for all runs.
};

// Call it before a file is written for the step. kNoSpace if that does not fit beside the ballast.
Result<RoomFound> look_for_room(Store& store, const StepName& step, const RoomWanted& wanted);

// Writes a pack or a stripe. One of a next step takes the ballast's room if it must. Any other must have had
// look_for_room(). `leaves_free` is as in Store::put_leaving().
Result<> put_in_room(Store& store, const StepName& step, const std::string& key, const Buffers& contents,
                     uint64_t leaves_free = 0);

}  // namespace tp
