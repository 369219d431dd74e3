#include "results/reader/run.hpp"

#include <numeric>

#include "common/base/fork_lock.hpp"
#include "common/format/layout.hpp"
#include "common/store/claims.hpp"
#include "common/store/window_receipts.hpp"
#include "results/reader/lookout.hpp"

namespace tp {
namespace {

tl::unexpected<Error> lost_manifest(const Run& run, StepIndex index) {
  const Result<int64_t> number = run.numbering().number_of(index);
  if (!number) return fail(number.error());
  return fail(Code::kCorrupt, "step {} of {} was published, but the store has lost {}", *number,
              to_string(run.id()), layout::manifest(run.id(), index));
}

tl::unexpected<Error> deleted_step(const RunId& run, int64_t number) {
  return fail(Code::kNotFound, "step {} of {} has been deleted", number, to_string(run));
}

tl::unexpected<Error> missed_step(const RunId& run, int64_t number) {
  return fail(
      Code::kNotFound,
      "step {} of {} has expired or been deleted before it was read. To go on with the steps that are "
      "left, ask for skip_deleted",
      number, to_string(run));
}

bool is_run_of_windows(const Declaration& run) {
  return is_name_of_windows(run.id.name) && run.attributes.contains(kFirstWindowAttribute);
}

bool has_only_static_fields(const WholeStep& step) {
  return std::ranges::all_of(step.fields,
                             [&](const WholeField& field) { return step.forms[field.form].is_static; });
}

// A follower must not take a run's removal for its end.
tl::unexpected<Error> cut_off(const Error& error) {
  return fail(is_removal(error) ? Error{Code::kConflict, error.message} : error);
}

// It keeps the store alive.
std::shared_ptr<RunFolder> folder_in(std::shared_ptr<Store> store, const RunId& run) {
  struct Both {
    Both(std::shared_ptr<Store> whole, const RunId& id) : store(std::move(whole)), folder(*store, id) {}
    std::shared_ptr<Store> store;
    RunFolder folder;
  };
  const auto both = std::make_shared<Both>(std::move(store), run);
  return {both, &both->folder};
}

Result<RunState> state_of_unclosed(Store& store, const RunId& run) {
  const Result<StoredSnapshot> newest = read_newest_snapshot(store, run);
  if (!newest) return fail(newest.error());
  if (newest->generation == 0) return RunState::kOpen;
  return currency_of(store, run, *newest).map([](Currency currency) {
    return currency == Currency::kCurrent ? RunState::kIdle : RunState::kOpen;
  });
}

}  // namespace

const char* name_of(RunState state) {
  return std::array{"open", "idle", "finished", "closed"}.at(static_cast<size_t>(state));
}

Result<std::vector<int64_t>> step_numbers(const Run& run, std::span<const StepState> listed) {
  std::vector<int64_t> numbers;
  for (StepIndex index = 0; index < listed.size(); ++index) {
    if (listed[index] == StepState::kLost) return lost_manifest(run, index);
    if (listed[index] == StepState::kDeleted) continue;
    const Result<int64_t> number = run.numbering().number_of(index);
    if (!number) return fail(number.error());
    numbers.push_back(*number);
  }
  return numbers;
}

Run::Run(std::shared_ptr<Store> store, RunInfo info, std::shared_ptr<const PoolFile> pool)
    : store_(folder_in(std::move(store), info.declaration.id)),
      info_(std::make_shared<const RunInfo>(std::move(info))),
      numbering_(std::make_shared<Numbering>(*store_, declaration())),
      attributes_(std::make_shared<AttributeHistory>(*store_, id())),
      pool_(std::move(pool)) {}

Result<std::vector<int64_t>> Run::steps() const {
  return list_steps(*store_, info()).and_then([this](const std::vector<StepState>& listed) {
    return step_numbers(*this, listed);
  });
}

Result<Step> Run::unless_deleted(const Step& step, const Result<bool>& deleted) const {
  if (!deleted) return fail(deleted.error());
  if (*deleted) return deleted_step(id(), step.number());
  return step;
}

Result<Step> Run::step(int64_t number) const {
  return listed_step(number).and_then([this](const Step& step) {
    return unless_deleted(step, is_deleted(*store_, info(), step.manifest()));
  });
}

Result<> Run::for_each_step(std::span<const int64_t> numbers,
                            const std::function<Result<>(size_t, const Step&)>& visit) const {
  if (numbers.empty()) return {};
  // What all the steps need is read once, before the threads would each miss it.
  const Result<Marks> marks = listed_step(std::ranges::max(numbers)).and_then([this](const Step& /*last*/) {
    return read_marks(*store_, id());
  });
  if (!marks) return fail(marks.error());
  return for_each_in_parallel(numbers.size(), kStepsAtOnce, [&](size_t position) {
    return listed_step(numbers[position])
        .and_then([&](const Step& step) {
          return unless_deleted(step, is_deleted(*store_, info(), step.manifest(), *marks));
        })
        .and_then([&](const Step& step) { return visit(position, step); });
  });
}

// Manifests appear in order and stay, if only empty. So it strides ever further, and then halves the rest.
Result<std::optional<int64_t>> Run::last_published() const {
  std::unique_lock lock(fork_lock());
  StepIndex count = learnt_->published;
  lock.unlock();
  std::optional<StepIndex> absent;
  for (StepIndex stride = 1; absent != count; stride *= 2) {
    const StepIndex index = absent ? std::midpoint(count, *absent) : count + stride - 1;
    const Result<Buffer> head = store_->read(layout::manifest(id(), index), 0, 1);
    if (!head && head.error().code != Code::kNotFound) return fail(head.error());
    if (head) {
      count = index + 1;
    } else {
      absent = index;
    }
  }
  if (count == 0) return std::nullopt;
  lock.lock();
  learnt_->published = count;
  lock.unlock();
  return numbering_->number_of_one(count - 1);
}

Result<Step> Run::listed_step(int64_t number) const {
  const Result<StepIndex> index = numbering_->index_of(number);
  if (!index) return fail(index.error());
  return manifest(*index).and_then([&](const SharedManifest& own) -> Result<Step> {
    if (own->whole && own->whole->number != number) {
      return fail(Code::kCorrupt, "{} is a stray file: that step has the number {}",
                  layout::step_number(id(), *index, number), own->whole->number);
    }
    return manifest_of_static_fields().map([&](const SharedManifest& first) {
      return Step(store_, info_, StepFields(info_, own, first), attributes_);
    });
  });
}

Result<Step> Run::step_without_values(Manifest bare, Step::ReadAttachments attachments) const {
  return manifest_of_static_fields().map([&](const SharedManifest& first) {
    const auto own = std::make_shared<const Manifest>(std::move(bare));
    return Step(store_, info_, StepFields(info_, own, first), attributes_, std::move(attachments));
  });
}

Result<Run::SharedManifest> Run::manifest(StepIndex index) const {
  const Result<int64_t> known = numbering_->number_of(index);
  if (!known) return fail(known.error());
  const int64_t number = *known;
  Result<std::optional<Manifest>> stored = read_manifest(store_->whole_store(), declaration(), index);
  // One that names this run needs no look at the folder.
  if (!stored || !*stored || (*stored)->run != id().uid) {
    if (const Result<> there = store_->check(); !there) return fail(there.error());
  }
  if (!stored) {
    if (stored.error().code != Code::kNotFound) return fail(stored.error());
    const Result<std::vector<StepState>> listed = list_steps(*store_, info());
    if (!listed) return fail(listed.error());
    if (index < listed->size() && (*listed)[index] == StepState::kLost) return lost_manifest(*this, index);
    if (index < listed->size() && (*listed)[index] == StepState::kDeleted) return deleted_step(id(), number);
    return fail(Code::kNotFound, "step {} of {} is not published", number, to_string(id()));
  }
  std::optional<Manifest>& present = *stored;
  if (!present) return deleted_step(id(), number);
  return std::make_shared<const Manifest>(std::move(*present));
}

Result<Run::SharedManifest> Run::manifest_of_static_fields() const {
  if (const std::lock_guard lock(fork_lock()); learnt_->first) return learnt_->first;
  const Result<bool> needed = numbering_->has_static_fields();
  if (!needed) return fail(needed.error());
  if (!*needed) return nullptr;
  return manifest(0).map([this](const SharedManifest& first) {
    const std::lock_guard lock(fork_lock());
    return learnt_->first = first;
  });
}

Result<bool> Run::closed() const { return has_file(*store_, layout::closed(id())); }

Result<bool> Run::deleted() const { return has_file(*store_, layout::deleted(id())); }

Result<RunState> Run::state() const {
  const Result<bool> ended = closed();
  if (!ended) return fail(ended.error());
  if (*ended) {
    return has_file(*store_, layout::finished(id())).map([](bool finished) {
      return finished ? RunState::kFinished : RunState::kClosed;
    });
  }
  if (!is_run_of_windows(declaration())) return state_of_unclosed(*store_, id());
  // Windows have no ledger. Once their source is closed, the last one is due.
  Store& store = store_->whole_store();
  const Result<std::optional<RunId>> source = find_source_of_windows(store, id());
  if (!source && source.error().code == Code::kDenied)
    return RunState::kOpen;  // Only the windows are shared.
  if (!source) return fail(source.error());
  if (!*source) return RunState::kIdle;
  Result<RunState> state = has_file(store, layout::closed(**source)).and_then([&](bool is_closed) {
    if (is_closed || !is_name_of_windows((*source)->name))
      return is_closed ? RunState::kOpen : state_of_unclosed(store, **source);
    // The source is a run of derived steps, which may have been closed since.
    return read_run_info(store, **source)
        .and_then([&](const RunInfo& info) { return borrow_run(store, info).state(); })
        .map([](RunState own) { return own == RunState::kIdle ? own : RunState::kOpen; });
  });
  if (state != RunState::kIdle) return state;
  return has_window_due(store, **source, declaration()).map([](bool has) {
    return has ? RunState::kOpen : RunState::kIdle;
  });
}

Result<int64_t> Run::wait(int64_t from, std::chrono::milliseconds timeout, AtDeleted at_deleted) const {
  using std::chrono::milliseconds;
  if (begins_at_oldest_left(from)) at_deleted = AtDeleted::kPass;
  const auto started = std::chrono::steady_clock::now();
  std::optional<int64_t> unread;
  for (Lookout lookout;;) {
    // In this order, so that a step published just before the close is not missed.
    const Result<bool> ended = closed();
    if (!ended) return cut_off(ended.error());
    const Result<std::optional<int64_t>> found = first_published(from, *ended, at_deleted);
    if (!found) return cut_off(found.error());
    if (const std::optional<int64_t>& number = *found) {
      if (!is_run_of_windows(declaration()) || number == unread || *number == INT64_MAX) return *number;
      // A window with no result is there for a moment before it is left out.
      const Result<SharedManifest> window =
          numbering_->index_from(*number).and_then([&](StepIndex index) { return manifest(index); });
      if (window && !((*window)->whole && has_only_static_fields(*(*window)->whole))) return *number;
      if (window) from = *number + 1;
      unread = number;  // It may have gone just now, and the next look says why.
      continue;
    }
    if (*ended) return fail(Code::kClosed, "{} is closed, and has no further step", to_string(id()));

    const auto left = timeout - duration_cast<milliseconds>(std::chrono::steady_clock::now() - started);
    if (left <= milliseconds::zero()) {
      return fail(Code::kTimeout, "{} published no further step in time", to_string(id()));
    }
    lookout.wait(this, from, std::min<milliseconds>(left, 1h));
  }
}

Result<StepIndex> Run::index_to_await(int64_t from) const {
  return numbering_->index_from(from).map([&](StepIndex index) {
    const std::lock_guard lock(fork_lock());
    return learnt_->deleted.has(index) ? learnt_->deleted.to : index;
  });
}

Result<std::optional<int64_t>> Run::first_missed(int64_t from) const {
  const Result<std::vector<StepState>> listed = list_steps(*store_, info());
  if (!listed) return fail(listed.error());
  Result<StepIndex> first = numbering_->index_from(from);
  if (!first) return fail(first.error());
  while (begins_at_oldest_left(from) && *first < listed->size() && (*listed)[*first] == StepState::kDeleted)
    ++*first;
  return first_missed_among(*listed, *first);
}

Result<std::optional<int64_t>> Run::first_missed_among(std::span<const StepState> listed,
                                                       StepIndex from) const {
  Marks dropped;
  int looks_left = 2;  // A listing can miss a mark while a wider one takes its place.
  for (StepIndex index = from; index < listed.size(); ++index) {
    while (listed[index] == StepState::kDeleted && !dropped.cover(index)) {
      if (looks_left-- == 0) return numbering_->number_of(index);
      const Result<Marks> marks = read_drop_marks(*store_, id());
      if (!marks) return fail(marks.error());
      dropped.add(marks->deleted);
    }
  }
  return std::nullopt;
}

// A look reads one manifest's first byte, however long the run is. Only a deleted step calls for a
// listing, or an absent one that may be lost: if the run has ended, or the next step is there.
Result<std::optional<int64_t>> Run::first_published(int64_t from, bool ended, AtDeleted at_deleted) const {
  const Result<StepIndex> next = numbering_->index_from(from);
  if (!next) return fail(next.error());
  StepIndex index = *next;
  const bool must_look = at_deleted == AtDeleted::kFail;
  if (const std::lock_guard lock(fork_lock());
      learnt_->deleted.has(index) && (learnt_->were_dropped || !must_look))
    index = learnt_->deleted.to;
  // A whole step that has been published just now may have a lower number. The next look goes past it.
  const auto if_late_enough = [&] {
    return numbering_->number_of(index).map(
        [&](int64_t number) { return number >= from ? std::optional(number) : std::nullopt; });
  };
  const auto head_of = [&](StepIndex step) { return store_->read(layout::manifest(id(), step), 0, 1); };
  Result<Buffer> head = head_of(index);
  if (head && !head->empty()) {
    const Result<Marks> marks = read_marks(*store_, id());
    if (!marks) return fail(marks.error());
    const Result<bool> intact = marks->has_intact ? true : is_intact(*store_, info());
    if (!intact) return fail(intact.error());
    if (*intact && !marks->cover(index)) return if_late_enough();
  }
  if (!head && head.error().code == Code::kNotFound && !ended) head = head_of(index + 1);
  if (!head && head.error().code != Code::kNotFound) return fail(head.error());
  if (!head && !ended) return std::nullopt;

  const Result<std::vector<StepState>> listed = list_steps(*store_, info());
  if (!listed) return fail(listed.error());
  while (index < listed->size() && (*listed)[index] == StepState::kDeleted) ++index;
  // The listing may have a whole step that `next` did not know of, with a lower number.
  const Result<StepIndex> first = index > *next ? numbering_->index_from(from) : next;
  if (!first) return fail(first.error());
  if (index > *first && must_look) {
    const Result<std::optional<int64_t>> missed =
        first_missed_among(std::span(*listed).first(std::min<size_t>(index, listed->size())), *first);
    if (!missed) return missed;
    if (*missed) return missed_step(id(), **missed);
  }
  if (const std::lock_guard lock(fork_lock()); index > *first) {
    learnt_->deleted = {*first, index};
    learnt_->were_dropped = must_look;
  }
  if (index >= listed->size()) return std::nullopt;
  if ((*listed)[index] == StepState::kLost) return lost_manifest(*this, index);
  return if_late_enough();
}

}  // namespace tp
