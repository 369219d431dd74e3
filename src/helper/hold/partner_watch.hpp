// Finds the records that no other helper will see to: their partners have gone, are too few or share a
// failure domain, their packer does not pack them, or their sender never said who has them. A false alarm
// costs only a second copy in the store.
#pragma once

#include "helper/hold/cover.hpp"
#include "helper/hold/watchlist.hpp"

namespace tp {

class PartnerWatch {
 public:
  PartnerWatch(Node& node, const Holdings& holdings, WriteBack& write_back, Watchlist& watchlist,
               Presence& presence)
      : node_(node),
        holdings_(holdings),
        write_back_(write_back),
        watchlist_(watchlist),
        presence_(presence) {}

  void await_placing(std::span<const HeldRef> records);
  void watch(const Holders& partners);
  // That helper has turned out to have none.
  void forget_copy(const HeldRef& held, Incarnation helper);
  void look_now() const { look_.ring(); }

 private:
  using ByStep = std::map<StepName, std::vector<HeldRef>>;

  void start();
  Task<> run();
  void look_for_strays();
  void look_for_lost_partners();
  void look_for_thin_cover();
  void survey();
  Task<> check_packer(Incarnation packer, ByStep backups);

  Node& node_;
  const Holdings& holdings_;
  WriteBack& write_back_;
  Watchlist& watchlist_;
  Presence& presence_;
  bool running_ = false;
  bool has_thin_cover_ = false;  // Some record has been given such partners since the last look at all.
  int64_t view_looked_at_ = 0;
  Instant next_look_at_all_;
  std::deque<HeldRef> arrivals_;  // Oldest first.
  std::set<Incarnation> partners_;
  std::set<Incarnation> being_asked_;
  Bell look_{node_.loop};
  Scope scope_;
};

}  // namespace tp
