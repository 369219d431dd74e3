// A call to a silent shard keeps its thread for a long time, and with many shards some shard is always ill.
// So each shard gets only a few calls at once, and whoever waits for one can ask whether it is late: far
// slower than the others are. The only shard of a store is never late, since nothing could take its place.
#pragma once

#include "common/async/semaphore.hpp"
#include "common/protocol/names.hpp"
#include "common/store/shards.hpp"
#include "helper/node/node.hpp"

namespace tp {

using Listing = std::vector<StoreEntry>;

class ShardCalls {
 public:
  enum class Patience : uint8_t {
    kUntilLate,    // There may be another way.
    kUntilSilent,  // It has taken far longer than it last did, too.
  };
  // Of a step's folder: what its shards have shown of some files.
  struct Shown {
    struct File {
      ShardId shard = 0;
      uint64_t size = 0;
    };
    std::map<std::string, File> files;
    std::optional<Error> doubt;      // Why a shard has shown nothing.
    Instant since = Instant::max();  // The first answer.
  };
  // Writes a file of this name. Blocks.
  using Write = std::function<Result<>(Store& store, const std::string& name)>;

  static constexpr Duration kPoll = 50ms;  // For those who wait.

  ShardCalls(Node& node, Lane lane) : node_(node), lane_(lane) {}

  // Runs `work(store, args...)`, which asks only this shard, and gives a Result.
  template <class Work, class... Args>
  Task<std::invoke_result_t<Work, Store&, const Args&...>> call(ShardId shard, Work work, Args... args) {
    using Outcome = std::invoke_result_t<Work, Store&, const Args&...>;
    Semaphore::Permit permit;
    if (has_several()) permit = co_await state_of(shard).turns.take();
    const Inbox<Outcome> outcome(node_.loop);
    scope_.spawn(see_through(shard, std::move(permit),
                             node_.in_store(lane_, std::move(work), std::move(args)...), outcome));
    co_return co_await outcome;
  }
  Task<Result<Listing>> list(ShardId shard, StepName step);
  // Asks only the shards that the names give, and each of them once.
  Task<Result<Shown>> show(StepName step, std::vector<std::string> names, Patience patience);
  // Puts a new file on a shard that answers, and on the next as well if that one fails or is late. Gives the
  // name that counts, which is `name` with a shard's id.
  Task<Result<std::string>> write(std::string name, Write write);

  // Those that may have files. `is_current` costs a request to the catalog.
  Task<Result<std::vector<ShardId>>> with_files(bool is_current);
  // Those that take new files, the likeliest to answer first. These two go by the last call above, or show().
  [[nodiscard]] std::vector<ShardId> for_new_files();
  [[nodiscard]] bool has_several() const { return table_.size() > 1; }
  // A caller who says `since` when it has waited also finds a shard late that answers only the others.
  [[nodiscard]] bool is_past(Patience patience, ShardId shard, Instant since = Instant::max()) const;

 private:
  struct State {
    explicit State(Loop& loop);
    Semaphore turns;
    std::multiset<Instant> calls;  // When they began.
    Instant awaited_since;         // Its last answer, or the start of a call when it had none.
    Duration took{0};  // The longest of its last calls that succeeded. A busy shard's differ widely.
    Instant took_until;
    Instant failed = Instant::min();
  };

  template <class Outcome>
  Task<> see_through(ShardId shard, Semaphore::Permit permit, Inbox<Outcome> done, Inbox<Outcome> outcome) {
    const Instant began = note_start(shard);
    Outcome result = co_await done;
    note_end(shard, began, result.has_value());
    permit.reset();
    outcome.push(std::move(result));
  }
  State& state_of(ShardId shard) { return states_.try_emplace(shard, node_.loop).first->second; }
  Instant note_start(ShardId shard);
  void note_end(ShardId shard, Instant began, bool has_succeeded);
  [[nodiscard]] Duration wait_for(const State& state) const;

  Node& node_;
  Lane lane_;
  std::vector<ShardInfo> table_;
  std::map<ShardId, State> states_;
  Scope scope_;
};

// Its text stays the same while the shard is silent.
Error silence_of(ShardId shard);
// Says which shard has failed.
Error failure_of(ShardId shard, const Error& error);

// Gives the outcome of `task` to an inbox that several share.
template <class T>
Task<> deliver(Task<Result<T>> task, size_t from, Inbox<Answer<T>> answers) {
  Result<T> result = co_await task;
  answers.push({from, std::move(result)});
}

}  // namespace tp
