#include "ledger/handover.hpp"

#include <spdlog/spdlog.h>

#include "async/side_by_side.hpp"
#include "ledger/correction.hpp"
#include "ledger/old_runs.hpp"
#include "ledger/placement.hpp"
#include "ledger/roster.hpp"
#include "ledger/succession.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

constexpr int kMostRounds = 6;
constexpr int kSilentInHungDomain = 2;
constexpr size_t kPagesAtOnce = 8;  // Of an install. They share a sync.
constexpr Duration kEtcdPatience = 300ms;
constexpr Duration kElectionPatience = 1s;
constexpr Duration kParkPatience = 5s;  // A write that ends later counts for the next attempt.
constexpr Duration kDeference = 1s;
constexpr Duration kPatiencePerVote = 10us;
constexpr Duration kSealPatience = 3s;  // It ends early once the answers suffice.

}  // namespace

Task<Result<>> Handover::attempt() {
  if (run_->unrecorded) co_return co_await enrol_members(node_, *run_);
  const bool for_the_store = terms_.idle || (run_->closed && !terms_.rescue);
  const bool forced = for_the_store || (terms_.sealed && !run_->closed) || run_->ledger.parked() ||
                      lacks_a_member(node_.directory, *run_);
  if (terms_.disk_fails && !forced) unfit_.insert(node_.self.incarnation);
  if (!for_the_store) targets_ = co_await find_targets();
  const bool pool_is_stopping = node_.draining && node_.directory.ring().size() < kQuorum;
  parking_ = for_the_store || (pool_is_stopping && !run_->ledger.parked());
  if (targets_.size() < kQuorum && !parking_) co_return fail(Code::kUnavailable, "too few helpers answer");
  if (!parking_ && targets_.size() < kLedgerMembers && node_.directory.ring().size() > kLedgerMembers) {
    // It may be this driver that is half cut off, and two members must both vote. So others get their turn.
    co_await sleep(node_.loop, kDeference);
  }
  if (!forced && !improves(node_.directory, *run_, targets_, unfit_)) {
    co_return fail(Code::kUnavailable, "no better members are to be had");
  }
  if (turn_.base != run_->modified || run_->ledger.parked()) turn_ = {.base = run_->modified};
  if (!run_->ledger.parked()) {
    const Result<bool> taken = co_await take_turn();
    if (!taken) co_return fail(taken.error());
    if (!*taken) co_return Result<>();
  }
  const Result<> made = co_await make_offer();
  if (!made || !turn_.offered) co_return made;
  co_return co_await switch_to(*turn_.offered);
}

// False if the run's entry has changed.
Task<Result<bool>> Handover::take_turn() {
  const RunId& id = run_->declaration.id;
  const KvTransaction intent{{{keys::run(id), run_->modified}}, {{keys::intent(id), node_.self.id}}, {}};
  const Result<KvOutcome> written = co_await ask_etcd(intent);
  if (!written) co_return fail(written.error());
  if (!written->won) co_return false;
  turn_.number = written->revision;
  turn_.is_nominee = false;
  co_return true;
}

// A ledger that has been sealed does not wait for an etcd that is late or fails.
Task<Result<KvOutcome>> Handover::ask_etcd(KvTransaction transaction) {
  const Inbox<Result<KvOutcome>> outcome = node_.transact(std::move(transaction));
  const std::optional<Result<KvOutcome>> prompt = co_await outcome.within(kEtcdPatience);
  if (!prompt || !*prompt) co_await go_on_without_etcd();
  if (prompt) co_return *prompt;
  co_return co_await outcome;
}

Task<> Handover::go_on_without_etcd() {
  if (turn_.number == 0 || parking_ || is_overtaken()) co_return;
  if (!turn_.offered) co_await make_offer();
  const bool elected = co_await elect(node_, run_, turn_, kElectionPatience);
  if (!elected || !turn_.offered) co_return;
  if (node_.hearsay.note(run_->declaration.id, *turn_.offered)) node_.count("successor_chosen_without_etcd");
  announce(node_, *run_, *turn_.offered);
}

// Leaves the turn with no offer if etcd's entry was out of date, and has been corrected instead.
Task<Result<>> Handover::make_offer() {
  const bool is_ready = co_await can_offer_again();
  if (is_ready) co_return Result<>();
  turn_.offered.reset();
  Task<Reading> reading = run_->ledger.parked() ? take_from_store() : take_from_members();
  Reading old = co_await reading;
  if (!old) co_return fail(old.error());
  if (!*old) co_return Result<>();
  // A snapshot that etcd does not name may have lost to members, whose own snapshot must be the next.
  if (parking_ && (*old)->generation != run_->ledger.generation) co_return Result<>();
  Task<Result<LedgerConfig>> placing = parking_ ? park(std::move(**old)) : install(std::move(**old));
  const Result<LedgerConfig> config = co_await placing;
  co_return config.map([this](const LedgerConfig& placed) { turn_.offered = placed; });
}

// A driver whose turn a rival has taken neither copies anything nor goes to the store twice, or the two could
// undo each other's work for ever.
Task<bool> Handover::can_offer_again() {
  const auto incarnation = &Identity::incarnation;
  if (!turn_.offered || turn_.offered->parked() != parking_) co_return false;
  if (!parking_ &&
      !std::ranges::is_permutation(turn_.offered->members, targets_, {}, incarnation, incarnation))
    co_return false;
  const VotePage no_votes{.step = kMaxSteps, .most = 1};
  const MemberStates states = co_await seal_members(no_votes);
  if (!(has_intact_member(states) || turn_.store_agrees) || !may_hand_over(states)) co_return false;
  if (std::optional<LedgerConfig> nominee = latest_nominee(states)) adopt(std::move(*nominee));
  node_.count("handover_offered_again");
  co_return true;
}

void Handover::adopt(LedgerConfig nominee) {
  node_.count("handover_adopted_nominee");
  turn_.offered = std::move(nominee);
  turn_.is_nominee = true;
}

template <class Request>
Task<bool> Handover::ask_targets(const std::vector<Identity>& targets, Request request, Duration patience) {
  const Inbox<Answer<NoReply>> answers(node_.loop);
  request.driver = node_.self.incarnation;
  for (size_t i = 0; i < targets.size(); ++i) {
    request.to = targets[i].incarnation;
    node_.ask(targets[i].address, request, patience, answers, i);
  }
  bool all = true;
  for (size_t awaited = targets.size(); awaited > 0; --awaited) {
    const Answer<NoReply> answer = co_await answers;
    if (answer.result) continue;
    node_.count("handover_target_replaced");
    unfit_.insert(targets[answer.from].incarnation);
    if (answer.result.error().code == Code::kTimeout) ++silent_in_[targets[answer.from].domain];
    all = false;
  }
  co_return all;
}

// When a whole domain hangs, its helpers would cost a round each.
std::vector<Identity> Handover::suspects_now() {
  std::vector<Identity> suspects;
  for (const HelperEntry* helper : node_.directory.ring()) {
    const Identity& identity = helper->identity;
    if (silent_in_[identity.domain] >= kSilentInHungDomain && !unfit_.contains(identity.incarnation))
      suspects.push_back(identity);
  }
  return suspects;
}

Task<std::vector<Identity>> Handover::find_targets() {
  // A helper that refuses at once costs little, and in a large shrink most do.
  const Instant give_up = node_.loop.now() + kMostRounds * terms_.patience;
  const Probe probe{.ballast = std::string(terms_.ballast, '\0')};
  while (node_.loop.now() < give_up) {
    std::vector<Identity> targets = choose_members(node_.directory, *run_, unfit_);
    const bool fit = co_await ask_targets(targets, probe, terms_.patience);
    if (fit) co_return targets;
    const std::vector<Identity> suspects = suspects_now();
    co_await ask_targets(suspects, probe, terms_.patience);
  }
  co_return std::vector<Identity>();
}

bool Handover::is_overtaken() const {
  const RunRef now = node_.directory.run(run_->declaration.id);
  return !now || now->modified != run_->modified;
}

Task<Handover::Reading> Handover::take_from_store() {
  node_.count("ledger_unparked");
  const RunId& id = run_->declaration.id;
  const Result<LedgerConfig> newest =
      co_await node_.in_store(Lane::kControl, newest_in_store, id, node_.pool);
  if (!newest) co_return fail(newest.error());
  if (newest->parked()) {
    // An entry that this release made from a snapshot has seen to it that nobody went on from there.
    Result<OldLedger> old = OldLedger::kAccountedFor;
    if (!run_->sequence || run_->ledger.generation == 0)
      old = co_await node_.in_store(Lane::kControl, find_old_ledger, id, node_.pool, run_->ledger.generation);
    if (!old && old.error().code != Code::kNotFound) co_return fail(old.error());
    Result<ParkedLedger> parked =
        co_await node_.in_store(Lane::kControl, take_parked, id, run_->ledger.generation, node_.pool);
    if (parked && !old) co_return fail(old.error());
    if (parked && (*old == OldLedger::kClaimed || *old == OldLedger::kUnsettled))
      co_return co_await merge_old_copies(node_, run_, std::move(*parked), copy_reader());
    if (parked || parked.error().code != Code::kClosed) co_return parked;
  }
  const Result<bool> corrected = co_await correct_entry(node_, *run_);
  co_return corrected.map([](bool /*corrected*/) { return std::optional<ParkedLedger>(); });
}

Task<Handover::Reading> Handover::take_from_members() {
  const VotePage first{.most = terms_.page_votes};
  MemberStates states = co_await seal_members(first);
  // Every helper restarts when etcd is restored. So without an intact member, only the store can be believed.
  const bool doubtful = !has_intact_member(states) || is_recovered(run_->ledger);
  if (doubtful) {
    const Result<bool> corrected = co_await correct_entry(node_, *run_);
    if (!corrected) co_return fail(corrected.error());
    if (*corrected) co_return std::nullopt;
  }
  Result<OldEntry> old = OldEntry::kStands;
  if (is_old(run_->ledger)) old = co_await check_old_entry(node_, run_, states, copy_reader());
  if (!old) co_return fail(old.error());
  if (*old == OldEntry::kRemoved) co_return std::nullopt;
  turn_.store_agrees = doubtful;
  if (!may_hand_over(states) && *old == OldEntry::kStands) {
    node_.count("handover_waits_for_member");
    co_return fail(Code::kUnavailable,
                   "too few of its members answer with their disks; bring them back, or "
                   "declare them lost with `tidepool forget`");
  }
  if (std::optional<LedgerConfig> nominee = latest_nominee(states)) {
    adopt(std::move(*nominee));
    co_return std::nullopt;
  }
  const bool has_gaps = lost_a_quorum(states);
  if (has_gaps) {
    Result<LedgerState> earlier = co_await node_.in_store(Lane::kControl, read_origin, run_->declaration.id);
    if (!earlier) co_return fail(earlier.error());
    states.emplace_back(std::move(*earlier));
  }
  ParkedLedger sealed{run_->ledger.generation, merge_states(states)};
  if (is_old(run_->ledger))
    co_return co_await merge_old_copies(node_, run_, std::move(sealed), copy_reader(), *old);
  if (!doubtful && !has_gaps) co_return sealed;
  co_return co_await node_.in_store(Lane::kControl, catch_up, run_->declaration.id, std::move(sealed));
}

CopyReader Handover::copy_reader() {
  return [this](Identity helper, ConfigId config) {
    return read_sealed(std::move(helper), config, {.most = terms_.page_votes});
  };
}

// Ends once the answers suffice, or no more can come.
Task<MemberStates> Handover::seal_members(VotePage from) {
  const std::vector<Identity>& members = run_->ledger.members;
  MemberStates states(members.size());
  const Inbox<Answer<LedgerState>> answers(node_.loop);
  const auto read = [&](size_t index) -> Task<> {
    Result<LedgerState> state = co_await read_sealed(members[index], run_->ledger.id, from);
    answers.push({index, std::move(state)});
  };
  Scope readers;
  size_t awaited = 0;
  for (size_t i = 0; i < members.size(); ++i) {
    const HelperEntry* now = node_.directory.helper(members[i].id);
    if (now != nullptr && now->state == HelperState::kLost) {
      node_.count("handover_without_forgotten_member");
      states[i] = LedgerState{.standing = Standing::kForgotten};
      continue;
    }
    if (now == nullptr && is_recovered(run_->ledger)) continue;  // It has not come back yet.
    readers.spawn(read(i));
    ++awaited;
  }
  for (; awaited > 0 && !may_hand_over(states); --awaited) {
    Answer<LedgerState> answer = co_await answers;
    if (!answer.result) continue;
    if (answer.result->standing == Standing::kRestarted) node_.count("handover_read_restarted_member");
    if (answer.result->standing == Standing::kWiped) node_.count("handover_read_wiped_member");
    states[answer.from] = std::move(*answer.result);
  }
  co_return states;
}

// A sealed member gains no votes, and drops only those of published steps. So its pages make one answer.
Task<Result<LedgerState>> Handover::read_sealed(Identity member, ConfigId config, VotePage from) {
  if (const HelperEntry* now = node_.directory.helper(member.id)) member.address = now->identity.address;
  ReadLedger request{{run_->declaration.id, config, member.id}, from};
  request.turn = turn_.number;
  request.driver = node_.self.incarnation;
  const Inbox<Answer<LedgerState>> pages(node_.loop);
  for (LedgerState whole;;) {
    node_.ask(member.address, request, kSealPatience, pages);
    Answer<LedgerState> answer = co_await pages;
    if (!answer.result) co_return fail(answer.result.error());
    LedgerState& page = *answer.result;
    if (!whole.votes.empty() && page.standing != whole.standing)
      co_return fail(Code::kUnavailable, "member {} has restarted meanwhile", member.id);
    whole.standing = page.standing;
    whole.published = std::max(whole.published, page.published);
    whole.nominee = std::move(page.nominee);
    whole.last = std::max(whole.last, page.last);
    if (!page.visits.empty()) whole.visits = std::move(page.visits);
    std::ranges::move(page.votes, std::back_inserter(whole.votes));
    if (page.votes.size() < terms_.page_votes) co_return whole;
    node_.count("ledger_read_in_pages");
    request.seal = VotePage{whole.votes.back().step, whole.votes.back().slot + 1, terms_.page_votes};
  }
}

Task<Result<LedgerConfig>> Handover::install(ParkedLedger old) {
  std::erase_if(old.ledger.votes, [&](const Vote& vote) { return vote.step < old.ledger.published; });
  for (Vote& vote : old.ledger.votes) vote.ballot = kDecided;
  for (int round = 0; round < kMostRounds && targets_.size() >= kQuorum && !is_overtaken(); ++round) {
    const ConfigId config{node_.loop.random()};
    const uint64_t generation = old.generation + 1;
    const bool is_first = run_->ledger.parked() || is_old(run_->ledger);
    const LedgerConfig next{config, generation, targets_,
                            is_first ? Origin{config, generation, run_->sequence} : run_->ledger.origin};
    const bool installed = co_await install_pages(old.ledger, next);
    if (installed) co_return next;
    targets_ = choose_members(node_.directory, *run_, unfit_);
  }
  co_return fail(Code::kUnavailable, "too few helpers took the ledger");
}

Task<bool> Handover::install_pages(const MergedLedger& ledger, const LedgerConfig& config) {
  const LedgerPart empty{.run = run_->declaration.id,
                         .config = config.id,
                         .base = run_->modified,
                         .window = open_step_limit(run_->declaration),
                         .published = ledger.published,
                         .last = ledger.last,
                         .generation = config.generation,
                         .members = config.members,
                         .origin = config.origin};
  bool taken = true;
  const auto install_page = [&](size_t index) -> Task<> {
    taken = taken && !is_overtaken();
    if (!taken) co_return;
    const std::span<const Vote> rest = std::span(ledger.votes).subspan(index * terms_.page_votes);
    const std::span<const Vote> page = rest.first(std::min(rest.size(), terms_.page_votes));
    Install install{.ledger = empty};
    if (index == 0) install.visits = ledger.visits;
    install.ledger.votes.assign(page.begin(), page.end());
    const Duration patience =
        2 * terms_.patience + kPatiencePerVote * std::ssize(page) * int64_t{kPagesAtOnce};
    const bool all_took_it = co_await ask_targets(config.members, std::move(install), patience);
    taken = taken && all_took_it;
  };
  co_await side_by_side(node_.loop, ledger.votes.size() / terms_.page_votes + 1, kPagesAtOnce, install_page);
  co_return taken;
}

Task<Result<LedgerConfig>> Handover::park(ParkedLedger old) {
  if (run_->closed) old.ledger.visits.clear();
  if (terms_.idle) old.ledger.visits = keep_while_idle(std::move(old.ledger.visits));
  const uint64_t generation = old.generation + 1;
  const auto writing =
      node_.in_store(Lane::kControl, write_parked, *run_, generation, std::move(old.ledger), node_.pool);
  const std::optional<Result<>> written = co_await writing.within(kParkPatience);
  if (!written) co_return fail(Code::kTimeout, "the store is slow to take its snapshot");
  if (!*written) co_return fail(written->error());
  node_.count("ledger_parked");
  co_return LedgerConfig{ConfigId{node_.loop.random()}, generation, {}};
}

Task<Result<>> Handover::switch_to(LedgerConfig config) {
  RunEntry next = *run_;
  next.ledger = std::move(config);
  next.claimed |= run_->ledger.parked();
  next.unrecorded = run_->ledger.parked() && !next.ledger.parked();
  next.problem = {};
  next.settlers.clear();
  if (next.ledger.parked()) {
    next.settlers.push_back(node_.self.id);
    for (const Identity& member : run_->ledger.members) {
      if (member.id != node_.self.id) next.settlers.push_back(member.id);
    }
  }
  KvTransaction change = replace(next);
  if (!run_->ledger.parked()) change.unchanged.emplace_back(keys::intent(next.declaration.id), turn_.number);
  // A drainer marks itself and then looks for its ledgers, so none may reach it after the mark.
  for (const Identity& member : next.ledger.members) {
    if (turn_.is_nominee) break;  // They have pledged to stay.
    const HelperEntry* now = node_.directory.helper(member.incarnation);
    if (now == nullptr || now->state != HelperState::kActive) {
      co_return fail(Code::kUnavailable, "new member {} is no longer active", member.id);
    }
    change.unchanged.emplace_back(keys::helper(member.id), now->modified);
  }
  may_win_ = true;
  const Result<KvOutcome> outcome = co_await ask_etcd(change);
  if (!outcome) co_return fail(outcome.error());
  node_.count(outcome->won ? "handover_won" : "handover_lost");
  if (!outcome->won)
    co_return fail(Code::kUnavailable, "the run, its driver or a new member changed meanwhile");
  successor_ = next.ledger;
  // Not waited for: a ledger must be able to move while the store is down.
  if (!next.claimed && !next.ledger.parked())
    node_.in_store(Lane::kControl, claim_live_run, next.declaration.id, node_.pool, next.ledger.generation);
  announce(node_, *run_, next.ledger);
  if (next.ledger.members.size() == kQuorum) node_.count("ledger_of_two");
  spdlog::info("the ledger of {} now has {} members (generation {})", to_string(next.declaration.id),
               next.ledger.members.size(), next.ledger.generation);
  co_return Result<>();
}

}  // namespace tp
