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
  Sources(Node& node, Holdings& holdings, Stripes& stripes, PackedBodies packed)
      : node_(node), holdings_(holdings), stripes_(stripes), packed_(std::move(packed)) {}

  // Those of the members at these positions that can be had.
  Task<std::vector<Obtained>> obtain(StripeRef stripe, std::vector<size_t> wanted);

 private:
  Task<Result<Obtained>> fetch(StepName step, HeldStripe::Member member);
  Task<Result<Buffers>> body_of(StepName step, HeldStripe::Member member);
  Task<Result<Record>> rebuild(StripeRef held, size_t lost);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  PackedBodies packed_;
  std::set<uint64_t> silent_;  // Disks.
};

}  // namespace tp
