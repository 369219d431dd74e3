// Every helper that has a pack ahead of a gap needs the same ballast. If each wrote it, the store would get
// it many times over, ahead of the packs. So the oldest helper writes it for all, a piece at a time, for as
// long as any of them keeps asking. While it is slow or fails, one in another failure domain writes too.
#pragma once

#include "helper/hold/messages.hpp"
#include "helper/node/node.hpp"

namespace tp {

class BallastGrower {
 public:
  // A piece lets the helper's own packs go first, while it `is_packing`.
  BallastGrower(Node& node, std::function<bool()> is_packing, std::function<void()> on_grown);

  // Has it grow towards so many bytes for a few seconds, and does not wait for that. kNoSpace if no
  // grower's last piece did fit, and kDenied if the ballast is another account's.
  Task<Result<>> wish(uint64_t bytes);

 private:
  [[nodiscard]] std::vector<Identity> growers() const;
  Task<Result<GrowBallast::Reply>> ask(Address grower, uint64_t bytes);
  void on_grow(const GrowBallast& request, const Caller& caller);
  Task<> grow();

  Node& node_;
  std::function<bool()> is_packing_;
  std::function<void()> on_grown_;
  std::map<uint64_t, Instant> wishes_;  // When each size was last asked for.
  std::optional<Instant> piece_began_;
  Result<> last_piece_;
  Instant last_piece_ended_;
  bool last_piece_was_slow_ = false;
  bool is_growing_ = false;
  Scope scope_;
};

}  // namespace tp
