#include "helper/launch_desk.hpp"

namespace tp {
namespace {

constexpr size_t kMostKnown = 16384;
constexpr Duration kLeastNotePeriod = 200ms;

FoundRun found(const RunId& mark, const std::optional<Placing>& placing) {
  if (!placing) return {};
  return {placing->launch == 0 ? mark.run : fmt::format("{}-{}", mark.run, placing->launch + 1),
          placing->is_first};
}

}  // namespace

LaunchDesk::LaunchDesk(Node& node) : node_(node) { node_.serve(this, &LaunchDesk::take, Access::kAnyKey); }

void LaunchDesk::take(const FindRun& request, const Caller& caller) {
  const Result<> named = check_name("the simulation's name", request.mark.name).and_then([&] {
    return check_name("the run's name", request.mark.run);
  });
  if (!named) return caller.refuse(named.error());
  const Key key{request.mark, request.site.starter, caller.principal().user};
  if (const auto known = known_.find(key); known != known_.end()) {
    auto& [placing, noted] = known->second;
    if (placing.is_first && node_.loop.now() - noted >= kLeastNotePeriod) {
      noted = node_.loop.now();
      node_.in_store(Lane::kControl, note_life, request.mark, placing.launch, node_.loop.unix_ms());
    }
    return caller.reply(found(request.mark, placing));
  }
  const auto [waiting, is_new] = waiting_.try_emplace(key);
  waiting->second.push_back(caller);
  if (is_new) scope_.spawn(look(key, request, caller.principal()));
}

Task<> LaunchDesk::look(Key key, FindRun request, Principal who) {
  const Result<std::optional<Placing>> placing =
      co_await node_.in_store(Lane::kControl, place_site, request, who, node_.loop.unix_ms());
  if (known_.size() >= kMostKnown) known_.clear();
  if (placing && *placing) known_[key] = {**placing, Instant()};
  const Result<FoundRun> reply = placing.map(std::bind_front(found, request.mark));
  const auto waiting = waiting_.extract(key);
  for (const Caller& caller : waiting.mapped()) caller.reply(reply);
}

}  // namespace tp
