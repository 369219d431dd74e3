// Gets a stripe's records from wherever they are: this helper, the store, their holders, or the parities and
// each other.
#pragma once

#include "helper/hold/holdings.hpp"
#include "helper/hold/presence.hpp"
#include "helper/hold/step_files.hpp"

namespace tp {

struct Obtained {
  Record record;
  std::optional<Incarnation> holder;  // That has just shown that it has it too.
};

// For one round of work on one step.
class Sources {
 public:
  // With no `packed` it serves repair: it uses neither the store nor a holder that is in doubt.
  Sources(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence,
          std::optional<PackedBodies> packed)
      : node_(node),
        holdings_(holdings),
        stripes_(stripes),
        presence_(presence),
        packed_(std::move(packed)) {}

  // Those of the members at these positions that can be had.
  Task<std::vector<Obtained>> obtain(StripeRef stripe, std::vector<size_t> wanted);
  // The row that this helper lacks. It needs every record.
  Task<Result<Stripe>> other_parity(StripeRef held);

 private:
  [[nodiscard]] std::vector<Identity> holders_of(const HeldStripe::Member& member);
  [[nodiscard]] std::vector<Identity> fellows_of(const HeldStripe& stripe);
  [[nodiscard]] bool is_out_of_reach(const StepName& step, const HeldStripe::Member& member);
  Task<Result<Obtained>> fetch(StepName step, HeldStripe::Member member);
  Task<Result<Obtained>> fetch_from(Identity holder, StepName step, HeldStripe::Member member);
  Task<Result<Buffer>> ask(Identity holder, FetchRecord request, uint64_t size);
  Task<Result<Buffers>> body_of(StepName step, HeldStripe::Member member);
  // The records at these positions: the first, and those of the others that the same reads give.
  Task<std::map<size_t, Record>> rebuild(StripeRef held, std::vector<size_t> lost);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  Presence& presence_;
  std::optional<PackedBodies> packed_;
  std::set<Incarnation> silent_;
};

}  // namespace tp
