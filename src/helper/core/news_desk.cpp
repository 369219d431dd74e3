#include "helper/core/news_desk.hpp"

namespace tp {

NewsDesk::NewsDesk(Node& node, Members& members) : node_(node), members_(members) {
  node_.serve(this, &NewsDesk::take, Access::kAnyKey);
}

void NewsDesk::take(const AwaitNews& request, const Caller& caller) {
  const Result<RunRef> run = node_.directory.run_for(request.run, caller.principal());
  if (!run) return run.error().permanent() ? caller.refuse(run.error()) : caller.reply(News());
  const RunId& id = (*run)->declaration.id;
  const News news = news_of(id);
  if (!news.published || news.published != request.known) return caller.reply(news);
  const auto [queue, is_new] = waiters_.try_emplace(id);
  queue->second.push_back({caller, *news.published, node_.loop.now() + AwaitNews::kHold});
  if (is_new) scope_.spawn(serve(id));
}

News NewsDesk::news_of(const RunId& id) const {
  const RunRef run = node_.directory.run(id);
  if (!run || run->closed() || run->ledger.parked()) return {};
  const std::shared_ptr<Member> member = members_.find(id, run->ledger.id);
  if (member && !member->acceptor().sealed()) return {member->acceptor().published()};
  News news;
  for (const Identity& other : run->ledger.members) news.members.push_back(other.address);
  return news;
}

Task<> NewsDesk::serve(RunId id) {
  constexpr Duration kLookPeriod = 10ms;
  for (std::deque<Waiter>& queue = waiters_.at(id); !queue.empty();) {
    co_await sleep(node_.loop, kLookPeriod);
    const News news = news_of(id);
    for (; !queue.empty() && (news.published != queue.front().known || node_.loop.now() >= queue.front().due);
         queue.pop_front())
      queue.front().caller.reply(news);
  }
  waiters_.erase(id);
}

}  // namespace tp
