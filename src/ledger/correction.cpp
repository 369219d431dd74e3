#include "ledger/correction.hpp"

#include <spdlog/spdlog.h>

#include "ledger/fate.hpp"
#include "ledger/parked.hpp"
#include "ledger/succession.hpp"
#include "ledger/tenancy.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kCorrectionPatience = 300ms;
constexpr Duration kEntryPatience = 2s;

// A member that still has its incarnation, although this helper's etcd does not list that.
// On this machine, silence shows one too: a process that has ended refuses the connection.
Task<std::optional<Identity>> find_stranger(Node& node, RunId run, LedgerConfig config) {
  std::erase_if(config.members, [&](const Identity& member) {
    const HelperEntry* listed = node.directory.helper(member.incarnation);
    const HelperState state = listed != nullptr ? node.directory.state_of(*listed) : HelperState::kSilent;
    return state == HelperState::kActive || state == HelperState::kDraining;
  });
  const Inbox<Answer<LedgerState>> answers(node.loop);
  const auto ask = [&](size_t i) {
    const ReadLedger request{.to = {run, config.id, config.members[i].id}, .most_steps = 0};
    node.ask(config.members[i].address, request, kCorrectionPatience, answers, i);
  };
  for (size_t i = 0; i < config.members.size(); ++i) ask(i);
  std::set<size_t> asked_again;
  for (size_t awaited = config.members.size(), paused = 0; awaited > 0; --awaited) {
    const Answer<LedgerState> answer = co_await answers;
    const Identity& member = config.members[answer.from];
    if (answer.result && answer.result->standing == Standing::kIntact) co_return member;
    if (answer.result || !member.address.starts_with("127.")) continue;
    const Code code = answer.result.error().code;
    if (code == Code::kTimeout && ++paused == kQuorum) co_return member;
    // A link that has long been silent is closed at this end, which fails its calls too. A new one is not.
    if (code == Code::kUnavailable && asked_again.insert(answer.from).second) {
      ask(answer.from);
      ++awaited;
    }
  }
  co_return std::nullopt;
}

// Only etcd itself can tell that this helper's copy of it is not merely late, or that the stranger's is
// another and has not merely been restored.
Task<Result<bool>> yield_to(Node& node, RunEntry run, Identity stranger) {
  const Inbox<Answer<bool>> answers(node.loop);
  node.ask(stranger.address, HasOtherEtcd{node.self.incarnation}, kEntryPatience, answers);
  const Answer<bool> other = co_await answers;
  const HelperEntry own{.identity = node.self, .wire_version = kWireVersion};
  if (!other.result.value_or(false) || node.directory.state_of(own) == HelperState::kSilent)
    co_return fail(Code::kUnavailable,
                   "its member '{}' is paused, or has yet to notice that etcd has gone back", stranger.id);
  const bool has_members = !run.ledger.parked();
  run.ledger = {};
  run.closed = run.unrecorded = false;
  KvTransaction change = replace(run);
  if (!has_members) change.puts = {{keys::intent(run.declaration.id), node.self.id}};
  change.unchanged.emplace_back(keys::alive(stranger.incarnation), 0);
  const Result<KvOutcome> outcome = co_await node.transact(change);
  if (!outcome) co_return fail(outcome.error());
  if (!outcome->won) co_return true;
  co_return fail(
      Code::kConflict,
      "{} belongs to another pool that uses this store, with a helper at {}. It has this pool's key "
      "and another etcd; make each pool with `tidepool init`, and not from a copy of a pool file or folder",
      to_string(run.declaration.id), stranger.address);
}

}  // namespace

Task<> answer_other_etcd(Node& node, HasOtherEtcd request, Caller caller) {
  const KvTransaction absent{.unchanged = {{keys::alive(request.than), 0}}};
  const Result<KvOutcome> outcome = co_await node.transact(absent);
  caller.reply(outcome.map([](const KvOutcome& found) { return found.won; }));
}

Task<Result<bool>> drop_if_removed(Node& node, RunEntry run) {
  const Result<bool> found = co_await node.in_store(Lane::kControl, take_back, run);
  if (!found || *found) co_return found.map(std::logical_not());
  const Result<KvOutcome> outcome = co_await node.transact(removal_of(run));
  if (outcome && outcome->won)
    spdlog::info("{} has been removed from the store, and so leaves the pool", to_string(run.declaration.id));
  co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) { return true; });
}

Task<Result<bool>> correct_entry(Node& node, RunEntry run) {
  const Result<bool> dropped = co_await drop_if_removed(node, run);
  if (!dropped || *dropped) co_return dropped;
  Result<std::optional<RunEntry>> newer =
      co_await node.in_store(Lane::kControl, newer_in_store, run, node.pool);
  if (!newer) co_return fail(newer.error());
  std::optional<Identity> stranger;
  if (*newer) stranger = co_await find_stranger(node, run.declaration.id, (*newer)->ledger);
  // A copy of a local pool's folder has the votes too, and another name.
  if (const LedgerConfig own = newer->value_or(run).ledger; !stranger && !own.parked()) {
    const Result<LedgerConfig> foreign =
        co_await node.in_store(Lane::kControl, foreign_members, run.declaration.id, node.pool);
    if (!foreign && !is_damage(foreign.error())) co_return fail(foreign.error());
    if (foreign && foreign->generation >= own.generation)
      stranger = co_await find_stranger(node, run.declaration.id, *foreign);
  }
  if (stranger) co_return co_await yield_to(node, run, *stranger);
  if (!*newer) co_return false;
  RunEntry& entry = **newer;
  entry.unrecorded = false;
  entry.problem = {};
  entry.settlers.clear();
  if (entry.ledger.parked() && (entry.ledger.generation > 0 || entry.closed)) entry.settlers = {node.self.id};
  std::vector<const HelperEntry*> not_lost;
  for (Identity& member : entry.ledger.members) {
    const HelperEntry* now = node.directory.helper(member.id);
    // It may have been forgotten before the backup, and have come back since.
    if (now != nullptr && now->state == HelperState::kLost && now->identity.incarnation != member.incarnation)
      not_lost.push_back(now);
    // Whoever is at the recorded address may follow another etcd, and must not be asked.
    member = {.id = member.id, .address = now != nullptr ? now->identity.address : Address()};
  }
  KvTransaction change = replace(entry);
  for (const HelperEntry* helper : not_lost) {
    change.unchanged.emplace_back(keys::helper(helper->identity.id), helper->modified);
    change.deletes.push_back(keys::helper(helper->identity.id));
  }
  const Result<KvOutcome> outcome = co_await node.transact(change);
  if (!outcome) co_return fail(outcome.error());
  if (outcome->won) {
    node.count("entry_corrected_from_store");
    if (!run.ledger.parked())
      node.in_store(Lane::kControl, report_adoption, run.declaration.id, run.ledger.generation);
    spdlog::warn("etcd had generation {} of the ledger of {}, and the store has {}; going by the store",
                 run.ledger.generation, to_string(entry.declaration.id), entry.ledger.generation);
  }
  co_return true;
}

Task<Result<>> enrol_members(Node& node, RunEntry run) {
  const Result<LedgerConfig> first =
      co_await node.in_store(Lane::kControl, record_members, run.declaration.id, run.ledger, node.pool);
  if (!first && first.error().code == Code::kNotFound) {
    const Result<bool> dropped = co_await drop_if_removed(node, run);
    if (dropped.value_or(false)) co_return Result<>();
  }
  if (!first) co_return fail(first.error());
  if (first->id != run.ledger.id || !has_living_member(run.ledger, node.directory)) {
    const Result<bool> corrected = co_await correct_entry(node, run);
    if (!corrected) co_return fail(corrected.error());
    if (*corrected || first->id != run.ledger.id) co_return Result<>();
  }
  run.unrecorded = false;
  const Result<KvOutcome> outcome = co_await node.transact(replace(run));
  co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) {});
}

bool is_recovered(const LedgerConfig& config) {
  return !config.parked() && config.members.front().incarnation == Incarnation{};
}

}  // namespace tp
