// An attribute that comes with a whole step holds until a later step gives another value or withdraws it. A
// step that changes any leaves a file of its changes outside its own folder, where deleting steps does not
// reach. Every call blocks.
#pragma once

#include "common/format/part.hpp"
#include "common/store/store.hpp"

namespace tp {

struct AttributeChanges {
  // The steps whose changes lie under these, ascending. There are few. The first may name further ones.
  std::vector<StepIndex> earlier;
  StepAttributes attributes;
  MSGPACK_DEFINE(earlier, attributes)
  uint64_t memory = 0;  // Set if they were read from a file, which may be far smaller.

  [[nodiscard]] uint16_t format_version() const;
};

// kCorrupt unless they can be those of this step.
Result<AttributeChanges> decode_attribute_changes(StepIndex step, ByteSpan bytes);

// Stores those that differ from what holds so far. The step before must be published, and this one not yet.
// If they `are_all` that their owners have, the owners' others are withdrawn.
Result<> note_attributes(Store& store, const RunId& run, StepIndex step, const StepAttributes& given,
                         bool are_all = false);

// The values that these stand for, as far as the first `published` steps have them.
Result<StepAttributes> recall_attributes(Store& store, const RunId& run, StepIndex published,
                                         const RepeatedAttributes& repeated);

// Thread-safe. It remembers the files that it read last, since the next step mostly needs the same.
class AttributeHistory {
 public:
  // stack_at() and at() fail if the layers would take more than `most_bytes` of memory.
  AttributeHistory(Store& store, RunId run, uint64_t most_bytes = UINT64_MAX)
      : store_(store), run_(std::move(run)), most_bytes_(most_bytes) {}

  using Layer = std::shared_ptr<const AttributeChanges>;
  using Layers = std::map<StepIndex, Layer>;
  using Damage = std::optional<std::pair<StepIndex, Error>>;  // A layer that cannot be read.
  using Filter = std::function<bool(const std::string& owner, const std::string& name)>;
  struct Stack {
    Layers layers;
    Damage damage;  // Under those.
  };
  // Gives `take` a published step's layers one at a time, newest first, until it returns false.
  Result<Damage> walk(StepIndex step, const std::function<bool(StepIndex, const Layer&)>& take);
  // Those that are wanted, as far as they lie above any damage.
  Result<StepAttributes> intact_at(StepIndex step, const Filter& is_wanted);
  // The changes that make up the attributes of a published step.
  Result<Stack> stack_at(StepIndex step);
  // With its withdrawals, which bear on declared attributes too.
  Result<StepAttributes> at(StepIndex step);

 private:
  Result<std::optional<StepIndex>> last_change(StepIndex step, Layers& read);
  Result<> load(StepIndex step, Layers& layers);

  Store& store_;
  RunId run_;
  uint64_t most_bytes_;
  // Guarded by fork_lock().
  Layers recent_;
  std::vector<StepIndex> changes_;  // All of the steps before `listed_`.
  StepIndex listed_ = 0;
};

}  // namespace tp
