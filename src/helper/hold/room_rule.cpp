#include "helper/hold/room_rule.hpp"

#include <numeric>

#include "common/format/layout.hpp"
#include "common/store/ballast.hpp"
#include "common/store/results.hpp"

namespace tp {
namespace {

// Of ballast for each byte ahead. Raw sizes alone could fill a store that the compressed run fits in.
constexpr double kBallastRatio = 3;
constexpr double kOverheadOfABlock = 1024;  // In packs' indexes and the manifest.
constexpr double kMostBallastBytes = 0x1p40;
constexpr uint64_t kStepsListed = 32;

Result<bool> is_next(Store& store, const StepName& step) {
  if (step.step == 0) return true;
  const Result<Buffer> start = store.read(layout::manifest(step.run, step.step - 1), 0, 1);
  if (!start && start.error().code != Code::kNotFound) return fail(start.error());
  return start.has_value();
}

Result<uint64_t> stored_bytes(Store& store, const RunId& run, StepIndex step) {
  return store.list(layout::step_folder(run, step)).map([](const std::vector<StoreEntry>& files) {
    uint64_t bytes = 0;
    for (const StoreEntry& file : files) bytes += file.size;
    return bytes;
  });
}

// No step needs more than its raw bytes from both of their holders.
uint64_t ballast_for(const Declaration& declaration, double bytes_ahead) {
  const double largest_step = declaration.writers > 0
                                  ? kMostBallastBytes
                                  : declaration.step_bytes() + kOverheadOfABlock * declaration.slot_count();
  return static_cast<uint64_t>(
      std::min({kBallastRatio * bytes_ahead, kCopies * largest_step, kMostBallastBytes}));
}

// Of the steps after `next`, up to this one. A few are listed, and the others taken to be like their mean.
Result<double> stored_ahead(Store& store, const StepName& step, StepIndex next) {
  const uint64_t steps = step.step - next;
  std::vector<uint64_t> sizes(std::min(steps, kStepsListed));
  const Result<> listed = store.overlap(sizes.size(), [&](size_t index) {
    // At uneven distances, or they could all be those with a field that is written every n-th step.
    const uint64_t stretch = steps / sizes.size();
    const uint64_t back = index == 0 ? 0 : index * stretch + mix(step.step, index) % stretch;
    return stored_bytes(store, step.run, step.step - back).map([&](uint64_t bytes) { sizes[index] = bytes; });
  });
  return listed.map([&] {
    const auto others = static_cast<double>(std::reduce(sizes.begin() + 1, sizes.end()));
    return static_cast<double>(sizes.front()) +
           others * static_cast<double>(steps - 1) /
               static_cast<double>(std::max<size_t>(sizes.size() - 1, 1));
  });
}

// It errs high, which the bound of two raw steps allows. Holders write their oldest steps first, so the step
// before this one is the fuller one.
Result<double> most_stored_ahead(Store& store, const StepName& step, StepIndex next, uint64_t bytes) {
  return stored_bytes(store, step.run, step.step).and_then([&](uint64_t beside) {
    return stored_bytes(store, step.run, step.step - 1).map([&](uint64_t before) {
      return static_cast<double>(std::max(before, beside + bytes)) * static_cast<double>(step.step - next);
    });
  });
}

Result<uint64_t> ballast_before(Store& store, const StepName& step, uint64_t bytes) {
  const Result<RunInfo> run = read_run_info(store, step.run);
  // Whoever writes the file deals with a run that has gone or is damaged.
  if (!run)
    return run.error().code == Code::kNotFound || run.error().code == Code::kCorrupt ? Result<uint64_t>(0)
                                                                                     : fail(run.error());
  const Result<StepIndex> next = count_published(store, step.run);
  if (!next || *next >= step.step) return next.map([](StepIndex /*next*/) { return uint64_t{0}; });
  const Result<double> ahead = run->declaration.writers == 0
                                   ? most_stored_ahead(store, step, *next, bytes)
                                   : stored_ahead(store, step, *next).map([&](double stored) {
                                       return stored + static_cast<double>(bytes);
                                     });
  return ahead.map([&](double all) { return ballast_for(run->declaration, all); });
}

// Earlier releases kept room for a step in its own folder.
Result<> drop_filler(Store& store, const StepName& step) {
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(step.run, step.step));
  if (!files) return fail(files.error());
  for (const StoreEntry& file : *files) {
    if (!file.is_file_ending(".reserve")) continue;
    if (Result<> removed = store.remove(layout::step_file(step.run, step.step, file.name)); !removed)
      return removed;
  }
  return {};
}

}  // namespace

Result<> check_next_or_free(Store& store, const StepName& step, uint64_t bytes) {
  if (const std::optional<StoreSpace> space = store.space(); !space || space->free_bytes >= bytes) return {};
  return is_next(store, step).and_then([](bool next) {
    return next ? Result<>() : fail(Code::kNoSpace, "its last room is kept for each run's next step");
  });
}

Result<RoomFound> look_for_room(Store& store, const StepName& step, const RoomWanted& wanted) {
  const Result<bool> next = is_next(store, step);
  if (!next || *next) return next.map([](bool /*next*/) { return RoomFound(); });
  const Result<uint64_t> own = ballast_before(store, step, wanted.bytes);
  if (!own) return fail(own.error());
  const uint64_t all = *own + wanted.ballast_of_other_runs;
  // Twice, so that there is still room to write the ballast once this no longer holds.
  if (!wanted.has_lacked_room && a_shard_has_free(store, 2 * all + wanted.packs_under_way))
    return RoomFound{*own};
  Result<bool> is_ready = has_step_ballast_of(store, all);
  if (is_ready == true && wanted.has_lacked_room && all > 0)
    is_ready = fits_beside_step_ballast(store, wanted.bytes, all, wanted.seed);
  if (!is_ready && is_ready.error().code == Code::kDenied) return RoomFound();  // No wait would change that.
  return is_ready.map([&](bool ready) { return RoomFound{*own, ready ? std::nullopt : std::optional(all)}; });
}

Result<> put_in_room(Store& store, const StepName& step, const std::string& key, const Buffers& contents,
                     uint64_t leaves_free) {
  Result<> written = store.put_leaving(key, contents, leaves_free);
  if (written || written.error().code != Code::kNoSpace || !is_next(store, step).value_or(false))
    return written;
  // All of it goes, or those that put it back would keep ahead of this write.
  return drop_step_ballast(store) && drop_filler(store, step) ? store.put_leaving(key, contents, leaves_free)
                                                              : written;
}

}  // namespace tp
