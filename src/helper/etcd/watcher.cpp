#include "helper/etcd/watcher.hpp"

namespace tp::etcd {
namespace {

constexpr Duration kBatchWindow = 10ms;  // The least time between two updates.
// A listing that is given up has still cost etcd its work, so these are patient.
constexpr Duration kShortestListing = 4s;
constexpr Duration kLongestListing = 16s;
constexpr size_t kFirstPageKeys = 16;
constexpr size_t kMostKeysInPage = 512;
constexpr size_t kPageBytes = size_t{1} << 20;
constexpr Duration kHeartbeat = 2s;  // A helper's lease renewals stand in for it.
// How long the stream may say nothing of a revision that someone waits for.
constexpr Duration kGraceWhenExpected = 250ms;
// The check reads every key, so it is kept rare where others also write to this etcd.
constexpr Duration kRestAfterFalseAlarm = 15s;

}  // namespace

Watcher::Watcher(Loop& loop, Gateway& gateway, History& history, std::string prefix, KvPosition from,
                 std::function<void(KvUpdate)> on_update)
    : loop_(loop),
      gateway_(gateway),
      history_(history),
      prefix_(std::move(prefix)),
      on_update_(std::move(on_update)),
      listed_(from.revision != 0),
      revision_(from.revision),
      key_count_(from.key_count),
      updated_(loop),
      behind_(loop) {
  gateway_.on_revision([this](Revision revision) {
    last_answer_ = loop_.now();
    newest_seen_ = std::max(newest_seen_, revision);
    if (!gateway_.still_at(stream_epoch_)) interrupt({Code::kUnavailable, "another endpoint is in use"});
    if (revision > revision_) behind_.ring();
  });
  scope_.spawn(deliver());
  scope_.spawn(follow());
  scope_.spawn(audit());
}

Watcher::~Watcher() {
  gateway_.on_revision(nullptr);
  if (replies_) gateway_.cancel(stream_);
}

void Watcher::expect(Revision revision) {
  expected_ = std::max(expected_, revision);
  behind_.ring();
}

Task<> Watcher::deliver() {
  while (true) {
    co_await updated_;
    if (undelivered_) on_update_(*std::exchange(undelivered_, std::nullopt));
    co_await sleep(loop_, kBatchWindow);
  }
}

void Watcher::advance(Revision revision) {
  if (!undelivered_) undelivered_.emplace();
  undelivered_->revision = revision_ = revision;
  updated_.ring();
}

// etcd never splits the events of one revision over two replies.
void Watcher::apply(const std::vector<StoredKey>& events) {
  const Revision known = revision_;
  for (const StoredKey& event : events) {
    if (event.modified <= known) continue;
    history_.note(event);
    advance(event.modified);
    undelivered_->changes.push_back(event);
    if (!event.value) --key_count_;
    if (event.value && event.created == event.modified) ++key_count_;
  }
}

Task<> Watcher::follow() {
  Backoff backoff(loop_, 50ms, 1s);
  while (true) {
    if (!listed_) co_await list();
    const Instant began = loop_.now();
    co_await stream();
    if (loop_.now() - began > 1s) backoff.reset();
    co_await sleep(loop_, backoff.next());
  }
}

Task<> Watcher::list() {
  Backoff backoff(loop_, 50ms, 1s);
  size_t most_keys = kMostKeysInPage;
  for (Duration limit = kShortestListing; true;) {
    const bool has_past = co_await history_.confirm(revision_);
    Result<KvUpdate> listing = fail(Code::kUnavailable, "etcd may have gone back");
    if (has_past) listing = co_await read_pages(most_keys, limit);
    if (listing && listing->revision >= revision_) {
      key_count_ = std::ssize(listing->changes);
      for (const KvChange& row : listing->changes) history_.note(row);
      undelivered_ = std::move(*listing);
      advance(undelivered_->revision);
      listed_ = true;
      co_return;
    }
    if (!listing && listing.error().code == Code::kTimeout) limit = std::min(2 * limit, kLongestListing);
    // Small keys may have been followed by huge ones.
    most_keys = most_keys == kMostKeysInPage ? kFirstPageKeys : kMostKeysInPage;
    co_await sleep(loop_, backoff.next());
  }
}

// All at the revision of the first page. Each page's size follows from the keys of the last.
Task<Result<KvUpdate>> Watcher::read_pages(size_t most_keys, Duration limit) {
  KvUpdate whole{.reset = true};
  for (size_t wanted = kFirstPageKeys;;) {
    const std::string from = whole.changes.empty() ? "" : whole.changes.back().key + '\0';
    Task call = gateway_.call(gateway_.messages().list(prefix_, from, wanted, whole.revision), limit);
    Result<Reply> page = co_await call;
    if (!page) co_return fail(page.error());
    if (whole.revision == 0) whole.revision = page->revision;
    size_t bytes = 1;
    for (StoredKey& key : page->keys) {
      bytes += key.value.value_or("").size();
      whole.changes.push_back(std::move(key));
    }
    if (std::ssize(page->keys) >= page->count) co_return whole;
    wanted = std::clamp<size_t>(kPageBytes * wanted / bytes, 1, most_keys);
  }
}

// It repeats the last revision: etcd 3.4 omits deletions from a watch that starts exactly at a compaction,
// without an error.
Task<> Watcher::stream() {
  const bool has_past = co_await history_.confirm(revision_);
  if (!has_past) co_return;
  const Result<> logged_in = co_await gateway_.log_in();
  if (!logged_in) co_return;
  const Inbox<Result<Reply>> replies = replies_.emplace(loop_);
  stream_epoch_ = gateway_.epoch();
  stream_ = gateway_.stream(gateway_.messages().watch(prefix_, revision_), replies.sink());
  // The first reply only confirms the watch.
  std::optional<Result<Reply>> reply = co_await replies.within(2 * gateway_.patience());
  if (reply && *reply && !(*reply)->canceled) {
    // etcd may have been restored since the look above. From now on a restore would break this watch.
    const bool still_has_past = co_await history_.confirm(revision_);
    if (!still_has_past) (*reply)->canceled = true;
  }
  while (reply && *reply && !(*reply)->canceled) {
    apply((*reply)->keys);
    reply = co_await replies;
  }
  if (!reply) {
    gateway_.blame(stream_epoch_, {Code::kTimeout, "no answer to a watch"});
  } else if (!*reply) {
    gateway_.blame(stream_epoch_, reply->error());
  } else if ((*reply)->compacted != 0) {
    listed_ = false;
  }
  gateway_.cancel(stream_);
  replies_.reset();
}

void Watcher::interrupt(const Error& why) {
  if (replies_) replies_->push(fail(why));
}

Task<> Watcher::audit() {
  while (true) {
    if (!listed_ || newest_seen_ <= revision_) {
      co_await behind_.within(kHeartbeat);
      if (!listed_ || loop_.now() - last_answer_ < kHeartbeat) continue;
      Task heartbeat = gateway_.call(gateway_.messages().get(prefix_ + '\0'), gateway_.patience());
      co_await heartbeat;
      continue;
    }
    const Revision stuck_at = revision_;
    Instant verify_at = std::max(loop_.now() + gateway_.patience(), verify_after_);
    while (revision_ == stuck_at && loop_.now() < verify_at) {
      if (expected_ > revision_) verify_at = std::min(verify_at, loop_.now() + kGraceWhenExpected);
      co_await behind_.until(verify_at);
    }
    if (listed_ && revision_ == stuck_at) co_await verify();
  }
}

Task<> Watcher::verify() {
  const Revision stuck_at = revision_;
  Task call = gateway_.call(gateway_.messages().any_newer(prefix_, stuck_at), gateway_.patience());
  const Result<Reply> now = co_await call;
  if (!now || revision_ != stuck_at) co_return;
  // With no newer key there is no new one either, so an equal count shows that none was deleted.
  if (now->keys.empty() && now->count == key_count_) {
    if (now->revision > revision_) advance(now->revision);
    verify_after_ = loop_.now() + jittered(loop_, kRestAfterFalseAlarm);
    co_return;
  }
  // A busy etcd is only slow, and a new stream would add to its load.
  co_await sleep(loop_, 2 * gateway_.patience());
  if (revision_ == stuck_at) interrupt({Code::kUnavailable, "the watch has gone silent"});
}

}  // namespace tp::etcd
