#include "helper/ledger/look_up.hpp"

#include <spdlog/spdlog.h>

#include "common/store/results.hpp"
#include "helper/ledger/ask_members.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/chain_store.hpp"
#include "helper/ledger/earlier_copies.hpp"
#include "helper/ledger/placement.hpp"

namespace tp {
namespace {

constexpr Duration kStrangerPatience = 300ms;
constexpr Duration kOtherEtcdPatience = 2s;

// The members that still have their incarnations, although this helper's etcd does not list those. Silence
// needs no answer: only a member's own folder can stand for it, and a copy of that stays outside the pool.
Task<std::vector<Identity>> find_strangers(Node& node, RunId run, Epoch epoch) {
  std::erase_if(epoch.members,
                [&](const Identity& member) { return node.directory.helper(member.incarnation) != nullptr; });
  const auto answers = ask_members(node, run, epoch, ReadLedger{.most_steps = 0}, kStrangerPatience);
  std::vector<Identity> strangers;
  for (size_t awaited = epoch.members.size(); awaited > 0; --awaited) {
    const Answer<LedgerState> answer = co_await answers;
    if (answer.result && answer.result->standing == Standing::kIntact)
      strangers.push_back(epoch.members[answer.from]);
  }
  co_return strangers;
}

void drop_copies(Members& members, const RunId& run, uint64_t up_to) {
  for (const std::shared_ptr<Member>& member : members.of_run(run)) {
    if (member->epoch().number <= up_to) members.handle(member, copy_event::Released{});
  }
}

// A copy of a pool's file or folder is a second judge. Only etcd itself can tell that this helper's copy of
// it is not merely late, or that the stranger's is another and has not merely been restored.
Task<Result<>> check_for_strangers(Node& node, Members& members, RunId run, Epoch head) {
  if (has_living_member(node.directory, head)) co_return Result<>();
  const std::vector<Identity> strangers = co_await find_strangers(node, run, head);
  if (strangers.empty()) co_return Result<>();
  const Identity& stranger = strangers.front();
  const bool is_foreign = co_await has_other_etcd(node, stranger);
  if (!is_foreign)
    co_return fail(Code::kUnavailable, "its member '{}' has yet to notice that etcd has gone back",
                   stranger.id);
  // If a helper of its own id is at work on the ledger, this helper's folder is a copy.
  if (std::ranges::count(strangers, node.self.id, &Identity::id) > 0) drop_copies(members, run, head.number);
  co_return fail(
      Code::kConflict,
      "{} belongs to another pool that uses this store, with a helper at {}. It has this pool's key "
      "and another etcd; make each pool with `tidepool init`, and not from a copy of a pool file or folder",
      to_string(run), stranger.address);
}

// A pool has another name once its key has changed or its folder has moved, and keeps the epochs that it
// knows.
Task<Result<>> check_ours(Node& node, Members& members, RunId run, Epoch stored) {
  const std::optional<Epoch> known = members.newest(run);
  if (known && known->number >= stored.number)
    co_return co_await check_for_strangers(node, members, run, *known);
  if (!members.find(run, stored.id)) {
    const Result<> is_ours = check_pool(run, stored, node.pool);
    if (!is_ours) drop_copies(members, run, stored.number);
    if (!is_ours) co_return is_ours;
  }
  co_return co_await check_for_strangers(node, members, run, std::move(stored));
}

Task<Result<>> disown(Node& node, RunId run, Error why) {
  if (const RunRef hint = node.directory.hint(run)) {
    const Result<> removed = co_await remove_hint(node, hint);
    if (!removed) co_return removed;
    spdlog::warn("{} leaves the pool: {}", to_string(run), why.message);
  }
  node.directory.forget(run);
  co_return fail(std::move(why));
}

// For a removed run whose chain an earlier release kept in its folder. True if its members may have its
// votes, so that they can yet park it.
Task<bool> has_its_votes(Node& node, RunRef run) {
  const Epoch& epoch = run->ledger;
  const auto answers = ask_members(node, run->declaration.id, epoch, ReadLedger{.most_steps = 0},
                                   kOtherEtcdPatience, MembersAt::kListed);
  size_t holding = 0;
  size_t lacking = 0;
  for (size_t awaited = epoch.members.size(); awaited > 0; --awaited) {
    const Answer<LedgerState> answer = co_await answers;
    if (!answer.result && answer.result.error().code == Code::kNotFound) ++lacking;
    if (answer.result) ++(answer.result->standing == Standing::kWiped ? lacking : holding);
  }
  co_return (holding > 0 || has_living_member(node.directory, epoch)) && lacking <= epoch.failures;
}

// Its folder may be put back, so a helper keeps its votes for as long as it stays.
Task<Result<>> let_go(Node& node, Members& members, RunId run) {
  const RunRef known = node.directory.run(run);
  for (const std::shared_ptr<Member>& member : members.of_run(run)) {
    if (member->life().is_over() || (member->acceptor().has_votes() && !node.draining())) continue;
    const Result<> left = co_await give_up_copy(node, members, member);
    if (!left) co_return left;
  }
  if (const RunRef now = node.directory.run(run); now && now != known)
    co_return fail(Code::kUnavailable, "it has gone on meanwhile");
  Error why = removed_error(run);
  co_return co_await disown(node, std::move(run), std::move(why));
}

Task<Result<>> take_epoch(Node& node, Members& members, RunId run, Epoch stored,
                          std::optional<RunEntry> entry) {
  const Result<> is_ours = co_await check_ours(node, members, run, stored);
  if (!is_ours && is_ours.error().code == Code::kConflict)
    co_return co_await disown(node, run, is_ours.error());
  if (!is_ours) co_return is_ours;
  const std::optional<Epoch> known = members.newest(run);
  if (known && known->number < stored.number) node.count("epoch_read_from_store");
  const Epoch head = known && known->number >= stored.number ? *known : stored;
  if (entry) {
    entry->ledger = head;
    node.directory.learn(std::move(*entry));
  }
  members.learn(run, head);
  co_return Result<>();
}

Result<RunInfo> read_chains_declaration(Store& store, const RunId& run) {
  return ChainStore(store, run).declaration();
}

// A ledger goes on without its folder, until it is parked.
Task<Result<>> look_up_removed(Node& node, Members& members, RunId run, Epoch stored) {
  const auto offers_to_open = [&](const std::shared_ptr<Member>& copy) {
    return !copy->life().is_decided() && copy->epoch().follows == stored.number;
  };
  // The driver of an offer may have seen the folder, and be about to create its link.
  if (stored.kind == EpochKind::kParked && !stored.is_of_earlier_release() &&
      std::ranges::any_of(members.of_run(run), offers_to_open)) {
    Result<Epoch> next = co_await node.in_store(Lane::kControl, end_offers, run, stored);
    if (!next) co_return fail(next.error());
    stored = std::move(*next);
  }
  if (stored.number > 0) members.learn(run, stored);
  const RunRef known = node.directory.run(run);
  const std::optional<Epoch> newest = members.newest(run);
  if (!(newest && newest->outranks(stored) ? *newest : stored).parked()) {
    Result<RunInfo> info = co_await node.in_store(Lane::kControl, read_chains_declaration, run);
    if (!info && !is_damage(info.error())) co_return fail(info.error());
    if (info) {
      RunEntry entry = entry_of(std::move(*info), {});
      co_return co_await take_epoch(node, members, run, std::move(stored), std::move(entry));
    }
    bool goes_on = false;
    if (known) goes_on = co_await has_its_votes(node, known);
    if (goes_on) co_return Result<>();
  }
  if (node.directory.run(run) != known) co_return Result<>();
  co_return co_await let_go(node, members, run);
}

Task<Result<>> put_hint(Node& node, RunEntry hint) {
  const std::string key = keys::run(hint.declaration.id);
  const KvTransaction change{.unchanged = {{key, hint.modified}}, .puts = {{key, serialize(hint)}}};
  const Result<KvOutcome> outcome = co_await node.transact(change);
  co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) {});
}

}  // namespace

Task<bool> has_other_etcd(Node& node, const Identity& stranger) {
  const HasOtherEtcd question{node.loop.random()};
  const KvTransaction mark{.puts = {{keys::mark(question.mark), ""}}};
  const Result<KvOutcome> marked = co_await node.transact(mark);
  if (!marked) co_return false;
  const Inbox<Answer<bool>> answers(node.loop);
  node.ask(stranger.address, question, kOtherEtcdPatience, answers);
  const Answer<bool> other = co_await answers;
  const KvTransaction removal{
      {{keys::mark(question.mark), marked->revision}}, {}, {keys::mark(question.mark)}};
  const Result<KvOutcome> removed = co_await node.transact(removal);
  co_return other.result.value_or(false) && removed && removed->won;
}

Task<> answer_other_etcd(Node& node, HasOtherEtcd request, Caller caller) {
  const KvTransaction absent{.unchanged = {{keys::mark(request.mark), 0}}};
  const Result<KvOutcome> outcome = co_await node.transact(absent);
  caller.reply(outcome.map([](const KvOutcome& found) { return found.won; }));
}

bool is_inherited(const Node& node, const Epoch& epoch) {
  const auto is_here = [&](const Identity& member) {
    return node.directory.helper(member.incarnation) != nullptr;
  };
  return !epoch.parked() && epoch.pool.id != node.pool.id &&
         std::cmp_less(std::ranges::count_if(epoch.members, is_here), epoch.quorum());
}

Task<Result<>> look_up(Node& node, Members& members, RunId run) {
  Result<StoredRun> stored = co_await node.in_store(Lane::kControl, read_run, run);
  if (!stored) co_return fail(stored.error());
  if (stored->is_removed()) co_return co_await look_up_removed(node, members, run, std::move(stored->head));
  if (!stored->info && !node.directory.run(run)) co_return fail(stored->info.error());
  std::optional<RunEntry> entry;
  if (stored->info) entry = entry_of(std::move(*stored->info), {});
  co_return co_await take_epoch(node, members, run, std::move(stored->head), std::move(entry));
}

Task<Result<>> take_in(Node& node, Members& members, RunEntry stored) {
  RunId run = stored.declaration.id;
  Epoch head = stored.ledger;
  return take_epoch(node, members, std::move(run), std::move(head), std::move(stored));
}

WhichNameMe::Reply runs_naming(const Node& node, const Members& members, const HelperId& helper) {
  WhichNameMe::Reply runs;
  for (const std::shared_ptr<Member>& copy : members.all()) {
    const RunRef run = node.directory.run(copy->run());
    if (run && run->ledger.id == copy->config() && run->ledger.position_of(helper) &&
        run != node.directory.hint(copy->run()))
      runs.push_back(*run);
  }
  return runs;
}

Task<> ask_for_own_ledgers(Node& node) {
  constexpr size_t kMostAsked = 64;  // A whole pool may drain at once.
  const HelperEntry* own = node.directory.helper(node.self.incarnation);
  if (own == nullptr || own->former.empty()) co_return;
  const Inbox<Answer<WhichNameMe::Reply>> answers(node.loop);
  const WhichNameMe question{node.self.id};
  size_t awaited = 0;
  for (const auto& [id, entry] : node.directory.helpers()) {
    if (awaited == kMostAsked || !is_living(node.directory, entry.identity)) continue;
    node.ask(entry.identity.address, question, kStrangerPatience, answers);
    ++awaited;
  }
  for (; awaited > 0; --awaited) {
    const Answer<WhichNameMe::Reply> answer = co_await answers;
    for (const RunEntry& run : answer.result.value_or(WhichNameMe::Reply())) node.directory.learn(run);
  }
}

Task<Result<>> post_hint(Node& node, RunId run) {
  const RunRef entry = node.directory.run(run);
  const RunRef hint = node.directory.hint(run);
  if (!entry || (hint && hint->ledger.number >= entry->ledger.number)) co_return Result<>();
  RunEntry later = *entry;
  later.is_to_close = hint && hint->is_to_close;
  later.modified = hint ? hint->modified : 0;
  co_return co_await put_hint(node, std::move(later));
}

Task<Result<>> ask_to_close(Node& node, RunRef hint) {
  RunEntry marked = *hint;
  marked.is_to_close = true;
  return put_hint(node, std::move(marked));
}

Task<Result<>> remove_hint(Node& node, RunRef hint) {
  const KvTransaction removal = removal_of(keys::run(hint->declaration.id), hint->modified);
  const Result<KvOutcome> outcome = co_await node.transact(removal);
  if (outcome && outcome->won) node.count("run_left");
  co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) {});
}

}  // namespace tp
