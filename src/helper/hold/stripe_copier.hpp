// While a missing record cannot be rebuilt, its stripe is all that there is of it. So the stripe gets a
// further holder for each failure, which may also reach a store that this helper cannot. A drainer passes it
// on to one more.
#pragma once

#include "helper/hold/cover.hpp"
#include "helper/hold/stripes.hpp"

namespace tp {

class StripeCopier {
 public:
  StripeCopier(Node& node, Stripes& stripes, Presence& presence)
      : node_(node), stripes_(stripes), presence_(presence) {}

  // True once one more has synced it, or for a drainer enough.
  Task<bool> copy(StripeRef held, Cover cover);
  Task<bool> copy_to(StripeRef held, Identity helper);
  // For its other parity: a helper that has no part of it, in a further domain if there is one.
  [[nodiscard]] std::optional<Identity> choose_fellow(const HeldStripe& held);
  Task<bool> give_to_fellow(Identity helper, const Stripe& other);

 private:
  [[nodiscard]] std::optional<Identity> choose(const std::vector<Identity>& holders, bool may_share_domain);
  Task<bool> give(Identity helper, Holders partners, Buffers bytes, Incarnation fellow = {});

  Node& node_;
  Stripes& stripes_;
  Presence& presence_;
  std::map<Incarnation, Instant> rests_until_;  // Helpers that have failed to take one.
};

}  // namespace tp
