// Why a Depot's records do not get into the store, and why it has no room for more.
#include "common/base/wording.hpp"
#include "helper/hold/depot.hpp"

namespace tp {

Trouble Depot::why_not_stored() const {
  const std::optional<Error>& error = write_back_.store_error();
  if (write_back_.store_failing() && error) return store_trouble(*error);
  if (write_back_.store_full()) return {WaitCause::kStoreFull, "it has no room for the next pack"};
  return {};
}

// What the store does not take fills both the limit and the disk, so the store's own answer comes first.
Trouble Depot::why_no_room(const std::string& user) const {
  if (const Trouble store = why_not_stored(); !store.empty()) {
    const char* const state = store.cause == WaitCause::kStoreFull ? "is full" : "fails";
    // The answer names a pack, and so its simulation and run.
    const bool is_anothers = !user.empty() && user != write_back_.refused_user();
    const std::string words = is_anothers ? "the operator's `status` has its answer" : store.words;
    return {store.cause, fmt::format("the store {}: {}", state, words)};
  }
  if (write_back_.is_stuck() && held_bytes() > 0)
    return {WaitCause::kStoreSlow, "the store does not answer its writes"};
  const uint64_t room_on_disk = holdings_.room_on_disk();
  if (holdings_.only_disk_is_short() ||
      room_on_disk / holdings_.helpers_on_disk() < holdings_.room_for_new().second) {
    return {WaitCause::kHelperDisk,
            fmt::format("the helper's own disk has only {} left for blocks, and they take {} of it",
                        size_text(room_on_disk), size_text(held_bytes()))};
  }
  if (holdings_.cached_bytes() > 2 * holdings_.cache_limit())
    return {WaitCause::kHelperDisk, "blocks come faster than the helper's own disk syncs them"};
  if (needs_its_room(0))
    return {WaitCause::kHelperFault, "the rest is kept for rebuilding the blocks of a lost helper"};
  return {WaitCause::kStoreSlow, "blocks come faster than the store takes them"};
}

}  // namespace tp
