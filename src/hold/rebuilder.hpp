// Takes over a stripe's records where a second holder would write its copy. Once they are among this helper's
// holdings they are written, mirrored and passed on like any others.
#pragma once

#include "hold/partner_watch.hpp"
#include "hold/sources.hpp"

namespace tp {

class Rebuilder {
 public:
  Rebuilder(Node& node, Holdings& holdings, Stripes& stripes, WriteBack& write_back, PartnerWatch& partners);

  // Call it when the stripes have changed.
  void wake();
  // Starts on the request's slots. False if no stripe is needed for any of them.
  bool want(const Flush& request);
  // Ends once that is so, or with the reason why not.
  Task<Result<>> await(Flush request);
  // True while a stripe is on its way to the store, whose writer may have to remove it again.
  [[nodiscard]] bool writing() const { return writing_; }

 private:
  struct Round {
    StepName step;
    bool awaited = false;
    bool in_margin = false;  // Of the staging space.
    std::vector<StripeRef> stripes;
  };

  Task<> run();
  [[nodiscard]] std::optional<Round> next_round();
  Task<Result<>> work(Round round);
  Task<Result<bool>> is_published(StepName step);
  Task<Result<PackedBodies>> look_in_store(const Round& round);
  [[nodiscard]] std::vector<size_t> to_take(const HeldStripe& stripe, bool store_works) const;
  Task<Result<>> keep(const Round& round, std::vector<Obtained> obtained);
  void take_over(const StepName& step, const std::vector<RecordVersion>& versions);
  Task<Result<>> leave_in_store(StripeRef held);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  WriteBack& write_back_;
  PartnerWatch& partners_;
  // What it last took beyond the limit for intake: for any step, and for an awaited one.
  std::array<std::vector<HeldRef>, 2> in_margin_;
  std::optional<Error> failure_;  // Of the last round.
  Error store_error_;
  Instant store_rests_until_;
  uint64_t good_rounds_ = 0;
  bool is_waiting_ = false;  // A stripe is due, but rests or has no room.
  bool writing_ = false;
  uint64_t last_name_ = 0;
  Bell work_;
  Signal changed_;
  Scope scope_;
};

}  // namespace tp
