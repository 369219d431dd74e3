#include "helper/hold/kept_copies.hpp"

#include "common/format/layout.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/results.hpp"
#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

// A manifest gets its mark only once it is durable.
Result<bool> is_marked(Store& store, const StepName& step) {
  return has_file(store, manifest_mark(step.run, step.step));
}

}  // namespace

void KeptCopies::keep(const StepName& step, const std::string& pack, std::span<const HeldRef> records) {
  if (node_.draining() || holdings_.crowded() || count_ > kMostRecords / 4) return;
  for (const HeldRef& held : records) {
    if (!held->is_on_disk()) continue;
    steps_[step][pack].push_back(*std::exchange(held->entry, std::nullopt));
    ++count_;
  }
  if (!steps_.empty() && !std::exchange(is_watching_, true)) scope_.spawn(watch());
}

void KeptCopies::release(const StepName& step) {
  const auto kept = steps_.extract(step);
  if (!kept) return;
  for (const auto& [pack, entries] : kept.mapped()) {
    for (const Journal::EntryId entry : entries) journal_.release(entry);
    count_ -= entries.size();
  }
}

void KeptCopies::release_all() {
  if (!steps_.empty()) node_.count("kept_copies_given_up");
  while (!steps_.empty()) release(steps_.begin()->first);
}

void KeptCopies::bring_back(const StepName& step, const std::vector<std::string>& packs) {
  for (const std::string& name : packs) {
    const auto kept = steps_.find(step);
    if (kept == steps_.end()) return;
    auto pack = kept->second.extract(name);
    if (kept->second.empty()) steps_.erase(kept);
    if (!pack) continue;
    count_ -= pack.mapped().size();
    scope_.spawn(hold_again(step, std::move(pack.mapped())));
  }
}

Task<> KeptCopies::until_back(StepName step) {
  while (is_bringing_back(step)) co_await returned_.until(Instant::max());
}

// A few at a time, for the memory's sake. One that fails here is no worse off than if it had not been kept.
Task<> KeptCopies::hold_again(StepName step, Entries entries) {
  constexpr size_t kEntriesAtOnce = 64;
  const auto returning = returning_.insert(step);
  node_.count("pack_brought_back");
  for (size_t first = 0; first < entries.size(); first += kEntriesAtOnce) {
    const auto some = std::span(entries).subspan(first, std::min(kEntriesAtOnce, entries.size() - first));
    const Inbox<Result<Buffer>> reads(node_.loop);
    for (const Journal::EntryId entry : some) journal_.read(entry, reads.sink());
    std::vector<Record> records;
    std::vector<RecordVersion> versions;
    for (size_t awaited = some.size(); awaited > 0; --awaited) {
      const Result<Buffer> bytes = co_await reads;
      Result<Record> record = bytes.and_then(decode_record);
      if (!record) continue;
      versions.push_back(version_of(record->header));
      records.push_back(std::move(*record));
    }
    const Inbox<Result<>> synced(node_.loop);
    holdings_.add(std::move(records), synced.sink());
    co_await synced;
    for (const Journal::EntryId entry : some) journal_.release(entry);
    std::vector<HeldRef> back;
    for (const RecordVersion& version : versions) {
      if (HeldRef held = holdings_.find(step, version)) back.push_back(std::move(held));
    }
    // So that no notice makes them go: a partner's pack may be on the same shard.
    for (const HeldRef& held : back) held->owes_tidying = true;
    repack_(step, back);
  }
  returning_.erase(returning);
  returned_.notify();
}

// An assembler's notice can be lost.
Task<> KeptCopies::watch() {
  while (!steps_.empty()) {
    const std::set<StepName> earlier = [this] {
      std::set<StepName> oldest;
      for (const auto& [step, packs] : steps_) {
        if (oldest.empty() || oldest.rbegin()->run != step.run) oldest.insert(step);
      }
      return oldest;
    }();
    co_await sleep(node_.loop, kSurveyInterval);
    if (holdings_.crowded()) release_all();
    for (const StepName& step : earlier) {
      if (has(step)) co_await release_published(step.run);
    }
  }
  is_watching_ = false;
}

Task<> KeptCopies::release_published(RunId run) {
  for (;;) {
    const auto oldest = steps_.lower_bound({run, 0});
    if (oldest == steps_.end() || oldest->first.run != run) co_return;
    const StepName step = oldest->first;
    // Nobody will publish its steps soon, and a disk is no place for them to wait.
    const RunRef entry = node_.directory.run(run);
    if (entry && !entry->closed() && !entry->ledger.parked()) {
      const std::optional<Result<bool>> is_published =
          co_await shards_.unless_ill(ShardWatch::Needs::kCatalog, Lane::kControl, is_marked, step);
      if (!is_published || *is_published != true) co_return;
    }
    release(step);
  }
}

}  // namespace tp
