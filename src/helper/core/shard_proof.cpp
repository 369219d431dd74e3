#include "helper/core/shard_proof.hpp"

#include "common/store/shard_set.hpp"

namespace tp {
namespace {

constexpr Duration kPatienceWithAShard = 1s;

ShardSet* shard_set_of(Store& store) { return dynamic_cast<ShardSet*>(store.shards().value_or(nullptr)); }

// The marker is read last, so that a bare mount point gives no answer. An older copy must give one.
Result<> on_marked_shard(Store& store, ShardId shard, const std::function<Result<>(Store&)>& call) {
  ShardSet* const set = shard_set_of(store);
  if (set == nullptr) return fail(Code::kUnavailable, "the store is down");
  return set->view_with(shard).and_then([&](const std::shared_ptr<const ShardView>& view) {
    return set->check_is_own(*view, shard)
        .and_then([&] { return set->shows_marker(*view, shard); })
        .and_then([&](bool /*is_sealed*/) { return call(*view->links[shard]); })
        .and_then([&] { return set->shows_marker(*view, shard); })
        .map([](bool /*is_sealed*/) {});
  });
}

// The probe has the helper note the shard's stamp before it joins.
Result<bool> leave_on_shard(Store& store, ShardId shard, const std::string& key) {
  std::ignore = probe_shard(store, shard);
  return on_marked_shard(store, shard, [&](Store& one) { return one.put(key, {}); }).map([] { return true; });
}

Result<bool> shard_lacks(Store& store, ShardId shard, const std::string& key) {
  bool lacks = false;
  const auto look = [&](Store& one) -> Result<> {
    const Result<Buffer> file = one.read_all(key);
    lacks = !file && file.error().code == Code::kNotFound;
    return {};
  };
  return on_marked_shard(store, shard, look).map([&] { return lacks; });
}

Result<bool> remove_on_shard(Store& store, ShardId shard, const std::string& key) {
  return on_marked_shard(store, shard, [&](Store& one) { return one.remove(key); }).map([] { return true; });
}

}  // namespace

ShardProof::Ids ShardProof::shards() const {
  const ShardSet* const set = shard_set_of(workers_.gate().behind());
  Ids ids;
  for (const ShardInfo& shard : set != nullptr ? set->known() : std::vector<ShardInfo>()) {
    if (shard.state == ShardState::kActive && !shard.has_catalog) ids.push_back(shard.id);
  }
  return ids;
}

Task<ShardProof::Ids> ShardProof::leave(Ids shards, std::string key) {
  return ask_each(std::move(shards), std::move(key), leave_on_shard);
}

Task<ShardProof::Ids> ShardProof::find_lacking(Ids shards, std::string key) {
  return ask_each(std::move(shards), std::move(key), shard_lacks);
}

void ShardProof::remove(const Ids& shards, const std::string& key) {
  for (const ShardId shard : shards)
    scope_.spawn(ask(shard, key, remove_on_shard, Instant::max(), Outcomes(loop_)));
}

Task<ShardProof::Ids> ShardProof::ask_each(Ids shards, std::string key, Call call) {
  const Instant deadline = loop_.now() + kPatienceWithAShard;
  const Outcomes outcomes(loop_);
  for (const ShardId shard : shards) scope_.spawn(ask(shard, key, call, deadline, outcomes));
  Ids found;
  for (size_t awaited = shards.size(); awaited > 0; --awaited) {
    const std::optional<std::pair<ShardId, bool>> outcome = co_await outcomes.until(deadline);
    if (!outcome) break;
    if (outcome->second) found.push_back(outcome->first);
  }
  co_return found;
}

Task<> ShardProof::ask(ShardId shard, std::string key, Call call, Instant begin_by, Outcomes outcomes) {
  Semaphore& turns = turns_.try_emplace(shard, loop_, 1).first->second;
  const Semaphore::Permit permit = co_await turns.take();
  if (loop_.now() > begin_by) co_return;
  const Inbox<Result<bool>> done(loop_);
  Store* const store = &workers_.gate().behind();
  offload(
      workers_.unheld(), Lane::kBulk, [call, store, shard, key] { return call(*store, shard, key); }, done);
  const Result<bool> outcome = co_await done;
  outcomes.push({shard, outcome.value_or(false)});
}

}  // namespace tp
