#include "etcd/history.hpp"

namespace tp::etcd {
namespace {

constexpr const char* kMark = "history";

KvChange first_key(const Reply& reply) { return reply.keys.empty() ? StoredKey() : reply.keys.front(); }

bool is_same(const KvChange& a, const KvChange& b) {
  return std::tie(a.key, a.modified, a.value) == std::tie(b.key, b.modified, b.value);
}

Task<Result<Reply>> change_mark(Loop& loop, Gateway& gateway, Revision modified) {
  const KvTransaction change{.unchanged = {{kMark, modified}},
                             .puts = {{kMark, std::to_string(loop.random())}}};
  return gateway.call(gateway.messages().transact(change), gateway.patience());
}

}  // namespace

History::History(Loop& loop, Gateway& gateway, std::function<void()> on_gone_back)
    : loop_(loop), gateway_(gateway), on_gone_back_(std::move(on_gone_back)) {
  if (on_gone_back_) scope_.spawn(begin());
}

// A client that gets its copy from others may watch only much later.
Task<> History::begin() {
  for (Backoff backoff(loop_, 50ms, 1s); !mark_;) {
    const Result<KvChange> mark = co_await read(kMark);
    if (mark && mark->value) mark_ = mark_.value_or(*mark);
    Result<Reply> made = mark.map([](const KvChange& /*mark*/) { return Reply(); });
    if (mark && !mark->value) {
      Task making = change_mark(loop_, gateway_, 0);
      made = co_await making;
    }
    if (!made) co_await sleep(loop_, backoff.next());
  }
}

void History::note(const KvChange& change) {
  if (change.value && change.modified > witness_.modified) witness_ = change;
}

Task<Result<KvChange>> History::read(std::string key) {
  Task call = gateway_.call(gateway_.messages().get(key), gateway_.patience());
  const Result<Reply> reply = co_await call;
  co_return reply.map(first_key);
}

// Others may have taken etcd's revision past the old one again.
Task<Result<bool>> History::has_witness() {
  const KvChange witness = witness_;
  if (witness.modified == 0) co_return true;
  const Result<KvChange> now = co_await read(witness.key);
  if (!now) co_return fail(now.error());
  if (now->value && now->modified <= witness.modified) co_return is_same(*now, witness);
  Task call =
      gateway_.call(gateway_.messages().list(witness.key, "", 1, witness.modified), gateway_.patience());
  const Result<Reply> then = co_await call;
  if (!then && then.error().message.ends_with("has been compacted")) co_return true;
  co_return then.map([&](const Reply& reply) { return is_same(first_key(reply), witness); });
}

Task<bool> History::confirm(Revision seen) {
  if (!on_gone_back_ || (seen == 0 && !mark_)) co_return true;
  if (gone_back_) co_return false;
  seen = std::max(seen, gateway_.newest_revision());
  const std::optional<KvChange> known = mark_;
  Task call = gateway_.call(gateway_.messages().get(kMark), gateway_.patience());
  const Result<Reply> reply = co_await call;
  if (!reply) co_return false;
  const KvChange mark = first_key(*reply);
  if (!known || is_same(mark, *known)) {
    Result<bool> intact = reply->revision >= seen;
    if (*intact) intact = co_await has_witness();
    if (!intact || *intact) co_return intact.has_value();
    Task telling = change_mark(loop_, gateway_, mark.modified);
    const Result<Reply> told = co_await telling;
    if (!told) co_return false;
  }
  gone_back_ = true;
  on_gone_back_();
  co_return false;
}

}  // namespace tp::etcd
