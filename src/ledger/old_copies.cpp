#include "ledger/old_copies.hpp"

#include "ledger/messages.hpp"
#include "ledger/succession.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

constexpr Duration kPatience = 1s;

// True if this pool has taken the ledger out of the store, and nothing shows that it has left `config`.
Result<bool> may_be_newest(Store& store, const RunId& run, ConfigId config, const PoolName& pool) {
  for (const std::string& key :
       {layout::closed(run), layout::successor(run, static_cast<uint64_t>(config))}) {
    const Result<bool> has_ended = has_file(store, key);
    if (!has_ended || *has_ended) return has_ended.map(std::logical_not());
  }
  const Result<Claimable> claim = check_claim(store, run, pool, 0);
  if (!claim && claim.error().code != Code::kConflict) return fail(claim.error());
  return claim && claim->mine;
}

Task<std::vector<Identity>> find_members(Node& node, RunId run, ConfigId config) {
  std::vector<Identity> helpers;
  const Inbox<Answer<LedgerState>> answers(node.loop);
  for (const auto& [id, helper] : node.directory.helpers()) {
    const ReadLedger request{.to = {run, config, id}, .most_steps = 0};
    node.ask(helper.identity.address, request, kPatience, answers, helpers.size());
    helpers.push_back({.id = id});
  }
  std::vector<Identity> members;
  for (size_t awaited = helpers.size(); awaited > 0 && members.size() < kLedgerMembers; --awaited) {
    const Answer<LedgerState> answer = co_await answers;
    if (answer.result && answer.result->standing == Standing::kRestarted)
      members.push_back(helpers[answer.from]);
  }
  co_return members;
}

}  // namespace

Task<Result<LedgerConfig>> record_old_copy(Node& node, RunId run, ConfigId config) {
  const Result<LedgerConfig> newest = co_await node.in_store(Lane::kControl, newest_in_store, run, node.pool);
  if (!newest || !newest->parked()) co_return newest;
  const Result<bool> is_newest =
      co_await node.in_store(Lane::kControl, may_be_newest, run, config, node.pool);
  if (!is_newest || !*is_newest) co_return is_newest.map([&](bool /*is_newest*/) { return *newest; });
  LedgerConfig found{config, newest->generation + 1};
  found.members = co_await find_members(node, run, config);
  if (found.members.size() < kQuorum)
    co_return fail(Code::kUnavailable, "no other member of its ledger has been started yet");
  co_return co_await node.in_store(Lane::kControl, record_members, run, found, node.pool);
}

}  // namespace tp
