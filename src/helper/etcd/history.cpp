#include "helper/etcd/history.hpp"

namespace tp::etcd {
namespace {

constexpr const char* kMark = "history";
constexpr Duration kBeat = 200ms;
constexpr Duration kBacklogTime = 1s;  // In which a client reads what has come during its pause.

KvChange first_key(const Reply& reply) { return reply.keys.empty() ? StoredKey() : reply.keys.front(); }

bool is_same(const KvChange& a, const KvChange& b) {
  return std::tie(a.key, a.modified, a.value) == std::tie(b.key, b.modified, b.value);
}

}  // namespace

History::History(Loop& loop, Gateway& gateway, std::function<void()> on_gone_back)
    : loop_(loop),
      gateway_(gateway),
      on_gone_back_(std::move(on_gone_back)),
      began_ms_(loop.unix_ms()),
      sure_ms_(began_ms_),
      awake_(loop.now()),
      awake_ms_(began_ms_) {
  if (!on_gone_back_) return;
  scope_.spawn(begin());
  scope_.spawn(beat());
}

History::Mark History::mark_in(const Reply& reply) {
  const KvChange row = first_key(reply);
  Mark mark = deserialize<Mark>(bytes_of(row.value.value_or(""))).value_or(Mark());
  mark.modified = row.modified;
  return mark;
}

Task<Result<Reply>> History::read(const std::string& key) {
  return gateway_.call(gateway_.messages().get(key), gateway_.patience());
}

Task<Result<Reply>> History::write(Mark mark) {
  if (mark.id == 0) mark.id = loop_.random() | 1;
  const KvTransaction change{.unchanged = {{kMark, mark.modified}}, .puts = {{kMark, serialize(mark)}}};
  return gateway_.call(gateway_.messages().transact(change), gateway_.patience());
}

// A client that gets its copy from others may watch only much later.
Task<> History::begin() {
  for (Backoff backoff(loop_, 50ms, 1s); mark_.id == 0;) {
    Task reading = read(kMark);
    Result<Reply> reply = co_await reading;
    if (reply) mark_ = mark_in(*reply);
    if (reply && mark_.id == 0) reply = co_await write(mark_);
    if (!reply) co_await sleep(loop_, backoff.next());
  }
}

Task<> History::beat() {
  for (;;) {
    co_await sleep(loop_, kBeat);
    note_waking();
  }
}

void History::note_waking() {
  const Instant now = loop_.now();
  if (now - std::exchange(awake_, now) > 2 * kBeat) backlog_until_ = now + kBacklogTime;
  if (now >= backlog_until_) awake_ms_ = loop_.unix_ms();
}

// A change that has waited out a pause may be older than a restore, and than the clients that began since.
void History::note(const KvChange& change) {
  note_waking();
  sure_ms_ = std::max(sure_ms_, awake_ms_);
  if (change.value && change.modified > witness_.modified) witness_ = change;
}

// Nothing if that revision has been compacted.
Task<Result<std::optional<KvChange>>> History::read_past(std::string key, Revision revision) {
  Task call = gateway_.call(gateway_.messages().list(key, "", 1, revision), gateway_.patience());
  const Result<Reply> then = co_await call;
  if (!then && then.error().message.ends_with("has been compacted")) co_return std::nullopt;
  co_return then.map([](const Reply& past) { return std::optional(first_key(past)); });
}

// Others may have taken etcd's revision past the old one again.
Task<Result<bool>> History::has_lost_witness() {
  const KvChange witness = witness_;
  if (witness.modified == 0) co_return false;
  const Result<Reply> reply = co_await read(witness.key);
  if (!reply) co_return fail(reply.error());
  Result<std::optional<KvChange>> row = first_key(*reply);
  if (!(*row)->value || (*row)->modified > witness.modified)
    row = co_await read_past(witness.key, witness.modified);
  co_return row.map([&](const std::optional<KvChange>& then) { return then && !is_same(*then, witness); });
}

Task<bool> History::confirm(Revision seen) {
  if (!on_gone_back_ || (seen == 0 && mark_.id == 0)) co_return true;
  if (gone_back_) co_return false;
  const Revision newest = std::max(seen, gateway_.newest_revision());
  const Mark known = mark_;
  const int64_t asked_ms = loop_.unix_ms();
  Task reading = read(kMark);
  const Result<Reply> reply = co_await reading;
  if (!reply) co_return false;
  Mark mark = mark_in(*reply);
  Result<bool> is_broken = true;
  if (reply->revision >= newest &&
      (known.id == 0 || (mark.id == known.id && mark.modified >= known.modified)))
    is_broken = co_await has_lost_witness();
  if (!is_broken) co_return false;
  const bool has_word = known.id != 0 && mark.broken_ms > known.broken_ms && mark.broken_ms >= began_ms_;
  if (!*is_broken && !has_word) {
    sure_ms_ = asked_ms;
    co_return true;
  }
  if (*is_broken && mark.broken_ms < sure_ms_) {
    mark.broken_ms = sure_ms_;
    const Result<Reply> told = co_await write(mark);
    if (!told || !told->succeeded) co_return false;
  }
  gone_back_ = true;
  on_gone_back_();
  co_return false;
}

}  // namespace tp::etcd
