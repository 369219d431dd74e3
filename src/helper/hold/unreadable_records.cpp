#include "helper/hold/unreadable_records.hpp"

#include "common/async/side_by_side.hpp"
#include "helper/hold/step_files.hpp"

namespace tp {
namespace {

constexpr Duration kLeastRest = 1s;
constexpr size_t kStepsAtOnce = 2;

}  // namespace

UnreadableRecords::UnreadableRecords(Node& node, Holdings& holdings, const DiskWatch& disk,
                                     WriteBack& write_back)
    : node_(node), holdings_(holdings), disk_(disk), write_back_(write_back) {
  scope_.spawn(run());
}

// It rests for as long as it has worked, since the store has the other helpers' repairs to take.
Task<> UnreadableRecords::run() {
  for (Duration rest = kLeastRest;;) {
    co_await sleep(node_.loop, rest);
    const Instant began = node_.loop.now();
    const std::set<StepName> failed = holdings_.take_steps_with_failed_reads();
    const std::vector<StepName> steps =
        disk_.fails() ? holdings_.steps() : std::vector(failed.begin(), failed.end());
    const auto look = [&](size_t index) { return look_for(steps[index]); };
    if (!steps.empty()) co_await side_by_side(node_.loop, steps.size(), kStepsAtOnce, look);
    rest = std::max(kLeastRest, node_.loop.now() - began);
  }
}

Task<> UnreadableRecords::look_for(StepName step) {
  std::vector<HeldRef> records = holdings_.of(step);
  // A read that hangs never gets to fail.
  std::erase_if(records,
                [&](const HeldRef& held) { return !held->entry || !(held->is_unreadable || disk_.fails()); });
  std::set<RecordVersion> wanted;
  for (const HeldRef& held : records) wanted.insert(held->version);
  if (wanted.empty()) co_return;
  const std::string any_writer;
  const Result<std::set<RecordVersion>> safe =
      co_await node_.in_store(Lane::kBulk, find_safe, step, wanted, any_writer);
  if (!safe) co_return;
  std::erase_if(records,
                [&](const HeldRef& held) { return is_gone(held) || !safe->contains(held->version); });
  node_.count("unreadable_record_found_stored", records.size());
  write_back_.release(step, records);
}

}  // namespace tp
