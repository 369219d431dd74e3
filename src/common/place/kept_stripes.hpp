// Helpers need a stripe's worth of transfers to replace one of its records or parities, on the links that a
// burst fills. Its sender needs one. So an uplink keeps its latest stripes, and places a part again when a
// helper asks. It is only a cache: helpers repair whatever it does not. See
// journal/repair-from-the-sender.md.
#pragma once

#include "common/place/stripe.hpp"
#include "common/protocol/resend.hpp"

namespace tp {

// It must be destroyed before the Placer.
class KeptStripes {
 public:
  KeptStripes(Loop& loop, Rpc& rpc, Placer& placer);

  void keep(PlacedStripe stripe);
  // Forgets the oldest, until the rest have at most so many bytes.
  void trim_to(uint64_t bytes);
  void note_published(const RunId& run, StepIndex steps);
  // Call it when the Placer may have room, before that goes to new blocks.
  void pump();

 private:
  struct Kept {
    PlacedStripe stripe;
    uint64_t bytes = 0;
    Instant since;
    // Of each helper that has or had a part. The records come first, and then the parities.
    std::map<Incarnation, size_t> positions;
  };
  using Stripes = std::map<uint64_t, Kept>;  // By a serial number, so oldest first.
  using Part = std::pair<uint64_t, size_t>;  // That number, and a position.
  struct Order {
    StepName step;
    Instant deadline;
    std::vector<std::pair<LinkId, Loss>> askers;
    Placer::Ticket ticket;  // Once it has begun.
  };

  void on_resend(const Resend& request, const Caller& caller);
  [[nodiscard]] std::optional<Part> find(const StepName& step, const Loss& loss) const;
  void begin(const Part& part, Order& order);
  void on_placed(const Part& part, const PieceReceipts& receipts);
  void end(const Part& part, Incarnation successor);
  void forget(Stripes::iterator kept);
  Task<> expire();

  Loop& loop_;
  Rpc& rpc_;
  Placer& placer_;
  Stripes stripes_;
  std::map<StepName, std::map<RecordKey, uint64_t>> serials_;  // Of each record's latest stripe.
  uint64_t last_serial_ = 0;
  uint64_t bytes_ = 0;
  std::map<Part, Order> orders_;
  Bell changed_{loop_};
  Scope scope_;
};

}  // namespace tp
