// What one sender knows of the helpers: which to use next, and when one is late. No I/O.
#pragma once

#include <map>
#include <set>

#include "common/protocol/failures.hpp"
#include "common/protocol/send.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

// A run, as far as the choice of its helpers goes.
struct RunShape {
  RunId id;
  size_t blocks = 0;  // In a step.
};

// A run's set: the helpers that rank highest for it, spread over the failure domains. The rest follow it.
std::vector<uint32_t> rank_helpers(const View& view, const RunId& run);
size_t set_size(size_t blocks);
// When a helper is late, if sound ones take so long.
Duration late_in_an_overload(Duration usual);

class Routes {
 public:
  // Each kind is judged against its like.
  enum class Wait : uint8_t { kBytes, kVotes, kReceipt, kArrival, kLongReceipt };

  // The seed gives this sender its own order within each run's set.
  explicit Routes(uint64_t seed) : seed_(seed) {}

  // Gives the addresses at which a helper has restarted. They get a fresh start.
  std::vector<Address> adopt(View view);
  [[nodiscard]] const View& view() const { return view_; }

  // A helper whose view has this version keeps copies apart. That holds until this view has caught up.
  void note_apart(int64_t version) { apart_at_ = std::max(apart_at_, version); }
  [[nodiscard]] bool keeps_apart() const { return view_.keeps_apart || view_.version < apart_at_; }
  // A helper knows the pool to bear so many. That holds until the next view.
  void note_failures(size_t failures) {
    least_failures_ = std::clamp<size_t>(failures, least_failures_, kMostFailures);
  }
  [[nodiscard]] size_t failures() const { return std::max<size_t>(view_.failures, least_failures_); }

  // The least loaded of the first `width` that are free, in a domain that `taken` lacks. Unless they must be
  // `apart`, it turns to their domains when no other will serve.
  // Each gets an equal share of this sender's time, so one that takes twice as long gets half the copies.
  // A dead one takes no time at all, so among those that rest, the `tried` ones come last.
  // Those that will be free within `bearable_wait` are compared by their load alone.
  [[nodiscard]] std::optional<ViewEntry> for_copy(const RunShape& run, size_t width,
                                                  const std::vector<ViewEntry>& taken, Instant now,
                                                  bool apart = false, const std::set<Address>& tried = {},
                                                  Duration bearable_wait = 0s);
  // Passes over `skip` of those that are well and not among `asked`, in another domain than theirs if it can.
  // Empty if all are among them.
  [[nodiscard]] Address for_call(const RunShape& run, size_t skip, const std::vector<Address>& asked,
                                 Instant now);
  [[nodiscard]] bool is_resting(const Address& helper, Instant now) const;
  [[nodiscard]] bool is_in_view(const Address& helper) const {
    return std::ranges::count(view_.helpers, helper, &ViewEntry::address) > 0;
  }
  [[nodiscard]] std::vector<ViewEntry> entries_of(const Holders& holders) const;  // Those that are in view.
  // True if these helpers of the view cannot all be faulty. A domain counts as one where the pool bears its
  // loss.
  [[nodiscard]] bool has_a_sound_one(const std::vector<Address>& helpers) const;
  [[nodiscard]] bool has_too_few_well(Instant now) const;  // For a block's copies.
  // How many records a stripe should have: it leaves a domain that is well for each parity, and one to hedge
  // to. Within limits it also leaves out slow domains, which would set the pace of every stripe.
  [[nodiscard]] size_t stripe_width(Instant now) const;

  void note_begun(const Address& helper, uint64_t bytes);
  void note_ended(const Address& helper, uint64_t bytes, Duration took);
  void note_busy(const Address& helper, Instant until) { known_[helper].busy_until = until; }
  // It is used only for want of others, for twice as long after each failure in a row.
  void note_failed(const Address& helper, Instant now);
  void note_well(const Address& helper);

  void note_wait(Wait kind, const Address& helper, Duration took, Instant now);
  void note_pace(const Address& helper, double seconds_per_byte, Instant now);
  void note_answer(const Address& helper, Duration took, Instant now);  // Of any kind, even "not now".
  // True if some helper has lately answered at once, so that this sender's own link is not slow.
  [[nodiscard]] bool has_quick_link(Instant now) const { return now < quick_until_; }
  // These three go by other helpers, so that a slow one never sets its own standard.
  [[nodiscard]] Duration late_after(Wait kind, const Address& helper, Instant now) const;
  [[nodiscard]] Duration usual_wait(Wait kind, const Address& helper, Instant now) const;
  [[nodiscard]] Duration usual_time(uint64_t bytes, const Address& helper, Instant now) const;
  // How long a vote may take through any helper, so that asking another sooner would only add to the load.
  [[nodiscard]] Duration time_for_a_vote(Instant now) const;

 private:
  static constexpr size_t kPace = static_cast<size_t>(Wait::kLongReceipt) + 1;
  struct Sample {
    double seconds = 0;
    std::optional<Instant> taken;

    [[nodiscard]] bool is_fresh(Instant now) const { return taken && now - *taken < kMemory; }
  };
  struct Known {
    uint64_t bytes = 0;      // Of this sender's, that it has not answered for.
    Duration time_given{0};  // Its copies have taken so long in all, counted from where the others stood.
    Instant busy_until;
    Instant rests_until;
    Duration rest{0};
    Instant failure_counts_until;           // Against its domain, however well it does meanwhile.
    std::array<Sample, kPace + 1> samples;  // The newest of each Wait, and then of its pace.
    Sample quickest;                        // Of its recent answers.
  };
  struct Usual {
    double seconds = 0;
    size_t fresh = 0;  // How many recent samples it comes from. With none, it comes from old ones.
  };

  const std::vector<uint32_t>& order(const RunShape& run);
  // Helpers that share a slow or silent machine would else each have to be found late, again and again.
  void judge_domain_of(const Address& helper, Instant now);
  [[nodiscard]] bool is_slow(uint32_t domain, Instant now) const;
  [[nodiscard]] const Known& known(const Address& helper) const;
  [[nodiscard]] std::optional<Usual> usual(size_t sample, const Address& besides, Instant now) const;

  uint64_t seed_;
  Duration time_given_{0};  // Of the last one chosen.
  View view_;
  std::map<uint32_t, Instant> slow_until_;  // By domain.
  int64_t apart_at_ = 0;
  size_t least_failures_ = 1;
  Instant quick_until_ = Instant::min();
  std::map<RunId, std::vector<uint32_t>> orders_;  // Positions in the view.
  std::map<Address, Known> known_;
};

}  // namespace tp
