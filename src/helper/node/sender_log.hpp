// The last pulse of each sender that has told this helper of its ranks' waits. No I/O.
#pragma once

#include <map>

#include "common/protocol/admin.hpp"

namespace tp {

class SenderLog {
 public:
  static constexpr Duration kTick = 1s;

  void hear(LinkId link, Pulse pulse, std::string user = "");
  void lose(LinkId link);
  // Silence is counted in these calls, so that a pause of this helper is not taken for one of its senders.
  void tick();
  // A closed run has no ranks to wait for.
  void forget(const RunId& run);

  [[nodiscard]] bool empty() const { return senders_.empty(); }
  // Of the senders that `who` may see.
  [[nodiscard]] std::vector<SenderState> states(const Principal& who = {}) const;

 private:
  struct Sender : SenderState {
    std::string user;
  };

  // One for each link, so their number follows that of the connections.
  std::map<LinkId, Sender> senders_;
};

}  // namespace tp
