// A saved block's holders say how many losses it would survive. If all of them are away, only its ledger
// still knows of it. So a member looks for the blocks of helpers that have gone: on the others, and in the
// store.
#pragma once

#include "helper/hold/holdings.hpp"
#include "helper/ledger/members.hpp"

namespace tp {

using BlocksByStep = std::map<StepName, std::set<RecordKey>>;

// The records of these steps that the helper has, or can rebuild.
struct ListHeld {
  static constexpr uint16_t kType = 61;
  using Reply = std::vector<std::vector<RecordKey>>;
  std::vector<StepName> steps;
  MSGPACK_DEFINE(steps)
};

// What has been read of a step's folder.
struct PacksRead {
  bool is_whole = false;  // The store answered every question, so it lacks what is not here.
  bool is_published = false;
  std::set<std::string> names;
  std::set<RecordKey> records;
};

class BlockSearch {
 public:
  BlockSearch(Node& node, const Members& members, const Holdings& holdings, const Stripes& stripes);

  // Searches if the pool has changed, or blocks are missing. Calls `then` once that is done, or has taken a
  // moment. So a pool that nobody asks does no such work.
  void refresh(std::function<void()> then);

  [[nodiscard]] size_t missing() const { return missing_; }  // After the last whole search.
  [[nodiscard]] size_t sought() const;                       // By the one that is under way.
  // On no helper, but perhaps in the store, which could not be read.
  [[nodiscard]] size_t unchecked() const { return unchecked_; }

 private:
  [[nodiscard]] std::vector<RecordKey> held_of(const StepName& step) const;
  Task<> call_after_search(std::function<void()> then);
  Task<> search();
  Task<> read_ledgers();
  Task<> ask_helpers();
  Task<> look_in_store();

  Node& node_;
  const Members& members_;
  const Holdings& holdings_;
  const Stripes& stripes_;
  BlocksByStep sought_;
  std::map<StepName, PacksRead> stored_;
  size_t missing_ = 0;
  size_t unchecked_ = 0;
  bool has_changed_ = true;
  bool is_searching_ = false;
  Signal searched_{node_.loop};
  Scope scope_;
};

}  // namespace tp
