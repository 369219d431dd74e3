#include "helper/relay/feed.hpp"

namespace tp {
namespace {

constexpr Duration kLookInterval = 1s;
constexpr Duration kPatience = 1s;
constexpr Duration kShunTime = 5s;  // A dead helper's lease ends meanwhile.

// The least time between two answers of a source. A lone change is passed on at once, and a resize in
// batches.
Duration batch_time(size_t helpers) {
  return std::min<Duration>(200us * static_cast<int64_t>(helpers), 100ms);
}

}  // namespace

Feed::Feed(Node& node, Kv& kv, const FeedOptions& options)
    : node_(node),
      kv_(kv),
      relay_count_(options.relays),
      on_gone_back_(options.on_gone_back),
      replica_(options.logged_changes),
      relay_(node, replica_, [this] { return watching_ ? kv_.newest_revision() : 0; }),
      seeds_answer_by_(node.loop.now() + kPatience),
      changed_(node.loop) {
  for (const Address& seed : options.seeds) {
    if (seed != node_.self.address) relays_.push_back({.address = seed});
  }
  scope_.spawn(steer());
}

void Feed::note_written(Revision revision) {
  lag_.wrote(revision, node_.loop.now());
  changed_.ring();
}

Task<> Feed::steer() {
  for (;;) {
    const Instant now = node_.loop.now();
    lag_.etcd_has(kv_.newest_revision(), now);
    const size_t wanted = source_count(node_.directory);
    const std::vector<Identity> sources = choose_sources(candidates(), node_.self.incarnation, wanted);
    listen_to(sources);
    const bool too_few = node_.directory.loaded() ? sources.size() < wanted : sources.empty() || watching_;
    const bool stale = now >= give_up_at();
    if (stale && !too_few && !watching_) node_.count("relays_found_stale");
    watch_etcd(too_few || stale);
    co_await changed_.until(std::min(now + kLookInterval, stale ? Instant::max() : give_up_at()));
  }
}

// None if this helper is a relay itself.
std::vector<Identity> Feed::candidates() {
  const Directory& directory = node_.directory;
  if (directory.loaded() && relays_of_view_ != directory.view_version()) {
    relays_ = choose_relays(directory, relay_count_);
    relays_of_view_ = directory.view_version();
  }
  if (std::ranges::count(relays_, node_.self.incarnation, &Identity::incarnation) > 0) return {};
  std::erase_if(shunned_until_, [now = node_.loop.now()](const auto& item) { return item.second <= now; });
  std::vector<Identity> usable = relays_;
  std::erase_if(usable, [this](const Identity& relay) {
    return shunned_until_.contains({relay.address, relay.incarnation});
  });
  return usable;
}

Instant Feed::give_up_at() const {
  return std::min(lag_.overdue_at(), node_.directory.loaded() ? Instant::max() : seeds_answer_by_);
}

void Feed::listen_to(const std::vector<Identity>& sources) {
  std::map<Source, Scope> before = std::exchange(listening_, {});
  for (const Identity& helper : sources) {
    const Source source{helper.address, helper.incarnation};
    if (auto kept = before.extract(source)) {
      listening_.insert(std::move(kept));
    } else {
      listening_[source].spawn(listen(source));
    }
  }
}

Task<> Feed::listen(Source source) {
  const Inbox<Answer<Changes>> answers(node_.loop);
  for (bool wait = false;;) {
    const GetChanges request{source.second, node_.self.incarnation, replica_.revision(), wait};
    node_.ask(source.first, request, wait ? kRelayHeartbeat + kPatience : kPatience, answers);
    Answer<Changes> answer = co_await answers;
    changed_.ring();
    wait = answer.result.has_value();
    if (answer.result) {
      seeds_answer_by_ = Instant::max();
      lag_.source_has(answer.result->update.revision, answer.result->heard, node_.loop.now());
      take(std::move(answer.result->update));
    } else {
      node_.count("relay_failed");
      shunned_until_[source] = node_.loop.now() + kShunTime;
    }
    co_await sleep(node_.loop, wait ? batch_time(node_.directory.helpers().size()) : kShunTime);
  }
}

void Feed::watch_etcd(bool wanted) {
  if (std::exchange(watching_, wanted) == wanted) return;
  if (!wanted) return kv_.end_watch();
  node_.count("etcd_watches_begun");
  kv_.watch_from(replica_.position(), std::string(keys::kWatched),
                 [this](const KvUpdate& update) { take(update); });
}

void Feed::take(KvUpdate update) {
  if (replica_.is_contradicted_by(update)) on_gone_back_();
  const std::optional<KvUpdate> news = replica_.absorb(std::move(update));
  if (!news) return;
  if (news->reset) relays_of_view_.reset();  // It has no deletions, so the view may keep its version.
  relay_.pass_on();
  node_.directory.apply(*news);
  changed_.ring();
}

}  // namespace tp
