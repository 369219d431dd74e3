#include "helper/core/level_keeper.hpp"

#include "helper/node/level.hpp"

namespace tp {

LevelKeeper::LevelKeeper(Node& node, uint8_t known, std::function<void(uint8_t)> note,
                         std::function<void(Error)> stay_out)
    : node_(node), known_(known), changed_(node.loop) {
  node_.directory.observe([this, note = std::move(note), stay_out = std::move(stay_out)] {
    if (!node_.directory.loaded()) return;
    const uint8_t level = node_.directory.level();
    if (const Result<> served = check_level(std::max(level, known_)); !served)
      return stay_out(served.error());
    if (level > known_) note(known_ = level);
    if (level < known_) changed_.ring();
  });
  scope_.spawn(restore());
}

Task<> LevelKeeper::restore() {
  constexpr Duration kPause = 1s;  // For the watch to bring the outcome.
  for (;;) {
    while (!node_.directory.loaded() || node_.directory.level() >= known_) co_await changed_;
    const LevelEntry entry{known_, node_.directory.level_entry().modified};
    co_await node_.transact(replace(entry));
    co_await sleep(node_.loop, kPause + jittered(node_.loop, kPause));
  }
}

}  // namespace tp
