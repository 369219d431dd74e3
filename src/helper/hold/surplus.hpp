// Pauses, restarts and drains leave records with more copies than the pool's failures need. While the store
// is down those would fill the staging space, so they go, by the rule of helper/hold/keepers.hpp.
// The same questions correct a holder that has heard of a copy just as it was dropped.
#pragma once

#include "common/protocol/failures.hpp"
#include "helper/hold/keepers.hpp"
#include "helper/hold/meeting_place.hpp"
#include "helper/hold/partner_watch.hpp"
#include "helper/node/disk_watch.hpp"

namespace tp {

class Surplus {
 public:
  Surplus(Node& node, Holdings& holdings, const Stripes& stripes, Presence& presence, PartnerWatch& watch,
          const DiskWatch& disk);

  // Call it when the helper has got records.
  void start();

 private:
  // The holders of one record.
  struct Count {
    HeldRef held;
    Holders to_ask;
    Holders asked;
    std::vector<KnownCopy> copies;  // On other helpers that stay.
    Holders keepers;
    uint32_t times_counted_on = 0;  // When the keepers were chosen.
  };

  Task<> run();
  [[nodiscard]] std::vector<std::vector<HeldRef>> next_records();
  Task<> find_doubtful(std::vector<HeldRef> records, std::vector<Count>& counts);
  [[nodiscard]] size_t copies_due(const Held& held) const;
  [[nodiscard]] bool may_ask(Incarnation helper);
  Task<> see_to(std::vector<Count> counts);
  // Each count then has the copies of those that it was `to_ask`.
  Task<> ask(std::vector<Count>& counts, DoYouHave::Purpose purpose);
  void take_in(Count& count, Incarnation helper, const DoYouHave::Word& word, bool drains);
  [[nodiscard]] bool is_surplus(const Count& count);
  [[nodiscard]] bool may_leave_a_stripe(const Count& count) const;
  void drop(std::span<const Count> counts);

  Node& node_;
  Holdings& holdings_;
  const Stripes& stripes_;
  Presence& presence_;
  PartnerWatch& watch_;
  const DiskWatch& disk_;
  MeetingPlace meeting_place_{node_};
  std::optional<std::pair<StepName, RecordVersion>> resume_at_;  // If the last look did not get further.
  bool running_ = false;
  Scope scope_;
};

}  // namespace tp
