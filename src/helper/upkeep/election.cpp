#include "helper/upkeep/election.hpp"

#include "helper/relay/rules.hpp"
#include "helper/upkeep/messages.hpp"

namespace tp::upkeep {
namespace {

constexpr Duration kBetweenQuestions = 1s;
constexpr Duration kSeniorsPatience = 2s;

}  // namespace

Election::Election(Node& node, std::function<bool()> is_able, std::function<void()> on_taken)
    : node_(node), on_taken_(std::move(on_taken)), line_changed_(node.loop) {
  node_.rpc.serve<AskScheduler>(Access::kPoolKey, [this, is_able = std::move(is_able)](
                                                      AskScheduler /*question*/, const Caller& caller) {
    caller.reply(is_held_ && is_able());
  });
  node_.directory.observe([this] {
    if (node_.directory.helpers_changed()) on_directory();
  });
  scope_.spawn(watch_seniors());
}

size_t Election::rank() const {
  return std::ranges::find(line_, node_.self.incarnation, &Identity::incarnation) - line_.begin();
}

bool Election::is_self_or_senior(Incarnation helper) const {
  return std::cmp_less_equal(std::ranges::find(line_, helper, &Identity::incarnation) - line_.begin(),
                             rank());
}

void Election::on_directory() {
  line_ = choose_relays(node_.directory, std::max<size_t>(node_.directory.failures(), 1) + 1);
  if (rank() == 0 || rank() == line_.size()) hold(rank() < line_.size());
  line_changed_.ring();
}

void Election::hold(bool is_held) {
  if (!std::exchange(is_held_, is_held) && is_held) on_taken_();
}

Task<> Election::watch_seniors() {
  const auto is_deputy = [this] { return rank() > 0 && rank() < line_.size(); };
  for (;;) {
    while (!is_deputy()) co_await line_changed_;
    co_await sleep(node_.loop, kBetweenQuestions);
    const bool is_needless = co_await is_a_senior_able();
    if (is_deputy()) hold(!is_needless);
  }
}

Task<bool> Election::is_a_senior_able() {
  const Inbox<Answer<bool>> answers(node_.loop);
  const size_t seniors = rank();
  for (size_t i = 0; i < seniors; ++i) node_.ask(line_[i].address, AskScheduler{}, kSeniorsPatience, answers);
  for (size_t awaited = seniors; awaited > 0; --awaited) {
    const Answer<bool> answer = co_await answers;
    if (answer.result.value_or(false)) co_return true;
  }
  co_return false;
}

}  // namespace tp::upkeep
