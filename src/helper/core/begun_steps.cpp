#include "helper/core/begun_steps.hpp"

#include "common/protocol/tuning.hpp"

namespace tp {

BegunSteps::BegunSteps(Node& node, const StepClocks& clocks) : node_(node), clocks_(clocks) {
  node_.serve(this, &BegunSteps::on_begun, Access::kAnyKey);
  scope_.spawn(forget_published());
}

std::vector<StepBegun> BegunSteps::list(const Principal& who) const {
  std::vector<StepBegun> steps;
  for (const auto& [run, known] : known_) {
    if (who.is_pool() || who.user == known.owner) steps.push_back(as_of_now(known));
  }
  return steps;
}

void BegunSteps::on_begun(const StepBegun& step, const Caller& caller) {
  constexpr size_t kMostRuns = 1024;
  caller.reply(NoReply{});
  const Result<RunRef> run = node_.directory.writable_run(step.run, caller.principal());
  if (!run || (*run)->declaration.writers == 0) return;
  if (!step.is_for_member && !(*run)->ledger.members.empty()) return tell_members(**run, step);
  const Known heard{step, node_.loop.now() - std::clamp<int64_t>(step.quiet_ms, 0, UINT32_MAX) * 1ms,
                    (*run)->owner};
  Known& known = known_.try_emplace(step.run, heard).first->second;
  if (known.quiet_since < heard.quiet_since) known = heard;
  const auto since = [](const auto& item) { return item.second.quiet_since; };
  if (known_.size() > kMostRuns) known_.erase(std::ranges::min_element(known_, {}, since));
  heard_.ring();
}

void BegunSteps::tell_members(const RunEntry& run, StepBegun step) {
  step.is_for_member = true;
  for (const Identity& member : run.ledger.members) node_.rpc.tell(node_.peers.link(member.address), step);
}

StepBegun BegunSteps::as_of_now(const Known& known) const {
  StepBegun step = known.step;
  step.quiet_ms = to_ms(node_.loop.now() - known.quiet_since);
  return step;
}

void BegunSteps::follow_ledger(const RunEntry& run) {
  const auto known = known_.find(run.declaration.id);
  if (known == known_.end() || (run.ledger.members.empty() && !run.closed())) return;
  if (!run.closed()) tell_members(run, as_of_now(known->second));
  if (run.closed() || !run.ledger.position_of(node_.self.id)) known_.erase(known);
}

Task<> BegunSteps::forget_published() {
  for (;;) {
    if (known_.empty()) co_await heard_;
    co_await sleep(node_.loop, kIdleTime);
    for (const RunBacklog& backlog : clocks_.backlogs(node_.loop.now())) {
      const auto known = known_.find(backlog.run);
      if (known != known_.end() && known->second.step.step < backlog.published) known_.erase(known);
    }
  }
}

}  // namespace tp
