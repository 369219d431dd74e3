#include "faults/faults.hpp"

#include "faults/dishonest_client.hpp"
#include "faults/rival_faults.hpp"
#include "faults/stripe_faults.hpp"
#include "faults/uplink_faults.hpp"

namespace tp::sim {

using State = Host::State;

Faults::Faults(Scene& scene, Aim& aim, Duration span)
    : scene_(scene),
      cluster_(scene.cluster),
      random_(scene.random),
      aim_(aim),
      span_(span),
      helper_(scene, aim) {
  for (uint64_t left = random_.from_to(1, 3); left > 0; --left) scope_.spawn(sometime(&Faults::resize));
  if (random_.chance(0.12)) scope_.spawn(sometime(&Faults::close_run));
  while (random_.chance(0.3)) scope_.spawn(sometime(&Faults::disturb_rank));
  if (random_.chance(0.15)) scope_.spawn(sometime(&Faults::cheat));
  switch (scene.regime) {
    case Regime::kOneFaultyHelper:
      for (uint32_t left = scene.failures; left > 0; --left)
        scope_.spawn(sometime(&Faults::one_faulty_helper));
      break;
    case Regime::kOneFaultyUplink:
      scope_.spawn(one_faulty_uplink());
      break;
    case Regime::kChaos:
      plan_chaos();
      break;
    case Regime::kDoubleFault:
      scope_.spawn(sometime(&Faults::destroy_block));
  }
}

// Each seed draws from its own few kinds, since a little of everything hides what needs much of one thing.
void Faults::plan_chaos() {
  static constexpr std::array kFaults{&Faults::any_helper,
                                      &Faults::any_helper,
                                      &Faults::any_helper,
                                      &Faults::any_uplink,
                                      &Faults::any_uplink,
                                      &Faults::claim_all_credit,
                                      &Faults::narrow_link,
                                      &Faults::storm,
                                      &Faults::storm,
                                      &Faults::partition,
                                      &Faults::whole_domain,
                                      &Faults::one_after_another,
                                      &Faults::whole_pool_killed,
                                      &Faults::whole_pool_drained,
                                      &Faults::service_outage,
                                      &Faults::service_outage,
                                      &Faults::all_leases_expire,
                                      &Faults::drain_new_member,
                                      &Faults::disturb_rank,
                                      &Faults::forgetful_majority,
                                      &Faults::resize};
  scope_.spawn(sometime(&Faults::any_helper));
  if (random_.chance(0.5)) scope_.spawn(break_stripe(scene_, helper_));
  if (scene_.failures > 1 && random_.chance(0.4)) scope_.spawn(sometime(&Faults::lose_holders));
  for (uint64_t kinds = random_.from_to(1, 5); kinds > 0; --kinds) {
    const Fault fault = random_.pick(kFaults);
    for (uint64_t left = random_.from_to(1, 3); left > 0; --left) scope_.spawn(sometime(fault));
  }
}

void Faults::add_rivals() { scope_.spawn(breed_rivals(scene_, aim_, helper_, span_ + 5s)); }

Task<> Faults::sometime(Fault fault) {
  co_await sleep(scene_.loop, random_.chance(0.15) ? 0ms : random_.up_to(span_));
  co_await (this->*fault)();
}

void Faults::note(const char* fault) {
  scene_.scheduler.trace("FAULT {}", fault);
  scene_.scheduler.count(fmt::format("fault_{}", fault));
}

Task<> Faults::resize() {
  const size_t most = scene_.domains_fail ? 14 : 7 + 2 * scene_.failures;
  const size_t least = 1 + (scene_.regime == Regime::kChaos ? 1 : 3) * scene_.failures;
  const bool shrink = random_.chance(0.6);
  for (uint64_t left = random_.from_to(1, 4); left > 0; --left) {
    const std::vector<Host*> serving = cluster_.in_state(State::kServing);
    std::vector<Host*> may_leave;
    std::ranges::copy_if(serving, std::back_inserter(may_leave), [&](const Host* host) {
      return scene_.regime == Regime::kChaos || scene_.has_enough_domains(host);
    });
    if (serving.size() > least && !may_leave.empty() && (shrink || serving.size() >= most)) {
      cluster_.drain(*random_.pick(may_leave));
    } else {
      cluster_.add(scene_.domains_fail ? std::optional(random_.below(domains_to_bear(scene_.failures)))
                                       : std::nullopt);
    }
    resized_ = true;
    co_await sleep(scene_.loop, random_.around(100us, 200ms));
  }
}

Task<> Faults::close_run() {
  note("close");
  const CloseRun request{random_.pick(scene_.history.runs).first};
  const Result<NoReply> closed = co_await scene_.ask(request);
  scene_.scheduler.require(
      !closed || scene_.world.files.is_durable(layout::closed(scene_.history.whole_id(request.run))),
      "closed_run_is_in_the_store", "{} is not marked", to_string(request.run));
}

Task<> Faults::disturb_rank() {
  SimulatedRank* const target = co_await aim_.at_rank(span_ / 2);
  SimulatedRank& rank = *target;
  const Duration time = random_.around(10ms, 8s);
  if (random_.chance(0.4)) {
    note("rank_dies");
    rank.kill();
    co_await sleep(scene_.loop, time);
    if (random_.chance(0.7)) rank.start();
  } else if (scene_.regime == Regime::kChaos && random_.chance(0.5)) {
    note("rank_cut_off");
    Site& machine = rank.site.wire();
    co_await impose(scene_, random_.chance(0.5) ? machine.deaf : machine.mute, time);
  } else {
    note("rank_paused");
    const Undo paused = rank.process().pause();
    co_await sleep(scene_.loop, time);
  }
}

Task<> Faults::one_faulty_helper() {
  Host* host = co_await aim_.at_anyone(span_ / 2);
  if (scene_.faulty.size() == scene_.history.failures) co_return;
  scene_.faulty.insert(scene_.fate_of(*host));
  struck_ = true;
  if (scene_.domains_fail && random_.chance(0.7)) co_return fail_domain(*host);
  if (random_.chance(0.15)) {  // Until the end, when all must be published without it.
    Task<> lasting = random_.chance(0.5) ? helper_.crash(*host, 24h) : helper_.cut_off(*host, 24h);
    co_await lasting;
  }
  do {
    scope_.spawn(helper_.any(*host));
    co_await sleep(scene_.loop, random_.up_to(span_ / 2));
    co_await aim_.at_anyone(span_ / 4, host);
  } while (random_.chance(0.5));
}

void Faults::fail_domain(const Host& first) {
  note("whole_domain");
  const Duration time = helper_.duration();
  const uint64_t kind = random_.below(4);
  for (Host* host : cluster_.running()) {
    if (host->config.domain != first.config.domain) continue;
    if (kind == 0) scope_.spawn(helper_.crash(*host, time));
    if (kind == 1) scope_.spawn(helper_.cut_off(*host, time));
    if (kind == 2) scope_.spawn(helper_.pause(*host, time));
    if (kind == 3) scope_.spawn(helper_.lose_for_good(*host));
  }
}

// All but one of a saved block's holders are destroyed within 50 ms, and the store is down.
Task<> Faults::lose_holders() {
  const Undo outage = scene_.world.files.down.impose();
  co_await aim_.at_receiver(Accept::kType, span_);
  co_await sleep(scene_.loop, random_.around(1ms, 1s));
  auto& versions = scene_.history.versions;
  const auto target = std::ranges::find_if(versions, [this](const Version& version) {
    return version.saved && version.packs.empty() && !scene_.history.is_published(version.block);
  });
  if (target == versions.end()) co_return;
  note("holders_lost");
  std::vector<std::string> holders(target->synced_on.begin(), target->synced_on.end());
  holders.erase(holders.begin() + static_cast<ptrdiff_t>(random_.below(holders.size())));
  for (const std::string& name : holders) {
    scope_.spawn(helper_.lose_for_good(*cluster_.find(name)));
    co_await sleep(scene_.loop, random_.up_to(50ms));
  }
  co_await sleep(scene_.loop, helper_.duration());
}

// One fault after another, each when the ranks have had time to get over the last.
Task<> Faults::one_faulty_uplink() {
  do {
    co_await sleep(scene_.loop, random_.chance(0.3) ? 0ms : random_.up_to(span_ / 2));
    Machine* machine = co_await aim_.at_uplink(span_);
    struck_ = true;
    if (machine != nullptr) co_await fail_uplink(scene_, *machine, helper_.duration());
    co_await sleep(scene_.loop, 1s);
  } while (random_.chance(0.7));
}

Task<> Faults::any_uplink() {
  do {
    Machine* machine = co_await aim_.at_uplink(span_ / 2);
    if (machine != nullptr) scope_.spawn(fail_uplink(scene_, *machine, helper_.duration()));
  } while (random_.chance(0.6));
}

Task<> Faults::narrow_link() {
  note("narrow_link");
  double& rate = random_.pick(scene_.machines).site.link_bytes_per_second;
  rate = 1e6 / to_seconds(random_.around(200ms, 5s));
  const Undo widened([this, &rate] { rate = scene_.seating.link_bytes_per_second; });
  co_await sleep(scene_.loop, 2 * span_);
}

Task<> Faults::cheat() {
  note("dishonest_client");
  DishonestClient client(scene_);
  co_await client.play();
}

Task<> Faults::claim_all_credit() {
  co_await aim_.at_receiver(OfferPiece::kType, span_ / 4);
  const Duration time = random_.around(100ms, 3s);
  for (Host* host : cluster_.running()) scope_.spawn(helper_.claim_credit(*host, time));
}

Task<> Faults::any_helper() {
  Host* host = co_await aim_.at_anyone(span_ / 2);
  struck_ = true;  // If none runs, that took a fault too.
  if (host != nullptr) co_await helper_.any(*host);
}

Task<> Faults::storm() {
  note("storm");
  const auto share = [this](double most) { return random_.chance(0.7) ? most * random_.fraction() : 0; };
  const Undo raised =
      scene_.world.fabric.raise({share(0.25), share(0.3), share(0.4), share(0.03), random_.around(5ms, 8s)});
  co_await sleep(scene_.loop, random_.around(span_ / 8, 2 * span_));
}

Task<> Faults::partition() {
  co_await aim_.at_anyone(span_ / 4);
  const bool one_way = random_.chance(0.4);
  note(one_way ? "one_way_partition" : "partition");
  const Undo cut =
      scene_.world.fabric.cut([one_way, seed = random_.next()](const Site& from, const Site& to) {
        const auto side = [seed](const Site& site) { return checksum(bytes_of(site.name), seed) % 2; };
        return one_way ? side(from) < side(to) : side(from) != side(to);
      });
  co_await sleep(scene_.loop, helper_.duration());
}

Task<> Faults::whole_domain() {
  const Host* first = co_await aim_.at_anyone(span_ / 4);
  note("whole_domain");
  const Duration time = helper_.duration();
  const bool dies = random_.chance(0.6);
  for (Host* host : cluster_.running()) {
    if (first == nullptr || host->config.domain != first->config.domain) continue;
    scope_.spawn(dies ? helper_.crash(*host, time) : helper_.cut_off(*host, time));
  }
}

Task<> Faults::one_after_another() {
  note("one_after_another");
  const Duration gap = random_.around(20ms, 2s);
  const std::vector<Host*> hosts = cluster_.running();
  for (Host* host : hosts) co_await helper_.crash(*host, jittered(scene_.loop, gap));
}

Task<> Faults::whole_pool_killed() {
  Host* unlucky = co_await aim_.at_anyone(span_ / 4);
  note("whole_pool_killed");
  if (unlucky != nullptr && random_.chance(0.3)) scope_.spawn(helper_.lose_for_good(*unlucky));
  const Duration time = helper_.duration();
  for (Host* host : cluster_.running()) scope_.spawn(helper_.crash(*host, jittered(scene_.loop, time)));
  scene_.world.files.lose_power();
}

Task<> Faults::whole_pool_drained() {
  co_await aim_.at_anyone(span_ / 4);
  note("whole_pool_drained");
  const std::vector<Host*> hosts = cluster_.running();
  for (Host* host : hosts) cluster_.drain(*host);
  co_await sleep(scene_.loop, random_.around(100ms, 8s));
  for (Host* host : hosts) {
    if (host->state == State::kDrained) cluster_.start(*host);
  }
}

Task<> Faults::service_outage() {
  World& world = scene_.world;
  const std::array<std::pair<const char*, Condition*>, 6> outages{{{"etcd_down", &world.etcd.down},
                                                                   {"etcd_shaky", &world.etcd.shaky},
                                                                   {"store_down", &world.files.down},
                                                                   {"store_full", &world.files.full},
                                                                   {"store_slow", &world.files.slow},
                                                                   {"store_flaky", &world.files.flaky}}};
  const auto outage = random_.pick(outages);
  if (random_.chance(0.5)) co_await aim_.at_anyone(span_ / 4);
  note(outage.first);
  co_await impose(scene_, *outage.second, random_.around(200ms, 30s));
}

Task<> Faults::all_leases_expire() {
  co_await aim_.at_anyone(span_ / 4);
  note("all_leases_expire");
  scene_.world.etcd.expire_all_leases();
}

// A helper that has just been given a ledger leaves, while the decision may still be on its way.
Task<> Faults::drain_new_member() {
  scope_.spawn(impose(scene_, scene_.world.etcd.shaky, span_));
  scope_.spawn(resize());
  Host* host = co_await aim_.at_receiver(Install::kType, span_);
  note("new_member_drains");
  if (host != nullptr) cluster_.drain(*host);
}

// One member misses some votes, a second forgets them, and the third is hard to reach. With five, so are two,
// two and one.
Task<> Faults::forgetful_majority() {
  co_await aim_.at_receiver(Prepare::kType, span_);
  const Epoch epoch = random_.pick(scene_.history.runs).second.entry.ledger;
  std::vector<Identity> members = epoch.members;
  if (members.size() < epoch.names()) co_return;
  note("forgetful_majority");
  std::ranges::rotate(members, members.begin() + static_cast<ptrdiff_t>(random_.below(members.size())));
  const Duration time = random_.around(20ms, 1s);
  std::list<Undo> cuts;
  for (size_t i = 0; i < epoch.failures; ++i) {
    const Site& ignorant = cluster_.find(members[2 * i].id)->site;
    scope_.spawn(helper_.return_with_old_disk(*cluster_.find(members[2 * i + 1].id), time, 1ms));
    cuts.push_back(
        scene_.world.fabric.cut([&ignorant](const Site&, const Site& to) { return &to == &ignorant; }));
  }
  co_await sleep(scene_.loop, time);
  cuts.clear();
  co_await impose(scene_, cluster_.find(members.back().id)->site.mute, random_.around(500ms, 5s));
}

// The disks that hold a saved block lose all their records.
Task<> Faults::destroy_block() {
  co_await aim_.at_receiver(Accept::kType, span_);
  struck_ = true;
  const auto is_exposed = [this](const Version& version) {
    return version.packs.empty() && scene_.history.decision(version.block) == version.digest &&
           !scene_.history.is_published(version.block);
  };
  auto& versions = scene_.history.versions;
  const auto target = std::ranges::find_if(versions, is_exposed);
  const Label label = target != versions.end() ? target->label : 0;
  note("double_fault");
  std::vector<Label> labels{label};  // And the parity or a sibling in each of its stripes.
  for (const Label stripe : scene_.data.stripes().stripes_of(label))
    labels.push_back(random_.chance(0.5) ? stripe : random_.pick(scene_.data.stripes().members(stripe)));
  for (Host* host : cluster_.running()) {
    if (std::ranges::none_of(labels, [&](Label one) { return host->records.answers_for(one); })) continue;
    for (const Label lost : host->records.held()) {
      if (!StripeFacts::is_stripe(lost)) versions[lost].doomed = true;
    }
    scope_.spawn(helper_.crash(*host, random_.around(10ms, 8s)));
    host->records.replace_with({});
  }
}

}  // namespace tp::sim
