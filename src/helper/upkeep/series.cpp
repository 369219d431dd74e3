#include "helper/upkeep/series.hpp"

#include "common/format/layout.hpp"
#include "common/store/owners.hpp"
#include "helper/node/tidy.hpp"
#include "helper/upkeep/outputs.hpp"
#include "results/reader/removal.hpp"

namespace tp::upkeep {
namespace {

Result<RunInfo> declare_windows(const Run& source, uint32_t length, uint64_t first) {
  Store& store = source.store();
  const std::string name = name_of_windows(source.id().name, length);
  const Result<std::string> owner =
      take_name(store, name, source.info().owner).map([](const Ownership& taken) { return taken.owner; });
  if (!owner) return fail(owner.error());
  if (*owner != source.info().owner) return fail(Code::kDenied, "the name '{}' is another user's", name);
  const uint64_t uid = checksum(bytes_of(serialize(source.id().uid)), length);
  RunInfo mine{{.id = {name, {}, uid_from(uid)}, .writers = 1}, *owner, source.info().sequence};
  mine.declaration.attributes = {{kWindowStepsAttribute, {.integers = {length}}},
                                 {kFirstWindowAttribute, {.integers = {static_cast<int64_t>(first)}}}};
  // The windows of an earlier run of the same name may have outlived its folder.
  for (const std::string& run :
       {source.id().run, with_suffix(source.id().run, fmt::format("-{:08x}", uid >> 32))}) {
    mine.declaration.id.run = run;
    Result<RunInfo> declared = declare_run(store, mine);
    if (!declared) return declared;
    if (declared->declaration.id == mine.declaration.id)
      return enlist_if_asked(store, *declared).map([&] { return *declared; });
  }
  return fail(Code::kConflict, "{} is another run", to_string(mine.declaration.id));
}

}  // namespace

Result<std::optional<Series>> Series::open(const Run& source, uint32_t length, WindowProgress& progress) {
  Store& store = source.store();
  const Result<RunInfo> info = progress.target ? read_run_info(store, *progress.target)
                                               : declare_windows(source, length, progress.next);
  if (!info && progress.target && info.error().code == Code::kNotFound) return std::nullopt;
  if (!info) return fail(info.error());
  const Declaration& declaration = info->declaration;
  const auto first = declaration.attributes.find(kFirstWindowAttribute);
  if (first == declaration.attributes.end() || first->second.integers.empty() || declaration.writers == 0)
    return fail(Code::kCorrupt, "{} is no run of windows", to_string(declaration.id));
  Series series(source, borrow_run(store, *info), length, first->second.integers.front(), progress);
  if (!progress.target) progress = {series.first_, declaration.id};
  return series.target_.closed().map([&](bool closed) {
    series.is_closed_ = closed;
    return std::optional(std::move(series));
  });
}

// A window in which no step counts takes its turn like any other, and is then deleted.
Result<bool> Series::settle_if_published(StepIndex index) {
  Result<bool> published = tidy_if_published(target_.store(), {target_.id(), index});
  if (!published || !*published) return published;
  const Result<std::optional<Manifest>> manifest =
      read_manifest(target_.store(), target_.declaration(), index);
  if (!manifest) return fail(manifest.error());
  if (*manifest && !(*manifest)->whole->fields.empty()) return true;
  return remove_published(target_, {index, index + 1}, false).map([](const Removed& /*empty*/) {
    return true;
  });
}

Result<std::optional<WindowPlan>> Series::plan_next(StepIndex published, bool are_all) {
  for (;; ++progress_->next) {
    const StepIndex first = progress_->next * length_;
    if (first + (are_all ? 1 : length_) > published) return std::nullopt;
    const StepIndex index = progress_->next - first_;
    const Result<bool> is_there = settle_if_published(index);
    if (!is_there) return fail(is_there.error());
    if (*is_there) continue;
    if (is_closed_) return std::nullopt;
    return plan_window(source_, {source_.id(), first, target_.id(), index},
                       std::min(first + length_, published), length_)
        .map([](WindowPlan&& plan) { return std::optional(std::move(plan)); });
  }
}

Result<> Series::close() {
  if (is_closed_) return {};
  Store& store = target_.store();
  return has_file(store, layout::finished(source_.id()))
      .and_then([&](bool finished) {
        return finished ? store.put(layout::finished(target_.id()), {}) : Result<>();
      })
      .and_then([&] { return mark_closed(store, target_.id(), {.published = progress_->next - first_}); })
      .map([&] { is_closed_ = true; });
}

Result<bool> Series::has_results(StepIndex step, const FieldSpec& field, uint32_t level) {
  const uint64_t window = step / length_;
  if (window < first_ || window >= progress_->next) return false;
  if (checked_ != window) {
    Store& store = target_.store();
    const Result<std::optional<Manifest>> manifest =
        read_manifest(store, target_.declaration(), window - first_);
    if (!manifest) return fail(manifest.error());
    const Result<std::vector<StoreEntry>> files =
        store.list(layout::step_folder(target_.id(), window - first_));
    if (!files) return fail(files.error());
    checked_ = window;
    checked_fields_.clear();
    if (*manifest && has_all_files(**manifest, *files)) checked_fields_ = (*manifest)->whole->fields;
  }
  for (size_t each = 0; each < field.over_time.windows.size(); ++each) {
    if (field.over_time.windows[each] != length_) continue;
    const std::pair wanted(output_name(field, static_cast<Statistic>(each)), level);
    const auto key = [](const WholeField& result) { return std::pair(result.name, result.level); };
    if (!std::ranges::binary_search(checked_fields_, wanted, {}, key)) return false;
  }
  return true;
}

}  // namespace tp::upkeep
