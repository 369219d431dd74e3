#include "helper/core/operator_desk.hpp"

#include "common/async/heartbeat.hpp"
#include "common/store/results.hpp"
#include "helper/core/left_listing.hpp"
#include "helper/core/run_status.hpp"
#include "helper/ledger/ask_members.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/look_up.hpp"
#include "helper/ledger/placement.hpp"
#include "helper/publish/holder_census.hpp"
#include "helper/publish/recall_number.hpp"
#include "helper/publish/settle.hpp"
#include "results/reader/decisions.hpp"

namespace tp {
namespace {

constexpr Duration kPatience = 500ms;
constexpr Duration kStoreTime = 2s;
constexpr Duration kNumberTime = 500ms;
constexpr Duration kCloseTime = 60s;
constexpr Duration kLookAgain = 20ms;

// Those that joined after the backup from which etcd was restored, and have not come back.
std::set<HelperId> absent_members(const Directory& directory) {
  std::set<HelperId> absent;
  for (const auto& [id, run] : directory.runs()) {
    for (const Identity& member : run->ledger.members) {
      const HelperEntry* entry = directory.helper(member.id);
      if (entry == nullptr || (entry->state == HelperState::kLost && !entry->gives_up(member.incarnation)))
        absent.insert(member.id);
    }
  }
  return absent;
}

// A window that was about to be published is there by the end of this, or never will be.
Result<> record_closing(Store& store, const RunId& run, const Epoch& last) {
  return record_epoch(store, run, last).and_then([&]() -> Result<> {
    if (!is_name_of_windows(run.name)) return {};
    return settle_deeds_of_run(store, run).map([](const std::vector<Deed>& /*done*/) {});
  });
}

// Closing is how a store that takes no write gets room. A uid is random, so it counts from any store.
Result<RunId> name_run(Store& store, Store* unproved, const RunId& name) {
  Result<RunId> named = identify_run(store, name);
  if (named) return named;
  Result<RunId> seen = identify_run(*unproved, name);
  return seen && seen->uid != RunUid::kUnknown ? seen : named;
}

// A helper that has a member's id and a new folder looks healthy, but cannot answer for that member.
Result<> check_members_have_their_folders(const Directory& directory, const Epoch& epoch) {
  for (const Identity& member : epoch.members) {
    const HelperEntry* now = directory.helper(member.id);
    if (now == nullptr || now->identity.has_folder_of(member) || is_forgotten(directory, epoch, member))
      continue;
    return fail(
        Code::kUnavailable,
        "its ledger waits for the former folder of helper '{0}'. Bring that back, or declare it lost with "
        "`tidepool forget DIR {0}`",
        member.id);
  }
  return {};
}

}  // namespace

OperatorDesk::OperatorDesk(Node& node, Members& members, Keeper& keeper, Store& unproved)
    : node_(node), members_(members), keeper_(keeper), unproved_(unproved) {
  serve(Access::kAnyKey, &OperatorDesk::pool_status);
  serve(Access::kAnyKey, &OperatorDesk::left_runs);
  serve(Access::kAnyKey, &OperatorDesk::run_status);
  node_.rpc.serve<CloseRun>(Access::kAnyKey, [this](CloseRun request, const Caller& caller) {
    scope_.spawn(answer(close(std::move(request), caller), caller));
  });
  serve(Access::kPoolKey, &OperatorDesk::forget);
  serve(Access::kPoolKey, &OperatorDesk::set_failures);
}

template <class Request>
void OperatorDesk::serve(Access access,
                         Task<Result<typename Request::Reply>> (OperatorDesk::*method)(Request, Principal)) {
  node_.rpc.serve<Request>(access, [this, method](Request request, const Caller& caller) {
    scope_.spawn(answer((this->*method)(std::move(request), caller.principal()), caller));
  });
}

template <class Reply>
Task<> OperatorDesk::answer(Task<Result<Reply>> work, Caller caller) {
  if (!node_.directory.loaded())
    co_return caller.refuse({Code::kUnavailable, "the helper has not reached etcd yet"});
  const Heartbeat heartbeat(node_.loop, caller, 100ms);
  const Result<Reply> reply = co_await work;
  caller.reply(reply);
}

Task<Result<PoolStatus>> OperatorDesk::pool_status(GetPoolStatus /*request*/, Principal who) {
  std::string doubt = co_await view_check_.doubt();
  const Directory& directory = node_.directory;
  PoolStatus status{
      .view = directory.view_version(), .doubt = std::move(doubt), .failures = directory.failures()};
  const std::set<HelperId> absent = absent_members(directory);
  for (const auto& [id, helper] : directory.helpers()) {
    if (absent.contains(id)) continue;
    const Identity& identity = helper.identity;
    status.helpers.push_back({id, identity.address, identity.domain, directory.state_of(helper),
                              who.is_pool() ? helper.pid : 0, who.is_pool() ? helper.dir : ""});
  }
  for (const HelperId& id : absent) status.helpers.push_back({id, {}, {}, HelperState::kSilent});
  for (const auto& [id, run] : directory.runs()) {
    if (!check_owner(id.name, run->owner, who)) continue;
    RunSummary& summary =
        status.runs.emplace_back(RunSummary{id, run->owner, {}, run->closed() || directory.is_to_close(id)});
    for (const Identity& member : run->ledger.members) {
      summary.ledger.push_back(member.id);
      if (directory.helper(member.incarnation) != nullptr) summary.voters.push_back(member.id);
    }
    summary.failures = run->ledger.failures;
  }
  co_return status;
}

Task<Result<LeftRuns>> OperatorDesk::left_runs(ListLeftRuns request, Principal who) {
  if (!request.run.empty()) return list_runs_named(node_, std::move(request.run), std::move(who));
  return list_left_runs(node_, std::move(request.name), std::move(who));
}

Task<Result<RunRef>> OperatorDesk::find(RunId id, Principal who) {
  if (node_.directory.find(id)) co_return node_.directory.run_for(node_.directory.resolve(id), who);
  const auto reading = node_.in_store(Lane::kControl, recall_run, id, node_.pool);
  std::optional<Result<RunEntry>> left = co_await reading.within(kStoreTime);
  if (node_.directory.find(id)) co_return node_.directory.run_for(node_.directory.resolve(id), who);
  if (!left) co_return fail(Code::kUnavailable, "the store does not answer");
  if (!*left) co_return fail(left->error());
  if (const Result<> allowed = check_owner(id.name, (*left)->owner, who); !allowed)
    co_return fail(allowed.error());
  co_return std::make_shared<const RunEntry>(std::move(**left));
}

Task<Result<RunStatus>> OperatorDesk::run_status(GetRunStatus request, Principal who) {
  const Result<RunRef> run = co_await find(request.run, who);
  if (!run) co_return fail(run.error());
  Result<RunStatus> status = co_await read_ledger(*run);
  if (!status || status->declaration.writers == 0 || status->published == 0) co_return status;
  const Inbox<Result<int64_t>> recalled(node_.loop);
  const auto recall = [&]() -> Task<> {
    const Result<int64_t> number = co_await recall_number(node_, *run, status->published - 1);
    recalled.push(number);
  };
  Scope recalling;
  recalling.spawn(recall());
  const std::optional<Result<int64_t>> number = co_await recalled.within(kNumberTime);
  if (number && *number) status->last_number = **number;
  co_return status;
}

Task<Result<RunStatus>> OperatorDesk::read_ledger(RunRef run) {
  if (!run->ledger.parked()) {
    const Result<MemberStates> states = co_await read_members(run);
    if (!states) co_return fail(states.error());
    if (!states->empty()) co_return describe_run(*run, *states);
  }
  const auto reading = node_.in_store(Lane::kControl, describe_parked, *run);
  const std::optional<Result<RunStatus>> status = co_await reading.within(kStoreTime);
  co_return status.value_or(fail(Code::kUnavailable, "the store does not answer"));
}

// Empty if those that answer no longer have the ledger. The store may then know more than etcd has told.
Task<Result<MemberStates>> OperatorDesk::read_members(RunRef run) {
  const ReadLedger request{.most_steps = kStepsShown + 1};
  const auto answers =
      ask_members(node_, run->declaration.id, run->ledger, request, kPatience, MembersAt::kListed);
  MemberStates states;
  bool is_answered = false;
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    Answer<LedgerState> answer = co_await answers;
    is_answered |= answer.result.has_value();
    if (answer.result && answer.result->standing != Standing::kWiped)
      states.emplace_back(std::move(*answer.result));
  }
  const auto is_intact = [](const auto& state) { return state->standing == Standing::kIntact; };
  if (std::cmp_less(std::ranges::count_if(states, is_intact), run->ledger.quorum())) {
    if (const Result<> has_all = check_members_have_their_folders(node_.directory, run->ledger); !has_all)
      co_return fail(has_all.error());
  }
  if (!is_answered) co_return fail(Code::kUnavailable, "no member of the run's ledger answers");
  co_return states;
}

// Only the store knows which run has a name, and only while the caller waits is that the one which it means.
Task<Result<RunId>> OperatorDesk::identify(RunId name, Caller caller, Instant deadline) {
  if (name.uid != RunUid::kUnknown) co_return name;
  Result<RunId> named = fail(Code::kUnavailable, "the store does not answer");
  while (!named && node_.loop.now() < deadline) {
    const auto naming = node_.in_store(Lane::kControl, name_run, &unproved_, name);
    const std::optional<Result<RunId>> found = co_await naming.until(deadline);
    if (found) named = *found;
    if (!named) co_await sleep(node_.loop, kPatience);
  }
  if (!named) co_return named;
  const Inbox<bool> answer(node_.loop);
  node_.rpc.ask_if_awaited(caller, kStoreTime, answer.sink());
  const bool is_awaited = co_await answer;
  co_return is_awaited ? named : fail(Code::kUnavailable, "the command has not confirmed its request");
}

Task<Result<NoReply>> OperatorDesk::close(CloseRun request, Caller caller) {
  const Principal& who = caller.principal();
  const Instant deadline = node_.loop.now() + kCloseTime;
  const Instant stuck_from = node_.loop.now() + kStoreTime;
  const Result<RunId> named = co_await identify(request.run, caller, deadline);
  if (!named) co_return fail(named.error());
  request.run = *named;
  while (node_.loop.now() < deadline) {
    const Result<RunRef> found = co_await find(request.run, who);
    if (!found) co_return fail(found.error());
    const RunRef& run = *found;
    const RunId& id = request.run = run->declaration.id;
    // Nothing more can be done for a run that is half closed until its folder is back.
    std::optional<Result<bool>> is_there = true;
    if (run->ledger.is_half_closed) {
      const auto looking = node_.in_store(Lane::kControl, is_in_store, id);
      is_there = co_await looking.until(deadline);
    }
    if (run->ledger.kind == EpochKind::kClosed || (is_there && !is_there->value_or(true))) {
      co_await flush_unended(node_, run);
      const auto recording = node_.in_store(Lane::kControl, record_closing, id, run->ledger);
      const std::optional<Result<>> recorded = co_await recording.until(deadline);
      if (recorded && *recorded) co_return NoReply{};
    } else if (run->ledger.parked() && !has_a_quorum(node_.directory)) {
      co_return fail(Code::kInvalid, "closing an idle run takes {} active helpers; start another",
                     quorum_to_bear(node_.directory.failures()));
    } else if (!node_.directory.run(id)) {
      const Result<> known = co_await take_in(node_, members_, *run);
      if (!known) co_return fail(known.error());
      keeper_.close(id);
    } else if (run->ledger.kind != EpochKind::kClosing) {
      keeper_.close(id);
      // `rm --all` can then make the room for which the ledger may be waiting.
      const RunRef hint = node_.directory.hint(id);
      if (hint && !hint->is_to_close && node_.loop.now() >= stuck_from) co_await ask_to_close(node_, hint);
    }
    co_await sleep(node_.loop, kLookAgain);
  }
  co_return fail(Code::kTimeout,
                 "the run's ledger or last steps still wait for a helper or "
                 "the store; see `tidepool status`");
}

// A living helper may have the id of a member, and not its disk. Or a restored folder may name it for an
// epoch that it has dropped.
Task<Result<NoReply>> OperatorDesk::forget_former(Identity heir) {
  const Inbox<Answer<LedgerState>> answers(node_.loop);
  std::vector<Incarnation> asked;
  for (const auto& [id, run] : node_.directory.runs()) {
    const std::optional<int64_t> position = run->ledger.position_of(heir.id);
    if (!position) continue;
    const ReadLedger request{.to = member_ref(node_, id, run->ledger, *position), .most_steps = 0};
    node_.ask(heir.address, request, kPatience, answers, asked.size());
    const Incarnation member = run->ledger.members[*position].incarnation;
    asked.push_back(member == heir.incarnation ? as_member_of(run->ledger, member) : member);
  }
  std::map<Incarnation, bool> has_votes;
  for (size_t awaited = asked.size(); awaited > 0; --awaited) {
    const Answer<LedgerState> answer = co_await answers;
    if (!answer.result) co_return fail(answer.result.error());
    has_votes[asked[answer.from]] |= answer.result->standing != Standing::kWiped || answer.result->newest;
  }
  KvTransaction change;
  for (const auto& [former, is_kept] : has_votes) {
    const HelperEntry lost{
        .identity = {unlisted_id(former), former}, .state = HelperState::kLost, .wire_version = kWireVersion};
    if (!is_kept) change.puts.emplace_back(keys::helper(lost.identity.id), serialize(lost));
  }
  if (change.puts.empty())
    co_return fail(Code::kInvalid,
                   "helper '{}' is alive, or was a few seconds ago; drain it with SIGTERM instead", heir.id);
  const Result<KvOutcome> outcome = co_await node_.transact(change);
  co_return outcome.map([](const KvOutcome& /*won*/) { return NoReply{}; });
}

Task<Result<NoReply>> OperatorDesk::forget(ForgetHelper request, Principal /*who*/) {
  const std::string doubt = co_await view_check_.doubt();
  if (!doubt.empty()) co_return fail(Code::kUnavailable, "the list of helpers may be old, since {}", doubt);
  const HelperEntry* known = node_.directory.helper(request.helper);
  const std::optional<Incarnation> unlisted = unlisted_holder(request.helper);
  const HelperEntry absent{.identity = {request.helper, unlisted.value_or(Incarnation{})},
                           .wire_version = kWireVersion};
  const bool is_awaited = unlisted ? node_.directory.helper(*unlisted) == nullptr
                                   : absent_members(node_.directory).contains(request.helper);
  if (known == nullptr && is_awaited) known = &absent;
  if (known == nullptr) co_return fail(Code::kNotFound, "the pool has no helper '{}'", request.helper);
  if (node_.directory.state_of(*known) <= HelperState::kDraining)
    co_return co_await forget_former(known->identity);
  HelperEntry lost = *known;
  lost.state = HelperState::kLost;
  for (const auto& [id, run] : node_.directory.runs()) {
    for (const Identity& member : run->ledger.members) {
      if (member.id == request.helper && !lost.gives_up(member.incarnation))
        lost.awaited.push_back(member.incarnation);
    }
  }
  if (known->state == lost.state && known->awaited == lost.awaited) co_return NoReply{};
  KvTransaction change = replace(lost);
  change.unchanged.emplace_back(keys::alive(lost.identity.incarnation), 0);
  const Result<KvOutcome> outcome = co_await node_.transact(change);
  if (!outcome) co_return fail(outcome.error());
  if (!outcome->won)
    co_return fail(Code::kUnavailable, "helper '{}' has just changed; try again", request.helper);
  co_return NoReply{};
}

Task<Result<FailureSetting>> OperatorDesk::set_failures(SetFailures request, Principal /*who*/) {
  const std::string doubt = co_await view_check_.doubt();
  if (!doubt.empty()) co_return fail(Code::kUnavailable, "the pool's setting may be old, since {}", doubt);
  const Directory& directory = node_.directory;
  FailuresEntry entry = directory.failures_entry();
  // A count alone would start again once etcd and all folders were lost.
  entry.setting = {std::max<uint64_t>(entry.setting.changes + 1, node_.loop.unix_ms() / 1000),
                   request.failures};
  if (!entry.setting.is_valid())
    co_return fail(Code::kInvalid, "a pool bears 1 to {} failures, not {}", kMostFailures, request.failures);
  if (request.failures == directory.failures()) co_return directory.failures_entry().setting;
  if (request.failures > directory.failures() &&
      directory.domain_count() < domains_to_bear(request.failures)) {
    co_return fail(Code::kInvalid,
                   "bearing {} failures takes active helpers in {} failure domains, and the pool has them in "
                   "{}; start more first",
                   request.failures, domains_to_bear(request.failures), directory.domain_count());
  }
  const Result<KvOutcome> outcome = co_await node_.transact(replace(entry));
  if (!outcome) co_return fail(outcome.error());
  if (!outcome->won) co_return fail(Code::kUnavailable, "the pool's setting has just changed; try again");
  co_return entry.setting;
}

}  // namespace tp
