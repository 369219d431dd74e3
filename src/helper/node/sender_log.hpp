// The last pulse of each sender that has told this helper of its ranks' waits. No I/O.
#pragma once

#include <map>

#include "common/protocol/admin.hpp"

namespace tp {

class SenderLog {
 public:
  static constexpr Duration kTick = 1s;

  void hear(LinkId link, Pulse pulse);
  void lose(LinkId link);
  // Silence is counted in these calls, so that a pause of this helper is not taken for one of its senders.
  void tick();
  // A closed run has no ranks to wait for.
  void forget(const RunId& run);

  [[nodiscard]] bool empty() const { return senders_.empty(); }
  [[nodiscard]] std::vector<SenderState> states() const;

 private:
  // One for each link, so their number follows that of the connections.
  std::map<LinkId, SenderState> senders_;
};

}  // namespace tp
