#include "faults/helper_faults.hpp"

namespace tp::sim {

Task<> impose(Scene& scene, Condition& condition, Duration time) {
  const Undo imposed = condition.impose();
  co_await sleep(scene.loop, time);
}

void HelperFaults::note(const Host& host, const std::string& fault) {
  scene_.scheduler.trace("FAULT {}: {}", host.site.name, fault);
  scene_.scheduler.count("fault_" + fault);
}

bool HelperFaults::may_lose_data(Host& host) {
  if (lose_data_.size() < scene_.history.failures) lose_data_.insert(scene_.fate_of(host));
  return lose_data_.contains(scene_.fate_of(host));
}

Task<> HelperFaults::any(Host& host) {
  const Duration time = duration();
  switch (random_.below(16)) {
    case 0:
    case 1:
      return crash(host, time);
    case 2:
    case 3:
      return pause(host, time);
    case 4:
      return stutter(host, time);
    case 5:
      return cut_off(host, time);
    case 6:
      return cut_some_links(host, time);
    case 7:
      return return_with_old_disk(host, random_.around(1ms, 2s), time);
    case 8:
      return corrupt_disk(host, time);
    case 9:
      return random_.chance(0.3) ? lose_for_good(host) : crash(host, random_.around(1ms, 200ms));
    case 10:
      return random_.chance(0.3) ? forget_by_mistake(host, time) : pause(host, time);
    case 11:
      return claim_credit(host, std::min<Duration>(time, 8s));
    default:
      return trouble(host, time);
  }
}

Task<> HelperFaults::crash(Host& host, Duration time) {
  note(host, "kill");
  scene_.cluster.kill(host, random_.chance(0.6));
  co_await restart(host, time);
}

Task<> HelperFaults::restart(Host& host, Duration time) {
  co_await sleep(scene_.loop, time);
  if (host.state == Host::State::kDown) scene_.cluster.start(host);
  if (scene_.regime != Regime::kChaos || random_.chance(0.5)) co_return;
  co_await sleep(scene_.loop, random_.around(1ms, 100ms));
  aim_.replay_to(host);
}

Task<> HelperFaults::pause(Host& host, Duration time) {
  note(host, "pause");
  const Undo paused = host.process().pause();
  co_await sleep(scene_.loop, time);
}

Task<> HelperFaults::stutter(Host& host, Duration time) {
  note(host, "stutter");
  const Duration beat = random_.around(20ms, 600ms);
  for (const Instant end = scene_.loop.now() + time; scene_.loop.now() < end;) {
    {
      const Undo paused = host.process().pause();
      co_await sleep(scene_.loop, jittered(scene_.loop, beat));
    }
    co_await sleep(scene_.loop, random_.around(100us, beat / 2));
  }
}

Task<> HelperFaults::cut_off(Host& host, Duration time) {
  const uint64_t ways = random_.from_to(1, 4);
  note(host, ways < 3 ? "one_way_cut" : "cut");
  std::vector<Undo> cuts;
  if (ways != 1) cuts.push_back(host.site.deaf.impose());
  if (ways != 2) cuts.push_back(host.site.mute.impose());
  if (random_.chance(0.6)) cuts.push_back(host.site.no_etcd.impose());
  if (random_.chance(0.6)) cuts.push_back(host.site.no_store.impose());
  co_await sleep(scene_.loop, time);
}

Task<> HelperFaults::cut_some_links(Host& host, Duration time) {
  note(host, "partial_cut");
  const Undo cut = scene_.world.fabric.cut([&host, seed = random_.next()](const Site& from, const Site& to) {
    if (&from == &to || (&from != &host.site && &to != &host.site)) return false;
    return checksum(bytes_of(from.name + to.name), seed) % 3 == 0;
  });
  co_await sleep(scene_.loop, time);
}

Task<> HelperFaults::claim_credit(Host& host, Duration time) {
  note(host, "credit_claimed");
  Rpc& rpc = scene_.user_rpc;
  const LinkId link = rpc.open(host.config.address);
  const Undo closed([&rpc, link] { rpc.close(link); });
  for (const Instant end = scene_.loop.now() + time; scene_.loop.now() < end;) {
    const StepName step{random_.pick(scene_.history.runs).second.entry.declaration.id, 0};
    rpc.tell(link, OfferPiece{random_.next(), step, {2 * kLeastCredit}});
    co_await sleep(scene_.loop, jittered(scene_.loop, kLongestHold));
  }
}

Task<> HelperFaults::trouble(Host& host, Duration time) {
  static constexpr std::array<std::pair<const char*, Condition Site::*>, 9> kTroubles{{
      {"slow_network", &Site::slow_network},
      {"slow_disk", &Site::slow_disk},
      {"stuck_disk", &Site::stuck_disk},
      {"failing_disk", &Site::failing_disk},
      {"full_disk", &Site::full_disk},
      {"no_etcd", &Site::no_etcd},
      {"lagging_etcd", &Site::lagging_etcd},
      {"no_store", &Site::no_store},
      {"slow_store", &Site::slow_store},
  }};
  if (random_.chance(0.2)) {
    note(host, "clock_jump");
    host.site.clock_error_ms = to_ms(random_.up_to(48h) - 24h);
  }
  const auto& [name, condition] = random_.pick(kTroubles);
  note(host, name);
  return impose(scene_, host.site.*condition, time);
}

Task<> HelperFaults::return_with_old_disk(Host& host, Duration age, Duration time) {
  const bool empty = random_.chance(0.4);
  Disk::Image records = empty ? Disk::Image() : host.records.image();
  Disk::Image votes = empty ? Disk::Image() : host.votes.image();
  co_await sleep(scene_.loop, age);
  if (!host.running() || !may_lose_data(host)) co_return;
  note(host, empty ? "empty_disk" : "old_disk");
  scene_.cluster.kill(host, random_.chance(0.6));
  host.records.replace_with(std::move(records));
  host.votes.replace_with(std::move(votes));
  co_await restart(host, time);
}

Task<> HelperFaults::corrupt_disk(Host& host, Duration time) {
  if (!may_lose_data(host)) co_return;
  note(host, "corrupt_disk");
  host.records.corrupt(random_, random_.fraction());
  host.votes.corrupt(random_, random_.fraction());
  if (random_.chance(0.7)) co_await crash(host, time);
}

Task<> HelperFaults::forget_by_mistake(Host& host, Duration time) {
  if (!may_lose_data(host)) co_return;
  note(host, "forgotten_by_mistake");
  const Undo silent = host.site.no_etcd.impose();
  co_await sleep(scene_.loop, 6s);
  const ForgetHelper request{host.site.name};
  co_await scene_.ask(request);
  co_await sleep(scene_.loop, time);
}

Task<> HelperFaults::lose_for_good(Host& host) {
  if (!host.running() || !may_lose_data(host)) co_return;
  note(host, "lost_for_good");
  scene_.cluster.kill(host, random_.chance(0.5));
  const ForgetHelper request{host.site.name};
  while (host.state == Host::State::kDown) {
    co_await sleep(scene_.loop, 1s);
    const Result<NoReply> forgotten = co_await scene_.ask(request);
    if (forgotten && host.state == Host::State::kDown) host.state = Host::State::kForgotten;
  }
}

}  // namespace tp::sim
