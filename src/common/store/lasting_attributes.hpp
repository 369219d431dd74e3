// An attribute that comes with a whole step holds until a later step gives another value or withdraws it. So
// it is kept outside the steps' own folders (common/store/attribute_layers.hpp). Every call blocks.
#pragma once

#include "common/store/attribute_layers.hpp"
#include "common/store/deletions.hpp"

namespace tp {

// Stores those that differ from what holds so far. The step before must be published, and this one not yet.
// If they `are_all` that their owners have, the owners' others are withdrawn.
Result<> note_attributes(Store& store, const RunId& run, StepIndex step, const StepAttributes& given,
                         bool are_all = false);

// Removes the layers and values that only deleted steps need, of those that have just been marked as such and
// their neighbours. What holds in the newest step always stays. Gives the bytes that this frees.
Result<uint64_t> prune_attributes(Store& store, const RunId& run, std::span<const StepRange> just_deleted);

// Thread-safe. It remembers the files that it read last, since the next step mostly needs the same.
class AttributeHistory {
 public:
  // at() fails if the layers and values would take more than `most_bytes` of memory.
  AttributeHistory(Store& store, RunId run, uint64_t most_bytes = UINT64_MAX)
      : store_(store), run_(std::move(run)), most_bytes_(most_bytes) {}

  using Layer = std::shared_ptr<const AttributeLayer>;
  using Layers = std::map<StepIndex, Layer>;
  using Damage = std::optional<std::pair<StepIndex, Error>>;  // A layer that cannot be read.
  using Filter = std::function<bool(const AttributeName& name)>;
  // Gives `take` a published step's layers one at a time, newest first, until it returns false.
  Result<Damage> walk(StepIndex step, const std::function<bool(StepIndex, const Layer&)>& take);
  // Those that are wanted, as far as damage has spared them.
  Result<StepAttributes> intact_at(StepIndex step, const Filter& is_wanted);
  // With its withdrawals, which bear on declared attributes too. It reads no value that has been replaced.
  Result<StepAttributes> at(StepIndex step);

 private:
  using Values = std::map<ValueFile, std::shared_ptr<const Attribute>>;

  Result<std::optional<StepIndex>> last_change(StepIndex step, Layers& read);
  Result<> load(StepIndex step, Layers& layers);
  Result<Attribute> value_of(const AttributeName& name, const AttributeEntry& entry, Values& read);

  Store& store_;
  RunId run_;
  uint64_t most_bytes_;
  // Guarded by fork_lock().
  Layers recent_;
  Values recent_values_;
  std::vector<StepIndex> changes_;  // All of the steps before `listed_`.
  StepIndex listed_ = 0;
};

}  // namespace tp
