// Finds one stored record for each saved block of a step. It asks holders to flush, takes their word for the
// packs that their shards show, and has the others packed again. Only for what is then still missing does it
// search the store. An ending that it finds adds the parts that it names.
#pragma once

#include <deque>

#include "common/format/manifest.hpp"
#include "helper/publish/flusher.hpp"
#include "helper/publish/pack_search.hpp"

namespace tp {

struct Collection {
  // In slot order. Whole only if nothing is missing. One may have the statistics of others of its field.
  std::vector<PackedRecord> records;
  std::vector<Slot> missing;      // In a run of whole steps, the seats that lack any part.
  std::vector<HelperId> unheard;  // Helpers that may hold those. If there are none, the blocks are lost.
  std::map<std::string, Buffer> starts;  // As FoundPack::start, by pack.
  std::set<HelperId> writers;            // That have told of packs.
  Duration waited{0};                    // For holders to write them.
  Instant shown = Instant::max();        // The shards of all its packs have answered since.
};

class Collector {
 public:
  // `votes` are the step's decided votes, in slot order. They and the declaration must outlive it.
  Collector(Node& node, Flusher& flusher, const Declaration& declaration, StepIndex step,
            std::span<const Vote> votes);

  // It fails if a block may be on a shard that is out of reach.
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
  [[nodiscard]] std::vector<FlushOrder> orders_to_all(Round round) const;
  [[nodiscard]] bool explained_by(const std::vector<HelperId>& unheard) const;
  Task<Result<>> prepare_for(Round round);
  Task<Result<bool>> ask_holders(Round round);
  Task<Result<>> search(ShardCalls::Patience patience, bool may_copy);
  Task<Result<>> search_once_more();
  Task<> take_found();
  Task<> take_all(FoundPack pack);
  [[nodiscard]] bool is_wanted(const PackEntry& entry) const;
  void take(const std::string& file, PackEntry entry);
  void seek_earlier_parts(const RecordHeader& ending);
  void merge_stats();

  Node& node_;
  Flusher& flusher_;
  const Declaration& declaration_;
  StepName step_;
  PackSearch packs_;
  std::map<Slot, const Vote*> missing_;
  std::map<Slot, PackedRecord> found_;
  std::vector<Slot> unmerged_;       // Of those, with statistics of their own.
  uint64_t stats_bytes_ = 0;         // Of all that were found. Past a limit, each is merged as it comes.
  std::map<uint32_t, Stats*> sums_;  // By field: those of the one record that has the others' too.
  std::deque<Vote> earlier_parts_;   // What their votes would be, if they had any.
  std::map<RecordKey, PackedRecord> unclaimed_;  // Parts that were found before their seat's ending.
  std::map<HelperId, std::vector<std::string>> told_;
  std::set<std::string> unfit_;       // Of those packs.
  std::vector<FoundPack> unvouched_;  // By the last look.
  std::optional<Error> doubt_;        // Why the last search may have missed a record.
  Collection collection_;
  std::set<HelperId> failed_;
};

}  // namespace tp
