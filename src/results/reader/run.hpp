// One run of a simulation. It is cheap to copy and thread-safe. Calls that return a Result read the store
// afresh, and block. Steps are named by their numbers, not their indexes.
#pragma once

#include <chrono>

#include "common/store/run_folder.hpp"
#include "results/reader/numbering.hpp"
#include "results/reader/published.hpp"
#include "results/reader/step.hpp"

namespace tp {

// The values are those of tidepool_results_state.
enum class RunState : uint8_t {
  kOpen,      // A pool is serving it, or was when it was killed.
  kIdle,      // No pool is: its writers fell silent without finishing, or the pool stopped. It may go on.
  kFinished,  // A writer declared it finished, which closed it.
  kClosed,    // Closed by someone else.
};

const char* name_of(RunState state);
inline bool is_closed(RunState state) { return state == RunState::kFinished || state == RunState::kClosed; }

// What a wait does if it would have to pass a deleted step that the run has not asked to drop.
enum class AtDeleted : uint8_t { kPass, kFail };

struct PoolFile;

class Run {
 public:
  Run(std::shared_ptr<Store> store, RunInfo info, std::shared_ptr<const PoolFile> pool = nullptr);

  [[nodiscard]] const RunInfo& info() const { return *info_; }
  [[nodiscard]] const Declaration& declaration() const { return info_->declaration; }
  [[nodiscard]] const RunId& id() const { return declaration().id; }
  // Once the run has left the store, calls on its files fail with removed_error().
  [[nodiscard]] RunFolder& store() const { return *store_; }
  [[nodiscard]] Numbering& numbering() const { return *numbering_; }
  // Null unless the reader was given a pool file.
  [[nodiscard]] const PoolFile* pool() const { return pool_.get(); }

  // The published steps that were not deleted, ascending. kCorrupt if the manifest of one is lost.
  [[nodiscard]] Result<std::vector<int64_t>> steps() const;
  // The number of its first step, even if that is deleted. Nothing until a first whole step is complete.
  [[nodiscard]] Result<std::optional<int64_t>> first_step() const { return numbering_->find_number(0); }
  // kNotFound says whether the step is not declared, not published yet, or deleted.
  [[nodiscard]] Result<Step> step(int64_t number) const;
  // Calls `visit(position, step)` for each of these, on many threads, until one fails.
  Result<> for_each_step(std::span<const int64_t> numbers,
                         const std::function<Result<>(size_t, const Step&)>& visit) const;
  // The number of the last step that was published, even if it is deleted. It lists no manifests.
  [[nodiscard]] Result<std::optional<int64_t>> last_published() const;

  // Of a step that steps() has just given. It spares a request, and a deletion since may show only in a read.
  [[nodiscard]] Result<Step> listed_step(int64_t number) const;
  // For open_summary().
  [[nodiscard]] Result<Step> step_without_values(Manifest bare, Step::ReadAttachments attachments) const;

  // True once the run takes no more blocks.
  [[nodiscard]] Result<bool> closed() const;
  [[nodiscard]] Result<RunState> state() const;
  // True once the whole run has been deleted.
  [[nodiscard]] Result<bool> deleted() const;

  // Waits for the first published step whose number is at least `from`. kClosed if the run has ended
  // without one, and kTimeout if there is none in time. A timeout of zero looks once.
  // With kFail, kNotFound if first_missed() comes before that step.
  [[nodiscard]] Result<int64_t> wait(int64_t from, std::chrono::milliseconds timeout,
                                     AtDeleted at_deleted = AtDeleted::kPass) const;
  // Of the step whose manifest that wait looks for.
  [[nodiscard]] Result<StepIndex> index_to_await(int64_t from) const;
  // The first deleted step from `from` on that the run has not asked to drop. Unless the run has declared an
  // expiry, INT64_MIN stands for the oldest step that is left.
  [[nodiscard]] Result<std::optional<int64_t>> first_missed(int64_t from) const;

 private:
  using SharedManifest = std::shared_ptr<const Manifest>;
  // What it has seen that never changes. Guarded by fork_lock().
  struct Learnt {
    SharedManifest first;       // Once it has been read for its static fields.
    StepIndex published = 0;    // At least so many steps are.
    StepRange deleted;          // The last steps that a wait had to pass.
    bool were_dropped = false;  // It has seen that all of those were.
  };

  [[nodiscard]] Result<Step> unless_deleted(const Step& step, const Result<bool>& deleted) const;
  [[nodiscard]] Result<SharedManifest> manifest(StepIndex index) const;
  [[nodiscard]] Result<SharedManifest> manifest_of_static_fields() const;
  [[nodiscard]] Result<std::optional<int64_t>> first_published(int64_t from, bool ended,
                                                               AtDeleted at_deleted) const;
  [[nodiscard]] bool begins_at_oldest_left(int64_t from) const {
    return from == INT64_MIN && !declaration().expiry.is_set();
  }
  [[nodiscard]] Result<std::optional<int64_t>> first_missed_among(std::span<const StepState> listed,
                                                                  StepIndex from) const;

  std::shared_ptr<RunFolder> store_;
  std::shared_ptr<const RunInfo> info_;
  std::shared_ptr<Numbering> numbering_;
  std::shared_ptr<AttributeHistory> attributes_;
  std::shared_ptr<const PoolFile> pool_;
  std::shared_ptr<Learnt> learnt_ = std::make_shared<Learnt>();
};

// The numbers of the steps that are there, of what list_steps() returned or its start. kCorrupt if one is
// lost.
Result<std::vector<int64_t>> step_numbers(const Run& run, std::span<const StepState> listed);

}  // namespace tp
