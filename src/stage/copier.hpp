// Gets a record onto enough disks. Any helper will do, so a slow one is passed over.
#pragma once

#include "hold/depot.hpp"
#include "stage/messages.hpp"

namespace tp {

class Copier {
 public:
  Copier(Node& node, Depot& depot);

  // Syncs a new record on two disks: this helper's and a peer's, or two peers' if this one is slow or
  // failing.
  // The helper at `avoid` is asked last.
  Task<Result<Holders>> stage(Record record, Address avoid);
  // For DepotHooks::copy_elsewhere.
  Task<Result<Holders>> spread(std::vector<Record> records, size_t copies, bool keeps);

 private:
  using Answers = Inbox<Answer<NoReply>>;

  Task<Result<Holders>> replicate(std::vector<Record> records, size_t copies, bool write_here, Address avoid);
  void announce(const Placed& placed);
  void on_copy(const Copy& request, const Caller& caller, const Buffer& payload);
  void note_answer(Incarnation partner, bool lagged);
  [[nodiscard]] std::optional<Identity> next_peer(const std::vector<Identity>& tried, bool counts_here,
                                                  const Address& avoid);
  void send(const Identity& peer, const std::vector<uint64_t>& sizes, const Buffers& encoded,
            const Answers& answers, size_t from);

  Node& node_;
  Depot& depot_;
  std::map<Incarnation, Instant> shunned_until_;
  std::map<Incarnation, Instant> slow_until_;  // These are still better than a helper in a domain in use.
  Incarnation lagging_{};                      // With every answer since that time.
  Instant lagging_since_;
};

}  // namespace tp
