// Gets a record onto enough disks. Any helper will do, so a slow one is passed over.
#pragma once

#include "stage/holdings.hpp"

namespace tp {

constexpr size_t kCopies = 2;

class Copier {
 public:
  Copier(Node& node, Holdings& holdings) : node_(node), holdings_(holdings) {}

  // Syncs a new record on two disks: this helper's and a peer's, or two peers' if this one is slow or
  // failing.
  // The helper at `avoid` is asked last.
  Task<Result<>> stage(HeldRef held, const Address& avoid);
  // Syncs `copies` more copies on peers.
  Task<Result<>> spread(HeldRef held, size_t copies);

 private:
  using Answers = Inbox<Answer<NoReply>>;

  Task<Result<>> replicate(HeldRef held, Buffers encoded, size_t copies, bool write_here, Address avoid = {});
  void note_answer(Incarnation partner, bool lagged);
  [[nodiscard]] std::optional<Identity> next_peer(const std::vector<Identity>& tried, bool counts_here,
                                                  const Address& avoid);
  void send(const Identity& peer, const HeldRef& held, const Buffers& encoded, const Answers& answers,
            size_t from);

  Node& node_;
  Holdings& holdings_;
  std::map<Incarnation, Instant> shunned_until_;
  std::map<Incarnation, Instant> slow_until_;  // These are still better than a helper in a domain in use.
  Incarnation lagging_{};                      // With every answer since that time.
  Instant lagging_since_;
};

}  // namespace tp
