#include "helper/launch_desk.hpp"

namespace tp {
namespace {

constexpr size_t kMostKnown = 16384;
constexpr Duration kLeastNotePeriod = 200ms;

FoundRun found(const std::optional<PlacedRun>& placed) {
  return placed ? FoundRun{placed->run, placed->placing.is_first} : FoundRun();
}

}  // namespace

LaunchDesk::LaunchDesk(Node& node) : node_(node) { node_.serve(this, &LaunchDesk::take, Access::kAnyKey); }

void LaunchDesk::take(const FindRun& request, const Caller& caller) {
  const Result<> named = check_name("the simulation's name", request.mark.name)
                             .and_then([&] { return check_name("the run's name", request.wish); })
                             .and_then([&] { return check_name("the launch's mark", request.mark.run); });
  if (!named) return caller.refuse(named.error());
  const Key key{request.mark, request.site.value_or(Site()).starter, caller.principal().user,
                request.is_named};
  if (const auto known = known_.find(key); known != known_.end()) {
    auto& [placed, noted] = known->second;
    if (placed.placing.is_first && node_.loop.now() - noted >= kLeastNotePeriod) {
      noted = node_.loop.now();
      node_.in_store(Lane::kControl, note_life, request.mark, placed.placing.launch, node_.loop.unix_ms());
    }
    return caller.reply(found(placed));
  }
  const auto [waiting, is_new] = waiting_.try_emplace(key);
  waiting->second.push_back(caller);
  if (is_new) scope_.spawn(look(key, request, caller.principal()));
}

Task<> LaunchDesk::look(Key key, FindRun request, Principal who) {
  const Result<std::optional<PlacedRun>> placed =
      co_await node_.in_store(Lane::kControl, find_run, request, who, node_.loop.unix_ms());
  if (known_.size() >= kMostKnown) known_.clear();
  if (placed && *placed) known_[key] = {**placed, Instant()};
  const Result<FoundRun> reply = placed.map(found);
  const auto waiting = waiting_.extract(key);
  for (const Caller& caller : waiting.mapped()) caller.reply(reply);
}

}  // namespace tp
