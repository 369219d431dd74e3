// The prepare rounds of the blocks that a helper stages. Their times pace its admission.
#pragma once

#include "ledger/proposer.hpp"
#include "protocol/send.hpp"
#include "stage/block_limit.hpp"
#include "stage/gate.hpp"
#include "stage/jam_watch.hpp"

namespace tp {

class PrepareRounds {
 public:
  PrepareRounds(Node& node, Proposer& proposer, Gate& gate, BlockLimit& limit, JamWatch& jam)
      : node_(node), proposer_(proposer), gate_(gate), limit_(limit), jam_(jam) {}

  // A round that fails in a jam is tried again after it, while it `is_wanted`. `offer` must outlive the task.
  Task<Result<Decision>> prepare(const Offer& offer, std::function<bool()> is_wanted);
  [[nodiscard]] size_t in_progress() const { return static_cast<size_t>(rounds_.use_count() - 1); }

 private:
  Task<Result<Decision>> run_round(const Offer& offer);

  Node& node_;
  Proposer& proposer_;
  Gate& gate_;
  BlockLimit& limit_;
  JamWatch& jam_;
  std::shared_ptr<void> rounds_ = std::make_shared<bool>();  // Each round in progress holds a copy.
};

}  // namespace tp
