#include "rank/uplink/turns.hpp"

#include "common/protocol/tuning.hpp"

namespace tp {

Turns::Turns(Loop& loop, std::function<size_t()> at_once) : loop_(loop), at_once_(std::move(at_once)) {}

Inbox<bool> Turns::ask(const Block& block, Instant since) {
  end(block);
  const Inbox<bool> turn(loop_);
  waits_.emplace(block, Wait{since, loop_.now(), turn});
  by_age_.emplace(since, block);
  if (scope_.running() == 0) scope_.spawn(hand_out());
  changed_.ring();
  return turn;
}

void Turns::end(const Block& block) {
  answer(block, false);
  if (lapses_.erase(block) > 0) changed_.ring();
}

void Turns::answer(const Block& block, bool has_turn) {
  const auto wait = waits_.extract(block);
  if (!wait) return;
  by_age_.erase({wait.mapped().since, block});
  wait.mapped().answer.push(has_turn);
}

// A turn lapses, and so does a wish for one. So paused ranks, however many, soon cease to hold up the others.
Task<> Turns::hand_out() {
  while (!by_age_.empty()) {
    const Instant now = loop_.now();
    std::erase_if(lapses_, [now](const auto& turn) { return turn.second <= now; });
    if (lapses_.size() >= at_once_()) {
      const Instant first =
          std::ranges::min_element(lapses_, {}, [](const auto& turn) { return turn.second; })->second;
      co_await changed_.until(first);
      continue;
    }
    const Block next = by_age_.begin()->second;
    const bool is_awake = now - waits_.at(next).asked < kIdleTime;
    if (is_awake) lapses_[next] = now + kMostLate;
    answer(next, is_awake);
  }
}

}  // namespace tp
