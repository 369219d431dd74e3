// Sees a stripe's records into the store, where a second holder would write its copy. It looks there first
// and reads from there, so it goes at the store's pace. Protecting the records meanwhile is repair's job.
#pragma once

#include "helper/hold/resends.hpp"
#include "helper/hold/take_over.hpp"

namespace tp {

class Rebuilder {
 public:
  Rebuilder(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence, TakeOver& take_over,
            StoreRoom& room, ShardWatch& shards, LateFiles& late_files, Resends& resends);

  // Call it when the stripes have changed.
  void wake();
  // False if no stripe is needed for any of the request's slots.
  [[nodiscard]] bool is_needed_for(const Flush& request) const { return !members_for(request).empty(); }
  // Sees to them, and ends once that is so, or with the reason why not.
  Task<Result<>> await(Flush request);

 private:
  struct Round {
    StepName step;
    bool awaited = false;
    bool in_margin = false;  // Of the staging space.
    std::vector<StripeRef> stripes;
  };

  [[nodiscard]] std::vector<HeldStripe::Member*> members_for(const Flush& request) const;
  bool want(const Flush& request);
  Task<> run();
  [[nodiscard]] std::vector<StripeRef> due_stripes() const;
  [[nodiscard]] std::vector<Round> next_rounds() const;
  void note_outcome(const Round& round, const Result<>& outcome);
  Task<Result<>> work(Round round);
  Task<Result<PackedBodies>> look_in_store(const Round& round);
  [[nodiscard]] std::vector<size_t> to_take(const HeldStripe& stripe) const;
  Task<Result<>> leave_in_store(StripeRef held);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  Presence& presence_;
  TakeOver& take_over_;
  StoreRoom& room_;
  ShardWatch& shards_;
  LateFiles& late_files_;
  Resends& resends_;
  // What it last took beyond the limit for intake: for any step, and for an awaited one.
  std::array<std::vector<HeldRef>, 2> in_margin_;
  std::optional<Error> failure_;  // Of the last round.
  uint64_t good_rounds_ = 0;
  uint64_t last_name_ = 0;
  Bell work_;
  Signal changed_;
  Scope scope_;
};

}  // namespace tp
