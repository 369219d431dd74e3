#include "helper/daemon/revocations.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "common/async/heartbeat.hpp"
#include "common/pool/private_file.hpp"
#include "common/store/marks.hpp"

namespace tp {

Revocations::Revocations(Node& node, Network& network, const LateStore& store,
                         const std::filesystem::path& folder, FolderWrites& writes)
    : node_(node),
      network_(network),
      store_(store),
      file_(folder / "revoked"),
      writes_(writes),
      changed_(node.loop) {
  std::ifstream file(file_);
  for (std::string token; file >> token;) known_.insert(token);
  network_.revoke(known_);
  learn(store_.revoked().value_or(TokenIds()));
  node_.directory.observe([this] {
    if (!node_.directory.revoked_changed()) return;
    learn(node_.directory.revoked());
    changed_.ring();
  });
  node_.rpc.serve<RevokeTokens>(Access::kPoolKey, [this](RevokeTokens request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
  scope_.spawn(learn_from_store());
  scope_.spawn(keep_in_etcd());
}

void Revocations::learn(const TokenIds& tokens) {
  if (std::ranges::includes(known_, tokens)) return;
  known_.insert(tokens.begin(), tokens.end());
  network_.revoke(tokens);
  changed_.ring();
  spdlog::info("revoked tokens: {}", known_.size());
  writes_.make([file = file_, text = fmt::format("{}\n", fmt::join(known_, "\n"))] {
    if (const Result<> kept = write_private_file(file, text); !kept) spdlog::warn("{}", kept.error().message);
  });
}

Task<> Revocations::answer(RevokeTokens request, Caller caller) {
  constexpr Duration kRecordingTime = 5s;
  learn(TokenIds(request.tokens.begin(), request.tokens.end()));
  if (request.records) {
    const Heartbeat heartbeat(node_.loop, caller, 100ms);
    const std::string folder = kRevokedTokens;
    const auto recording = node_.in_store(Lane::kControl, add_marks, folder, known_);
    const std::optional<Result<>> recorded = co_await recording.within(kRecordingTime);
    if (!recorded) co_return caller.refuse({Code::kUnavailable, "the store does not answer"});
    if (!*recorded) co_return caller.refuse(recorded->error());
  }
  caller.reply(RevokeTokens::Reply(known_.begin(), known_.end()));
}

// An operator who reaches no helper writes only to the store. Helpers look at random times, and the more of
// them there are the more seldom, since one that finds a token passes it on.
Task<> Revocations::learn_from_store() {
  constexpr uint64_t kMostSecondsPerHelper = 10;
  constexpr uint64_t kMostSeconds = 300;
  constexpr uint64_t kMostPercent = 85;  // Of those limits, which the look itself must keep too.
  while (!store_.revoked()) co_await sleep(node_.loop, 20ms);
  learn(*store_.revoked());
  const auto read = [](Store& store) { return read_marks(store, kRevokedTokens); };
  for (;;) {
    const uint64_t percent = 1 + node_.loop.random() % kMostPercent;
    const auto due = [&] {
      return std::min(kMostSeconds, kMostSecondsPerHelper * node_.directory.helpers().size()) * percent / 100;
    };
    for (uint64_t seconds = 0; seconds <= due(); ++seconds) co_await sleep(node_.loop, 1s);
    const auto reading = node_.in_store(Lane::kUpkeep, read);
    const Result<TokenIds> stored = co_await reading;
    if (stored) learn(*stored);
  }
}

KvTransaction Revocations::what_etcd_lacks() const {
  constexpr size_t kMostPuts = 64;  // etcd takes 128 in a transaction.
  KvTransaction change;
  for (const std::string& token : known_) {
    if (change.puts.size() < kMostPuts && !node_.directory.revoked().contains(token))
      change.puts.emplace_back(std::string(keys::kRevoked) + token, "");
  }
  return change;
}

// All helpers miss the same keys at once. Each waits a random time, so that about one of them writes.
Task<> Revocations::keep_in_etcd() {
  constexpr uint64_t kStaggerMs = 100;
  for (;;) {
    while (!node_.directory.loaded() || what_etcd_lacks().puts.empty()) co_await changed_;
    const uint64_t places = node_.directory.helpers().size() + 1;
    const auto wait_ms = static_cast<int64_t>(node_.loop.random() % (places * kStaggerMs));
    co_await sleep(node_.loop, wait_ms * 1ms);
    const KvTransaction change = what_etcd_lacks();
    if (change.puts.empty()) continue;
    const Inbox<Result<KvOutcome>> writing = node_.transact(change);
    const Result<KvOutcome> outcome = co_await writing;
    co_await sleep(node_.loop, outcome ? 250ms : 2000ms);
  }
}

}  // namespace tp
