// Gets a stripe's records from wherever they are: this helper, the store, their holders, or the parity and
// each other.
#pragma once

#include "hold/holdings.hpp"
#include "hold/step_files.hpp"

namespace tp {

struct Obtained {
  Record record;
  std::optional<Incarnation> holder;  // That has just shown that it has it too.
};

// For one round of work on one step.
class Sources {
 public:
  // With no `packed` it is in a hurry: it waits neither for the store nor for a holder that is in doubt.
  Sources(Node& node, Holdings& holdings, Stripes& stripes, std::optional<PackedBodies> packed)
      : node_(node), holdings_(holdings), stripes_(stripes), packed_(std::move(packed)) {}

  // Those of the members at these positions that can be had.
  Task<std::vector<Obtained>> obtain(StripeRef stripe, std::vector<size_t> wanted);

 private:
  Task<Result<Obtained>> fetch(StepName step, HeldStripe::Member member);
  Task<Result<Obtained>> fetch_from(Identity holder, StepName step, HeldStripe::Member member);
  Task<Result<Buffers>> body_of(StepName step, HeldStripe::Member member);
  Task<Result<Record>> rebuild(StripeRef held, size_t lost);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  std::optional<PackedBodies> packed_;
  std::set<Incarnation> silent_;
};

}  // namespace tp
