// One look at a run, which does a bounded part of the work that is due. All that it knows is in the store, so
// it may be cut short anywhere, and visits to one run may overlap. Calls block.
//
//   begin(); then next_window(), its shares and publish(), as often as wanted; then end()
#pragma once

#include <set>

#include "helper/upkeep/series.hpp"

namespace tp::upkeep {

struct VisitReport {
  std::string run;                   // For messages.
  bool is_over = false;              // No work will ever be due, and the note is gone.
  bool has_moved = false;            // There may be more to do at once.
  bool is_open = false;              // The run may publish more.
  std::optional<int64_t> due_in_ms;  // When a step grows too old.
  uint64_t windows = 0;
  uint64_t deleted = 0;
  std::string problem;
  bool awaits_request = false;    // The only problem is that a person must decide: see OldWindows.
  std::optional<RunId> follower;  // Its derived steps ask for windows, and it may have got more.
  std::string doubt;              // Why a step is kept although `keep_if` was not found true of it.
  MSGPACK_DEFINE(run, is_over, has_moved, is_open, due_in_ms, windows, deleted, problem, awaits_request,
                 follower, doubt)
};

class Visit {
 public:
  // With `run`, a note that is absent or damaged is begun anew.
  Visit(Store& store, const std::string& note, std::optional<RunId> run, OldWindows old = OldWindows::kAsk)
      : store_(store), key_(note_key(note)), named_(std::move(run)), old_(old), report_{key_} {}
  Visit(const Visit&) = delete;
  Visit& operator=(const Visit&) = delete;

  void begin();
  // Null if none is due. It is valid until the next call of this.
  const WindowPlan* next_window();
  void publish(Result<WindowResult> result, const TimeOfDay& now);
  // Deletes what is due at that time, and saves the note.
  VisitReport end(const TimeOfDay& now);

 private:
  static constexpr int64_t kLongestDoubtMs = 60'000;

  // Keeps the first problem for the report. One part's trouble stops no other.
  bool went_well(const auto& outcome) {
    if (!outcome && report_.problem.empty()) report_.problem = outcome.error().message;
    return outcome.has_value();
  }
  Result<> open_run();
  Result<> check_note();
  Result<> let_go();
  Result<> scan();
  Result<> scan_whole_steps(StepIndex published);
  void note_wishes(std::span<const FieldSpec> fields, StepIndex step);
  // Whether there will be no more windows of this length.
  [[nodiscard]] bool has_ended(uint32_t length) const;
  Result<StepFacts::Windows> look_up_results(const Step& step, std::span<const OwnField> fields);
  Result<StepFacts::Content> content_by_condition(const Step& step);
  Result<StepFacts> facts_of(const Step& step);
  [[nodiscard]] Result<Rules> read_rules() const;
  Thinning decide(const Rules& rules, const TimeOfDay& now);
  Result<bool> expire(const Rules& rules, uint8_t kind, const StepRange& steps);
  void come_back_at(int64_t unix_ms, const TimeOfDay& now);
  void drop(const Thinning& thinning);
  Result<> expire_steps(const Rules& rules, const Thinning& thinning);
  Result<> thin(const Rules& rules, const TimeOfDay& now);
  Result<> expire_run(const Rules& rules, const TimeOfDay& now);
  Result<> save(const Result<Rules>& rules);

  Store& store_;
  std::string key_;
  std::optional<RunId> named_;
  OldWindows old_;
  VisitReport report_;
  UpkeepNote note_;
  std::string saved_;  // The note as the store has it.
  std::optional<Run> run_;
  bool is_deleted_ = false;
  bool has_all_steps_ = false;         // The run is closed, and the note has scanned it all.
  std::map<uint32_t, Series> series_;  // Those that could be opened.
  std::set<uint32_t> stalled_;         // The lengths that have failed in this visit.
  std::optional<uint32_t> undecided_;  // A length about which a person must decide.
  std::optional<WindowPlan> plan_;
  uint32_t planned_ = 0;  // Its length.
};

}  // namespace tp::upkeep
