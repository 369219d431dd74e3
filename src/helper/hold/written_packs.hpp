// A pack that can be seen in the store need not be durable or whole: its writer's sync or check may have
// failed. So a pack counts only on its writer's word. The writer gives that in the answer to a flush, and
// leaves it beside the pack, as a mark, if the records' copies go before the step is published.
#pragma once

#include "helper/hold/holdings.hpp"
#include "helper/hold/messages.hpp"

namespace tp {

// `pack` is what encode_pack() gave.
PackWord word_for(std::string name, const Buffers& pack);

// Of an empty file on the pack's shard.
std::string mark_name(std::string_view pack, uint64_t index_checksum);
constexpr std::string_view kMarkSuffix = ".ok";
// Blocks. Without the mark no data is lost, but an assembler must check the pack, and may need room for a
// copy.
Result<> mark_pack(Store& store, const StepName& step, const PackWord& pack);

// What this helper has to tell of steps that are not published yet.
class WrittenPacks {
 public:
  WrittenPacks(Loop& loop, const Holdings& holdings) : loop_(loop), holdings_(holdings) {}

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
  const Holdings& holdings_;
  std::map<StepName, Written> steps_;
  uint64_t index_bytes_ = 0;
  Instant next_sweep_;
};

}  // namespace tp
