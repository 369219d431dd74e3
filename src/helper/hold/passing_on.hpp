// A scheduler gives a drainer seconds, in which the store may take nothing. So from the start, while its
// packs are being written, a drainer finds keepers for what it holds (helper/hold/keepers.hpp).
//
// Its link must carry no more than it holds. So it sends each record once, to replace its own copy, and asks
// the keepers to make any copies that are still missing: those for its parity, and for a dead partner.
#pragma once

#include "helper/hold/holdings.hpp"
#include "helper/hold/keepers.hpp"
#include "helper/hold/presence.hpp"

namespace tp {

class PassingOn {
 public:
  PassingOn(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence)
      : node_(node), holdings_(holdings), stripes_(stripes), presence_(presence) {}

  // Call it once the node is draining.
  void start();

  struct Order {
    Holders partners;  // That stay. The copy must be apart from them.
    bool is_again = false;
  };
  // The copy of the record that this helper is to send now, if any.
  [[nodiscard]] std::optional<Order> order_for(const Held& held);
  // Keep what it gives while records are read for that.
  [[nodiscard]] std::shared_ptr<void> note_reading();
  void note_sent(std::span<const HeldRef> records, const Holders& holders);

  std::function<void()> on_order;  // order_for() may have a new one.

 private:
  // What this helper knows of the other copies of one of its records, or of a record of one of its stripes.
  struct Search {
    std::vector<KnownCopy> keepers;
    Holders leads;  // That others have named.
    Holders without;
    std::optional<Instant> sent;
    bool keeper_fails = false;  // To make the copies that it was asked for.
    uint64_t look = 0;          // The last that has needed it.
  };
  struct Asked {
    Instant when = Instant::min();
    bool is_awaited = false;
    bool drains = false;
  };
  using Questions = std::map<Incarnation, std::vector<DoYouHave::Item>>;
  using Found = std::map<Holders, std::vector<RecordVersion>>;  // By their keepers.

  Task<> run();
  size_t look();
  void look_at(const HeldRef& held, Found& found, Questions& questions);
  void look_at(const StepName& step, const HeldStripe::Member& member, Found& found, Questions& questions);
  void pursue(DoYouHave::Item item, Search& search, Holders candidates, Questions& questions);
  Task<> ask(DoYouHave question);
  void release(const StepName& step, const Found& found);

  [[nodiscard]] std::optional<Holders> enough_of(const std::vector<KnownCopy>& copies,
                                                 const RecordVersion& record, bool has_tried);
  // Its keepers, and those that are likely to say so.
  [[nodiscard]] std::vector<KnownCopy> expected_copies(const Held& held, const Search& search);
  [[nodiscard]] bool stays(Incarnation helper);
  [[nodiscard]] bool is_late(Incarnation helper);
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] bool disk_is_late() const;

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  Presence& presence_;
  std::map<StepName, std::map<RecordVersion, Search>> searches_;
  std::map<Incarnation, Asked> asked_;
  uint64_t looks_ = 0;
  Instant moved_;                    // When a record last got a further keeper.
  Instant last_unsent_;              // The last look at which it had a record still to send.
  std::multiset<Instant> readings_;  // When each began.
  Bell news_{node_.loop};
  Scope scope_;
};

}  // namespace tp
