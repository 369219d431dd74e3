// A pack waits for its step's last record so that the store gets few files. On slow links the store would
// then be idle for the whole burst, and the step visible only a burst's time after it. So while a helper has
// no pack to write, it sends the records that wait ahead, as the first sections of their pack.
//
// Those records stay in their queue, and count as unwritten. If anything goes wrong, the upload is discarded
// and they are packed like any others.
#pragma once

#include <deque>

#include "helper/hold/holdings.hpp"
#include "helper/hold/late_files.hpp"
#include "helper/hold/pack_file.hpp"

namespace tp {

class HeadStarts {
 public:
  struct Hooks {
    // The step's records in the order in which packs will take them. Null if it has none, or the store is in
    // no state for uploads.
    std::function<const std::deque<HeldRef>*(const StepName&)> queue_of;
    std::function<bool()> is_packing;
    std::function<bool()> yields;
    // Nothing if a pack of the step could not be written now.
    std::function<Task<std::optional<PackPlace>>(StepName, uint64_t bytes)> find_place;
  };

  HeadStarts(Node& node, Holdings& holdings, LateFiles& late_files, Hooks hooks)
      : node_(node), holdings_(holdings), late_files_(late_files), hooks_(std::move(hooks)) {}

  // The step's queue has grown to so many bytes.
  void note_queued(const StepName& step, uint64_t bytes);
  // The start of this pack, if it has one. Its records are then taken out of `pack.records`.
  PackStart take(const StepName& step, Loaded& pack);

  [[nodiscard]] bool is_sending() const { return is_sending_; }
  [[nodiscard]] uint64_t sends_ended() const { return sends_ended_; }

 private:
  struct Begun {
    PackStart start;
    std::vector<HeldRef> held;
  };
  struct Open {
    std::shared_ptr<PackUpload> way;
    std::shared_ptr<void> duty;  // Of a drainer, to stay.
  };

  Task<> watch();
  [[nodiscard]] bool is_stale(const StepName& step, const Begun& begun) const;
  [[nodiscard]] std::vector<HeldRef> next_section(const StepName& step) const;
  [[nodiscard]] bool may_send() const;
  Task<> send_next(StepName step);
  Task<Result<>> send(StepName step);
  void give_up(const StepName& step);
  Task<> discard(Open open);

  Node& node_;
  Holdings& holdings_;
  LateFiles& late_files_;
  Hooks hooks_;
  std::set<StepName> candidates_;
  std::map<StepName, Begun> begun_;
  std::vector<Open> open_;                    // Each until nothing else refers to it.
  uint64_t least_bytes_ = kLeastUploadBytes;  // Of a section, as the last upload has told.
  bool is_watching_ = false;
  bool is_sending_ = false;
  uint64_t sends_ended_ = 0;
  Instant rests_until_ = Instant::min();
  Signal changed_{node_.loop};
  Scope scope_;
};

}  // namespace tp
