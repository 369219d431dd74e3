#include "cluster.hpp"

namespace tp::sim {
namespace {

Address address_at(size_t place) { return fmt::format("node:{}", place); }

}  // namespace

Host::Life::Life(World& world, Host& host)
    : process(world.scheduler, host.site),
      network(world.fabric, process),
      kv(world.etcd, process),
      workers(world.files, process),
      records(host.records, process),
      votes(host.votes, process) {
  world.fabric.listen(host.config.address, network);
  helper = std::make_unique<Helper>(host.config,
                                    HelperEnv{process, network, kv, workers, workers, records, votes});
}

Cluster::Cluster(World& world, Shape shape, DiskObserver& records, DiskObserver& votes)
    : world_(world), shape_(std::move(shape)), records_(records), votes_(votes) {}

Cluster::~Cluster() {
  for (Host* host : running()) end(*host, Host::State::kDown);
}

std::vector<Address> Cluster::seeds() const {
  std::vector<Address> seeds{hosts.back().config.address};
  for (const Host& host : hosts) {
    const bool gone = host.state == Host::State::kDrained || host.state == Host::State::kForgotten;
    if (!gone || world_.scheduler.now() - host.ended < 2s) seeds.push_back(host.config.address);
  }
  return seeds;
}

Address Cluster::free_address() {
  for (size_t place = 0;; ++place) {
    const auto has_it = [&](const Host& host) {
      return host.running() && host.config.address == address_at(place);
    };
    if (std::ranges::none_of(hosts, has_it)) return address_at(place);
  }
}

Host& Cluster::add(std::optional<size_t> domain) {
  HelperConfig config = shape_.limits;
  config.id = fmt::format("h{}", hosts.size());
  config.pool = {"simulated"};
  config.domain = fmt::format("machine{}", domain.value_or(hosts.size() % shape_.domains));
  Host& host = hosts.emplace_back(Host{{config.id}, config, Disk(records_), Disk(votes_)});
  start(host);
  return host;
}

void Cluster::start(Host& host, const Address& at) {
  if (host.state != Host::State::kDown && host.state != Host::State::kDrained) return;
  const auto took_it = [&](const Host* other) { return other->config.address == host.config.address; };
  if (host.lives.empty() || std::ranges::any_of(running(), took_it) || world_.random.chance(0.2))
    host.config.address = free_address();
  if (!at.empty()) host.config.address = at;
  world_.scheduler.trace("{} starts at {}", host.site.name, host.config.address);
  host.config.feed.seeds = seeds();
  LedgerOptions& ledger = host.config.ledger;
  const auto renew_folder_id = [&ledger, number = host.lives.size() + 1] {
    ledger.folder_id = std::max<uint64_t>(ledger.folder_id, number + 1);
    return Result<>();
  };
  ledger.renew_folder_id = renew_folder_id;
  if (host.lives.empty() || host.state == Host::State::kDrained) {
    ledger.folder_id = host.lives.size() + 1;
    ledger.renew_folder_id = nullptr;
  }
  host.site.powered = true;
  host.state = Host::State::kServing;
  host.lives.emplace_back(world_, host);
}

void Cluster::kill(Host& host, bool keeps_power) {
  if (!host.running()) return;
  world_.scheduler.trace("{} {}", host.site.name, keeps_power ? "is killed" : "loses power");
  host.site.powered = keeps_power;
  host.process().crashed = true;
  end(host, Host::State::kDown);
}

void Cluster::drain(Host& host) {
  if (host.state != Host::State::kServing) return;
  world_.scheduler.trace("{} is asked to drain", host.site.name);
  host.state = Host::State::kDraining;
  Host::Life& life = host.lives.back();
  life.process.post([this, &host, &life] {
    life.helper->drain([this, &host, &life] {
      world_.scheduler.trace("{} has drained", host.site.name);
      end(host, Host::State::kDrained);
      const bool is_cut_off = host.site.no_etcd || world_.etcd.down;
      host.drained_without_etcd = is_cut_off || life.kv.has_held_entry_up();
      if (!is_cut_off) life.kv.end_lease();
      host.records.erase();
      on_drained(host);
      host.votes.erase();
    });
  });
}

void Cluster::end(Host& host, Host::State state) {
  Host::Life& life = host.lives.back();
  for (const auto& [event, count] : life.helper->report().counters) world_.scheduler.count(event, count);
  host.state = state;
  host.ended = world_.scheduler.now();
  life.network.close_all();
  life.helper.reset();
  life.process.kill();
}

std::vector<Host*> Cluster::in_state(Host::State state) {
  std::vector<Host*> found;
  for (Host& host : hosts) {
    if (host.state == state) found.push_back(&host);
  }
  return found;
}

std::vector<Host*> Cluster::running() {
  std::vector<Host*> found = in_state(Host::State::kServing);
  std::ranges::copy(in_state(Host::State::kDraining), std::back_inserter(found));
  return found;
}

Host* Cluster::find(const std::string& id) {
  const auto found = std::ranges::find_if(hosts, [&](const Host& host) { return host.site.name == id; });
  return found == hosts.end() ? nullptr : &*found;
}

}  // namespace tp::sim
