#include "results/reader/pool_news.hpp"

namespace tp {
namespace {

constexpr Duration kFirstRetry = 1ms;
constexpr Duration kLongestRetry = 5s;

}  // namespace

PoolNews::PoolNews(const PoolFile& pool, RunId run)
    : network_(loop_->client_network(pool.credentials)), seeds_(pool.seeds), run_(std::move(run)) {
  if (!seeds_.empty()) loop_->post([this] { ask(); });
}

void PoolNews::listen(Instant until) {
  const Loop::TimerId timer = loop_->at(until, [this] { loop_->stop(); });
  loop_->run();
  loop_->cancel(timer);
}

void PoolNews::ask() {
  if (to_ask_.empty()) to_ask_ = seeds_;
  if (!rpc_.is_open(link_)) {
    std::swap(to_ask_.back(), to_ask_[loop_->random() % to_ask_.size()]);
    link_ = rpc_.open(to_ask_.back());
  }
  rpc_.call(link_, AwaitNews{run_, published_}, {.patience = 2 * AwaitNews::kHold},
            [this](const Result<News>& news) { take(news); });
}

void PoolNews::take(const Result<News>& news) {
  const std::optional<StepIndex> published = news ? news->published : std::nullopt;
  if (std::exchange(published_, published) != published) loop_->stop();
  if (published) {
    setbacks_ = 0;
    return ask();
  }
  if (!news || !news->members.empty()) {
    rpc_.close(link_);
    to_ask_.pop_back();
    if (news) to_ask_ = news->members;
  }
  constexpr uint32_t kMostDoublings = 16;
  const Duration pause =
      std::min(kLongestRetry, kFirstRetry * (1 << std::min(2 * setbacks_++, kMostDoublings)));
  loop_->at(loop_->now() + pause, [this] { ask(); });
}

}  // namespace tp
