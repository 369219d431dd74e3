#include "helper/ledger/handover.hpp"

#include <spdlog/spdlog.h>

#include "common/store/step_digests.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/drained_marks.hpp"
#include "helper/ledger/earlier_chains.hpp"
#include "helper/ledger/look_up.hpp"
#include "helper/ledger/placement.hpp"
#include "helper/ledger/roster.hpp"

namespace tp {
namespace {

constexpr int kMostBallots = 6;
constexpr int kMostEarlyCopies =
    3;  // Each that fails leaves its pages with its targets, until an epoch is decided.
constexpr Duration kMarkPatience = 2s;  // The members may be back before a store that hangs.
constexpr Duration kBallotPause = 4ms;  // Doubled each time that a rival comes between.

Result<MergedLedger> catch_up_with_number(Store& store, const RunRef& run, MergedLedger ledger) {
  return catch_up(store, run->declaration.id, std::move(ledger)).map([&](MergedLedger current) {
    if (run->declaration.writers == 0 || current.published == 0) return current;
    RunFolder folder(store, run->declaration.id);
    std::optional<Digests> digests =
        read_step_digests(folder, run->declaration, current.published - 1).value_or(std::nullopt);
    if (digests) current.latest = (*digests)[0];
    return current;
  });
}

Result<Epoch> with_snapshot(Store& store, const RunId& run, Epoch next, const LedgerSnapshot& snapshot) {
  return write_snapshot(store, run, next, snapshot).map([&] { return std::move(next); });
}

// Clones have no store while they wait for their twins' answers, but a new helper beside them has.
bool may_all_be_clones(const MemberStates& states) {
  const auto is_answer = [](const auto& state) { return state && state->standing < Standing::kForgotten; };
  const auto may_be = [](const auto& state) { return state && state->may_be_a_clone; };
  const auto answers = std::ranges::count_if(states, is_answer);
  return answers > 0 && std::ranges::count_if(states, may_be) == answers;
}

}  // namespace

Handover::Handover(Node& node, Members& members, RunRef run, Terms terms, Flush flush, Bid& bid)
    : node_(node),
      members_(members),
      run_(std::move(run)),
      id_(run_->declaration.id),
      from_(run_->ledger),
      terms_(terms),
      flush_(std::move(flush)),
      bid_(bid),
      targets_(node, run_, terms.targets) {
  invariant(from_.kind != EpochKind::kClosed, "a closed epoch is the last");
  if (bid_.from != from_.number) bid_ = {.from = from_.number};
}

bool Handover::aims_for_store() const { return terms_.aim == Aim::kRest || terms_.aim == Aim::kStop; }

bool Handover::closes() const {
  return from_.closed() || terms_.aim == Aim::kClose || (!from_.parked() && node_.directory.is_to_close(id_));
}

bool Handover::is_overtaken() const {
  const RunRef now = node_.directory.run(id_);
  return now && now->ledger.number > from_.number;
}

Task<Result<>> Handover::attempt() {
  // A new run has just come from the store. Any other may have gone on, in this pool or another.
  if (from_.parked() && from_.number > 0) {
    const Result<> current = co_await look_up(node_, members_, id_);
    if (!current || is_overtaken()) co_return current;
  }
  if (!aims_for_store()) {
    const Result<> found = co_await find_targets();
    if (!found) co_return found;
  }
  if (const std::optional<Epoch>& offer = bid_.offered;
      offer && ((closes() && !offer->closed()) ||
                !(aims_for_store() ? offer->parked() : targets_.are_members_of(*offer))))
    bid_.offered.reset();
  if (!aims_for_store() && !from_.parked() && !bid_.offered) {
    const Result<> copied = co_await copy_chosen_votes();
    if (!copied) co_return copied;
  }

  for (int ballots = 0; ballots < kMostBallots; ++ballots) {
    if (ballots > 1) co_await sleep(node_.loop, jittered(node_.loop, kBallotPause * (1 << ballots)));
    if (bid_.offered) node_.count("handover_offered_again");
    const size_t page_votes = bid_.offered ? 0 : terms_.targets.page_votes;
    const std::set<size_t> copied = early_ ? early_->sources() : std::set<size_t>();
    Sealed sealed = co_await seal_members(node_, run_, bid_.round, page_votes, copied, bid_.drained);
    if (early_) early_->complete(sealed.states);
    bid_.round = sealed.next_round();
    if (sealed.later) {
      members_.learn(id_, *sealed.later);
      co_return Result<>();
    }
    const Result<bool> is_widened = co_await widen(sealed);
    if (!is_widened || is_overtaken()) co_return is_widened.map([](bool /*either*/) {});
    if (*is_widened) continue;
    const Result<> proved = co_await prove_head(sealed);
    if (!proved || is_overtaken()) co_return proved;

    std::optional<Epoch> next = accepted_successor(sealed.states, lost_a_quorum(from_, sealed.answered()));
    if (next) node_.count("handover_adopted_nominee");
    if (bid_.offered && lost_a_quorum(from_, sealed.answered()) && !store_judges(from_, *bid_.offered)) {
      bid_.offered.reset();
      continue;
    }
    if (!next && !bid_.offered) {
      Result<Epoch> offer = co_await make_offer(sealed);
      if (!offer) co_return fail(offer.error());
      check_link(from_, *offer);
      bid_.offered = std::move(*offer);
    }
    if (!next) next = bid_.offered;
    if (sealed.passes_on()) co_return co_await conclude(std::move(*next), true);
    if (!suffices(from_, sealed.promised())) continue;
    const bool is_accepted = co_await nominate(node_, run_, sealed, *next);
    if (is_accepted) co_return co_await conclude(std::move(*next), false);
    node_.count("handover_lost");
  }
  co_return fail(Code::kUnavailable, "its members did not take the successor");
}

Task<Result<>> Handover::find_targets() {
  const bool may_stay = terms_.aim == Aim::kBetterMembers && !lacks_a_member(node_.directory, *run_);
  if (may_stay && terms_.disk_fails) targets_.rule_out(node_.self.incarnation);
  const Result<> found = co_await targets_.find();
  if (found && may_stay && !targets_.are_better())
    co_return fail(Code::kUnavailable, "no better members are to be had");
  co_return found;
}

Epoch Handover::successor(EpochKind kind, bool quorum_is_lost) const {
  Epoch next = successor_of(from_, kind, quorum_is_lost);
  next.pool = node_.pool;
  if (!from_.parked() || has_members(kind)) next.folder = layout::folder_hash(id_);
  return next;
}

Task<Result<>> Handover::copy_chosen_votes() {
  const std::shared_ptr<Member> own = members_.find(id_, from_.id);
  const bool is_small = own && own->acceptor().vote_count() < terms_.targets.page_votes;
  if (is_small || bid_.failed_copies == kMostEarlyCopies) co_return Result<>();
  const Epoch next = successor(closes() ? EpochKind::kClosing : EpochKind::kOpen, false);
  Result<std::optional<EarlyCopy>> copy = co_await copy_early(node_, run_, targets_, next);
  if (!copy) {
    ++bid_.failed_copies;
    co_return fail(copy.error());
  }
  early_ = std::move(*copy);
  co_return Result<>();
}

// True if the store can stand in for members that do not answer, so that the next seal may do better.
Task<Result<bool>> Handover::widen(const Sealed& sealed) {
  if (from_.parked()) co_return false;
  const Standings standings = sealed.answered();
  const size_t intact = std::ranges::count(standings, Standing::kIntact);
  if (is_bare(from_) && !sealed.passes_on() && intact < from_.quorum()) {
    // The silent may yet come back intact, so their say goes only to a store that is there.
    Result<> is_there;
    if (intact > 0) is_there = co_await look_up(node_, members_, id_);
    if (is_there) bid_.round = std::max(bid_.round, kPassingRound);
    co_return is_there.map([] { return true; });
  }
  bool has_found = false;
  for (size_t i = 0; i < standings.size() && !sealed.shows_all(from_); ++i) {
    const HelperEntry* now = entry_for_folder(node_.directory, from_.members[i]);
    if (standings[i] || (now != nullptr && is_living(node_.directory, now->identity))) continue;
    const auto reading = node_.in_store(Lane::kControl, has_drained, node_.pool, from_.members[i]);
    const std::optional<Result<bool>> is_gone = co_await reading.within(kMarkPatience);
    if (is_gone && is_gone->value_or(false)) has_found |= bid_.drained.insert(i).second;
  }
  if (has_found) node_.count("handover_without_drained_member");
  co_return has_found;
}

Error Handover::why_it_waits(const Sealed& sealed) {
  node_.count("handover_waits_for_member");
  is_in_doubt_ = true;
  size_t lacking = 0;
  std::vector<HelperId> silent;
  for (size_t i = 0; const std::optional<Standing>& standing : sealed.answered()) {
    const Identity& member = from_.members[i];
    if (const auto& state = sealed.states[i++]; state && state->may_lack_votes) {
      return {Code::kUnavailable,
              fmt::format("too few of its members answer with whole disks, and '{}' could not read all its "
                          "votes; restart that helper once its disk reads",
                          member.id)};
    }
    if (standing >= Standing::kWiped || entry_for_folder(node_.directory, member) == nullptr) ++lacking;
    if (!standing || standing == Standing::kWiped) silent.push_back(member.id);
  }
  awaits_operator_ = lacking > from_.failures;
  return {Code::kUnavailable,
          fmt::format("too few of its members answer with their disks; bring back the folders of {}, or "
                      "declare them lost with `tidepool forget`",
                      fmt::join(silent, ", "))};
}

// Succeeds if the answers show all that the epoch has chosen, or if it has turned out not to be the last.
Task<Result<>> Handover::prove_head(const Sealed& sealed) {
  if (from_.parked()) co_return Result<>();
  if (!sealed.shows_all(from_)) co_return fail(why_it_waits(sealed));
  if (lost_a_quorum(from_, sealed.answered())) {
    const Result<std::optional<Epoch>> later = co_await seek_successor(node_, run_);
    if (later && *later) members_.learn(id_, **later);
    is_in_doubt_ = !later;
    if (!later || *later) co_return later.map([](const auto& /*epoch*/) {});
  }
  if (!needs_the_store(from_, sealed.states)) co_return Result<>();
  if (may_all_be_clones(sealed.states))
    co_return fail(Code::kUnavailable, "its members' machines have restarted, and may be clones");
  std::vector<std::pair<Incarnation, Standing>> witnesses;
  for (const auto& state : sealed.states) {
    if (state) witnesses.emplace_back(state->incarnation, state->standing);
  }
  if (witnesses == bid_.proved_for) co_return Result<>();
  // A driver that has not heard of this epoch may be about to force another in its place.
  if (may_have_forgotten_quorum(node_.directory)) {
    const Result<> recorded = co_await node_.in_store(Lane::kControl, record_epoch, id_, from_);
    if (!recorded) co_return recorded;
  }
  const Result<> current = co_await look_up(node_, members_, id_);
  if (current) bid_.proved_for = std::move(witnesses);
  co_return current;
}

Task<Result<MergedLedger>> Handover::read_ledger(const Sealed& sealed) {
  if (terms_.is_new) co_return MergedLedger();
  const Standings standings = sealed.answered();
  const bool has_gaps = lost_a_quorum(from_, standings);
  Result<MergedLedger> ledger = MergedLedger();
  if (from_.parked() || has_gaps)
    ledger = co_await node_.in_store(Lane::kControl, read_snapshot, id_, from_.snapshot);
  if (!ledger && from_.parked() && ledger.error().code == Code::kNotFound) {
    // The whole store may have gone back. Once its chain has this link, a look finds the folder outdated.
    const Result<> recorded = co_await node_.in_store(Lane::kControl, record_epoch, id_, from_);
    is_in_doubt_ = recorded.has_value();
  }
  if (!ledger && (from_.parked() || ledger.error().code >= Code::kUnavailable)) co_return ledger;
  if (has_gaps) {  // What the ledger held when it came out of the store, as a member that any other outbids.
    MergedLedger earlier = std::move(ledger).value_or(MergedLedger());
    for (Vote& vote : earlier.votes) vote.ballot = {};
    // A forgotten member may have drained while the run's folder was away.
    Result<MemberStates> left = co_await node_.in_store(Lane::kControl, read_votes_aside, id_, from_);
    if (!left) co_return fail(left.error());
    MemberStates states = sealed.states;
    for (size_t i = 0; i < states.size(); ++i) {
      if ((*left)[i] && (!standings[i] || standings[i] >= Standing::kWiped))
        states[i] = std::move((*left)[i]);
    }
    states.emplace_back(
        LedgerState{.published = earlier.published, .votes = earlier.votes, .last = earlier.last});
    ledger = merge_states(states, from_.quorum());
  } else if (!from_.parked()) {
    ledger = merge_states(sealed.states, from_.quorum());
  }
  if (!has_gaps && std::ranges::count(standings, Standing::kIntact) > 0) co_return ledger;
  co_return co_await node_.in_store(Lane::kControl, catch_up_with_number, run_, std::move(*ledger));
}

Task<Result<Epoch>> Handover::make_offer(const Sealed& sealed) {
  Result<MergedLedger> ledger = co_await read_ledger(sealed);
  if (!ledger) co_return fail(ledger.error());
  const bool quorum_is_lost = lost_a_quorum(from_, sealed.answered());
  if (aims_for_store()) {
    // Without its folder nothing can be published, and that must still happen once the folder is back.
    Result<bool> can_settle = true;
    if (!from_.parked() && !ledger->votes.empty())
      can_settle = co_await node_.in_store(Lane::kControl, is_in_store, id_);
    if (!can_settle) co_return fail(can_settle.error());
    Result<bool> is_settled = true;
    if (*can_settle) {
      is_settled = co_await settle(*ledger);
    } else {
      is_settled = co_await flush_(run_, *ledger, true);
    }
    if (!is_settled) co_return fail(is_settled.error());
    const bool ends = closes() && *can_settle && !from_.is_half_closed;
    Epoch next = successor(ends ? EpochKind::kClosed : EpochKind::kParked, quorum_is_lost);
    next.is_half_closed = closes() && !ends;
    if (*is_settled) co_return co_await put_away(std::move(next), std::move(*ledger));
    node_.count("parking_found_work");
    const Result<> found = co_await targets_.find();
    if (!found) co_return fail(found.error());
  }
  Epoch next = successor(closes() ? EpochKind::kClosing : EpochKind::kOpen, quorum_is_lost);
  co_return co_await install(std::move(next), std::move(*ledger));
}

Task<Result<Epoch>> Handover::install(Epoch next, MergedLedger ledger) {
  if (early_ && early_->epoch.number == next.number && early_->epoch.kind == next.kind) {
    const bool is_whole = co_await targets_.add(early_->epoch, early_->rest_of(ledger));
    if (is_whole) co_return early_->epoch;
  }
  if (early_) ledger = early_->whole_of(std::move(ledger));
  co_return co_await targets_.install(std::move(next), std::move(ledger));
}

// True if the store has all there is: the records of these votes, and a manifest for each step that can have
// one. Nothing may be published from a merge, since a rival's may differ in a vote that was never chosen.
Task<Result<bool>> Handover::settle(MergedLedger& ledger) {
  const bool is_complete =
      has_step_to_publish(run_->declaration, ledger.published, votes_in_step(ledger, ledger.published).size(),
                          !ledger.votes.empty(), terms_.aim == Aim::kStop);
  if (from_.parked() || ledger.votes.empty()) co_return true;
  if (is_complete && !ledger.problem.rests) co_return false;
  const Result<bool> is_whole = co_await flush_(run_, ledger, false);
  co_return is_whole.map([&](bool whole) {
    return !is_complete || ledger.problem.permanent || ledger.problem.is_damage || !whole;
  });
}

Task<Result<Epoch>> Handover::put_away(Epoch next, MergedLedger ledger) {
  next.id = ConfigId{node_.loop.random()};
  const bool is_stopped = terms_.aim == Aim::kStop && !ledger.votes.empty();
  next.has_backlog = is_stopped && next_due(run_->declaration, ledger.published) > ledger.published;
  if (from_.parked()) co_return next;
  if (ledger.last && next_due(run_->declaration, ledger.published) > *ledger.last) {
    const Result<> marked = co_await node_.in_store(Lane::kControl, mark_finished, id_);
    if (!marked) co_return fail(marked.error());
    next.kind = EpochKind::kClosed;
    next.is_half_closed = false;
  }
  if (next.closed()) std::erase_if(ledger.visits, [](const Visit& visit) { return !visit.remark; });
  if (terms_.aim == Aim::kRest) ledger.visits = keep_while_idle(std::move(ledger.visits));
  if (ledger.problem.at_fault.empty() && !ledger.problem.permanent && !ledger.problem.is_damage)
    ledger.problem = {};  // Its folder is away.
  co_return co_await node_.in_store(Lane::kControl, with_snapshot, id_, std::move(next), to_snapshot(ledger));
}

Task<Result<>> Handover::conclude(Epoch next, bool is_passed_on) {
  if (is_passed_on) node_.count("handover_judged_by_the_store");
  if (is_passed_on || store_judges(from_, next)) {
    const Result<Epoch> first = co_await node_.in_store(Lane::kControl, create_epoch, *run_, next);
    if (!first) co_return fail(first.error());
    if (first->id != next.id) {
      node_.count("handover_lost");
      co_return co_await look_up(node_, members_, id_);
    }
  }
  node_.count("handover_won");
  if (next.parked() != from_.parked()) node_.count(next.parked() ? "ledger_parked" : "ledger_unparked");
  if (next.kind == EpochKind::kParked && terms_.aim == Aim::kRest) node_.count("idle_ledger_parked");
  if (!next.parked() && next.members.size() < next.names()) node_.count("ledger_of_two");
  spdlog::info("the ledger of {} now has {} members (epoch {})", to_string(id_), next.members.size(),
               next.number);
  announce(node_, *run_, next);
  RunEntry entry = *run_;
  entry.ledger = std::move(next);
  node_.directory.learn(std::move(entry));
  co_return Result<>();
}

}  // namespace tp
