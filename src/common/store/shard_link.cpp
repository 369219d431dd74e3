#include "common/store/shard_link.hpp"

#include "common/base/fork_lock.hpp"

namespace tp {

Result<Store*> ShardLink::target() const {
  std::unique_lock lock(fork_lock());
  if (store_) return store_.get();
  lock.unlock();
  Result<std::unique_ptr<Store>> opened = open_(location_, use_);
  if (!opened) return fail(opened.error());
  const std::scoped_lock again(fork_lock());
  if (!store_) store_ = std::move(*opened);
  return store_.get();
}

// So work that can do without the shard spends at most a fifth of its time on asking it.
void ShardLink::note_outcome(std::chrono::steady_clock::time_point began, bool has_answered) {
  const auto now = std::chrono::steady_clock::now();
  const bool was_slow = now - began > std::chrono::milliseconds(200);
  silent_until_ = has_answered || !was_slow ? now : now + 4 * (now - began);
}

}  // namespace tp
