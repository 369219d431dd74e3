// Takes over a stripe's records where a second holder would write its copy. Once they are among this helper's
// holdings they are written, mirrored and passed on like any others.
//
// One task works with the store, however slow that is. While it fails or keeps that task waiting, a second
// takes over the records that have no protection, from what other helpers have.
#pragma once

#include "hold/partner_watch.hpp"
#include "hold/sources.hpp"

namespace tp {

class Rebuilder {
 public:
  Rebuilder(Node& node, Holdings& holdings, Stripes& stripes, StandIn& stand_in, PartnerWatch& partners);

  // Call it when the stripes have changed.
  void wake();
  // Starts on the request's slots. False if no stripe is needed for any of them.
  bool want(const Flush& request);
  // Ends once that is so, or with the reason why not.
  Task<Result<>> await(Flush request);
  // True while a stripe is on its way to the store, whose writer may have to remove it again, unless it
  // hangs.
  [[nodiscard]] bool writing() const { return puts_ > 0 && node_.loop.now() <= last_put_ + kHungWrite; }

 private:
  struct Round {
    StepName step;
    bool with_store = false;
    bool awaited = false;
    bool in_margin = false;  // Of the staging space.
    std::vector<StripeRef> stripes;
  };

  Task<> run(bool with_store);
  [[nodiscard]] bool has_work(const HeldStripe& stripe, bool with_store) const;
  [[nodiscard]] std::vector<StripeRef> due_stripes(bool with_store) const;
  [[nodiscard]] std::vector<Round> next_rounds(bool with_store) const;
  void note_outcome(const Round& round, const Result<>& outcome);
  Task<Result<>> work(Round round);
  Task<Result<PackedBodies>> look_in_store(const Round& round);
  [[nodiscard]] std::vector<size_t> to_take(const HeldStripe& stripe, bool with_store) const;
  Task<Result<>> keep(const Round& round, std::vector<Obtained> obtained);
  void take_over(const StepName& step, const std::vector<RecordVersion>& versions);
  Task<Result<>> leave_in_store(StripeRef held);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  StandIn& stand_in_;
  PartnerWatch& partners_;
  // What it last took beyond the limit for intake: for any step, and for an awaited one.
  std::array<std::vector<HeldRef>, 2> in_margin_;
  std::optional<Error> failure_;        // Of the last round with the store.
  Instant store_due_ = Instant::max();  // From then on, the rounds in progress have waited too long.
  uint64_t good_rounds_ = 0;
  int puts_ = 0;      // In progress.
  Instant last_put_;  // When one last began.
  uint64_t last_name_ = 0;
  std::array<Bell, 2> work_;  // For the task without the store, and the one with it.
  Signal changed_;
  Scope scope_;
};

}  // namespace tp
