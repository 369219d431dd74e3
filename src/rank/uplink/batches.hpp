// Prepares or commits, in batches. A block never waits for a batch to fill: a batch is whatever came while
// the calls before it were out.
#pragma once

#include <set>

#include "rank/uplink/pool_calls.hpp"

namespace tp {

template <class Request>
class Batches {
 public:
  using Outcome = Result<typename Request::Outcome>;

  Batches(Loop& loop, PoolCalls& calls) : loop_(loop), calls_(calls) {}

  // One try, of up to kLongestTry once its batch has left. Blocks that are known to be slow share no batch
  // with others.
  Inbox<Outcome> ask(const RunShape& run, StepIndex step, typename Request::Block block,
                     bool is_slow = false) {
    const Inbox<Outcome> outcome(loop_);
    Lane& lane = lanes_[{{run.id, step}, is_slow}];
    if (is_slow) slow_blocks_.insert_or_assign({{run.id, step}, block.key}, outcome);
    lane.waiting.push_back({std::move(block), outcome});
    if (lane.callers < kCopies && !lane.gathering) scope_.spawn(run_caller(run, step, is_slow, lane));
    return outcome;
  }

 private:
  // A batch that is stuck must not keep the next ones waiting. They may go to the same helper, and a commit
  // has no time to wait for it twice.
  static constexpr Duration kLongestTurn = std::same_as<Request, CommitBlocks> ? kLeastLate : kMostLate;
  static constexpr Duration kLongestTry = std::same_as<Request, CommitBlocks> ? kMemory : kLongestRest;

  using Name = std::pair<StepName, RecordKey>;
  struct Item {
    typename Request::Block block;
    Inbox<Outcome> outcome;
  };
  struct Lane {
    std::list<Item> waiting;
    size_t callers = 0;
    bool gathering = false;
  };

  Task<> run_caller(RunShape run, StepIndex step, bool is_slow, Lane& lane) {
    ++lane.callers;
    lane.gathering = true;
    co_await sleep(loop_, 0ms);  // For the blocks that this turn of the loop brings.
    lane.gathering = false;
    while (!lane.waiting.empty()) {
      Request request{.step = {run.id, step}};
      const std::vector<Inbox<Outcome>> outcomes = take_batch(lane, request);
      const Bell answered(loop_);
      scope_.spawn(send(run, std::move(request), is_slow, outcomes, answered));
      co_await answered.within(kLongestTurn);
    }
    if (--lane.callers == 0) lanes_.erase({{run.id, step}, is_slow});
  }

  Task<> send(RunShape run, Request request, bool is_slow, std::vector<Inbox<Outcome>> outcomes,
              Bell answered) {
    std::vector<Name> names;
    names.reserve(request.blocks.size());
    for (const auto& block : request.blocks) names.emplace_back(request.step, block.key);
    const Address last = loop_.now() < shunned_until_ ? shunned_ : Address();
    const Question question{.run = run,
                            .type = Request::kType,
                            .request = serialize(request),
                            .deadline = loop_.now() + kLongestTry,
                            .is_vote = true,
                            .last = last,
                            .on_later_reply = std::bind_front(&Batches::hand_out_later, this, names)};
    const Result<PoolCalls::Answer> answer = co_await calls_.ask(question);
    hand_out(answer, outcomes);
    for (size_t i = 0; is_slow && i < names.size(); ++i) slow_blocks_.erase(names[i]);
    answered.ring();
  }

  // The first helper to answer may have given up on a block that the second has got through.
  void hand_out_later(const std::vector<Name>& names, const Buffer& bytes) {
    const auto reply = deserialize<typename Request::Reply>(bytes.span());
    for (size_t i = 0; reply && i < std::min(names.size(), reply->blocks.size()); ++i) {
      const auto slow = slow_blocks_.find(names[i]);
      if (slow != slow_blocks_.end() && !reply->blocks[i].error) slow->second.push(reply->blocks[i].result());
    }
  }

  static std::vector<Inbox<Outcome>> take_batch(Lane& lane, Request& request) {
    std::vector<Inbox<Outcome>> outcomes;
    std::set<Slot> slots;
    for (auto next = lane.waiting.begin(); next != lane.waiting.end() && slots.size() < kMaxBatchBlocks;) {
      const auto item = next++;
      if (!slots.insert(item->block.key.slot).second) continue;
      request.blocks.push_back(std::move(item->block));
      outcomes.push_back(item->outcome);
      lane.waiting.erase(item);
    }
    return outcomes;
  }

  void hand_out(const Result<PoolCalls::Answer>& answer, const std::vector<Inbox<Outcome>>& outcomes) {
    auto reply = answer.and_then(
        [](const PoolCalls::Answer& got) { return deserialize<typename Request::Reply>(got.reply.span()); });
    if (reply && reply->blocks.size() != outcomes.size())
      reply = fail(Code::kCorrupt, "a helper's answer is malformed");
    for (size_t i = 0; i < outcomes.size(); ++i)
      outcomes[i].push(reply ? reply->blocks[i].result() : Outcome(fail(reply.error())));
    if (!reply) return;
    if (std::ranges::any_of(reply->blocks, [](const auto& block) { return block.error == Code::kTimeout; })) {
      shunned_ = answer->from;
      shunned_until_ = loop_.now() + kIdleTime;
    }
    calls_.heard_of_view(reply->view, answer->from);
    if (reply->members_view > reply->view)
      calls_.heard_of_view(reply->members_view, calls_.besides(answer->from));
  }

  Loop& loop_;
  PoolCalls& calls_;
  std::map<std::pair<StepName, bool>, Lane> lanes_;
  std::map<Name, Inbox<Outcome>> slow_blocks_;  // That wait for an answer.
  Address shunned_;  // It has left some blocks undecided, and another helper may do better.
  Instant shunned_until_;
  Scope scope_;
};

}  // namespace tp
