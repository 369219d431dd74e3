#include "helper/upkeep/visitor.hpp"

#include <spdlog/spdlog.h>

#include "common/async/side_by_side.hpp"
#include "helper/upkeep/derived_analyses.hpp"
#include "helper/upkeep/job.hpp"
#include "helper/upkeep/share.hpp"

namespace tp::upkeep {
namespace {

constexpr Duration kLongestVisit = 5s;  // It begins no window after that, so that deletions have their turn.
constexpr Duration kFirstPause = 10ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kLongestQueueing = 1s;  // The share ahead may hang in this helper's store.
constexpr size_t kMostSharesAtOnce = 128;
constexpr size_t kMostWindowsOfAnOwner = 4;
constexpr int kMostProblems = 3;  // One helper's store may be at fault.
constexpr int kMostSilences = 20;

// One helper's mount may hang, so the first is soon given up. If the store is slow for all, each gets longer.
Duration longest_call_after(uint32_t tries) { return kPatience * (1 << std::min(tries, 8U)); }

}  // namespace

struct Visitor::Spread {
  Result<WindowResult> total;
  uint64_t next_helper = 0;
  std::string owner;
  uint64_t room = UINT64_MAX;  // For the values of derived fields.
  uint64_t derived_bytes = 0;
  uint32_t silences = 0;
  std::set<Address>
      shunned;  // They have failed a share, or been silent. Those that fail at once are always free.

  [[nodiscard]] bool is_over_quota() const { return derived_bytes > room; }

  Address choose_helper(const Node& node) {
    const auto& ring = node.directory.ring();
    for (size_t passed = 0; !ring.empty(); ++passed) {
      if (passed == ring.size()) shunned.clear();
      const Address& address = ring[next_helper++ % ring.size()]->identity.address;
      if (!shunned.contains(address)) return address;
    }
    return node.self.address;
  }
};

Visitor::Visitor(Node& node, UserMeter& users, Analyst& analyst)
    : node_(node), users_(users), analyst_(analyst) {
  node_.rpc.serve<VisitRun>(Access::kPoolKey, [this](VisitRun request, const Caller& caller) {
    scope_.spawn(visit(std::move(request), caller));
  });
  node_.rpc.serve<ComputeShare>(Access::kPoolKey, [this](ComputeShare request, const Caller& caller) {
    if (node_.draining() || std::ranges::count(shares_, request.owner) > 0)
      return caller.reply(ComputeShare::Reply());
    scope_.spawn(compute(std::move(request), caller));
  });
}

Task<> Visitor::visit(VisitRun request, Caller caller) {
  const auto earlier = visiting_.find(request.note);
  if (node_.draining() || (earlier != visiting_.end() && earlier->second->hangs()))
    co_return caller.refuse({Code::kUnavailable, "another helper must do it"});
  if (earlier != visiting_.end()) co_return caller.reply(VisitReport{.has_moved = true});
  Job job(node_, caller, Lane::kUpkeep, longest_call_after(request.earlier_tries));
  visiting_[request.note] = &job;
  const Instant began = node_.loop.now();
  const auto visit = std::make_shared<Visit>(job.store(), request.note, request.run);
  const auto begin = [visit] {
    visit->begin();
    return visit->next_window();
  };
  const WindowPlan* plan = co_await job.run(begin);
  while (plan != nullptr && windows_[plan->owner] < kMostWindowsOfAnOwner) {
    caller.report_progress(VisitRun::kAwaitsShares);
    const auto result = std::make_shared<Result<WindowResult>>();
    ++windows_[plan->owner];
    *result = co_await spread(*plan);
    --windows_[plan->owner];
    const auto go_on = [visit, result, now = clock_.now(),
                        has_time = node_.loop.now() < began + kLongestVisit] {
      visit->publish(std::move(*result), now);
      return has_time ? visit->next_window() : nullptr;
    };
    plan = co_await job.run(go_on);
  }
  const auto end = [visit, now = clock_.now()] { return visit->end(now); };
  VisitReport report = co_await job.run(end);
  report.has_moved |= plan != nullptr;  // So that it comes again for that window.
  visiting_.erase(request.note);
  log(report);
  caller.reply(report);
}

void Visitor::log(const VisitReport& report) {
  node_.count("upkeep_visits");
  node_.count("windows_published", report.windows);
  node_.count("steps_deleted", report.deleted);
  if (!report.doubt.empty() && doubted_.insert(report.run).second)
    spdlog::warn("keep_if of {} could not be evaluated: {}", report.run, report.doubt);
  if (report.is_over) doubted_.erase(report.run);
  if (report.problem.empty()) {
    problems_.erase(report.run);
    return;
  }
  node_.count("upkeep_failed");
  if (std::exchange(problems_[report.run], report.problem) != report.problem)
    spdlog::warn("the windows, derived fields or expiry of {} must wait: {}", report.run, report.problem);
}

// A window leaves others three quarters of what its owner's steps must, so that it still fits once those have
// stopped: they may have to wait for it before they can be deleted. A derived step can be far larger than its
// source, so a quota limits it too. It does not wait for room, since the expiry that would make that waits
// for it.
Task<Result<WindowResult>> Visitor::spread(const WindowPlan& plan) {
  users_.note_active(plan.owner);
  if (!plan.sweeps.empty()) co_await users_.await_news(plan.owner);
  Spread spread{.next_helper = node_.loop.random() / 2,
                .owner = plan.owner,
                .room = std::max(plan.source_bytes, users_.allowances().room_to_derive(plan.owner))};
  const auto work = [&](size_t number) {
    Share share = share_of(plan, number);
    share.window.leaves_free = users_.allowances().leaves_free(plan.owner).value_or(UINT64_MAX) / 4 * 3;
    return place({std::move(share), plan.owner}, spread);
  };
  const size_t at_once = std::clamp<size_t>(node_.directory.ring().size(), 1, kMostSharesAtOnce);
  co_await side_by_side(node_.loop, plan.share_count(), at_once, work);
  if (!spread.total) co_return std::move(spread.total);
  if (spread.is_over_quota()) {
    node_.count("derived_steps_over_quota");
    spread.total->derived.clear();
    spread.total->problem = "the derived step would take its owner past twice the quota";
  }
  const Result<> analysed = co_await analyse(plan, *spread.total);
  if (!analysed) co_return fail(analysed.error());
  co_return std::move(spread.total);
}

// An interruption that keeps coming may be the plug-in's own doing, so the last try records it.
Task<Result<>> Visitor::analyse(const WindowPlan& plan, WindowResult& result) {
  for (int tries = 1;; ++tries) {
    AnalysedStep step = to_analyse(plan, result);
    if (step.manifest.fields.empty()) co_return Result<>();
    const Result<> analysed =
        co_await analyst_.analyse(shards_, step.declaration, step.manifest, tries == kMostProblems);
    if (analysed) take_analyses(std::move(step), result);
    if (analysed || tries == kMostProblems) co_return analysed;
    co_await sleep(node_.loop, jittered(node_.loop, kLongestPause));
  }
}

Task<> Visitor::place(ComputeShare request, Spread& spread) {
  const Inbox<Answer<ComputeShare::Reply>> answers(node_.loop);
  int problems = 0;
  int silences = 0;
  for (Duration pause = kFirstPause; spread.total; pause = std::min(2 * pause, kLongestPause)) {
    if (request.share.sweep && spread.is_over_quota()) break;
    const Address helper = spread.choose_helper(node_);
    request.earlier_tries = spread.silences;
    node_.ask(helper, request, kPatience, answers);
    Answer<ComputeShare::Reply> answer = co_await answers;
    Result<ComputeShare::Reply>& reply = answer.result;
    if (reply && reply->result) users_.note_taken(spread.owner, reply->result->stored_bytes);
    if (reply && reply->result && request.share.sweep) spread.derived_bytes += reply->result->stored_bytes;
    if (!spread.total) break;
    if (reply && reply->result) co_return merge_into(*spread.total, std::move(*reply->result));
    if (!reply || !reply->problem.empty()) spread.shunned.insert(helper);
    if (!reply) ++spread.silences;
    if (!reply && ++silences == kMostSilences) spread.total = fail(reply.error());
    if (reply && !reply->problem.empty() && ++problems == kMostProblems)
      spread.total = fail(Code::kUnavailable, "{}", reply->problem);
    co_await sleep(node_.loop, jittered(node_.loop, pause));
  }
}

Task<> Visitor::compute(ComputeShare request, Caller caller) {
  Job job(node_, caller, Lane::kUpkeep, longest_call_after(request.earlier_tries));
  const auto place = shares_.insert(shares_.end(), request.owner);
  const Instant deadline = node_.loop.now() + kLongestQueueing;
  while (place != shares_.begin() && node_.loop.now() < deadline) co_await share_ended_.until(deadline);
  if (place != shares_.begin()) {
    shares_.erase(place);
    co_return caller.reply(ComputeShare::Reply());
  }
  const auto work = [&store = job.store(), share = std::make_shared<Share>(std::move(request.share))] {
    return compute_share(store, *share);
  };
  Result<WindowResult> result = co_await job.run(work);
  shares_.erase(place);
  share_ended_.notify();
  if (result) node_.count("window_shares_computed");
  caller.reply(result ? ComputeShare::Reply{std::move(*result)}
                      : ComputeShare::Reply{.problem = result.error().message});
}

}  // namespace tp::upkeep
