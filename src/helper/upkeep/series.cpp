#include "helper/upkeep/series.hpp"

#include "common/format/layout.hpp"
#include "common/store/deletions.hpp"
#include "common/store/owners.hpp"
#include "common/store/step_digests.hpp"
#include "common/store/step_listing.hpp"
#include "helper/node/tidy.hpp"
#include "results/reader/decisions.hpp"
#include "results/reader/published.hpp"
#include "results/reader/summaries.hpp"

namespace tp::upkeep {
namespace {

// An earlier release that declared them may have died before it noted that. It added a suffix to a name that
// was taken.
Result<std::optional<RunInfo>> find_earlier_windows(Store& store, const RunId& source, uint32_t length) {
  const RunId own = id_of_windows(source, length);
  const std::string suffix = fmt::format("-{:08x}", static_cast<uint64_t>(own.uid) >> 32);
  for (const std::string& run : {with_suffix(own.run, suffix), own.run}) {
    Result<RunInfo> info = read_run_info(store, {own.name, run});
    if (!info && info.error().code != Code::kNotFound) return fail(info.error());
    if (info && are_windows_of(info->declaration.id, source, length)) return std::move(*info);
  }
  return std::nullopt;
}

Result<RunInfo> declare_windows(Store& store, const Run& source, uint32_t length, uint64_t first) {
  const std::string name = name_of_windows(source.id().name, length);
  const Result<std::string> owner =
      take_name(store, name, source.info().owner).map([](const Ownership& taken) { return taken.owner; });
  if (!owner) return fail(owner.error());
  if (*owner != source.info().owner) return fail(Code::kDenied, "the name '{}' is another user's", name);
  RunInfo mine{{.id = id_of_windows(source.id(), length), .writers = 1}, *owner, source.info().sequence};
  mine.declaration.attributes = {{kWindowStepsAttribute, {.integers = {length}}},
                                 {kFirstWindowAttribute, {.integers = {static_cast<int64_t>(first)}}}};
  if (length == kDerivedSeries) mine.declaration.attributes.erase(kWindowStepsAttribute);
  const Result<std::optional<RunInfo>> earlier =
      source.id().uid.has_own_folder() ? std::nullopt : find_earlier_windows(store, source.id(), length);
  if (!earlier) return fail(earlier.error());
  // Windows of an earlier run of this name may have outlived its folder. The name is for those of the run
  // that has it now.
  const auto has_the_name = [&] { return is_in_store(store, source.id()); };
  Result<RunInfo> declared =
      *earlier ? **earlier : declare_with_uid(store, mine).and_then([&](RunInfo&& info) {
        return take_over_name(store, info.declaration.id, has_the_name).map([&] { return std::move(info); });
      });
  if (!declared) return declared;
  return enlist_if_asked(store, *declared).map([&] { return *declared; });
}

// Nothing if its folder is not in the store.
Result<std::optional<RunInfo>> find_run(Store& store, const RunId& run) {
  Result<RunInfo> info = read_run_info(store, run);
  if (!info && info.error().code == Code::kNotFound) return std::nullopt;
  return info;
}

Error of_another_copy(const RunId& windows) {
  return {Code::kConflict,
          fmt::format(
              "{} has windows of another copy of this run. After `tidepool restore` this one gets its own",
              to_string(windows))};
}

// The window after their last, if the source is closed and no run has the name that they go by. Else 0.
Result<uint64_t> count_if_renamed(Store& store, const Run& source, const Declaration& windows) {
  const auto first = windows.attributes.find(kFirstWindowAttribute);
  if (first == windows.attributes.end() || first->second.integers.empty()) return 0;
  const Result<std::optional<RunInfo>> original =
      find_run(store, {source.id().name, windows.id.run, source.id().uid});
  if (!original) return fail(original.error());
  return source.closed().and_then([&](bool closed) -> Result<uint64_t> {
    if (!closed || *original) return 0;
    return count_published(store, windows.id).map([&](StepIndex count) {
      return first->second.integers.front() + count;
    });
  });
}

// Values that were stored only to be analysed, or were given up for a problem, may lie on shards that the
// manifest does not name.
Result<> remove_unstored(const Run& target, const Manifest& manifest) {
  if (std::ranges::none_of(manifest.whole->forms, &FieldSpec::unstored) &&
      std::ranges::count(manifest.whole->fields, ArrayKind::kText, &WholeField::kind) == 0)
    return {};
  return list_answering(target.store(), layout::step_folder(target.id(), manifest.step))
      .and_then([&](const PartialListing& files) {
        Result<> done;
        for (const std::string& name : names_other_than(files.entries, manifest.files)) {
          if (done) done = target.store().remove(layout::step_file(target.id(), manifest.step, name));
        }
        return done;
      });
}

// What a published window shows of itself now. `tidies` needs its manifest to be durable.
Result<WindowReceipt> examine_window(const Run& target, StepIndex index, bool tidies = false) {
  Store& store = target.store();
  const std::string folder = layout::step_folder(target.id(), index);
  const Result<std::optional<Manifest>> manifest = read_manifest(store, target.declaration(), index);
  if (!manifest || !*manifest) return manifest ? Result<WindowReceipt>() : fail(manifest.error());
  const Result<PartialListing> files = list_beside(store, folder, (*manifest)->files);
  if (!files) return fail(files.error());
  if (const std::optional<Error>& away = files->away) return fail(*away);
  const Result<bool> is_sound =
      has_all_files(**manifest, files->entries) ? true : is_deleted(store, target.info(), **manifest);
  if (!is_sound) return fail(is_sound.error());
  if (!*is_sound) return fail(Code::kCorrupt, "the store has lost a file of {}", folder);
  if (const Result<> tidied = tidies ? remove_unstored(target, **manifest) : Result<>(); !tidied)
    return fail(tidied.error());
  WindowReceipt receipt;
  auto& results = receipt.results.emplace();
  const WholeStep& whole = *(*manifest)->whole;
  for (const WholeField& field : whole.fields) {
    if (!whole.forms[field.form].is_static) results.emplace(field.name, field.level);
  }
  return receipt;
}

// Nothing unless it is published. One in which no step counts takes its turn like any other, and is then
// deleted.
Result<std::optional<WindowReceipt>> settle_window(Store& store, const Run& target, StepIndex index) {
  const Result<bool> published = tidy_if_published(store, {target.id(), index});
  if (!published) return fail(published.error());
  if (!*published) return std::nullopt;
  Result<WindowReceipt> receipt = examine_window(target, index, true);
  if (!receipt || (receipt->results && !receipt->results->empty())) return receipt;
  return first_unneeded(target.store(), target.declaration())
      .and_then([&](StepIndex first) -> Result<Removed> {
        const StepRange step{std::max(first, index), index + 1};
        // Without the mark a follower takes it for expired. A full store must go on all the same.
        const Result<> marked =
            first > index ? Result<>() : mark_dropped(target.store(), target.id(), {&step, 1});
        if (!marked && marked.error().code != Code::kNoSpace) return fail(marked.error());
        return remove_published(target, {&step, 1}, false);
      })
      .and_then([&](const Removed& /*empty*/) { return receipt; });
}

// The first `least` of its windows are known to be published.
Result<> close_windows(Store& store, const Run& source, const Run& target, StepIndex least) {
  Result<bool> is_finished = has_file(source.store(), layout::finished(source.id()));
  return is_finished
      .and_then(
          [&](bool is) { return is ? target.store().put(layout::finished(target.id()), {}) : Result<>(); })
      .and_then([&] { return settle_deeds_of_run(store, target.id()); })
      .and_then([&](const auto& /*deeds*/) { return count_published(target.store(), target.id()); })
      .and_then([&](StepIndex published) {
        return mark_closed(target.store(), target.id(), {.published = std::max(least, published)});
      });
}

// Those that the run got under a name that it no longer has. If it is a copy, they are the original's.
Result<> close_former_windows(Store& store, const Run& source, const WindowsHome& home) {
  const Result<std::optional<RunInfo>> original = find_run(store, home.source);
  if (!original) return fail(original.error());
  const Result<std::optional<RunInfo>> info = *original ? std::nullopt : find_run(store, home.target);
  if (!info || !*info) return info ? Result<>() : fail(info.error());
  const Run target = borrow_run(store, **info);
  return target.closed().and_then(
      [&](bool closed) { return closed ? Result<>() : close_windows(store, source, target, 0); });
}

// The most windows that an earlier release can have published. A job may have gone on with the run since, and
// only the manifests of later releases name their run.
Result<uint64_t> count_archivable(const Run& source, std::span<const StepState> steps, uint32_t length) {
  StepIndex first_new = steps.size();
  for (StepIndex step = steps.size(); step-- > 0;) {
    if (steps[step] == StepState::kDeleted) continue;
    const Result<std::optional<Manifest>> manifest =
        read_manifest(source.store(), source.declaration(), step);
    if (!manifest) return fail(manifest.error());
    if (!*manifest) continue;
    if ((*manifest)->run == RunUid::kUnknown) break;
    first_new = step;
  }
  return source.closed().map([&](bool closed) -> uint64_t {
    return (first_new + (closed && first_new == steps.size() ? length - 1 : 0)) / length;
  });
}

bool is_open() { return true; }

}  // namespace

Result<bool> Series::open(bool may_declare, StepIndex thinned, OldWindows old) {
  const auto home = std::ranges::find(homes_, source_.id(), &WindowsHome::source);
  const std::optional<RunId> named = home != homes_.end() ? home->target : progress_.target;
  const Result<std::optional<RunInfo>> info = named ? find_run(store_, *named) : std::nullopt;
  if (!info) return fail(info.error());
  if (Result<> taken = *info ? take_target(**info) : Result<>(); !taken) return fail(taken.error());
  if (home != homes_.end()) inherited_ = home->earlier;
  if (progress_.target) return (home == homes_.end() ? take_up_from_note() : Result<>()).map(is_open);

  const Result<uint64_t> receipted = count_receipted(source_.store(), source_.id(), length_);
  if (!receipted) return fail(receipted.error());
  progress_.next = std::max(*receipted, target_ ? first_ : progress_.next);
  progress_.target = named;
  // Under a new name, it gets a run of windows only once another is due.
  if (!homes_.empty() || *receipted > 0 || !may_declare) return true;
  return begin_first(thinned, old);
}

// A pool that wrote no receipts may have published windows that have been archived since, or are under the
// run's former name. It deleted a step only after them.
Result<bool> Series::begin_first(StepIndex thinned, OldWindows old) {
  const Result<StepIndex> end = thinned_without_receipts(source_.store(), source_.id());
  if (!end) return fail(end.error());
  uint64_t done = *end > thinned ? (*end - 1) / steps_ + 1 : 0;
  const RunId own = id_of_windows(source_.id(), length_);
  const Result<std::vector<RunInfo>> runs =
      source_.info().knows_nesting && done == 0 ? std::vector<RunInfo>() : list_runs(store_, own.name);
  if (!runs) return fail(runs.error());
  for (const RunInfo& run : *runs) {
    if (!are_windows_of(run.declaration.id, source_.id(), length_)) continue;
    if (run.declaration.id.run == own.run) return declare().map(is_open);
    const Result<uint64_t> under_former_name = count_if_renamed(store_, source_, run.declaration);
    if (!under_former_name) return fail(under_former_name.error());
    done = std::max(done, *under_former_name);
  }
  const Result<std::vector<StepState>> steps =
      source_.info().knows_nesting ? std::vector<StepState>() : list_steps(source_.store(), source_.info());
  if (!steps) return fail(steps.error());
  const std::span later = std::span(*steps).subspan(std::min<size_t>(done * steps_, steps->size()));
  if (std::ranges::count(later, StepState::kDeleted) > 0) {
    if (old == OldWindows::kAsk) return false;
    if (old == OldWindows::kSkip) {
      const Result<uint64_t> archived = count_archivable(source_, *steps, steps_);
      if (!archived) return fail(archived.error());
      done = std::max(done, *archived);
    }
  }
  if (done <= progress_.next) return declare().map(is_open);
  const uint64_t last = done - 1;
  return write_receipt(source_.store(), source_.id(), length_, last, {}).map([&] {
    progress_.next = last + 1;
    return true;
  });
}

// The source's folder knows of the run before that has a window.
Result<> Series::declare() {
  const Result<RunInfo> info = declare_windows(store_, source_, length_, progress_.next);
  if (!info) return fail(info.error());
  return take_target(*info)
      .and_then([&]() -> Result<> {
        if (first_ <= progress_.next || is_of_earlier_release_) return note_home(target_->id());
        return fail(of_another_copy(std::exchange(target_, std::nullopt)->id()));
      })
      .map([&] {
        progress_.next = first_;
        progress_.target = target_->id();
      });
}

Result<> Series::note_home(const RunId& target) {
  return (is_of_earlier_release_ ? count_published(target_->store(), target) : 0)
      .and_then([&](StepIndex count) {
        inherited_ = count;
        return note_windows_home(source_.store(), length_, {source_.id(), target, count});
      });
}

Result<> Series::take_target(const RunInfo& info) {
  const Declaration& declaration = info.declaration;
  const auto first = declaration.attributes.find(kFirstWindowAttribute);
  if (first == declaration.attributes.end() || first->second.integers.empty() || declaration.writers == 0)
    return fail(Code::kCorrupt, "{} is no run of windows", to_string(declaration.id));
  const Run target = borrow_run(store_, info);
  return target.closed().map([&](bool closed) {
    target_ = target;
    first_ = first->second.integers.front();
    is_closed_ = closed;
    is_of_earlier_release_ = !info.knows_nesting;
    progress_.was_open = !closed;
  });
}

// The note is from a pool that wrote nothing of windows into the source's folder.
Result<> Series::take_up_from_note() {
  Result<> done;
  if (progress_.next > first_) {
    done = examine(progress_.next - 1).and_then([&](const WindowReceipt& receipt) {
      return write_receipt(source_.store(), source_.id(), length_, progress_.next - 1, receipt);
    });
  }
  return done.and_then([&] { return note_home(*progress_.target); });
}

Error Series::absence() const {
  return {Code::kUnavailable,
          fmt::format("the folder of {} has left the store. Bring it back, or delete or archive this run too",
                      to_string(*progress_.target))};
}

Result<> Series::check_is_there() const {
  return progress_.target && !target_ && progress_.was_open ? fail(absence()) : Result<>();
}

Result<WindowReceipt> Series::examine(uint64_t window) const {
  return target_ && window >= first_ ? examine_window(*target_, window - first_) : WindowReceipt();
}

// Copies of a run have one uid, so a window is this one's only if it was begun from this folder.
Result<bool> Series::settle_if_published(uint64_t window) {
  Store& folder = source_.store();
  const auto has_receipt = [&] {
    return read_receipt(folder, source_.id(), length_, window).map([](const auto& found) {
      return found.has_value();
    });
  };
  if (Result<bool> has = has_receipt(); has != false) return has;
  Result<std::optional<WindowReceipt>> receipt =
      target_ ? settle_window(store_, *target_, window - first_) : std::nullopt;
  if (!receipt) return fail(receipt.error());
  const Result<std::optional<WindowsHome>> begun = read_begun(folder, source_.id(), length_, window);
  if (!begun) return fail(begun.error());
  if (*begun && (!target_ || (*begun)->target != target_->id())) {  // Under a former name.
    receipt = settle_deeds_of_run(store_, (*begun)->target)
                  .and_then([&](const auto& /*deeds*/) { return find_run(store_, (*begun)->target); })
                  .and_then([&](const std::optional<RunInfo>& former) {
                    return former ? settle_window(store_, borrow_run(store_, *former), (*begun)->earlier)
                                  : std::nullopt;
                  });
    if (!receipt) return fail(receipt.error());
  }
  if (!*receipt) return false;
  if (*begun || window - first_ < inherited_)
    return write_receipt(folder, source_.id(), length_, window, **receipt).map([] { return true; });
  Result<bool> has = has_receipt();  // A rival may have been faster.
  return has != false ? has : fail(of_another_copy(target_->id()));
}

// Windows that have receipts are not computed again: their folder may be on its way back.
Result<> Series::check_has_no_gap() const {
  const StepIndex count = progress_.next - first_;
  const Result<bool> has =
      count == 0 ? true : has_file(target_->store(), layout::manifest(target_->id(), count - 1));
  if (has != false) return has.map([](bool /*it_has*/) {});
  return fail(Code::kConflict, "{} lacks the windows that the run got {}", to_string(target_->id()),
              homes_.size() > 1 ? "under another name. Give it that name again"
                                : "last. Bring its newest copy back, or give the run's folder a new name");
}

Result<WindowPlan> Series::plan(StepIndex end) const {
  const WindowName name{source_.id(), progress_.next * steps_, target_->id(), progress_.next - first_};
  if (const Result<> whole = check_has_no_gap(); !whole) return fail(whole.error());
  if (const Result<> noted = follower() ? enlist_for_upkeep(store_, *follower()) : Result<>(); !noted)
    return fail(noted.error());
  return plan_window(source_, name, end, length_).and_then([&](WindowPlan&& plan) {
    return note_begun(source_.store(), length_, progress_.next, {name.source, name.target, name.index})
        .map([&] { return std::move(plan); });
  });
}

Result<std::optional<WindowPlan>> Series::plan_next(StepIndex published, bool are_all) {
  for (;;) {
    const StepIndex first = progress_.next * steps_;
    if (first + (are_all ? 1 : steps_) > published) return std::nullopt;
    const Result<bool> is_there = settle_if_published(progress_.next);
    if (!is_there) return fail(is_there.error());
    if (*is_there) {
      ++progress_.next;
    } else if (!progress_.target) {
      if (const Result<> declared = declare(); !declared) return fail(declared.error());
    } else if (!target_) {
      return fail(absence());
    } else if (is_closed_) {
      return std::nullopt;
    } else {
      return plan(std::min(first + steps_, published));
    }
  }
}

Result<> Series::close() {
  Result<> done;
  for (const WindowsHome& home : homes_) {
    if (done && home.source != source_.id()) done = close_former_windows(store_, source_, home);
  }
  if (!done || !target_ || is_closed_) return done;
  if (Result<> whole = homes_.size() > 1 ? Result<>() : check_has_no_gap(); !whole) return whole;
  return close_windows(store_, source_, *target_, progress_.next - first_).map([&] {
    is_closed_ = true;
    progress_.was_open = false;
  });
}

// A window that is there speaks for itself, so that no snapshot goes while it is damaged.
Result<StepFacts::Windows> Series::look_up(StepIndex step, std::span<const std::string> results,
                                           uint32_t level) {
  if (const uint64_t window = step / steps_; checked_ != window) {
    Result<WindowReceipt> receipt = examine(window);
    if (receipt && !receipt->results) {
      receipt = read_receipt(source_.store(), source_.id(), length_, window).map([](const auto& found) {
        return found.value_or(WindowReceipt());
      });
    }
    if (!receipt) return fail(receipt.error());
    checked_ = window;
    checked_receipt_ = std::move(*receipt);
  }
  if (!checked_receipt_.results) return StepFacts::Windows::kUnknown;
  for (const std::string& name : results) {
    if (!checked_receipt_.results->contains({name, level})) return StepFacts::Windows::kNoResult;
  }
  return StepFacts::Windows::kAveraged;
}

Result<std::optional<Step>> Series::window_of(StepIndex step) const {
  if (!target_ || step / steps_ < first_) return std::nullopt;
  const StepIndex index = step / steps_ - first_;
  return Source::open(*target_)
      .and_then([&](const Source& windows) { return windows.step(index); })
      .and_then(
          [&](const std::optional<Step>& there) { return there ? there : stored_summary(*target_, index); });
}

std::optional<RunId> Series::follower() const {
  const auto has_windows = [](const Derivation& one) { return one.field.over_time.longest() > 0; };
  if (length_ != kDerivedSeries || !target_ ||
      std::ranges::none_of(source_.declaration().derived, has_windows))
    return std::nullopt;
  return target_->id();
}

}  // namespace tp::upkeep
