#include "machine.hpp"

namespace tp::sim {

Seeds seeds_for(const Cluster& cluster, Process& process) {
  return {cluster.seeds(), [&cluster, &process](const std::function<void(std::vector<Address>)>& reply) {
            process.post([&cluster, reply] { reply(cluster.seeds()); });
          }};
}

Machine::Life::Life(World& world, Site& site)
    : process(world.scheduler, site),
      to_ranks(world.fabric, process, {}, Endpoint::Reach::kLocal),
      to_pool(world.fabric, process, {"user"}) {}

Machine::Machine(History& history, const std::string& name)
    : site{name}, address('@' + name), history_(history) {}

void Machine::start_uplink() {
  Scheduler& scheduler = history_.scheduler;
  if (uplink_) return;
  if (cannot_start) return scheduler.count("uplink_did_not_start");
  scheduler.trace("{} starts its uplink", site.name);
  if (!lives_.empty()) scheduler.count("uplink_started_again");
  Life& life = lives_.emplace_back(history_.world, site);
  history_.world.fabric.listen(address, life.to_ranks);
  life.loading.emplace(life.process.pause());
  scheduler.after(scheduler.random.around(1ms, 50ms), [&life] { life.loading.reset(); });
  uplink_ =
      std::make_unique<Uplink>(life.process, life.to_ranks, life.to_pool,
                               seeds_for(*history_.cluster, life.process), history_.least_striped_bytes);
  if (history_.memory_for_stripes)
    uplink_->memory_for_stripes = [this] { return *history_.memory_for_stripes; };
}

void Machine::kill_uplink() {
  if (!uplink_) return;
  Life& life = lives_.back();
  life.to_ranks.close_all();
  life.to_pool.close_all();
  uplink_.reset();
  life.process.kill();
}

}  // namespace tp::sim
