#include "checks/ending.hpp"

namespace tp::sim {

Task<> Ending::eventually(const char* check, Duration within, Obstacle (Ending::*obstacle)()) {
  const Instant deadline = scene_.loop.now() + within;
  while (const Obstacle found = (this->*obstacle)()) {
    scene_.scheduler.require(scene_.loop.now() < deadline, check, "after {:.0f} s, {}", to_seconds(within),
                             *found);
    co_await sleep(scene_.loop, 500ms);
  }
}

Task<> Ending::every_send_ends(Duration within) {
  return eventually("every_send_ends", within, &Ending::unfinished_rank);
}

Task<> Ending::complete_steps_are_published(Duration within) {
  return eventually("complete_steps_are_published", within, &Ending::unpublished_step);
}

Task<> Ending::drains_finish() { return eventually("drains_finish", 60s, &Ending::unfinished_drain); }

// A tombstone stays while etcd lists a fellow that has not heard of it.
Task<> Ending::garbage_goes() {
  Scope operators;
  for (const Host* host : scene_.cluster.in_state(Host::State::kDrained)) {
    if (host->drained_without_etcd) operators.spawn(remove_entry(*host));
  }
  co_await eventually("garbage_goes", 120s, &Ending::garbage);
}

Task<> Ending::remove_entry(const Host& host) {
  const ForgetHelper request{host.site.name};
  while (history_.world.etcd.rows().contains(keys::helper(host.site.name))) {
    const Result<NoReply> forgotten = co_await scene_.ask(request);
    if (forgotten) break;
    co_await sleep(scene_.loop, 1s);
  }
}

Ending::Obstacle Ending::unfinished_rank() {
  for (const SimulatedRank& rank : scene_.ranks) {
    if (!rank.finished()) return fmt::format("{} is still sending", rank.site.name);
  }
  return std::nullopt;
}

// A closed run takes no block again, so one that is destroyed stays so.
bool Ending::has_complete_step(const RunFacts& run) const {
  const StepIndex step = run.durable_steps;
  return run.badly_tiled != step && std::ranges::all_of(run.declaration.slots_in(step), [&](Slot slot) {
           const BlockName block{run.declaration.id, step, slot};
           const std::optional<Digest> digest = history_.decision(block);
           return digest && !(run.entry.closed() && history_.is_doomed(history_.version(block, *digest)));
         });
}

Ending::Obstacle Ending::unpublished_step() {
  for (const auto& [id, run] : history_.runs) {
    if (has_complete_step(run)) return fmt::format("step {} of {} is not", run.durable_steps, to_string(id));
    if (run.entry.closed() && !history_.world.files.is_durable(layout::closed(history_.whole_id(id))))
      return fmt::format("{} is closed and not put away", to_string(id));
  }
  return std::nullopt;
}

Ending::Obstacle Ending::unfinished_drain() {
  std::vector<Host*> draining = scene_.cluster.in_state(Host::State::kDraining);
  std::erase_if(draining, [this](const Host* host) { return scene_.faulty.contains(scene_.fate_of(*host)); });
  return draining.empty() ? Obstacle() : fmt::format("{} is still draining", draining.front()->site.name);
}

Ending::Obstacle Ending::garbage() {
  for (const Host* host : scene_.cluster.running()) {
    if (!host->records.held().empty() || host->lives.back().helper->report().gauges.at("staged_bytes") > 0)
      return fmt::format("{} keeps records", host->site.name);
    if (Obstacle found = scene_.ledger.garbage_on(*host)) return found;
  }
  return scene_.data.garbage_in_store();
}

Task<> Ending::destroyed_blocks_are_reported() {
  for (const auto& [id, run] : history_.runs) {
    Instant deadline = scene_.loop.now() + 60s;
    for (StepIndex step = run.durable_steps; has_complete_step(run); step = run.durable_steps) {
      scene_.scheduler.require(scene_.loop.now() < deadline, "destroyed_blocks_are_reported",
                               "step {} of {} stays unpublished", step, to_string(id));
      co_await repair(run);
      if (run.durable_steps > step) deadline = scene_.loop.now() + 60s;
    }
  }
}

Task<> Ending::repair(const RunFacts& run) {
  const GetRunStatus request{run.declaration.id};
  const Result<RunStatus> status = co_await scene_.ask(request);
  if (status && !status->open_steps.empty() && status->open_steps.front().problem.starts_with("lost")) {
    const OpenStep& step = status->open_steps.front();
    std::vector<Errand> errands;
    for (const Slot slot : step.at_fault) {
      const BlockName block{request.run, step.step, slot};
      const Version& version = history_.version(block, history_.decided.at(block));

      errands.push_back({0ms, step.step, slot, version.variant});
      scene_.scheduler.count("lost_block_sent_again");
    }
    scene_.add_rank({.run = request.run, .threads = {errands}});
    co_await every_send_ends(10s);
  }
  co_await sleep(scene_.loop, 1s);
}

void Ending::unpublished_blocks_are_in_the_store() {
  for (const auto& [block, digest] : history_.decided) {
    const Version& version = history_.version(block, digest);
    scene_.scheduler.require(scene_.data.all_that_is_left_is_in_store(version),
                             "unpublished_blocks_are_in_the_store", "{} is not", to_text(block));
  }
}

}  // namespace tp::sim
