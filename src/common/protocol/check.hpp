// How a writer learns whether its run can be published, and says that it is done. Type 82.
#pragma once

#include <bit>
#include <map>
#include <set>

#include "common/format/visit.hpp"

namespace tp {

// The first step from `from` on in which a field is due, or kMaxSteps.
inline StepIndex next_due(const Declaration& declaration, StepIndex from) {
  StepIndex next = declaration.writers > 0 ? std::min(from, kMaxSteps) : kMaxSteps;
  for (const FieldSpec& field : declaration.fields) {
    if (field.is_static && from > 0) continue;
    next = std::min(next, (from + field.every - 1) / field.every * field.every);
  }
  return next;
}

class SlotSet {
 public:
  void insert(Slot slot) {
    words_.resize(std::max<size_t>(words_.size(), slot / 64 + 1));
    words_[slot / 64] |= uint64_t{1} << (slot % 64);
  }
  void keep_only(const SlotSet& other) {
    words_.resize(std::min(words_.size(), other.words_.size()));
    for (size_t i = 0; i < words_.size(); ++i) words_[i] &= other.words_[i];
  }
  [[nodiscard]] bool contains(Slot slot) const {
    return slot / 64 < words_.size() && (words_[slot / 64] >> (slot % 64) & 1U) != 0;
  }
  [[nodiscard]] size_t size() const {
    size_t count = 0;
    for (const uint64_t word : words_) count += std::popcount(word);
    return count;
  }

  // Each of a job's ranks is sent the set, which most often has all of its slots or next to none.
  void msgpack_pack(auto& packer) const {
    Rows rows;
    for (const uint64_t word : words_) {
      if (rows.empty() || rows.back().first != word) rows.emplace_back(word, 0);
      ++rows.back().second;
    }
    packer.pack(rows);
  }
  void msgpack_unpack(const msgpack::object& object) {
    words_.clear();
    for (const auto& [word, times] : object.as<Rows>()) {
      if (words_.size() + times > kMaxBlocksPerStep / 64) throw msgpack::type_error();
      words_.insert(words_.end(), times, word);
    }
  }

 private:
  using Rows = std::vector<std::pair<uint64_t, uint32_t>>;  // Of equal words, with their count.

  std::vector<uint64_t> words_;
};

// Any blocks of a run, in about a bit each.
class BlockSet {
 public:
  void insert(const Declaration& run, StepIndex step, Slot slot) {
    words_[place_of(run, step, slot) / 64] |= uint64_t{1} << (place_of(run, step, slot) % 64);
  }
  void merge(const BlockSet& other) {
    for (const auto& [place, word] : other.words_) words_[place] |= word;
  }
  [[nodiscard]] bool contains(const Declaration& run, StepIndex step, Slot slot) const {
    const auto word = words_.find(place_of(run, step, slot) / 64);
    return word != words_.end() && (word->second >> (place_of(run, step, slot) % 64) & 1U) != 0;
  }
  MSGPACK_DEFINE(words_)

 private:
  static uint64_t place_of(const Declaration& run, StepIndex step, Slot slot) {
    return step * run.slot_count() + slot;
  }

  std::map<uint64_t, uint64_t> words_;
};

// What the visits add up to.
struct Roll {
  uint64_t present = 0;          // Processes that have the run open.
  bool is_over = false;          // None has, and every seat is done.
  std::set<uint32_t> contested;  // The seats of those who ask, if they may be of a second program.
  uint64_t visits = 0;          // Up to the latest of each writer. A member that has missed one counts fewer.
  uint64_t held = 0;            // Seats that are taken, and not done.
  std::set<uint64_t> launches;  // Of those who ask, if a writer of theirs has come.
  MSGPACK_DEFINE(present, is_over, contested, visits, held, launches)
};

struct RunProgress {
  enum class State : uint8_t {
    kOpen = 0,
    kAsleep = 1,  // Its ledger has no members until it is opened again.
    kClosed = 2,
    kRemoved = 3,   // From the store, behind the pool's back.
    kFinished = 4,  // Closed, with the step that its writers named. Only for a visit that names one.
  };
  State state = State::kOpen;
  StepIndex published = 0;
  std::string problem;  // Why step `published`, which is complete, is not published.
  bool problem_is_permanent = false;
  std::set<StepRemark> remarks;  // The latest few.

  StepIndex incomplete = 0;  // The first step that lacks a block.
  SlotSet lacking;
  std::optional<StepIndex> overtaken;  // A later step that is complete.
  bool has_open_steps = false;
  StepIndex refused_from = 0;  // Steps this far ahead cannot be saved yet.
  Roll roll;
  std::optional<StepIndex> last;  // The run ends with this step. A quorum has synced that.
  StepIndex end = 0;              // Past the last step that is published or has a block.
  // In a run of whole steps: the numbers of steps `incomplete` and `published`, if a writer has ended them.
  std::optional<int64_t> incomplete_number;
  std::optional<int64_t> problem_number;
  bool is_closing = false;     // It has ended, and the store has yet to say so.
  bool problem_rests = false;  // Only a writer or an operator can end the problem.
  BlockSet voted;  // If asked for. It has every saved block from step `published` on, and those in doubt.
  MSGPACK_DEFINE(state, published, problem, problem_is_permanent, remarks, incomplete, lacking, overtaken,
                 has_open_steps, refused_from, roll, last, end, incomplete_number, problem_number, is_closing,
                 problem_rests, voted)

  // True if a step lacks a block although the run has come that far, or is to.
  [[nodiscard]] bool has_gap() const {
    return state == State::kOpen && (incomplete < end || (last && incomplete <= *last));
  }
  // True while the pool has complete steps before `end` to check and publish.
  [[nodiscard]] bool is_working_before(StepIndex end) const {
    return state == State::kOpen && !problem_is_permanent && has_open_steps &&
           published < std::min(end, incomplete);
  }
  // True if a run that ends with step `last` needs no more blocks, and so is about to be closed.
  [[nodiscard]] bool is_complete_through(StepIndex last) const {
    return state == State::kOpen && !problem_is_permanent && incomplete > last;
  }
};

// Any helper answers with what the ledger's members know: at once, unless they must first sync the run's last
// step, or that a writer has come or left. It is safe to repeat.
struct CheckRun {
  static constexpr uint16_t kType = 82;
  using Reply = RunProgress;
  RunId run;
  Visit visit;
  bool look_in_store = false;
  bool is_just_opened = false;  // So a helper that takes the run for asleep is behind, and refuses.
  bool wants_votes = false;
  MSGPACK_DEFINE(run, visit, look_in_store, is_just_opened, wants_votes)
};

}  // namespace tp
