#include "helper/keeper.hpp"

#include <spdlog/spdlog.h>

#include "ledger/correction.hpp"
#include "ledger/left_runs.hpp"
#include "ledger/old_runs.hpp"
#include "ledger/succession.hpp"
#include "publish/settle.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

using Kind = Duty::Kind;

constexpr Duration kReviewPause = 10ms;
constexpr Duration kLookForSenders = 50ms;
constexpr Duration kDriverPatience = 150ms;
constexpr Duration kPauseAfterSuccess = 1s;
constexpr Duration kLongestPause = 2s;
constexpr Duration kWishTime = 5s;
constexpr Duration kResumeTime = 1s;    // That a drainer gives other helpers, before it ends a claim.
constexpr Duration kReleaseTime = 10s;  // That it waits for a store that hangs.
constexpr Duration kSendingTime = 1s;   // A run counts as sending for this long after a vote.
constexpr size_t kUrgentMoves = 32;
constexpr size_t kOtherMoves = 4;
constexpr size_t kResumes = 16;
constexpr size_t kUrgentStoreWork = 8;
constexpr size_t kOtherStoreWork = 8;
constexpr Duration kChoosyTime = 6s;  // Every member has tried by then, and any link must do.

// A backlog can take any time to publish. It then goes on as an open run's does, and keeps no other run
// waiting.
Task<> give_up_turn(Loop& loop, std::optional<WorkQueue::Ticket>& ticket) {
  constexpr Duration kLongestTurn = 1s;
  co_await sleep(loop, kLongestTurn);
  ticket.reset();
}

// A run waits while its ledger is copied, and some five copies pass the driver's link. This is a quarter of
// one.
size_t ballast_for(const Member& member) {
  constexpr uint64_t kFewVotes = 512;
  constexpr uint64_t kBytesForVote = 20;
  constexpr uint64_t kMostBytes = uint64_t{2} << 20;
  const uint64_t votes = member.acceptor().vote_count();
  return votes < kFewVotes ? 0 : std::min(votes * kBytesForVote, kMostBytes);
}

}  // namespace

Keeper::Keeper(Node& node, Members& members, Proposer& proposer, Assembler& assembler, LedgerOptions options)
    : node_(node),
      members_(members),
      proposer_(proposer),
      assembler_(assembler),
      options_(options),
      review_(node.loop),
      moves_(node.loop, kUrgentMoves, kOtherMoves),
      resumes_(node.loop, kResumes, 0),
      store_work_(node.loop, kUrgentStoreWork, kOtherStoreWork) {
  node_.directory.observe([this] {
    if (node_.directory.helpers_changed()) review_all_soon();
    for (const RunId& run : node_.directory.changed_runs()) review_soon(run);
  });
  members_.observe([this](const RunId& run) { review_soon(run); });
  scope_.spawn(review_runs());
}

void Keeper::wake(const RunId& run) {
  wished_until_[run] = node_.loop.now() + kWishTime;
  review_soon(run);
}

bool Keeper::is_free() const {
  const auto is_swapping = [](const auto& item) {
    return item.second.handover && item.second.handover->may_win();
  };
  if (unrecorded_ > 0 || members_.awaits_handover() || std::ranges::any_of(tending_, is_swapping))
    return false;
  return std::ranges::none_of(node_.directory.runs(), [this](const auto& item) {
    const RunEntry& run = *item.second;
    if (may_have_claimed(run) && node_.loop.now() < wished_until_.at(item.first) + kReleaseTime) return true;
    if (position_in(run.ledger.members, node_.self.id, &Identity::id)) return true;
    const bool nobody_stays = node_.directory.ring().empty();
    if (nobody_stays ? run.settlers.empty() : !position_in(run.settlers, node_.self.id)) return false;
    const auto tending = tending_.find(item.first);
    if (tending == tending_.end() || tending->second.settle_tried != run.modified) return true;
    return nobody_stays && tending->second.settle_may_succeed;
  });
}

void Keeper::review_soon(const RunId& run) {
  to_review_.insert(run);
  review_.ring();
}

void Keeper::review_all_soon() {
  review_all_ = true;
  review_.ring();
}

Task<> Keeper::review_runs() {
  for (;;) {
    co_await review_;
    std::erase_if(wished_until_, [this](const auto& item) {
      const RunRef run = node_.directory.run(item.first);
      return !run || run->takes_votes() || run->closed;
    });
    for (const RunId& id : std::exchange(to_review_, {})) review(id);
    if (std::exchange(review_all_, false)) {
      for (const auto& [id, run] : node_.directory.runs()) review(id);
    }
    co_await sleep(node_.loop, kReviewPause);
  }
}

void Keeper::review(const RunId& id) {
  const RunRef run = node_.directory.run(id);
  update_publisher(id);
  if (const auto tending = tending_.find(id); tending != tending_.end()) {
    tending->second.changed.ring();
  } else if (run && duty(*run)) {
    scope_.spawn(tend(id, tending_.try_emplace(id, node_.loop).first->second));
  }
}

void Keeper::update_publisher(const RunId& id) {
  const RunRef run = node_.hearsay.run(id);
  const auto running = publishers_.find(id);
  if (running != publishers_.end()) {
    if (run && running->second->config() == run->ledger.id) return;
    publishers_.erase(running);
  }
  std::shared_ptr<Member> member = run ? members_.find(id, run->ledger.id) : nullptr;
  if (!member || member->standing() != Standing::kIntact) return;
  publishers_[id] = std::make_unique<Publisher>(node_, proposer_, assembler_, run, std::move(member));
}

bool Keeper::is_wished(const RunEntry& run) const {
  const auto wish = wished_until_.find(run.declaration.id);
  return wish != wished_until_.end() && wish->second > node_.loop.now() && !run.closed && !node_.draining;
}

bool Keeper::may_have_claimed(const RunEntry& run) const {
  return run.ledger.parked() && !run.closed && wished_until_.contains(run.declaration.id);
}

std::optional<Duty> Keeper::duty(const RunEntry& run) const {
  if (!run.takes_votes() && is_wished(run)) return Duty{Kind::kResume};
  if (may_have_claimed(run))
    return Duty{Kind::kRelease, node_.directory.ring().size() < kQuorum ? 0s : kResumeTime};
  return duties_.of(run);
}

// A second driver would only slow down one that is copying a large ledger.
Instant Keeper::earliest_start(const RunEntry& run, const Duty& duty) const {
  const std::shared_ptr<Member> member = members_.find(run.declaration.id, run.ledger.id);
  if (!member) return {};
  return (duty.kind == Kind::kPark ? member->asked_to_vote : member->copied) + duty.delay;
}

void Keeper::queue(std::optional<WorkQueue::Ticket>& ticket, const RunEntry& run, const Duty& duty,
                   Tending& tending) {
  if (duty.kind == Kind::kMove && !run.closed) {
    ticket.emplace(moves_, tending.changed,
                   [this, member = members_.find(run.declaration.id, run.ledger.id)] {
                     return member && node_.loop.now() < member->asked_to_vote + kSendingTime;
                   });
  } else if (duty.kind == Kind::kResume) {
    ticket.emplace(resumes_, tending.changed, true);
  } else {
    const bool awaited = duty.kind != Kind::kLeave && (run.closed || node_.draining);
    ticket.emplace(store_work_, tending.changed, awaited);
  }
}

Task<> Keeper::tend(RunId id, Tending& tending) {
  std::optional<std::pair<Revision, Duty>> task;
  std::optional<WorkQueue::Ticket> ticket;
  Instant due;
  int failures = 0;
  std::string last_error;
  for (;;) {
    const RunRef run = node_.directory.run(id);
    const std::optional<Duty> duty = run ? this->duty(*run) : std::nullopt;
    if (!duty) break;
    if (task != std::pair(run->modified, *duty)) {
      task.emplace(run->modified, *duty);
      due = node_.loop.now() + (duty->kind == Kind::kPark ? 0ms : duty->delay);
      tending.first_due = due;
      failures = 0;
      ticket.reset();
    }
    const Instant start = std::max(due, earliest_start(*run, *duty));
    const bool is_due = node_.loop.now() >= start;
    if (!is_due) ticket.reset();
    if (is_due && !ticket) queue(ticket, *run, *duty, tending);
    if (!ticket || !ticket->has_turn()) {
      const Instant look = duty->until_wanted ? node_.loop.now() + kLookForSenders : Instant::max();
      co_await tending.changed.until(is_due ? look : std::min(start, look));
      continue;
    }
    Scope timer;
    if (duty->kind == Kind::kSettle) timer.spawn(give_up_turn(node_.loop, ticket));
    const Result<> done = co_await perform(run, *duty, failures, tending);
    ticket.reset();
    const bool is_rescue = run->closed && failures % 2 == 1;  // The store's error says more.
    if (!done && failures > 1 && !is_rescue &&
        std::exchange(last_error, done.error().message) != done.error().message) {
      spdlog::warn("the ledger of {} waits: {}", to_string(id), last_error);
      // An earlier release's member has no publisher, and `status` shows this instead.
      if (const auto member = members_.find(id, run->ledger.id); member && is_old(run->ledger))
        member->problem.message = last_error;
    }
    const Duration pause =
        done ? kPauseAfterSuccess : std::min(25ms * (1 << std::min(failures++, 8)) + 0ns, kLongestPause);
    const bool can_wait = duty->kind == Kind::kPark || duty->kind == Kind::kLeave;
    due = node_.loop.now() + jittered(node_.loop, can_wait ? std::max(pause, duty->delay / 4) : pause);
  }
  tending_.erase(id);
}

Task<Result<>> Keeper::perform(RunRef run, Duty duty, int failures, Tending& tending) {
  if (duty.kind == Kind::kLeave) co_return co_await unless_wished(run, leave(run), tending);
  if (duty.kind == Kind::kRelease) co_return co_await release(run, tending);
  if (duty.kind == Kind::kSettle) {
    const Result<> settled = co_await unless_wished(run, settle(node_, assembler_, run), tending);
    tending.settle_tried = run->modified;
    tending.settle_may_succeed = !settled && settled.error().code >= Code::kUnavailable;
    co_return settled;
  }
  // An idle ledger that finds no members to go to can still go to the store.
  const std::shared_ptr<Member> member = members_.find(run->declaration.id, run->ledger.id);
  const bool park = duty.kind == Kind::kPark || (duty.kind == Kind::kMove && !run->closed &&
                                                 failures % 2 == 1 && member && !idle_.is_wanted(*member));
  if (park) {
    const Result<> idle = co_await idle_.confirm_idle(run);
    if (!idle) co_return idle;
  }
  if (duty.sealed) node_.count("handover_driven_by_sealed_member");
  // Patience starts again now and then, so that a silent helper does not cost ever more.
  Handover::Terms terms{duty.sealed, park, kDriverPatience * (1 << (failures % 5)), options_.page_votes};
  terms.rescue = run->closed && failures % 2 == 1;
  terms.disk_fails = member && members_.may_have_lost(*member);
  if (member && !member->acceptor().sealed() && node_.loop.now() < tending.first_due + kChoosyTime)
    terms.ballast = ballast_for(*member);
  if (terms.ballast > 0) terms.patience = kDriverPatience;
  Handover& handover = tending.handover.emplace(node_, run, terms, tending.turn);
  const Result<> done = co_await handover.attempt();
  node_.taken.note(run->declaration.id, done, node_.loop.now());
  if (const std::optional<LedgerConfig>& next = handover.successor()) {
    if (park) node_.count("idle_ledger_parked");
    if (!run->ledger.parked() && !next->parked()) scope_.spawn(record(run->declaration.id, *next));
  }
  tending.handover.reset();
  co_return done;
}

// Settling can take long, and a sender that comes meanwhile must not wait for it.
Task<Result<>> Keeper::unless_wished(RunRef run, Task<Result<>> work, Tending& tending) {
  std::optional<Result<>> done;
  const auto finish = [&](Task<Result<>> task) -> Task<> {
    done = co_await task;
    tending.changed.ring();
  };
  Scope working;
  working.spawn(finish(std::move(work)));
  while (!done && !is_wished(*run)) co_await tending.changed;
  co_return done.value_or(fail(Code::kUnavailable, "a sender wants it"));
}

// Only a later snapshot ends a claim. Without one, no other pool could take the run, nor this one with a new
// key.
Task<Result<>> Keeper::release(RunRef run, Tending& tending) {
  const RunId& id = run->declaration.id;
  const uint64_t generation = run->ledger.generation;
  const Result<Claimable> claim =
      co_await node_.in_store(Lane::kControl, decide_claim, id, node_.pool, generation);
  Result<> done;
  if (!claim && !claim.error().permanent()) done = fail(claim.error());
  if (claim && claim->mine && claim->newest.generation == generation && !is_wished(*run)) {
    const Handover::Terms terms{.idle = true, .patience = kDriverPatience, .page_votes = options_.page_votes};
    Handover handover(node_, run, terms, tending.turn);
    done = co_await handover.attempt();
    if (handover.successor()) {
      node_.count("unused_claim_ended");
      co_return done;  // The wish stays until this helper has heard that it is to settle the run.
    }
  }
  if ((done || node_.draining) && !is_wished(*run)) wished_until_.erase(id);
  co_return done;
}

Task<Result<>> Keeper::leave(RunRef run) {
  if (!run->closed) {
    const Result<bool> corrected = co_await correct_entry(node_, *run);
    if (!corrected && corrected.error().code >= Code::kUnavailable) co_return fail(corrected.error());
    if (corrected.value_or(false)) co_return Result<>();
  }
  const Result<> noted = co_await node_.in_store(Lane::kControl, note_leaving, *run, node_.pool);
  if (!noted) co_return noted;
  const Result<KvOutcome> outcome = co_await node_.transact(removal_of(*run));
  if (outcome && outcome->won) node_.count("run_left");
  co_return outcome.map([](const KvOutcome& /*won_or_superseded*/) {});
}

// Nothing waits for this but a drain, briefly: a ledger must be able to move while the store is down. If it
// fails, the old and new members keep trying.
Task<> Keeper::record(RunId run, LedgerConfig next) {
  constexpr Duration kDrainWaits = 1s;
  const auto writing = node_.in_store(Lane::kControl, record_members, run, next, node_.pool);
  ++unrecorded_;
  co_await writing.within(kDrainWaits);
  --unrecorded_;
}

}  // namespace tp
