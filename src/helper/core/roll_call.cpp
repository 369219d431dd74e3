#include "helper/core/roll_call.hpp"

#include "helper/ledger/ask_members.hpp"
#include "helper/ledger/rules.hpp"

namespace tp {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kWaitForLast = 50ms;
constexpr Duration kWaitForNews = 200ms;
constexpr int kMostRounds = 64;
constexpr int kStepsLookedAhead = 1024;
constexpr const char* kHandedOver = "the run's ledger is being handed over";

std::optional<int64_t> number_voted_in(const Acceptor& ledger, StepIndex step) {
  if (ledger.votes_in(step) == 0) return std::nullopt;
  return number_in(ledger.votes(VotePage{step, 0, 1}).front().digest);
}

BlockSet voted_blocks(const Declaration& declaration, const Acceptor& ledger) {
  BlockSet voted;
  for (const StepIndex step : ledger.steps_with_votes()) {
    const std::vector<Slot> slots = declaration.slots_in(step);
    const std::vector<Slot> lacking = ledger.lacking(step, slots);
    auto next_lacking = lacking.begin();
    for (const Slot slot : slots) {
      if (next_lacking != lacking.end() && *next_lacking == slot) {
        ++next_lacking;
      } else {
        voted.insert(declaration, step, slot);
      }
    }
  }
  return voted;
}

RunProgress read_member(const Declaration& declaration, const Member& member, const Survey& survey) {
  const Acceptor& ledger = member.acceptor();
  const auto is_full = [&](StepIndex step) {
    const size_t votes = ledger.votes_in(step);
    return votes > 0 && votes == declaration.blocks_in(step);
  };
  RunProgress progress{.published = ledger.published(),
                       .problem = member.notes().problem.message,
                       .problem_is_permanent = member.notes().problem.permanent,
                       .remarks = member.roster().remarks(),
                       .has_open_steps = ledger.has_votes(),
                       .last = member.last(),
                       .end = ledger.end(),
                       .problem_rests = member.notes().problem.rests};
  if (survey.wants_votes) progress.voted = voted_blocks(declaration, ledger);
  StepIndex step = next_due(declaration, std::max(survey.from, ledger.published()));
  while (is_full(step)) step = next_due(declaration, step + 1);
  progress.incomplete = step;
  if (declaration.writers > 0) {
    progress.incomplete_number = number_voted_in(ledger, step);
    progress.problem_number = number_voted_in(ledger, ledger.published());
  }
  for (const Slot slot : ledger.lacking(step, declaration.slots_in(step))) progress.lacking.insert(slot);
  for (int looks = 0; looks < kStepsLookedAhead && progress.has_open_steps && !progress.overtaken; ++looks) {
    step = next_due(declaration, step + 1);
    if (is_full(step)) progress.overtaken = step;
  }
  return progress;
}

// Of the answers about the latest step. Each of its saved blocks is in any quorum of them.
RunProgress merge(const std::vector<RunProgress>& answers, size_t quorum) {
  RunProgress merged = *std::ranges::max_element(answers, {}, &RunProgress::incomplete);
  const RunProgress& newest = *std::ranges::max_element(answers, {}, [](const RunProgress& answer) {
    return std::tuple(answer.published, answer.problem_is_permanent, !answer.problem.empty());
  });
  merged.published = newest.published;
  merged.problem = newest.problem;
  merged.problem_is_permanent = newest.problem_is_permanent;
  merged.problem_rests = newest.problem_rests;
  merged.problem_number = newest.problem_number;
  merged.has_open_steps = false;
  for (const RunProgress& answer : answers) {
    merged.has_open_steps |= answer.has_open_steps && answer.published == merged.published;
    merged.end = std::max(merged.end, answer.end);
    merged.remarks.insert(answer.remarks.begin(), answer.remarks.end());
    if (answer.incomplete != merged.incomplete) continue;
    merged.lacking.keep_only(answer.lacking);
    if (!merged.incomplete_number) merged.incomplete_number = answer.incomplete_number;
    if (!merged.overtaken) merged.overtaken = answer.overtaken;
  }
  // A handover may miss an end that no quorum has.
  merged.last = std::ranges::max_element(answers, {}, &RunProgress::last)->last;
  if (std::cmp_less(std::ranges::count(answers, merged.last, &RunProgress::last), quorum))
    merged.last.reset();
  return merged;
}

// In case etcd's hint is behind.
Task<> ask_for_successor(Node& node, RunRef run) {
  const RunId& id = run->declaration.id;
  const auto answers = ask_members(node, id, run->ledger, ReadLedger{.most_steps = 0}, kWaitForNews);
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<LedgerState> answer = co_await answers;
    if (answer.result && answer.result->newest) node.directory.learn(id, *answer.result->newest);
    if (node.directory.run(id) != run) break;
  }
}

}  // namespace

RollCall::RollCall(Node& node, Members& members) : node_(node), members_(members) {
  node_.serve(this, &RollCall::answer);
}

void RollCall::answer(const Survey& survey, const Caller& caller) {
  const RunRef run = node_.directory.run(survey.to.run);
  const std::shared_ptr<Member> member = members_.to_change(survey.to);
  // A sealed member may have a successor that has saved more.
  if (!run || !member || member->acceptor().sealed() || survey.from > kMaxSteps)
    return caller.refuse({Code::kUnavailable, kHandedOver});
  member->handle(member_event::Visited{&survey.visits},
                 [run, member, survey, caller](const Result<>& synced) {
                   if (!synced) return caller.refuse(synced.error());
                   if (member->acceptor().sealed()) return caller.refuse({Code::kUnavailable, kHandedOver});
                   RunProgress progress = read_member(run->declaration, *member, survey);
                   progress.roll = member->roster().roll(survey.visits);
                   caller.reply(progress);
                 });
}

Task<Result<RunProgress>> RollCall::take(RunRef run, Survey survey) {
  if (RunRef newest = node_.directory.run(run->declaration.id)) run = std::move(newest);
  std::vector<Identity> members = run->ledger.members;
  survey.to = {run->declaration.id, run->ledger.id, {}, node_.self.incarnation};
  const size_t quorum = run->ledger.quorum();
  Roll roll;
  BlockSet voted;
  for (int round = 0; round < kMostRounds; ++round) {
    const std::vector<RunProgress> answers = co_await ask(members, quorum, survey);
    if (answers.size() < quorum) break;
    // One member's word, since writers that leave at once reach the members in different orders.
    if (round == 0) {
      roll =
          std::ranges::max_element(answers, {}, [](const auto& answer) { return answer.roll.visits; })->roll;
      for (const RunProgress& answer : answers) {
        roll.is_over |= answer.roll.is_over;
        roll.contested.insert(answer.roll.contested.begin(), answer.roll.contested.end());
        roll.launches.insert(answer.roll.launches.begin(), answer.roll.launches.end());
        voted.merge(answer.voted);
      }
      survey.visits.clear();
      survey.wants_votes = false;
    }
    RunProgress merged = merge(answers, quorum);
    const bool complete = merged.lacking.size() == 0 && merged.incomplete < kMaxSteps;
    const size_t witnesses = std::ranges::count(answers, merged.incomplete, &RunProgress::incomplete);
    survey.from = merged.incomplete + (complete ? 1 : 0);
    // Another member may have answered before the last writer's last vote reached it.
    const bool too_early = round == 0 && (roll.present == 0 || roll.is_over);
    if (complete || witnesses < quorum || too_early) continue;
    merged.roll = std::move(roll);
    merged.voted = std::move(voted);
    merged.refused_from = merged.published + open_step_limit(run->declaration);
    co_return merged;
  }
  co_await ask_for_successor(node_, run);  // For the next call.
  co_return fail(Code::kUnavailable, "the run's ledger did not answer");
}

Task<std::vector<RunProgress>> RollCall::ask(std::vector<Identity>& members, size_t quorum, Survey survey) {
  const Inbox<Answer<RunProgress>> inbox(node_.loop);
  for (size_t i = 0; i < members.size(); ++i) {
    survey.to.member = members[i].id;
    node_.ask(members[i].address, survey, kPatience, inbox, i);
  }
  std::map<size_t, RunProgress> heard;
  Instant deadline = Instant::max();
  for (size_t awaited = members.size(); awaited > 0; --awaited) {
    std::optional<Answer<RunProgress>> answer = co_await inbox.until(deadline);
    if (!answer) break;
    if (answer->result) heard.emplace(answer->from, std::move(*answer->result));
    if (heard.size() >= quorum) deadline = std::min(deadline, node_.loop.now() + kWaitForLast);
  }
  const std::vector<Identity> asked = std::exchange(members, {});
  std::vector<RunProgress> answers;
  for (auto& [position, progress] : heard) {
    members.push_back(asked[position]);
    answers.push_back(std::move(progress));
  }
  co_return answers;
}

}  // namespace tp
