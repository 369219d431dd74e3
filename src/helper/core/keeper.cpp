#include "helper/core/keeper.hpp"

#include <spdlog/spdlog.h>

#include "helper/ledger/chain.hpp"
#include "helper/ledger/drained_marks.hpp"
#include "helper/ledger/earlier_copies.hpp"
#include "helper/ledger/look_up.hpp"
#include "helper/ledger/placement.hpp"
#include "helper/ledger/tombstones.hpp"
#include "helper/publish/settle.hpp"

namespace tp {
namespace {

constexpr Duration kReviewPause = 10ms;
constexpr Duration kTargetPatience = 150ms;
constexpr Duration kPauseAfterSuccess = 1s;
constexpr Duration kLongestDutyPause = 2s;
constexpr Duration kMarkingTime = 500ms;  // A drain does not depend on the store.
constexpr Duration kWishTime = 5s;
constexpr Duration kSendingTime = 1s;  // A run counts as sending for this long after a vote.
constexpr size_t kUrgentMoves = 32;
constexpr size_t kOtherMoves = 4;
constexpr size_t kResumes = 16;
constexpr size_t kStoreWork = 8;
constexpr size_t kUrgentLinks = 8;
constexpr size_t kOtherLinks = 2;  // The store's other work must not wait for these.
constexpr size_t kNews = 16;
constexpr Duration kChoosyTime = 6s;  // Every member has tried by then, and any link must do.

// Many steps' records can take any time to store. That then keeps no other run waiting.
Task<> give_up_permit(Loop& loop, std::optional<WorkQueue::Ticket>& ticket) {
  constexpr Duration kLongestHold = 1s;
  co_await sleep(loop, kLongestHold);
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

Keeper::Keeper(Node& node, Members& members, PublisherParts publishing, LedgerOptions options)
    : node_(node),
      members_(members),
      publishing_(publishing),
      options_(options),
      review_(node.loop),
      moves_(node.loop, kUrgentMoves, kOtherMoves),
      resumes_(node.loop, kResumes, 0),
      store_work_(node.loop, kStoreWork, kStoreWork),
      links_(node.loop, kUrgentLinks, kOtherLinks),
      news_(node.loop, kNews, kNews) {
  node_.directory.observe([this] {
    if (node_.directory.helpers_changed()) review_all_soon();
    for (const RunId& run : node_.directory.changed_runs()) review_soon(run);
  });
  members_.observe([this](const RunId& run) {
    review_soon(run);
    copies_changed_.ring();
  });
  node_.rpc.serve<HasOtherEtcd>(Access::kPoolKey, [this](HasOtherEtcd request, const Caller& caller) {
    scope_.spawn(answer_other_etcd(node_, request, caller));
  });
  node_.rpc.serve<WhichNameMe>(Access::kPoolKey, [this](const WhichNameMe& request, const Caller& caller) {
    caller.reply(runs_naming(node_, members_, request.asker));
  });
  scope_.spawn(review_runs());
  scope_.spawn(review_earlier_copies());
}

void Keeper::wake(const RunId& run, bool is_new) {
  wishes_[run].is_new |= is_new;
  wishes_[run].resume_until = node_.loop.now() + kWishTime;
  review_soon(run);
}

void Keeper::close(const RunId& run) {
  const RunRef known = node_.directory.run(run);
  wishes_[run].closes_again = known && known->ledger.is_half_closed;
  wishes_[run].close_until = node_.loop.now() + kWishTime;
  review_soon(run);
}

void Keeper::drain() {
  review_all_soon();
  scope_.spawn(learn_own_ledgers());
}

Task<> Keeper::learn_own_ledgers() {
  while (node_.directory.helper(node_.self.incarnation) == nullptr) co_await sleep(node_.loop, kReviewPause);
  co_await ask_for_own_ledgers(node_);
  knows_own_ledgers_ = true;
}

// A member that has nothing of its ledger cannot free it by staying, if that takes `forget` anyway.
bool Keeper::is_of_no_use(const Member& copy) const {
  const auto stuck = awaiting_operator_.find(copy.run());
  return stuck != awaiting_operator_.end() && stuck->second == copy.config() &&
         copy.standing() == Standing::kWiped && !copy.life().accepted && !copy.life().is_over();
}

const char* Keeper::drain_obstacle() const {
  Copies needed = members_.all();
  std::erase_if(needed, [this](auto& copy) { return may_leave_behind(*copy) || is_of_no_use(*copy); });
  const bool has_a_part = std::ranges::any_of(node_.directory.runs(), [this](const auto& item) {
    if (std::ranges::any_of(members_.of_run(item.first), [this](auto& copy) { return is_of_no_use(*copy); }))
      return false;
    return item.second->ledger.has_folder_of(node_.self) || duty(item.first, Chore::kPost);
  });
  return has_a_part || !needed.empty() || !knows_own_ledgers_ ? "it has ledgers to hand over" : nullptr;
}

// It may have lost all trace of a ledger, whose other members would otherwise wait for its answer.
Task<> Keeper::note_drained() {
  const auto is_stored = [](const auto& copy) { return copy->life().is_over() && copy->notes().recorded; };
  if (!options_.renew_folder_id || !std::ranges::all_of(members_.all(), is_stored)) co_return;
  const auto marking = node_.in_store(
      Lane::kControl, [renew = options_.renew_folder_id, pool = node_.pool, self = node_.self](Store& store) {
        return renew().and_then([&] { return mark_drained(store, pool, self); });
      });
  co_await marking.within(kMarkingTime);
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
    co_await review_.until(wishes_.empty() ? Instant::max() : node_.loop.now() + kWishTime);
    std::erase_if(wishes_, [this](const auto& item) {
      const bool is_over = std::max(item.second.resume_until, item.second.close_until) <= node_.loop.now();
      if (is_over) to_review_.insert(item.first);
      return is_over;
    });
    if (std::exchange(review_all_, false)) {
      for (const auto& [id, run] : node_.directory.runs()) to_review_.insert(id);
      for (const std::shared_ptr<Member>& copy : members_.all()) to_review_.insert(copy->run());
    }
    for (const RunId& id : std::exchange(to_review_, {})) review(id);
    co_await sleep(node_.loop, kReviewPause);
  }
}

Task<> Keeper::review_earlier_copies() {
  for (;;) {
    while (members_.held_back().empty()) co_await copies_changed_;
    co_await admit_earlier_copies(node_, members_);
    if (!members_.held_back().empty()) co_await sleep(node_.loop, kLongestDutyPause);
  }
}

void Keeper::review(const RunId& id) {
  const Copies copies = members_.of_run(id);
  if (const std::optional<Epoch> newest = copies.empty() ? std::nullopt : members_.newest(id))
    members_.learn(id, *newest);
  for (const std::shared_ptr<Member>& copy : copies) {
    if (node_.directory.loaded() && may_release(node_, *copy)) members_.handle(copy, copy_event::Released{});
  }
  const RunRef run = node_.directory.run(id);
  if (!run) in_doubt_.erase(id);
  if (!run) awaiting_operator_.erase(id);
  if (const auto wish = wishes_.find(id); wish != wishes_.end() && run && !run->ledger.parked())
    wish->second.resume_until = {};
  update_publisher(id);
  for (const Chore chore : kChores) {
    if (const auto tending = tending_.find({id, chore}); tending != tending_.end()) {
      tending->second.changed.ring();
    } else if (duty(id, chore)) {
      scope_.spawn(tend(id, chore, tending_.try_emplace({id, chore}, node_.loop).first->second));
    }
  }
}

void Keeper::update_publisher(const RunId& id) {
  const RunRef run = node_.directory.run(id);
  std::shared_ptr<Member> member = run ? members_.find(id, run->ledger.id) : nullptr;
  const auto running = publishers_.find(id);
  if (running != publishers_.end()) {
    if (member && running->second->config() == member->config()) return;
    publishers_.erase(running);
  }
  if (!member || member->standing() != Standing::kIntact) return;
  publishers_[id] = std::make_unique<Publisher>(node_, publishing_, run, std::move(member),
                                                [this, id] { review_soon(id); });
}

std::optional<Duty> Keeper::duty(const RunId& id, Chore chore) const {
  Concerns concerns{.is_in_doubt = in_doubt_.contains(id)};
  if (const auto wish = wishes_.find(id); wish != wishes_.end()) {
    concerns.to_resume = node_.loop.now() < wish->second.resume_until && !node_.draining();
    const RunRef run = node_.directory.run(id);
    const bool is_served = run && run->ledger.is_half_closed && !wish->second.closes_again;
    concerns.to_close = node_.loop.now() < wish->second.close_until && !is_served;
  }
  return duties_.of(id, chore, concerns);
}

uint64_t Keeper::epoch_of(const RunId& id) const {
  const RunRef run = node_.directory.run(id);
  return run ? run->ledger.number : 0;
}

// A second driver would only slow down one that is copying a large ledger.
Instant Keeper::earliest_start(const RunId& id, Chore chore, const Duty& duty) const {
  Instant since = Instant::min();
  for (const std::shared_ptr<Member>& copy : members_.of_run(id)) {
    if (chore > Chore::kPark || copy->life().is_over()) continue;
    since = std::max(since, duty.when_idle ? copy->notes().wanted : copy->notes().copied);
  }
  return since + duty.delay;
}

void Keeper::queue(std::optional<WorkQueue::Ticket>& ticket, const RunId& id, Chore chore, const Duty& duty,
                   Bell called) {
  const RunRef run = node_.directory.run(id);
  if (chore == Chore::kMove && !run->ledger.parked()) {
    ticket.emplace(moves_, called, [this, aim = duty.aim, member = members_.find(id, run->ledger.id)] {
      return aim == Aim::kClose || (member && node_.loop.now() < member->notes().wanted + kSendingTime);
    });
  } else if (chore == Chore::kMove && duty.aim != Aim::kClose) {
    ticket.emplace(resumes_, called, true);
  } else if (chore == Chore::kTell || chore == Chore::kPost) {
    ticket.emplace(news_, called, chore == Chore::kTell);
  } else if (chore == Chore::kRecord) {
    ticket.emplace(links_, called, node_.draining() || !run || run->ledger.parked());
  } else {
    ticket.emplace(store_work_, called, chore != Chore::kLeave && !duty.when_idle);
  }
}

Task<> Keeper::tend(RunId id, Chore chore, Tending& tending) {
  std::optional<std::pair<uint64_t, Duty>> task;
  std::optional<WorkQueue::Ticket> ticket;
  Instant due;
  std::string last_error;
  while (const std::optional<Duty> duty = this->duty(id, chore)) {
    if (task != std::pair(epoch_of(id), *duty)) {
      task.emplace(epoch_of(id), *duty);
      tending.first_due = due = node_.loop.now() + (duty->when_idle ? 0ms : duty->delay);
      tending.failures = 0;
      ticket.reset();
    }
    const Instant start = std::max(due, earliest_start(id, chore, *duty));
    const bool is_due = node_.loop.now() >= start;
    if (!is_due) ticket.reset();
    if (is_due && !ticket) queue(ticket, id, chore, *duty, tending.changed);
    if (!ticket || !ticket->has_permit()) {
      co_await tending.changed.until(is_due ? Instant::max() : start);
      continue;
    }
    Scope timer;
    if (chore == Chore::kPark) timer.spawn(give_up_permit(node_.loop, ticket));
    const Result<> done = co_await perform(id, chore, *duty, tending);
    ticket.reset();
    review_soon(id);
    const bool is_ledgers = chore == Chore::kMove || chore == Chore::kPark || chore == Chore::kLookUp;
    if (!done && is_ledgers && (tending.failures > 1 || done.error().permanent()) &&
        std::exchange(last_error, done.error().message) != done.error().message)
      spdlog::warn("the ledger of {} waits: {}", to_string(id), last_error);
    const Duration pause =
        done ? kPauseAfterSuccess
             : std::min(25ms * (1 << std::min(tending.failures++, 8)) + 0ns, kLongestDutyPause);
    const bool can_wait = duty->when_idle || chore == Chore::kLeave;
    due = node_.loop.now() + jittered(node_.loop, can_wait ? std::max(pause, duty->delay / 4) : pause);
  }
  tending_.erase({id, chore});
}

Task<Result<>> Keeper::perform(RunId id, Chore chore, Duty duty, Tending& tending) {
  const RunRef run = node_.directory.run(id);
  switch (chore) {
    case Chore::kMove:
    case Chore::kPark:
      return until_overtaken(run, hand_over(run, duty, tending), tending);
    case Chore::kRecord:
      return record_copies(node_, members_, id);
    case Chore::kTell:
      return tell_fellows(node_, members_, id);
    case Chore::kLookUp:
      in_doubt_.erase(id);
      return look_up(node_, members_, id);
    case Chore::kPost:
      return post_hint(node_, id);
    case Chore::kLeave:
      return leave(run);
  }
  broken_invariant("every chore is known");
}

// An attempt may hang in the store, while the next epoch needs this helper.
Task<Result<>> Keeper::until_overtaken(RunRef run, Task<Result<>> work, Tending& tending) {
  std::optional<Result<>> done;
  const auto finish = [&](Task<Result<>> task) -> Task<> {
    done = co_await task;
    tending.changed.ring();
  };
  Scope working;
  working.spawn(finish(std::move(work)));
  while (!done && epoch_of(run->declaration.id) <= run->ledger.number) co_await tending.changed;
  co_return done.value_or(Result<>());
}

Task<Result<>> Keeper::hand_over(RunRef run, Duty duty, Tending& tending) {
  const RunId& id = run->declaration.id;
  if (duty.when_idle) {
    const Result<> idle = co_await idle_.confirm_idle(run);
    if (!idle) co_return idle;
  }
  const std::shared_ptr<Member> member = members_.find(id, run->ledger.id);
  const bool is_sealed = member && member->acceptor().sealed();
  if (is_sealed && member->standing() == Standing::kIntact) node_.count("handover_driven_by_sealed_member");
  // Patience starts again now and then, so that a silent helper does not cost ever more.
  Targets::Terms targets{kTargetPatience * (1 << (tending.failures % 5)), options_.page_votes};
  targets.last_resort = duty.aim == Aim::kStop || (duty.aim == Aim::kClose && !has_a_quorum(node_.directory));
  if (member && !is_sealed && duty.aim == Aim::kBetterMembers &&
      node_.loop.now() < tending.first_due + kChoosyTime)
    targets.ballast = ballast_for(*member);
  if (targets.ballast > 0) targets.patience = kTargetPatience;
  const auto flush = [this, &tending](RunRef parked, MergedLedger& ledger, bool is_away) {
    if (is_away) return flush_aside(publishing_.assembler.flusher(), std::move(parked), ledger);
    return flush_unpublished(node_, publishing_.assembler.flusher(), std::move(parked), ledger,
                             tending.bid.settled);
  };
  const bool is_new = run->ledger.number == 0 && wishes_.contains(id) && wishes_.at(id).is_new;
  Handover handover(node_, members_, run,
                    {duty.aim, targets, member && members_.may_have_lost(*member), is_new}, flush,
                    tending.bid);
  const Result<> done = co_await handover.attempt();
  if (handover.is_in_doubt()) in_doubt_.insert(id);
  awaiting_operator_.erase(id);
  if (handover.awaits_operator()) awaiting_operator_[id] = run->ledger.id;
  if (done && this->duty(id, Chore::kPost)) scope_.spawn(post(id));
  co_return done;
}

// Its driver goes first.
Task<> Keeper::post(RunId id) { co_await post_hint(node_, std::move(id)); }

// The store is then all that there is of the run.
Task<Result<>> Keeper::leave(RunRef run) {
  const RunId& id = run->declaration.id;
  const RunRef hint = node_.directory.hint(id);
  if (!hint) {
    node_.directory.forget(id);
    co_return Result<>();
  }
  const Result<> recorded = co_await node_.in_store(Lane::kControl, record_epoch, id, run->ledger);
  if (!recorded) co_return recorded;
  co_return co_await remove_hint(node_, hint);
}

}  // namespace tp
