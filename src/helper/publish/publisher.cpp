#include "helper/publish/publisher.hpp"

#include <spdlog/spdlog.h>

namespace tp {
namespace {

constexpr Duration kStagger = 250ms;  // How much longer each member waits than the one before it.
constexpr Duration kLongestBackOff = 5s;
constexpr Duration kPollPatience = 2s;  // For a quorum, without which nothing can be learnt.
constexpr Duration kSecondAnswerWait = 250ms;
constexpr Duration kSecondLook = 2s;
constexpr Duration kStragglerWait = 20ms;
constexpr Duration kLongestDeference = 8s;
constexpr Duration kDeferencePerBlock = 100us;  // Three assemblers of a wide step only slow each other.
constexpr Duration kPausePerVote =
    10us;  // Between looks at a wide step, so that they take little of the loop.
constexpr int kPollsBeforeFinishing = 5;
constexpr size_t kMostStepsAtOnce = 24;  // A step takes about so many requests to S3 in a row.
constexpr size_t kFinishers = 64;
constexpr size_t kSampleBlocks = 32;
constexpr size_t kMostBlocksAtOnce = 8192;
constexpr size_t kPageBlocks = 2048;  // Each message of another run may wait behind a page of each member.

// A plug-in that hangs holds up any assembler for its time limit, so a second one would gain nothing.
Duration longest_deference(const Declaration& declaration) {
  int64_t plugins = 0;
  for (const FieldSpec& field : declaration.fields) plugins += std::ssize(field.plugins);
  return kLongestDeference + kDeferencePerBlock * declaration.slot_count() +
         1s * AnalysisOptions().plugin_seconds * plugins;
}

std::vector<BlockDigest> digests_of(std::span<const Vote> votes) {
  std::vector<BlockDigest> blocks;
  if (votes.size() > DigestMemory::kWidestStep) return blocks;
  for (const Vote& vote : votes) blocks.push_back({vote.slot, vote.digest});
  return blocks;
}

SomeBlocks not_chosen(StepIndex step, std::span<const Vote> votes) {
  SomeBlocks blocks{step, {}};
  for (const Vote& vote : votes) {
    if (!vote.synced) blocks.slots.push_back(vote.slot);
  }
  return blocks;
}

}  // namespace

Publisher::Publisher(Node& node, Proposer& proposer, Assembler& assembler, RunRef run,
                     std::shared_ptr<Member> member, std::function<void()> on_rest)
    : node_(node),
      proposer_(proposer),
      assembler_(assembler),
      run_(std::move(run)),
      member_(std::move(member)),
      on_rest_(std::move(on_rest)),
      position_(std::ranges::find(run_->ledger.members, node.self.id, &Identity::id) -
                run_->ledger.members.begin()),
      lead_(run_->ledger.members.size()),
      leading_(position_ == 0),
      oldest_(member_->acceptor().published()),
      clock_(member_->run(), oldest_),
      news_(node.loop.now()),
      not_before_(news_),
      changed_(node.loop) {
  const Acceptor& acceptor = member_->acceptor();
  for (const StepIndex step : acceptor.steps_with_votes()) {
    const bool is_old = std::ranges::all_of(acceptor.votes_of(step),
                                            [](const Vote& vote) { return vote.ballot == kDecided; });
    if (is_old) clock_.take_over(step, acceptor.votes_in(step), is_full(step), news_);
    if (!is_old) clock_.note(step, acceptor.votes_in(step), is_full(step), news_);
  }
  node_.traffic.add(clock_);
  member_->listen(
      {std::bind_front(&Publisher::on_change, this), std::bind_front(&Publisher::on_handoff, this)});
  scope_.spawn(this->run());
  if (leading_ && !is_full(oldest_))
    watch_filling(oldest_);  // A ledger that has moved may get no more votes.
}

Publisher::~Publisher() {
  if (procession_) procession_->cut(procession_->next_at(Procession::Gate::kVisible) + 1);
  node_.traffic.remove(clock_);
  member_->listen({});
  member_->handle(member_event::Assembling{false});
}

bool Publisher::is_full(StepIndex step) const {
  return member_->acceptor().votes_in(step) == run_->declaration.blocks_in(step);
}

void Publisher::on_change(StepIndex step) {
  const StepIndex published = member_->acceptor().published();
  clock_.advance(published);
  clock_.note(step, member_->acceptor().votes_in(step), is_full(step), node_.loop.now());
  if (std::exchange(oldest_, published) != published) {
    stuck_ = false;
    note_assembling();
    deferring_since_.reset();
    on_rest_();
    leading_ = lead_.rank_of(position_) == 0;
    flushed_ahead_.erase(flushed_ahead_.begin(), flushed_ahead_.lower_bound(published));
    filling_.erase(filling_.begin(), filling_.lower_bound(published));
  }
  if (leading_ && step >= published && !is_full(step)) watch_filling(step);
  if (step == published) {
    news_ = not_before_ = node_.loop.now();
    back_off_ = 0ms;
    lost_since_.reset();
  } else if (leading_ && step > published && is_full(step) && flushed_ahead_.insert(step).second) {
    flush_ahead(step);
  }
  changed_.ring();
}

void Publisher::watch_filling(StepIndex step) {
  const size_t least = assembler_.flusher().least_for_a_round();
  if (member_->acceptor().votes_in(step) < least) return;
  Filling& filling = filling_.try_emplace(step, Filling{FinishedHolders(least)}).first->second;
  if (!std::exchange(filling.watched, true)) scope_.spawn(flush_early(step));
}

// Lets packs be written while their step fills, or waits for a straggler. Ends when no more votes come.
Task<> Publisher::flush_early(StepIndex step) {
  for (size_t seen = 0; filling_.contains(step) && !is_full(step);) {
    const std::vector<Vote> votes = member_->acceptor().votes_of(step);
    const std::vector<const Vote*> finished = filling_.at(step).holders.take(votes);
    if (!finished.empty()) {
      node_.count("blocks_flushed_early", finished.size());
      flush(step, finished);
    }
    if (std::exchange(seen, votes.size()) == votes.size()) {
      filling_.at(step).watched = false;
      break;
    }
    co_await sleep(node_.loop, std::max<Duration>(kLull, kPausePerVote * std::ssize(votes)));
  }
}

// Lets the packs of later steps be written while earlier ones are published.
void Publisher::flush_ahead(StepIndex step) {
  const std::vector<Vote> votes = member_->acceptor().votes_of(step);
  const auto filling = filling_.find(step);
  flush(step,
        filling == filling_.end() ? FinishedHolders(0).rest(votes) : filling->second.holders.rest(votes));
}

// Nobody waits for the outcome: the assembler asks for whatever it does not find.
void Publisher::flush(StepIndex step, std::span<const Vote* const> votes) {
  Flusher& flusher = assembler_.flusher();
  scope_.spawn(send(flusher.plan({run_->declaration.id, step}, votes, {},
                                 is_full(step) ? Need::kComplete : Need::kFilling)));
}

Task<> Publisher::send(std::vector<FlushOrder> orders) {
  co_await assembler_.flusher().flush(std::move(orders));
}

Duration Publisher::quiet_for(StepIndex step) const {
  return clock_.since_last_block(step, node_.loop.now());
}

Instant Publisher::next_poll() const {
  if (stuck_ || !member_->acceptor().has_votes()) return Instant::max();
  const int64_t places =
      (leading_ ? 0 : static_cast<int64_t>(lead_.rank_of(position_))) + (is_full(oldest_) ? 0 : 1);
  return std::max(news_ + places * kStagger, not_before_);
}

Task<> Publisher::run() {
  for (;;) {
    if (const Instant due = next_poll(); node_.loop.now() < due) {
      co_await changed_.until(due);
      continue;
    }
    const Instant news = news_;
    const StepIndex step = oldest_;
    co_await publish_from(step);
    if (news_ != news || oldest_ != step) continue;
    back_off_ = std::clamp(back_off_ * 2, kStagger, deferring_since_ ? 2 * kStagger : kLongestBackOff);
    not_before_ = node_.loop.now() + back_off_;
  }
}

Task<> Publisher::publish_from(StepIndex first) {
  procession_ = std::make_shared<Procession>(node_.loop, first);
  const auto begin = [this](StepIndex step, std::shared_ptr<void> room) {
    under_way_.push_back({step, StageTimes(node_.loop, node_.loop.now() - quiet_for(step)), std::move(room)});
    scope_.spawn(try_step(under_way_.back()));
  };
  begin(first, nullptr);
  for (StepIndex next = first + 1; !under_way_.empty();) {
    if (under_way_.front().is_over) {
      Attempt attempt = std::move(under_way_.front());
      under_way_.pop_front();
      note_assembling();
      if (attempt.outcome && attempt.outcome->visible()) {
        note_visible(attempt);
      } else if (attempt.step == oldest_) {
        note_problem(std::move(attempt.outcome));
      }
    } else if (auto room = may_prepare(next)
                               ? assembler_.room_ahead(run_->declaration, member_->acceptor().votes_in(next))
                               : nullptr) {
      node_.count("steps_prepared_ahead");
      begin(next++, std::move(room));
    } else {
      co_await changed_;
    }
  }
}

// The votes that this member lacks of a quiet step are most likely with the others. A step with no field due
// is full from the start, but belongs to the run only once a later one has a block.
bool Publisher::may_prepare(StepIndex step) const {
  return leading_ && member_->notes().assembling && member_->notes().problem.message.empty() &&
         procession_->has(step) && under_way_.size() < kMostStepsAtOnce && step < member_->acceptor().end() &&
         (is_full(step) ||
          (quiet_for(step) >= kStagger && procession_->next_at(Procession::Gate::kComplete) == step));
}

// It may hang in an older step, which must not make the others defer.
void Publisher::note_assembling() {
  const bool is_at_it =
      !under_way_.empty() && under_way_.front().step == oldest_ &&
      procession_->next_at(procession_->has(oldest_) ? Procession::Gate::kComplete
                                                     : Procession::Gate::kVisible) > oldest_;
  member_->handle(member_event::Assembling{is_at_it});
}

Task<> Publisher::try_step(Attempt& attempt) {
  const StepIndex step = attempt.step;
  attempt.times.mark(StageTimes::kQueue);
  std::optional<std::vector<Vote>> votes = co_await learn(step);
  attempt.times.mark(StageTimes::kVotes);
  if (!votes || step < oldest_) procession_->cut(step);
  const bool goes_on = co_await procession_->reach(Procession::Gate::kComplete, step);
  if (goes_on) {
    attempt.times.mark(StageTimes::kQueue);
    procession_->pass(Procession::Gate::kComplete, step);
    clock_.found_complete(step);
    note_assembling();
    changed_.ring();
    attempt.blocks = digests_of(*votes);
    attempt.outcome = co_await assembler_.publish(run_, step, std::move(*votes), procession_, attempt.times);
  }
  // Whoever has published it instead is likely to be at the next ones too.
  if (!attempt.outcome || attempt.outcome->kind != Publication::Kind::kByThisHelper) procession_->cut(step);
  attempt.is_over = true;
  changed_.ring();
}

void Publisher::note_visible(Attempt& attempt) {
  Published notice{.published = attempt.step + 1};
  if (attempt.outcome->kind != Publication::Kind::kByThisHelper) return announce(std::move(notice));
  if (procession_->has(attempt.step)) {  // Or else it has yielded already.
    if (lead_.rank_of(position_) != 0) node_.count("step_published_by_backup");
    const bool is_behind = member_->acceptor().open_steps() > 2;
    notice.handoff =
        lead_.after_step(position_, attempt.times.of(StageTimes::kManifest), is_behind, node_.loop.now());
  }
  const bool goes_on = notice.handoff && !notice.handoff->yields;
  if (notice.handoff && !goes_on) {
    node_.count("slow_assembler_yielded");
    procession_->cut(notice.published);
  }
  notice.blocks = std::move(attempt.blocks);
  node_.published.note({member_->run(), attempt.step}, notice.blocks);
  announce(std::move(notice));
  node_.traffic.published(member_->run(), attempt.step, attempt.times.total());
  attempt.times.count_in(node_);
  leading_ = goes_on;
}

void Publisher::note_problem(Result<Publication> publication) {
  if (publication && publication->kind == Publication::Kind::kDroppedOut) return;
  StepProblem problem =
      publication ? std::move(publication->problem) : StepProblem{publication.error().message, {}};
  if (problem.message != member_->notes().problem.message) {
    spdlog::warn("{} of {} cannot be published: {}", run_->declaration.step_name(oldest_),
                 to_string(member_->run()), problem.message);
  }
  // A drainer may have been passing the records on, so one look does not prove them lost.
  const bool is_lost = publication && publication->kind == Publication::Kind::kLostBlocks;
  lost_since_ = is_lost ? lost_since_.value_or(node_.loop.now()) : std::optional<Instant>();
  const bool is_removed = !publication && publication.error().code == Code::kClosed;
  problem.rests =
      problem.permanent || is_removed || (is_lost && node_.loop.now() >= *lost_since_ + kSecondLook);
  stuck_ = problem.permanent;
  member_->handle(member_event::Stalled{std::move(problem)});
  on_rest_();
}

void Publisher::on_handoff(const Handoff& news) {
  lead_.note(news, node_.loop.now());
  if (news.yields) assembler_.flusher().pass_over(run_->ledger.members.at(news.from).id);
}

void Publisher::announce(Published notice) {
  for (const Identity& other : run_->ledger.members) {
    if (other.id == node_.self.id) continue;
    notice.to = {member_->run(), config(), other.id};
    node_.rpc.tell(node_.peers.link(other.address), notice);
  }
  member_->handle(member_event::Advanced{notice.published});
}

// Gives the step's full set of decided votes, if it has one and this member is the one to publish it.
Task<std::optional<std::vector<Vote>>> Publisher::learn(StepIndex step) {
  if (!leading_ || !is_full(step)) {  // Most such polls find it incomplete or taken, which a few votes show.
    const SomeBlocks sample = sample_of_lacking(step);
    const std::optional<std::vector<Vote>> seen = co_await look(step, sample);
    if (!seen || seen->size() < sample.slots.size()) co_return std::nullopt;
  }
  std::optional<std::vector<Vote>> votes = co_await look_at_all(step);
  if (!votes || votes->size() < run_->declaration.blocks_in(step)) co_return std::nullopt;
  for (int polls = 1;; ++polls) {
    const SomeBlocks undecided = not_chosen(step, *votes);
    if (undecided.slots.empty()) co_return votes;
    if (polls == kPollsBeforeFinishing) break;
    co_await sleep(node_.loop, 1ms * (1 << polls));  // Most likely a sync is in flight.
    const std::optional<std::vector<Vote>> newer = co_await look(step, undecided);
    if (!newer) co_return std::nullopt;
    for (const Vote& vote : *newer) {
      if (vote.synced) *std::ranges::lower_bound(*votes, vote.slot, {}, &Vote::slot) = vote;
    }
  }
  const bool finished = co_await finish_votes(*votes);
  if (!finished) co_return std::nullopt;
  co_return votes;
}

// Spread evenly: if blocks come in order, the first that this member lacks are those that the others have.
SomeBlocks Publisher::sample_of_lacking(StepIndex step) const {
  SomeBlocks sample{step, {}};
  const std::vector<Slot> lacking = member_->acceptor().lacking(step, run_->declaration.slots_in(step));
  const size_t count = std::min(lacking.size(), kSampleBlocks);
  for (size_t i = 1; i <= count; ++i) sample.slots.push_back(lacking[i * lacking.size() / count - 1]);
  return sample;
}

// A wide step in one message would hold up every other run. It stops at a page that is incomplete.
Task<std::optional<std::vector<Vote>>> Publisher::look_at_all(StepIndex step) {
  if (step == oldest_ && run_->declaration.blocks_in(step) <= kMostBlocksAtOnce)
    co_return co_await look(step, std::nullopt);
  const std::vector<Slot> slots = run_->declaration.slots_in(step);
  std::vector<Vote> votes;
  for (size_t first = 0; first < slots.size() && votes.size() == first; first += kPageBlocks) {
    const std::span<const Slot> some =
        std::span(slots).subspan(first, std::min(kPageBlocks, slots.size() - first));
    const SomeBlocks page{step, {some.begin(), some.end()}};
    std::optional<std::vector<Vote>> seen = co_await look(step, page);
    if (!seen) co_return std::nullopt;
    std::ranges::move(*seen, std::back_inserter(votes));
  }
  co_return votes;
}

// The members' merged votes in the step. Nothing if it is published, or another member is at it.
Task<std::optional<std::vector<Vote>>> Publisher::look(StepIndex step, std::optional<SomeBlocks> only) {
  const MemberStates states = co_await poll(step, std::move(only));
  const MergedLedger merged = merge_states(states, run_->ledger.quorum());
  const auto lags = [&](const auto& state) { return state && state->published < merged.published; };
  if (std::ranges::any_of(states, lags)) announce({.published = merged.published});
  if (merged.published > step) co_return std::nullopt;
  if (std::ranges::any_of(states, [](const auto& state) { return state && state->assembling; })) {
    if (!deferring_since_) deferring_since_ = node_.loop.now();
    if (node_.loop.now() - *deferring_since_ < longest_deference(run_->declaration)) co_return std::nullopt;
  }
  const std::span<const Vote> seen = votes_in_step(merged, step);
  co_return std::vector<Vote>(seen.begin(), seen.end());
}

Task<MemberStates> Publisher::poll(StepIndex step, std::optional<SomeBlocks> only) {
  const std::vector<Identity>& members = run_->ledger.members;
  const Inbox<Answer<LedgerState>> answers(node_.loop);
  const Instant began = node_.loop.now();
  for (size_t i = 0; i < members.size(); ++i) {
    const ReadLedger request{.to = {member_->run(), config(), members[i].id}, .most_steps = 1, .only = only};
    if (i != position_) node_.ask(members[i].address, request, kPollPatience, answers, i);
  }
  MemberStates states(members.size());
  Instant deadline = Instant::max();
  for (size_t awaited = members.size() - 1, heard = 1; awaited > 0; --awaited) {
    std::optional<Answer<LedgerState>> answer = co_await answers.until(deadline);
    if (!answer) break;
    if (!answer->result || answer->result->standing == Standing::kWiped) continue;
    const bool enough = only ? answer->result->votes.size() >= only->slots.size() : leading_ && is_full(step);
    if (++heard >= run_->ledger.quorum())
      deadline = std::max(node_.loop.now() + kStragglerWait, enough ? began : began + kSecondAnswerWait);
    states[answer->from] = std::move(*answer->result);
  }
  states[position_] = only ? member_->state(*only) : member_->state(1);
  states[position_]->assembling = false;
  co_return states;
}

// Decides the registers whose votes do not prove a value chosen. Some rank committed each of them.
Task<bool> Publisher::finish_votes(std::vector<Vote>& votes) {
  const Inbox<bool> done(node_.loop);
  size_t next = 0;
  Scope finishers;
  for (size_t i = 0; i < kFinishers; ++i) finishers.spawn(finish_in_turn(votes, next, done));
  for (size_t awaited = kFinishers; awaited > 0; --awaited) {
    const bool finished = co_await done;
    if (!finished) co_return false;
  }
  co_return true;
}

Task<> Publisher::finish_in_turn(std::vector<Vote>& votes, size_t& next, Inbox<bool> done) {
  while (next < votes.size()) {
    Vote& vote = votes[next++];
    if (vote.synced) continue;
    const BlockName block{member_->run(), vote.step, vote.slot};
    const Result<Decision> decision = co_await proposer_.finish(block, node_.loop.now() + 2s);
    if (!decision || decision->kind != Decision::Kind::kChosen) co_return done.push(false);
    node_.count("half_accepted_register_finished");
    vote.digest = decision->binding.digest;
  }
  done.push(true);
}

}  // namespace tp
