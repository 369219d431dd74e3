// Who relays etcd's changes to whom, and when a helper stops relying on that. No I/O.
#pragma once

#include "helper/node/directory.hpp"
#include "helper/relay/messages.hpp"

namespace tp {

// A helper listens to this many others at once, so that those which are paused, cut off or stale cost no
// time.
inline size_t source_count(const Directory& directory) { return directory.failures() + 1; }

// The oldest active helpers, spread over the failure domains. Growth leaves the choice as it is, and so does
// a shrink that takes the newest helpers.
std::vector<Identity> choose_relays(const Directory& directory, size_t count);

// Up to `count` of the candidates, in different domains if there are enough. Each gets an equal share of the
// pool, and a change among the candidates moves few helpers.
std::vector<Identity> choose_sources(const std::vector<Identity>& candidates, Incarnation self, size_t count);

// Compares what a helper's sources tell it with what etcd itself has told it.
class Lag {
 public:
  // etcd has shown this revision. It may be that of a key that nobody watches.
  void etcd_has(Revision revision, Instant now);
  // This helper has written a watched key, and may be waiting to see that.
  void wrote(Revision revision, Instant now);
  void source_has(Revision revision, Revision heard, Instant now);

  // From when the sources count as stale, unless they say more.
  [[nodiscard]] Instant overdue_at() const;

 private:
  Revision relayed_ = 0;
  Revision vouched_ =
      0;  // A source has had this from etcd, so its own watch answers for the changes up to it.
  Revision shown_ = 0;
  Instant shown_at_;
  Revision written_ = 0;
  Instant stuck_since_;
};

}  // namespace tp
