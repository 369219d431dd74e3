// Finds in the store one record for each saved block of a step, asking holders to flush until it has them
// all. An ending that it finds adds the parts that it names.
#pragma once

#include <deque>

#include "common/format/manifest.hpp"
#include "helper/publish/flusher.hpp"

namespace tp {

struct Collection {
  // In slot order. Whole only if nothing is missing. One may have the statistics of others of its field.
  std::vector<PackedRecord> records;
  std::vector<Slot> missing;      // In a run of whole steps, the seats that lack any part.
  std::vector<HelperId> unheard;  // Helpers that may hold those. If there are none, the blocks are lost.
  size_t asked_for = 0;           // Blocks that were not known to be in the store at the start.
  Duration waited{0};             // For holders to write them.
};

class Collector {
 public:
  // `votes` are the step's decided votes, in slot order. They and the declaration must outlive it.
  Collector(Node& node, Flusher& flusher, const Declaration& declaration, StepIndex step,
            std::span<const Vote> votes);

  Task<Result<Collection>> collect();

  // If set, collect() awaits it before it turns from a helper that has failed to any other, and stops on
  // false.
  std::function<Task<bool>()> before_others;

 private:
  // The last comes before calling a block lost: this helper may not have heard of its holder.
  enum class Round : uint8_t { kPackers, kOtherHolders, kAllHolders, kEveryone, kEveryoneAgain };

  [[nodiscard]] std::vector<const Vote*> missing_votes() const;
  [[nodiscard]] std::vector<Slot> missing_slots() const;
  [[nodiscard]] std::set<Incarnation> holders_of_missing() const;
  [[nodiscard]] std::vector<FlushOrder> orders_for(Round round) const;
  [[nodiscard]] bool explained_by(const std::vector<HelperId>& unheard) const;
  Task<Result<>> scan();
  Task<Result<>> read_packs();
  void take(const std::string& file, PackEntry entry);
  void seek_earlier_parts(const RecordHeader& ending);
  void merge_stats();

  Node& node_;
  Flusher& flusher_;
  const Declaration& declaration_;
  StepName step_;
  std::map<Slot, const Vote*> missing_;
  std::map<Slot, PackedRecord> found_;
  std::vector<Slot> unmerged_;       // Of those, with statistics of their own.
  uint64_t stats_bytes_ = 0;         // Of all that were found. Past a limit, each is merged as it comes.
  std::map<uint32_t, Stats*> sums_;  // By field: those of the one record that has the others' too.
  std::deque<Vote> earlier_parts_;   // What their votes would be, if they had any.
  std::map<RecordKey, PackedRecord> unclaimed_;  // Parts that were found before their seat's ending.
  std::set<std::string> scanned_;
  std::set<std::string> stripes_;  // That their holders have left in the step's folder.
  std::set<HelperId> failed_;
};

}  // namespace tp
