#include "rank/writer/room_claims.hpp"

#include <algorithm>

namespace tp {

bool RoomClaims::wait(Thread thread, Instant now, Duration kept_for) {
  auto place = std::ranges::find(line_, thread, &Place::thread);
  if (place == line_.end()) place = line_.insert(place, {thread});
  place->lapses = now + kept_for;
  while (line_.front().lapses <= now) line_.pop_front();
  return place == line_.begin();
}

void RoomClaims::stop_waiting(Thread thread) {
  line_.remove_if([thread](const Place& place) { return place.thread == thread; });
}

size_t RoomClaims::copying_bytes(Instant when) const {
  size_t bytes = 0;
  for (const auto& [thread, copy] : copies_) bytes += when < copy.lapses ? copy.bytes : 0;
  return bytes;
}

}  // namespace tp
