#include "operator/shards/evacuation.hpp"

#include <set>

#include "common/store/sharded_store.hpp"

namespace tp::shards {
namespace {

constexpr size_t kFilesAtOnce = 8;  // Each is whole in memory, twice.

class Evacuation {
 public:
  Evacuation(ShardSet& set, ShardId shard, const std::function<void(const Moved&)>& progress)
      : set_(set), view_(set.view()), shard_(shard), progress_(progress) {}

  // No single listing shows that nothing is left, since a server may lack its volume for a moment.
  Result<Moved> run() {
    Result<> done = set_.check_gateways(*view_, shard_, true);
    for (int passes = 0; done && (has_written_.exchange(false) || passes < 2); ++passes)
      done = copy_the_rest();
    return done.map([&] { return moved_; });
  }

 private:
  Result<> copy_the_rest() {
    std::vector<std::string> keys;
    return add_unchecked_files("", 0, keys)
        .and_then([&] {
          return for_each_in_parallel(keys.size(), kFilesAtOnce, [&](size_t at) { return copy(keys[at]); });
        })
        .and_then([&] { return set_.check_gateways(*view_, shard_, true); });
  }

  Result<> add_unchecked_files(const std::string& folder, int depth, std::vector<std::string>& keys) {
    constexpr int kDepthOfRuns = 3;  // NAME/RUN/UID
    const Result<std::vector<StoreEntry>> entries = set_.list(*view_, shard_, folder);
    if (!entries) return fail(entries.error());
    for (const StoreEntry& entry : *entries) {
      if (entry.name.starts_with('.') || entry.name == "lost+found") continue;
      const std::string key = folder.empty() ? entry.name : folder + '/' + entry.name;
      const StepsDepth place = depth_in_steps(key);
      if (!entry.is_folder && place == StepsDepth::kFile && !checked_.contains(key)) keys.push_back(key);
      if (!entry.is_folder || place == StepsDepth::kFile ||
          (place == StepsDepth::kElsewhere && depth >= kDepthOfRuns))
        continue;
      if (Result<> added = add_unchecked_files(key, depth + 1, keys); !added) return added;
    }
    return {};
  }

  // Nothing if it is absent.
  Result<std::optional<Buffer>> read(ShardId shard, const std::string& key) {
    std::optional<Buffer> bytes;
    return set_
        .ask(*set_.view(), shard,
             [&](Store& store) -> Result<> {
               Result<Buffer> found = store.read_all(key);
               if (found) bytes = std::move(*found);
               return found || found.error().code == Code::kNotFound ? Result<>() : fail(found.error());
             })
        .map([&] { return std::move(bytes); });
  }

  // A copy that an interrupted call or a writer has left is written again, so that this call's own write
  // vouches for it. The comparison is with a second read, since a write would give a damaged download a fresh
  // checksum.
  Result<> copy(const std::string& key) {
    constexpr int kMostWrites = 3;
    for (int writes = 0;; ++writes) {
      // It may be retired meanwhile, too.
      const ShardId successor = set_.view()->table.stand_in_for(view_->table.successor_of(shard_, key), key);
      const Result<std::optional<Buffer>> original = read(shard_, key);
      const Result<std::optional<Buffer>> copied = original ? read(successor, key) : original;
      if (!copied) return fail(copied.error());
      const std::optional<Buffer>& bytes = *original;
      const std::optional<Buffer>& copy = *copied;
      if (!bytes) return writes > 0 ? withdraw(successor, key) : Result<>();
      const bool is_same = copy && copy->text() == bytes->text();
      if (is_same && writes > 0) {
        note(key, bytes->size());
        return {};
      }
      if (writes == kMostWrites)
        return fail(Code::kUnavailable, "the copy of {} keeps differing from it", key);
      if (!is_same) has_written_ = true;
      if (Result<> written = put_on_shard(set_, successor, key, {*bytes}); !written) return written;
    }
  }

  // The file was deleted while it was copied, unless the whole shard is being cleared away.
  Result<> withdraw(ShardId successor, const std::string& key) {
    return set_.is_sealed(*view_, shard_)
        .and_then([&](bool /*shows_its_marker*/) { return set_.refresh(); })
        .and_then([&] {
          if (set_.view() != view_) return Result<>();
          return set_.ask(*view_, successor, [&](Store& store) { return store.remove(key); });
        });
  }

  void note(const std::string& key, uint64_t bytes) {
    const std::scoped_lock lock(mutex_);
    checked_.insert(key);
    moved_ = {moved_.files + 1, moved_.bytes + bytes};
    progress_(moved_);
  }

  ShardSet& set_;
  const std::shared_ptr<const ShardView> view_;
  const ShardId shard_;
  const std::function<void(const Moved&)>& progress_;
  std::atomic<bool> has_written_ = false;  // A file that its successor lacked.
  std::mutex mutex_;
  std::set<std::string> checked_;
  Moved moved_;
};

}  // namespace

Result<Moved> evacuate(ShardSet& set, ShardId shard, const std::function<void(const Moved&)>& progress) {
  return Evacuation(set, shard, progress).run();
}

}  // namespace tp::shards
