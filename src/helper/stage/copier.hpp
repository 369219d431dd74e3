// Copies a helper's own records to other helpers, as an uplink would.
#pragma once

#include "common/place/placer.hpp"
#include "helper/hold/hooks.hpp"
#include "helper/node/node.hpp"

namespace tp {

class Copier {
 public:
  explicit Copier(Node& node);

  // The other copies of records of one step, which this helper packs. As Placer::place().
  Placer::Ticket copy(const std::vector<Record>& records, Instant since,
                      std::function<void(PieceReceipts)> done, std::function<void()> on_headway);
  // As CopyElsewhere.
  Task<std::vector<Holders>> copy_elsewhere(std::vector<Record> records, Errand errand, Holders partners);

  [[nodiscard]] bool is_behind() { return placer_.waiting_bytes() > placer_.window() + kPieceBytes; }

  std::function<void()> on_room;  // Hears that is_behind() may have changed.

 private:
  Piece piece_of(std::span<const Record> records);
  Piece piece_for(Errand errand, const Holders& partners, std::span<const Record> records);
  void refresh_view();

  Node& node_;
  Routes routes_;
  Placer placer_;
};

}  // namespace tp
