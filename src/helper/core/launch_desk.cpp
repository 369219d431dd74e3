#include "helper/core/launch_desk.hpp"

namespace tp {
namespace {

constexpr size_t kMostKnown = 16384;
constexpr Duration kLeastNotePeriod = 200ms;
constexpr Duration kLaunchPatience = 1s;
constexpr Duration kStampPatience = 500ms;
constexpr uint64_t kMostAgeMs = uint64_t{1} << 40;

FoundRun found(const std::optional<PlacedRun>& placed) {
  if (placed && placed->has_rival) return {.has_rival = true};
  return placed ? FoundRun{placed->run, placed->placing.is_first} : FoundRun();
}

// Before the machine's ranks were started. The time of day may have been set back.
bool has_ended(const Rival& rival, const Stamp& present, Duration age_of_machine) {
  return std::abs(ms_between(rival.alive, present)) >
         static_cast<double>(to_ms(std::max<Duration>(age_of_machine, kSilenceOfTheEnded)));
}

}  // namespace

LaunchDesk::LaunchDesk(Node& node, Elders& elders) : node_(node), elders_(elders) {
  node_.serve(this, &LaunchDesk::take, Access::kAnyKey);
  node_.serve(this, &LaunchDesk::tell_known);
  node_.rpc.serve<GetStamp>(Access::kAnyKey,
                            [this](GetStamp /*request*/, const Caller& caller) { caller.reply(present()); });
  elders_.add_kind<LaunchNews, AskLaunches>(std::bind_front(&LaunchDesk::hear, this),
                                            std::bind_front(&LaunchDesk::take_known, this));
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
    if (request.site && placed.placing.is_first && node_.loop.now() - noted >= kLeastNotePeriod) {
      noted = node_.loop.now();
      node_.in_store(Lane::kControl, note_life, request.mark, placed.placing.launch, request.site->alive);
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
  if (placed && *placed && !(*placed)->has_rival) known_[key] = {**placed, Instant()};
  const Result<FoundRun> reply = placed.map(found);
  const auto waiting = waiting_.extract(key);
  for (const Caller& caller : waiting.mapped()) caller.reply(reply);
}

// Of a mark that may recur, the store knows more than the news: every machine of the earlier launches.
Task<Result<std::optional<PlacedRun>>> LaunchDesk::find(FindRun request, Principal who) {
  const Mark mark{request.mark, who.user};
  const Instant began = node_.loop.now() - std::min(request.site.value_or(Site()).age_ms, kMostAgeMs) * 1ms;
  const auto from_news = [&] {
    const auto news = news_.find(mark);
    return news == news_.end() ? std::nullopt : recall(news->second, request, alive_since(mark, began));
  };
  const std::function<bool()> has_news = [&] { return from_news().has_value(); };
  co_await ask_elders(mark, has_news);
  if (!request.site && from_news()) co_return from_news();
  for (Evidence evidence{alive_since(mark, began)};;) {
    const auto looking = node_.in_store(Lane::kControl, find_run, request, who, evidence);
    std::optional<Result<Finding>> answer;
    while (!answer) {
      answer = co_await looking.until(node_.loop.now() + kLaunchPatience);
      const bool store_fails = !answer || (!*answer && !answer->error().permanent());
      if (store_fails) co_await ask_elders(mark, has_news);
      if (store_fails && from_news()) co_return from_news();
    }
    if (!*answer) co_return fail(answer->error());
    if (const PlacedRun* placed = std::get_if<PlacedRun>(&**answer)) {
      const LaunchNews news{request, who.user, placed->placing.launch, placed->run};
      remember(news);
      if (placed->is_new) elders_.tell(news);
      co_return *placed;
    }
    if (const Rival* rival = std::get_if<Rival>(&**answer)) {
      const Stamp now = co_await date(mark, rival->launch, rival->alive);
      if (!has_ended(*rival, now, node_.loop.now() - began)) co_return PlacedRun{.has_rival = true};
      evidence.ended_rival = rival->launch;
      continue;
    }
    const Doubt doubt = std::get<Doubt>(**answer);
    if (!doubt.alive) co_return std::nullopt;
    const Stamp now = co_await date(mark, doubt.launch, *doubt.alive);
    Evidence found{alive_since(mark, began)};
    if (is_long_over(*doubt.alive, now, node_.loop.now() - began)) found.long_over = doubt.launch;
    if (std::exchange(evidence, found) == found) co_return std::nullopt;
  }
}

const HelperEntry* LaunchDesk::witness_of(const Stamp& stamp) const {
  if (node_.directory.is_active(stamp.incarnation)) return node_.directory.helper(stamp.incarnation);
  for (const HelperEntry* helper : node_.directory.ring()) {
    if (host_of(helper->identity.address) == stamp.host) return helper;
  }
  return node_.directory.helper(stamp.incarnation);
}

// Every delay makes the launch seem older.
Task<Stamp> LaunchDesk::date(Mark mark, uint64_t launch, Stamp stamp) {
  const Instant asked = node_.loop.now();
  Result<Stamp> later = present();
  if (const HelperEntry* witness = later->has_stopwatch_of(stamp) ? nullptr : witness_of(stamp)) {
    const Inbox<Answer<Stamp>> answers(node_.loop);
    node_.ask(witness->identity.address, GetStamp(), kStampPatience, answers);
    const Answer<Stamp> answer = co_await answers;
    later = answer.result;
  }
  if (!later || !later->has_stopwatch_of(stamp) || later->ticks_ms < stamp.ticks_ms) co_return present();
  note_silence({mark, launch, later->ticks_ms - stamp.ticks_ms + 1}, asked);
  co_return *later;
}

Task<> LaunchDesk::ask_elders(Mark mark, std::function<bool()> enough) {
  return elders_.ask(AskLaunches{std::move(mark)}, std::bind_front(&LaunchDesk::take_known, this),
                     std::move(enough));
}

void LaunchDesk::tell_known(const AskLaunches& request, const Caller& caller) {
  const auto wanted = [&](const auto& all) {
    const auto [first, last] =
        request.mark ? all.equal_range(*request.mark) : std::pair(all.begin(), all.end());
    return std::map(first, last);
  };
  KnownLaunches known;
  for (const auto& [mark, news] : wanted(news_)) known.news.push_back(news);
  for (const auto& [mark, life] : wanted(lives_)) {
    const auto silent_ms = static_cast<uint64_t>((node_.loop.now() - life.alive) / 1ms);
    known.silences.push_back({mark, life.launch, silent_ms + 1});
  }
  caller.reply(known);
}

void LaunchDesk::take_known(const KnownLaunches& known, Instant asked) {
  for (const LaunchNews& news : known.news) remember(news);
  for (const Silence& silence : known.silences) note_silence(silence, asked);
}

void LaunchDesk::note_silence(const Silence& silence, Instant asked) {
  const Life life{silence.launch, asked - std::min(silence.ms, kMostAgeMs) * 1ms};
  if (lives_.size() >= kMostKnown) lives_.clear();
  Life& known = lives_.try_emplace(silence.mark, life).first->second;
  if (std::pair(known.launch, known.alive) < std::pair(life.launch, life.alive)) known = life;
}

Task<> LaunchDesk::date_news(LaunchNews news) {
  const Mark mark{news.request.mark, news.user};
  if (news.request.site) (void)co_await date(mark, news.launch, news.request.site->alive);
}

Stamp LaunchDesk::present() const {
  return {node_.self.incarnation, static_cast<uint64_t>((node_.loop.now() - Instant()) / 1ms),
          node_.loop.unix_ms(), stopwatch_, std::string(host_of(node_.self.address))};
}

std::optional<uint64_t> LaunchDesk::alive_since(const Mark& mark, Instant since) const {
  const auto life = lives_.find(mark);
  if (life == lives_.end() || life->second.alive < since) return std::nullopt;
  return life->second.launch;
}

void LaunchDesk::hear(const LaunchNews& news) {
  remember(news);
  // Now, since that helper may be gone when a late machine asks.
  scope_.spawn(date_news(news));
}

void LaunchDesk::remember(const LaunchNews& news) {
  if (news_.size() >= kMostKnown) news_.clear();
  const auto [known, is_new] = news_.try_emplace({news.request.mark, news.user}, news);
  if (!is_new && known->second.launch < news.launch) known->second = news;
}

}  // namespace tp
