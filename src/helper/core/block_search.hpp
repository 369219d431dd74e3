// A saved block's holders say how many losses it would survive. If all of them are away, only its ledger
// still knows of it. So a member looks for the blocks of helpers that have gone: on the others, and in the
// store.
#pragma once

#include "helper/hold/holdings.hpp"
#include "helper/ledger/members.hpp"
#include "helper/publish/pack_search.hpp"

namespace tp {

// The records of these steps that the helper has, or can rebuild.
struct ListHeld {
  static constexpr uint16_t kType = 61;
  using Reply = std::vector<std::vector<RecordKey>>;
  std::vector<StepName> steps;
  Incarnation to{};  // Another helper may have its address by now.
  MSGPACK_DEFINE(steps, to)
};

struct HelpersListing {
  Identity helper;
  std::optional<ListHeld::Reply> held;  // Nothing if it has failed, or is away and not forgotten.
};

// Gives the number of listings that will come: one for each helper that is listed.
size_t ask_what_is_held(Node& node, const ListHeld& question, const Inbox<HelpersListing>& listings);

class BlockSearch {
 public:
  BlockSearch(Node& node, const Members& members, const Holdings& holdings, const Stripes& stripes);

  // Searches if the pool has changed, or the last search did not find all. Calls `then` once that is done, or
  // has taken a moment. So a pool that nobody asks does no such work.
  void refresh(std::function<void()> then);

  [[nodiscard]] size_t missing() const { return missing_; }  // In the first step that lacks any.
  [[nodiscard]] size_t sought() const;  // By the search that is under way, or left to the next.
  // On no helper, but perhaps in the store, which could not be read.
  [[nodiscard]] size_t unchecked() const { return unchecked_; }

 private:
  struct SoughtBlocks {
    std::set<RecordKey> keys;
    std::set<Incarnation> holders;  // As their votes name them.
  };
  // What has been read of a step's folder.
  struct PacksRead {
    [[nodiscard]] bool has(const RecordKey& key) const { return is_published || records.contains(key); }
    bool is_published = false;
    bool lacked_some = false;  // At the last look, although the store answered every question.
    std::set<RecordKey> records;
    std::unique_ptr<PackSearch> search;
  };
  enum class Outcome : uint8_t { kOpen, kLacksSome, kUnreadable };

  [[nodiscard]] std::vector<RecordKey> held_of(const StepName& step) const;
  Task<> call_after_search(std::function<void()> then);
  Task<> search();
  Task<> read_ledgers();
  Task<> ask_helpers();
  [[nodiscard]] std::vector<StepName> steps_to_look_at() const;
  Task<> look_in_store();
  Task<Outcome> read_further_packs(StepName step, size_t& calls_left);

  Node& node_;
  const Members& members_;
  const Holdings& holdings_;
  const Stripes& stripes_;
  ShardCalls shards_{node_, Lane::kBulk};
  std::map<StepName, SoughtBlocks> sought_;
  std::map<StepName, PacksRead> stored_;
  size_t missing_ = 0;
  size_t unchecked_ = 0;
  bool has_changed_ = true;
  bool is_searching_ = false;
  Signal searched_{node_.loop};
  Scope scope_;
};

}  // namespace tp
