#include "helper/publish/learner.hpp"

#include "common/analysis/analysis.hpp"

namespace tp {
namespace {

constexpr Duration kPollPatience = 2s;  // For a quorum, without which nothing can be learnt.
constexpr Duration kSecondAnswerWait = 250ms;
constexpr Duration kStragglerWait = 20ms;
constexpr Duration kLongestDeference = 8s;
constexpr Duration kDeferencePerBlock = 100us;  // Three assemblers of a wide step only slow each other.
constexpr int kPollsBeforeFinishing = 5;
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

SomeBlocks not_chosen(StepIndex step, std::span<const Vote> votes) {
  SomeBlocks blocks{step, {}};
  for (const Vote& vote : votes) {
    if (!vote.synced) blocks.slots.push_back(vote.slot);
  }
  return blocks;
}

}  // namespace

Learner::Learner(Node& node, Proposer& proposer, RunRef run, const Member& member, size_t position,
                 Hooks hooks)
    : node_(node),
      proposer_(proposer),
      run_(std::move(run)),
      member_(member),
      position_(position),
      hooks_(std::move(hooks)) {}

Task<std::optional<std::vector<Vote>>> Learner::learn(StepIndex step) {
  if (!hooks_.is_leading() ||
      !has_all_votes(member_, *run_,
                     step)) {  // Most such polls find it incomplete or taken, which a few votes show.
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
SomeBlocks Learner::sample_of_lacking(StepIndex step) const {
  SomeBlocks sample{step, {}};
  const std::vector<Slot> lacking = member_.acceptor().lacking(step, run_->declaration.slots_in(step));
  const size_t count = std::min(lacking.size(), kSampleBlocks);
  for (size_t i = 1; i <= count; ++i) sample.slots.push_back(lacking[i * lacking.size() / count - 1]);
  return sample;
}

// A wide step in one message would hold up every other run. It stops at a page that is incomplete.
Task<std::optional<std::vector<Vote>>> Learner::look_at_all(StepIndex step) {
  if (step == member_.acceptor().published() && run_->declaration.blocks_in(step) <= kMostBlocksAtOnce)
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
Task<std::optional<std::vector<Vote>>> Learner::look(StepIndex step, std::optional<SomeBlocks> only) {
  const MemberStates states = co_await poll(step, std::move(only));
  const MergedLedger merged = merge_states(states, run_->ledger.quorum());
  const auto lags = [&](const auto& state) { return state && state->published < merged.published; };
  if (std::ranges::any_of(states, lags)) hooks_.on_lag(merged.published);
  if (merged.published > step) co_return std::nullopt;
  if (std::ranges::any_of(states, [](const auto& state) { return state && state->assembling; })) {
    if (!deferring_since_) deferring_since_ = node_.loop.now();
    if (node_.loop.now() - *deferring_since_ < longest_deference(run_->declaration)) co_return std::nullopt;
  }
  const std::span<const Vote> seen = votes_in_step(merged, step);
  co_return std::vector<Vote>(seen.begin(), seen.end());
}

Task<MemberStates> Learner::poll(StepIndex step, std::optional<SomeBlocks> only) {
  const std::vector<Identity>& members = run_->ledger.members;
  const Inbox<Answer<LedgerState>> answers(node_.loop);
  const Instant began = node_.loop.now();
  for (size_t i = 0; i < members.size(); ++i) {
    const ReadLedger request{
        .to = {member_.run(), member_.config(), members[i].id}, .most_steps = 1, .only = only};
    if (i != position_) node_.ask(members[i].address, request, kPollPatience, answers, i);
  }
  MemberStates states(members.size());
  Instant deadline = Instant::max();
  for (size_t awaited = members.size() - 1, heard = 1; awaited > 0; --awaited) {
    std::optional<Answer<LedgerState>> answer = co_await answers.until(deadline);
    if (!answer) break;
    if (!answer->result || answer->result->standing == Standing::kWiped) continue;
    const bool enough = only ? answer->result->votes.size() >= only->slots.size()
                             : hooks_.is_leading() && has_all_votes(member_, *run_, step);
    if (++heard >= run_->ledger.quorum())
      deadline = std::max(node_.loop.now() + kStragglerWait, enough ? began : began + kSecondAnswerWait);
    states[answer->from] = std::move(*answer->result);
  }
  states[position_] = only ? member_.state(*only) : member_.state(1);
  states[position_]->assembling = false;
  co_return states;
}

// Decides the registers whose votes do not prove a value chosen. Some rank committed each of them.
Task<bool> Learner::finish_votes(std::vector<Vote>& votes) {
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

Task<> Learner::finish_in_turn(std::vector<Vote>& votes, size_t& next, Inbox<bool> done) {
  while (next < votes.size()) {
    Vote& vote = votes[next++];
    if (vote.synced) continue;
    const BlockName block{member_.run(), vote.step, vote.slot};
    const Result<Decision> decision = co_await proposer_.finish(block, node_.loop.now() + 2s);
    if (!decision || decision->kind != Decision::Kind::kChosen) co_return done.push(false);
    node_.count("half_accepted_register_finished");
    vote.digest = decision->binding.digest;
  }
  done.push(true);
}

}  // namespace tp
