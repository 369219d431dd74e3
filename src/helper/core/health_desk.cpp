#include "helper/core/health_desk.hpp"

#include "common/protocol/full_links.hpp"

namespace tp {

HealthDesk::HealthDesk(Node& node, StepClocks& clocks) : node_(node), clocks_(clocks), heard_(node.loop) {
  node_.rpc.serve<Pulse>(Access::kAnyKey, std::bind_front(&HealthDesk::on_pulse, this));
  node_.rpc.on_link_lost([this](LinkId link) { senders_.lose(link); });
  node_.rpc.serve<StepAges>(Access::kPoolKey, [this](const StepAges& ages, const Caller& /*caller*/) {
    if (node_.directory.run(ages.run)) clocks_.inherit(StepClock(ages, node_.loop.now()));
  });
  node_.rpc.serve<FindGap>(Access::kPoolKey, [this](const FindGap& question, const Caller& caller) {
    const StepClock* clock = clocks_.clock_of(question.run);
    if (clock == nullptr) return caller.refuse({Code::kUnavailable, "it is no member of the run's ledger"});
    caller.reply(clock->gap(node_.loop.now()));
  });
  node_.directory.observe([this] {
    for (const RunId& run : node_.directory.changed_runs()) on_run_changed(run);
  });
  scope_.spawn(keep_time());
}

HelperReport HealthDesk::report_on_runs(const TrafficLog& traffic, const Principal& who) const {
  const Instant now = node_.loop.now();
  HelperReport report{.runs = traffic.totals(now),
                      .clock_ms = TrafficLog::clock_ms(now),
                      .backlogs = clocks_.backlogs(now),
                      .id = node_.self.id,
                      .senders = senders_.states(who),
                      .begun = begun_.list(who)};
  if (who.is_pool()) return report;
  const auto is_anothers = [&](const auto& item) { return node_.directory.owner_of(item.run) != who.user; };
  std::erase_if(report.runs, is_anothers);
  std::erase_if(report.backlogs, is_anothers);
  return report;
}

void HealthDesk::on_pulse(Pulse pulse, const Caller& caller) {
  if (pulse.runs.size() > Pulse::kMostRuns) return caller.refuse({Code::kInvalid, "too many runs"});
  // Operators do not ask the others for their reports, or not for long.
  const bool is_active = node_.directory.is_active(node_.self.incarnation) && !node_.draining();
  std::erase_if(pulse.runs, [&](const RunWait& wait) {
    const Result<RunRef> run = node_.directory.writable_run(wait.run, caller.principal());
    const bool waits_to_resume = !run && run.error().code == Code::kNotFound && wait.waited_ms > 0 &&
                                 check_name("a name", wait.run.name) && check_name("a run", wait.run.run);
    return !run && !waits_to_resume;
  });
  const bool may_be_links = std::ranges::any_of(
      pulse.runs, [](const RunWait& wait) { return wait.waited_ms > 0 && may_be_a_full_link(wait.kind); });
  senders_.hear(caller.link(), std::move(pulse), caller.principal().user);
  heard_.ring();
  if (!is_active) return caller.refuse({Code::kUnavailable, "the helper is not active"});
  caller.reply(PulseAnswer{may_be_links ? queue_.queue_ms() : std::nullopt});
}

void HealthDesk::on_run_changed(const RunId& id) {
  const RunRef run = node_.directory.run(id);
  if (!run) {
    ledgers_.erase(id);
    return clocks_.forget_former_clocks(id);
  }
  if (run->closed()) senders_.forget(id);
  const bool has_moved = std::exchange(ledgers_[id], run->ledger.id) != run->ledger.id;
  if (has_moved || run->closed()) begun_.follow_ledger(*run);
  if (!has_moved) return;
  const std::vector<Identity>& members = run->ledger.members;
  for (const StepAges& ages : clocks_.ages(id, node_.loop.now())) {
    for (const Identity& member : members) {
      if (member.id != node_.self.id) node_.rpc.tell(node_.peers.link(member.address), ages);
    }
  }
  if (!members.empty() && std::ranges::count(members, node_.self.id, &Identity::id) == 0)
    clocks_.forget_former_clocks(id);
}

Task<> HealthDesk::keep_time() {
  for (;;) {
    if (senders_.empty()) co_await heard_;
    co_await sleep(node_.loop, SenderLog::kTick);
    senders_.tick();
  }
}

}  // namespace tp
