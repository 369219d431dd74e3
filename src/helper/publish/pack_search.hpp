// The one way to find a step's records in the store. It asks the shards side by side and gives each pack as
// it comes, so whoever has found enough need not wait for a shard that is ill.
#pragma once

#include <deque>

#include "helper/hold/step_files.hpp"
#include "helper/publish/shard_calls.hpp"

namespace tp {

struct FoundPack {
  std::string name;
  std::vector<PackEntry> entries;  // Those that the file is long enough for.
  bool is_vouched_for = false;     // Nothing may rest on any other. See PackSearch::vouch_for().
  Buffer start;                    // Of the file, if its writer has told of more than its index.
};

// It gives no pack that is vouched for twice.
class PackSearch {
 public:
  enum class Purpose : uint8_t { kToRelyOn, kToReport };  // The second does not ask who vouches.

  PackSearch(Node& node, ShardCalls& shards, StepName step, Purpose purpose = Purpose::kToRelyOn)
      : node_(node), shards_(shards), step_(std::move(step)), purpose_(purpose) {}

  // Each of these two begins a look, whose packs next() then gives.
  //
  // At packs that their writers have told of. It gives the names of those that their shards do not show.
  Task<Result<std::vector<std::string>>> look_at(std::vector<PackWord> told);
  // At all the others. Those of the `likely` writers are read first.
  Task<Result<>> look_everywhere(ShardCalls::Patience patience, std::set<Incarnation> likely = {});
  // Nothing once the look is over. It may be left unfinished.
  Task<std::optional<FoundPack>> next();
  // Why the look that is over may have missed a pack.
  [[nodiscard]] const std::optional<Error>& doubt() const { return doubt_; }
  // The shards of all packs that it has given have answered since.
  [[nodiscard]] Instant shown() const { return shown_; }

  // Checks a pack that nobody vouches for, and writes it again. Gives the name to use, or nothing if it is
  // damaged or gone.
  Task<Result<std::optional<std::string>>> vouch_for(std::string name);
  // From the stripes that the looks have seen, which their holders have left there. True if it made a pack.
  Task<Result<bool>> rebuild(std::set<RecordKey> missing);
  [[nodiscard]] bool has_seen_stripes() const { return !stripes_.empty(); }

 private:
  struct Unread {
    PackWord pack;
    bool is_told = false;
  };
  // What the look still has to do on one shard.
  struct Work {
    std::deque<Unread> unread;
    size_t calls = 0;
  };
  struct News {
    ShardId shard = 0;
    std::variant<Result<Listing>, Result<FoundPack>> outcome;
  };

  void begin(ShardCalls::Patience patience);
  Task<> list(ShardId shard, Inbox<News> news);
  Task<> read(ShardId shard, Unread unread, Inbox<News> news);
  void start_reads();
  void note_listing(ShardId shard, const Listing& files);
  void note_failure(ShardId shard, const Error& error);
  [[nodiscard]] std::string new_name() const;

  Node& node_;
  ShardCalls& shards_;
  StepName step_;
  Purpose purpose_;
  ShardCalls::Patience patience_{};
  std::vector<std::string> likely_prefixes_;
  std::set<std::string> given_;
  std::set<std::string> stripes_;
  std::map<ShardId, Work> work_;
  std::optional<Error> doubt_;
  Instant shown_ = Instant::max();
  Inbox<News> news_{node_.loop};
  std::optional<Scope> calls_;
};

}  // namespace tp
