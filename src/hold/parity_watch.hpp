// Asks the holders of a stripe's records whether they still have them, and marks those that this helper must
// see to. A false alarm costs only a second copy in the store.
#pragma once

#include "hold/holdings.hpp"

namespace tp {

class ParityWatch {
 public:
  ParityWatch(Node& node, const Holdings& holdings, Stripes& stripes)
      : node_(node), holdings_(holdings), stripes_(stripes) {}

  // Call it when the stripes have changed.
  void start();
  // True if a stripe had two records missing at the last look.
  [[nodiscard]] bool any_lacks_two() const { return any_lacks_two_; }

 private:
  struct Holder {
    std::optional<LinkId> link;
    Instant asked;
    bool is_asked = false;
  };
  struct Watched {
    StripeRef stripe;
    HeldStripe::Member* member = nullptr;
  };

  Task<> run();
  void look();
  [[nodiscard]] bool is_time_to_ask(const Holder& holder) const;
  Task<> ask(uint64_t disk, Identity helper, std::vector<Watched> records);

  Node& node_;
  const Holdings& holdings_;
  Stripes& stripes_;
  bool running_ = false;
  bool any_lacks_two_ = false;
  std::optional<Instant> drain_began_;
  std::map<uint64_t, Holder> holders_;  // By disk.
  Scope scope_;
};

}  // namespace tp
