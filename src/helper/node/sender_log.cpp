#include "helper/node/sender_log.hpp"

namespace tp {
namespace {

constexpr size_t kLongestCause = 512;
// TCP takes longer to give up on a peer that is cut off. So a link that ends sooner was closed by its sender.
constexpr Duration kClosedWithin = 15s;
// A machine that is cut off cannot be told from one that is switched off, whose ranks wait for nothing.
constexpr Duration kSilenceLasts = 600s;
constexpr size_t kMostEnded = 16384;

}  // namespace

void SenderLog::hear(LinkId link, Pulse pulse, std::string user) {
  Sender& sender = senders_[link];
  if (pulse.sender == sender.last.sender && pulse.serial < sender.last.serial) return;
  for (RunWait& wait : pulse.runs) wait.cause.resize(std::min(wait.cause.size(), kLongestCause));
  sender = {{std::move(pulse)}, std::move(user)};
}

void SenderLog::lose(LinkId link) {
  const auto sender = senders_.find(link);
  if (sender == senders_.end() || sender->second.silent_ms * 1ms >= kClosedWithin) return;
  sender->second.last.runs.clear();
}

// One that has ended stays for a while, to outrank what a helper that it could not reach still has of it.
void SenderLog::tick() {
  size_t ended = 0;
  for (auto& [link, sender] : senders_) sender.silent_ms += to_ms(kTick);
  std::erase_if(senders_, [&](const auto& item) {
    const Duration silent = item.second.silent_ms * 1ms;
    return silent > kSilenceLasts || (item.second.last.runs.empty() && ++ended > kMostEnded);
  });
}

void SenderLog::forget(const RunId& run) {
  for (auto& [link, sender] : senders_)
    std::erase_if(sender.last.runs, [&](const RunWait& wait) { return wait.run == run; });
}

std::vector<SenderState> SenderLog::states(const Principal& who) const {
  std::vector<SenderState> all;
  all.reserve(senders_.size());
  for (const auto& [link, sender] : senders_) {
    if (who.is_pool() || who.user == sender.user) all.push_back(static_cast<const SenderState&>(sender));
  }
  return all;
}

}  // namespace tp
