// The files that tell a pool which runs want windows or expiry, and by which rules. Every call blocks.
//
//   .upkeep/runs/HASH     a run's note, for as long as work may be due
//   .upkeep/users/USER    the rule for all of a user's runs
//   .upkeep/changed       has new bytes after each change of a rule
//   NAME/RUN/expiry       takes the place of the rule in the run's declaration
//   NAME/RUN/expiries/N   the Nth to do so, from the second on. `expiry` then has a copy, marked as one
//   NAME/RUN/late/STEP    when a step appeared, if that was long after its manifest was dated
#pragma once

#include "common/format/declaration.hpp"
#include "common/store/deletions.hpp"

namespace tp {

constexpr const char* kUpkeepNotes = ".upkeep/runs";
constexpr const char* kUpkeepChanged = ".upkeep/changed";

// Window k has the steps from index k * length on.
struct WindowProgress {
  uint64_t next = 0;            // Those before it are published.
  std::optional<RunId> target;  // The run that has them, once it is declared.
  bool was_open = false;        // When that was last seen.
  MSGPACK_DEFINE(next, target, was_open)
};

// How far the work had come at some time. An older note only makes a visit look at more.
struct UpkeepNote {
  RunId run;
  StepIndex scanned = 0;                       // The next two hold for the steps before this one.
  std::map<uint32_t, WindowProgress> windows;  // By their length.
  bool has_drops = false;
  StepIndex dropped = 0;  // Each step before it has been deleted for `drop_snapshots`, or is to stay.
  StepIndex expired = 0;  // Those before it have no file left, but for a first one with static fields.
  std::optional<int64_t> ended_unix_ms;  // The run is closed, and has published no step after this time.
  // Those from `expired` to just below `counted` that count among the last steps, in order.
  StepIndex counted = 0;
  std::vector<StepRange> lasting;
  // Of the last step that was scanned, or 0. Copies of a run have one uid, and this tells them apart.
  uint64_t fingerprint = 0;
  // A step on which `keep_if` could not be evaluated. Anyone may read a note, so it does not have the cause.
  std::optional<StepIndex> doubted;
  MSGPACK_DEFINE(run, scanned, windows, has_drops, dropped, expired, ended_unix_ms, counted, lasting,
                 fingerprint, doubted)
};

// Its name in kUpkeepNotes.
std::string note_name(const RunId& run);
std::string note_key(const std::string& name);
// kCorrupt unless its numbers are safe to use.
Result<UpkeepNote> decode_upkeep_note(ByteSpan bytes);

bool asks_for_windows(std::span<const FieldSpec> fields);
// Whether the declaration alone shows that the run needs a note.
bool asks_for_upkeep(const Declaration& declaration);
// Gives the run a note, unless it has one.
Result<> enlist_for_upkeep(Store& store, const RunId& run);
// For a run that has just been declared: the same, if it or its owner's rule asks.
Result<> enlist_if_asked(Store& store, const RunInfo& run);

// A manifest's bytes can be fixed long before the store takes them.
std::string late_dates_folder(const RunId& run);
Result<> note_late_date(Store& store, const RunId& run, StepIndex step, int64_t unix_ms);
// When the step appeared, if its manifest says `unix_ms`.
Result<int64_t> true_date(Store& store, const RunId& run, StepIndex step, int64_t unix_ms);

struct RunRule {
  Expiry expiry;
  uint64_t changes = 0;  // Since the run was declared.
};
Result<uint64_t> count_rule_changes(Store& store, const RunId& run);
Result<RunRule> expiry_of_run(Store& store, const Declaration& declaration);
Result<Expiry> expiry_of_user(Store& store, const std::string& user);
// If either is interrupted, it must be repeated. The first gives kConflict if another rule has been that
// change.
Result<> set_expiry_of_run(Store& store, const RunId& run, const RunRule& rule);
Result<> set_expiry_of_user(Store& store, const std::string& user, const Expiry& expiry);

}  // namespace tp
