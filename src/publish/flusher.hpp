// Asks holders to write their records of a step, in teams where they have few.
#pragma once

#include "ledger/messages.hpp"
#include "node/node.hpp"
#include "stage/messages.hpp"
#include "stage/writing_patience.hpp"

namespace tp {

struct FlushOrder {
  Address address;
  Flush request;
};

class Flusher {
 public:
  // `free_packs` is that of StepShape.
  Flusher(Node& node, size_t free_packs)
      : node_(node), free_packs_(free_packs), patience_(node.loop, node.rpc) {}

  // True if so many helpers hold these blocks that they might form teams.
  [[nodiscard]] bool scattered(std::span<const Vote* const> votes) const;
  // Fewer records than this might make too many files, if they were written apart from the rest of a step.
  [[nodiscard]] size_t least_for_a_round() const;
  // Asks for each block from the first of its holders that is neither known to be away nor in `failed`.
  // `votes` are in slot order, and `packs` counts the step's packs in the store.
  [[nodiscard]] std::vector<FlushOrder> plan(const Declaration& declaration, StepIndex step,
                                             std::span<const Vote* const> votes, size_t packs,
                                             const std::set<HelperId>& failed) const;
  // Gives the helpers that refused or were silent.
  Task<std::vector<HelperId>> flush(std::vector<FlushOrder> orders);
  // Null if it has left, restarted or lost its lease.
  [[nodiscard]] const HelperEntry* holder(Incarnation incarnation) const;

 private:
  Task<> ask(FlushOrder order, Inbox<std::optional<HelperId>> failures);

  Node& node_;
  size_t free_packs_;
  WritingPatience patience_;
};

}  // namespace tp
