#include "helper/node/tidy.hpp"

#include "common/format/layout.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "common/store/step_listing.hpp"

namespace tp {
namespace {

Result<> remove_each(Store& store, const StepName& step, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (Result<> removed = store.remove(layout::step_file(step.run, step.step, name)); !removed)
      return removed;
  }
  return {};
}

Result<> confirm_manifest(Store& store, const StepName& step) {
  const std::string key = layout::manifest(step.run, step.step);
  return store.confirm(key).and_then([&](bool is_confirmed) {
    return is_confirmed ? Result<>() : fail(Code::kUnavailable, "the store does not confirm {}", key);
  });
}

}  // namespace

Result<StepVerdict> judge_and_tidy(RunFolder& store, const StepName& step) {
  Result<StepVerdict> verdict = judge_step(store, step.step);
  if (!verdict || !verdict->lets_copies_go()) return verdict;
  const bool has_packs = verdict->kind == StepVerdict::Kind::kWhole;
  return store.sync(layout::manifest_folder(step.run))
      .and_then([&] { return has_packs ? confirm_manifest(store, step) : Result<>(); })
      .and_then([&] { return remove_each(store, step, verdict->garbage); })
      .and_then([&] {
        // Its assembler may have died first. A store with no room for the mark must not hold the step up.
        if (has_packs && has_file(store, manifest_mark(step.run, step.step)) == false)
          std::ignore = mark_manifest(store, step.run, step.step);
        return std::move(verdict);
      });
}

Result<bool> tidy_if_published(Store& store, const StepName& step) {
  RunFolder folder(store, step.run);
  const Result<bool> published = judge_and_tidy(folder, step).map(&StepVerdict::lets_copies_go);
  return !published && is_removal(published.error()) ? false : published;
}

Result<bool> clear_if_deleted(Store& store, const StepName& step) {
  RunFolder folder(store, step.run);
  const Result<bool> deleted = has_file(folder, layout::deleted(step.run)).and_then([&](bool is_marked) {
    return (is_marked ? remove_all_but(folder, step, {}) : Result<>()).map([&] { return is_marked; });
  });
  return !deleted && is_removal(deleted.error()) ? false : deleted;
}

Result<> remove_all_but(RunFolder& store, const StepName& step, const std::vector<std::string>& kept) {
  return list_answering(store, layout::step_folder(step.run, step.step))
      .and_then([&](const PartialListing& files) {
        return remove_each(store, step, names_other_than(files.entries, kept));
      });
}

Result<> tidy_shard(Store& store, ShardId shard, const StepName& step, const std::vector<std::string>& kept) {
  RunFolder folder(store, step.run);
  return list_on_shard(folder, shard, layout::step_folder(step.run, step.step))
      .and_then([&](const std::vector<StoreEntry>& files) {
        return remove_each(folder, step, names_other_than(files, kept));
      });
}

}  // namespace tp
