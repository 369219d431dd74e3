#include "common/store/deletions.hpp"

#include <set>

#include "common/format/layout.hpp"

namespace tp {
namespace {

Result<std::set<StepIndex>> steps_with_a_folder(Store& store, const RunId& run) {
  return store.list(layout::steps_folder(run)).map([](const std::vector<StoreEntry>& folders) {
    std::set<StepIndex> steps;
    for (const StoreEntry& folder : folders) {
      if (const auto step = layout::number_in(folder.name)) steps.insert(*step);
    }
    return steps;
  });
}

Result<bool> has_files(Store& store, const RunId& run, StepIndex step) {
  return store.list(layout::step_folder(run, step)).map([](const std::vector<StoreEntry>& files) {
    return std::ranges::any_of(files, [](const StoreEntry& file) { return file.is_file_ending(""); });
  });
}

// As they are named, so they may overlap.
Result<Marks> list_marks(Store& store, const RunId& run, std::string_view prefix) {
  const std::string folder = layout::run_folder(run);
  return store.list(folder).map([&](const std::vector<StoreEntry>& files) {
    Marks marks;
    for (const StoreEntry& file : files) {
      if (folder + '/' + file.name == layout::intact(run)) marks.has_intact = true;
      if (!file.name.starts_with(prefix)) continue;
      const std::string range = file.name.substr(prefix.size());
      const size_t dash = range.find('-');
      const auto from = layout::number_in(range.substr(0, dash));
      const auto to = layout::number_in(range.substr(dash + 1));
      if (from && to && !file.is_folder) marks.deleted.push_back({*from, *to});
    }
    return marks;
  });
}

const StepRange* mark_over(const Marks& marks, StepIndex step) {
  const auto mark = std::ranges::upper_bound(marks.deleted, step, {}, &StepRange::to);
  return mark != marks.deleted.end() && mark->has(step) ? &*mark : nullptr;
}

Result<Marks> joined_marks(Store& store, const RunId& run, std::string_view prefix) {
  return list_marks(store, run, prefix).map([](Marks&& marks) {
    marks.add({});
    return std::move(marks);
  });
}

Result<> write_marks(Store& store, const RunId& run, std::string_view prefix,
                     std::span<const StepRange> steps) {
  const Result<Marks> older = list_marks(store, run, prefix);
  if (!older) return fail(older.error());
  Marks all = *older;
  all.add(steps);
  Marks written;
  for (const StepRange& each : steps) {
    if (each.from < each.to) written.deleted.push_back(*mark_over(all, each.from));
  }
  written.add({});
  const auto key_of = [&](const StepRange& mark) {
    std::string key = layout::deletion(run, mark.from, mark.to);
    return key.replace(key.rfind('/') + 1, layout::kDeletionPrefix.size(), prefix);
  };
  Result<> done;
  for (const StepRange& mark : written.deleted) {
    if (done) done = store.put(key_of(mark), {});
  }
  for (const StepRange& mark : older->deleted) {
    const StepRange* wider = mark_over(written, mark.from);
    if (done && wider != nullptr && *wider != mark) done = store.remove(key_of(mark));
  }
  return done;
}

}  // namespace

void Marks::add(std::span<const StepRange> more) {
  std::vector<StepRange> all = std::exchange(deleted, {});
  all.insert(all.end(), more.begin(), more.end());
  std::ranges::sort(all, {}, &StepRange::from);
  for (const StepRange& steps : all) {
    if (steps.from >= steps.to) continue;
    if (deleted.empty() || deleted.back().to < steps.from) deleted.push_back(steps);
    deleted.back().to = std::max(deleted.back().to, steps.to);
  }
}

bool Marks::cover(StepIndex step) const { return mark_over(*this, step) != nullptr; }

Result<Marks> read_marks(Store& store, const RunId& run) {
  return joined_marks(store, run, layout::kDeletionPrefix);
}

Result<Marks> read_drop_marks(Store& store, const RunId& run) {
  return joined_marks(store, run, kDropPrefix);
}

Result<> mark_deleted(Store& store, const RunId& run, std::span<const StepRange> steps) {
  return write_marks(store, run, layout::kDeletionPrefix, steps);
}

Result<> mark_dropped(Store& store, const RunId& run, std::span<const StepRange> steps) {
  return write_marks(store, run, kDropPrefix, steps);
}

Result<std::vector<StepIndex>> deleted_among(Store& store, const RunId& run,
                                             std::span<const StepIndex> emptied) {
  std::vector<StepIndex> deleted;
  if (emptied.empty()) return deleted;
  const Result<Marks> marks = read_marks(store, run);
  if (!marks) return fail(marks.error());
  std::vector<StepIndex> unmarked;
  for (const StepIndex step : emptied) (marks->cover(step) ? deleted : unmarked).push_back(step);
  // One listing of the run spares one for each step.
  const Result<std::set<StepIndex>> doubtful =
      unmarked.size() > 1 ? steps_with_a_folder(store, run) : std::set(unmarked.begin(), unmarked.end());
  if (!doubtful) return fail(doubtful.error());
  for (const StepIndex step : unmarked) {
    const Result<bool> damaged = doubtful->contains(step) ? has_files(store, run, step) : false;
    if (!damaged) return fail(damaged.error());
    if (!*damaged) deleted.push_back(step);
  }
  return deleted;
}

}  // namespace tp
