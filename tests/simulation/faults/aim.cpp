#include "faults/aim.hpp"

#include "common/protocol/send.hpp"
#include "helper/core/opener.hpp"
#include "helper/hold/messages.hpp"
#include "helper/publish/analyst.hpp"
#include "helper/relay/messages.hpp"

namespace tp::sim {

Aim::Aim(Scene& scene) : scene_(scene) {
  scene.world.fabric.on_request.emplace_back(std::bind_front(&Aim::on_request, this));
  scene.world.fabric.on_local.emplace_back(std::bind_front(&Aim::on_local, this));
}

Task<Host*> Aim::at_anyone(Duration patience, Host* only) {
  static constexpr std::array<Trigger, 24> kTriggers{
      {{Open::kType},          {OfferPiece::kType},  {PiecePart::kType},    {CommitBlocks::kType},
       {Prepare::kType},       {Accept::kType},      {Accept::kType, true}, {PrepareBlocks::kType},
       {Flush::kType},         {Flush::kType, true}, {Placed::kType},       {Stored::kType},
       {MapShare::kType},      {Probe::kType, true}, {Install::kType},      {Install::kType, true},
       {Seal::kType},          {Seal::kType, true},  {Nominate::kType},     {Nominate::kType, true},
       {Decided::kType, true}, {GetChanges::kType},  {ArrangeRun::kType},   {0, true}}};
  return wait_for(scene_.random.pick(kTriggers), patience, only);
}

Task<Host*> Aim::at_receiver(uint16_t type, Duration patience) { return wait_for({type}, patience, nullptr); }

Task<Host*> Aim::wait_for(Trigger trigger, Duration patience, Host* only) {
  const auto ambush = ambushes_.insert(ambushes_.end(), {trigger, only, Inbox<Host*>(scene_.loop)});
  const Undo lifted([this, ambush] { ambushes_.erase(ambush); });
  const std::optional<Host*> host = co_await ambush->sprung.within(patience);
  if (host) {
    scene_.scheduler.count("fault_aimed_by_frame");
    co_await sleep(scene_.loop, scene_.random.around(10us, 40ms));
    co_return *host;
  }
  const std::vector<Host*> running = scene_.cluster.running();
  co_return only != nullptr || running.empty() ? only : scene_.random.pick(running);
}

Task<SimulatedRank*> Aim::at_rank(Duration patience) {
  const Inbox<const Site*> sprung = rank_ambushes_.emplace_back(scene_.loop);
  const std::optional<const Site*> site = co_await sprung.within(patience);
  for (SimulatedRank& rank : scene_.ranks) {
    if (site == &rank.site) co_return &rank;
  }
  co_return &scene_.random.pick(scene_.ranks);
}

Task<Machine*> Aim::at_uplink(Duration patience) {
  const Inbox<const Site*> sprung = uplink_ambushes_.emplace_back(scene_.loop);
  const std::optional<const Site*> site = co_await sprung.within(patience);
  std::vector<Machine*> running;
  for (Machine& machine : scene_.machines) {
    if (machine.uplink() == nullptr) continue;
    if (site == &machine.site) co_return &machine;
    running.push_back(&machine);
  }
  co_return running.empty() ? nullptr : scene_.random.pick(running);
}

void Aim::spring(std::vector<Inbox<const Site*>>& ambushes, const Site& site, double chance) {
  if (ambushes.empty() || !scene_.random.chance(chance)) return;
  ambushes.back().push(&site);
  ambushes.pop_back();
}

void Aim::on_local(const Site& from, const Frame& frame) {
  const bool is_ranks = from.via != nullptr;
  if (is_ranks && frame.type >= Submit::kType) spring(rank_ambushes_, from, 0.3);
  spring(uplink_ambushes_, is_ranks ? *from.via : from, 0.05);
}

void Aim::on_request(const Site& from, const Site* to, const Frame& request) {
  if (to == nullptr || &from == &scene_.desk) return;
  if (request.type >= Placed::kType && request.type != GetChanges::kType)
    sent_to_[to->name].push_back(request);
  const bool in_mid_send = request.type >= OfferPiece::kType && request.type <= CommitBlocks::kType;
  if (in_mid_send && scene_.cluster.find(from.name) == nullptr)
    from.via != nullptr ? spring(rank_ambushes_, from, 0.3) : spring(uplink_ambushes_, from, 0.15);
  for (const Ambush& ambush : ambushes_) {
    if (ambush.trigger.type != 0 && ambush.trigger.type != request.type) continue;
    Host* host = scene_.cluster.find(ambush.trigger.sender ? from.name : to->name);
    if (host == nullptr || !host->running() || (ambush.only != nullptr && host != ambush.only)) continue;
    if (ambush.trigger.type == 0 && host->state != Host::State::kDraining) continue;
    if (scene_.random.chance(0.5)) ambush.sprung.push(host);
  }
}

void Aim::replay_to(const Host& host) {
  constexpr size_t kMostFrames = 60;
  const std::vector<Frame>& frames = sent_to_[host.site.name];
  const LinkId link = scene_.network.connect(host.config.address);
  for (size_t i = 0; i < frames.size(); ++i) {
    const bool is_recent = i + kMostFrames >= frames.size();
    if (!(is_recent || frames[i].type == Install::kType) || scene_.random.chance(0.4)) continue;
    Frame frame = frames[i];
    if (frame.call != 0) frame.call = i + 1;
    scene_.network.send(link, std::move(frame));
  }
  scene_.scheduler.count("frames_replayed");
}

}  // namespace tp::sim
