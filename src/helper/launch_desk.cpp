#include "helper/launch_desk.hpp"

namespace tp {
namespace {

constexpr size_t kMostKnown = 16384;
constexpr Duration kLeastNotePeriod = 200ms;
constexpr Duration kStorePatience = 1s;
constexpr Duration kNewsPatience = 10s;

FoundRun found(const std::optional<PlacedRun>& placed) {
  return placed ? FoundRun{placed->run, placed->placing.is_first} : FoundRun();
}

}  // namespace

LaunchDesk::LaunchDesk(Node& node) : node_(node) {
  node_.serve(this, &LaunchDesk::take, Access::kAnyKey);
  node_.serve(this, &LaunchDesk::hear);
}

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
  const Result<std::optional<PlacedRun>> placed = co_await find(request, std::move(who));
  if (known_.size() >= kMostKnown) known_.clear();
  if (placed && *placed) known_[key] = {**placed, Instant()};
  const Result<FoundRun> reply = placed.map(found);
  const auto waiting = waiting_.extract(key);
  for (const Caller& caller : waiting.mapped()) caller.reply(reply);
}

// Of a mark that may recur, the store knows more than the news: every machine of the earlier launches.
Task<Result<std::optional<PlacedRun>>> LaunchDesk::find(FindRun request, Principal who) {
  const int64_t asked_ms = node_.loop.unix_ms();
  const auto from_news = [&] {
    const auto news = news_.find({request.mark, who.user});
    return news == news_.end() ? std::nullopt : recall(news->second, request, asked_ms);
  };
  if (!request.site && from_news()) co_return from_news();
  const auto looking = node_.in_store(Lane::kControl, find_run, request, who, asked_ms);
  std::optional<Result<std::optional<PlacedRun>>> answer;
  while (!answer) {
    answer = co_await looking.until(node_.loop.now() + kStorePatience);
    const bool store_fails = !answer || (!*answer && !answer->error().permanent());
    if (store_fails && from_news()) co_return from_news();
  }
  if (const std::optional<PlacedRun> placed = answer->value_or(std::nullopt)) {
    const LaunchNews news{request, who.user, asked_ms, placed->placing.launch, placed->run};
    remember(news);
    if (placed->is_new) {
      const Inbox<Answer<NoReply>> unread(node_.loop);
      for (const HelperEntry* helper : node_.directory.ring()) {
        if (helper->identity.id != node_.self.id)
          node_.ask(helper->identity.address, news, kNewsPatience, unread);
      }
    }
  }
  co_return std::move(*answer);
}

void LaunchDesk::hear(const LaunchNews& news, const Caller& caller) {
  remember(news);
  caller.reply(NoReply());
}

void LaunchDesk::remember(const LaunchNews& news) {
  if (news_.size() >= kMostKnown) news_.clear();
  const auto [known, is_new] = news_.try_emplace({news.request.mark, news.user}, news);
  if (!is_new && known->second.launch < news.launch) known->second = news;
}

}  // namespace tp
