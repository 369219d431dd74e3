#include "helper/publish/trial.hpp"

#include <charconv>

#include "common/format/layout.hpp"
#include "common/store/run_folder.hpp"
#include "common/store/shards.hpp"

namespace tp {
namespace {

constexpr std::string_view kTrialSuffix = ".trial";
constexpr int kTrialsBeforeARest = 2;
// The two may have been killed or paused for another reason. Each further note makes it four times as long.
constexpr Duration kFirstRest = 300s;

}  // namespace

std::string Trial::key() const {
  return layout::step_file(
      step_.run, step_.step,
      name_on_shard(fmt::format("{}-{:016x}{}", unix_ms_, incarnation_, kTrialSuffix), kCatalog));
}

Result<> Trial::allow(Store& store, uint64_t bytes) {
  if (has_note_ || bytes <= kMostBytesToAssemble) return {};
  const std::string folder = layout::step_folder(step_.run, step_.step);
  const Result<std::vector<StoreEntry>> files = list_on_shard(store, kCatalog, folder);
  if (!files) return fail(files.error());
  int notes = 0;
  int64_t newest = 0;
  for (const StoreEntry& file : *files) {
    if (!file.is_file_ending(kTrialSuffix)) continue;
    int64_t begun = 0;
    std::from_chars(file.name.data(), file.name.data() + file.name.size(), begun);
    newest = std::max(newest, begun);
    ++notes;
  }
  if (notes >= kTrialsBeforeARest) {
    const int64_t rest_ms = to_ms(kFirstRest) << (2 * std::min(notes - kTrialsBeforeARest, 8));
    if (std::abs(unix_ms_ - newest) < rest_ms) {
      return fail(
          Code::kUnavailable,
          "set aside, with its data kept: it needs over {} MiB of memory, and {} helpers that began it have "
          "not finished. It is tried again {} minutes after the last of those began, or once {}/*{} are "
          "removed from the store",
          kMostBytesToAssemble >> 20, notes, rest_ms / 60'000, folder, kTrialSuffix);
    }
  }
  has_note_ = true;  // Even a write that fails may take effect.
  return in_folder_of(step_.run, &Store::put)(store, key(), Buffers());
}

Result<> Trial::end(Store& store) {
  return std::exchange(has_note_, false) ? store.remove(key()) : Result<>();
}

std::shared_ptr<Trial> begin_trial(Node& node, const StepName& step, const std::weak_ptr<void>& alive) {
  const auto trial =
      std::make_shared<Trial>(step, node.loop.unix_ms(), static_cast<uint64_t>(node.self.incarnation));
  return {trial.get(), [&node, alive, trial](Trial* /*same*/) {
            if (trial->has_note() && !alive.expired())
              node.in_store(Lane::kPublish, [trial](Store& store) { return trial->end(store); });
          }};
}

}  // namespace tp
