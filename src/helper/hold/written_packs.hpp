// A pack that can be seen in the store need not be durable or whole: its writer's sync or check may have
// failed. So a pack counts only on its writer's word, which the answer to a flush gives. Without that, an
// assembler has to find the pack, and ask the store to confirm it.
#pragma once

#include "common/format/pack.hpp"
#include "helper/hold/holdings.hpp"
#include "helper/hold/messages.hpp"

namespace tp {

// `pack` is what encode_pack() gave.
PackWord word_for(std::string name, const Buffers& pack);
// For a pack without parts.
PackWord word_for_blocks(std::string name, const PackContents& pack);

// What this helper has to tell of steps that are not published yet.
class WrittenPacks {
 public:
  WrittenPacks(Loop& loop, std::function<bool(const StepName&)> has_copies)
      : loop_(loop), has_copies_(std::move(has_copies)) {}

  void note(const StepName& step, PackWord pack);
  // It takes back its word for the request's unfit packs.
  Flush::Reply answer(const Flush& request);
  void forget(const StepName& step);

 private:
  struct Written {
    std::vector<PackWord> packs;
    Instant last;
  };

  void forget_old_steps();

  Loop& loop_;
  std::function<bool(const StepName&)> has_copies_;
  std::map<StepName, Written> steps_;
  uint64_t index_bytes_ = 0;
  Instant next_sweep_;
};

}  // namespace tp
