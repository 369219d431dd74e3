#include "helper/ledger/recent_digests.hpp"

#include <spdlog/spdlog.h>

#include "common/protocol/take_over.hpp"
#include "common/store/results.hpp"
#include "helper/ledger/messages.hpp"

namespace tp {
namespace {

constexpr size_t kMostLooks = 64;  // A hung store must not pile up digests.

// A deleted step leaves its digests.
bool is_seen_in_store(Store& store, const StepName& step) {
  return has_file(store, layout::manifest(step.run, step.step)) == true ||
         has_file(store, layout::digests(step.run, step.step)) == true;
}

}  // namespace

RecentDigests::RecentDigests(Node& node) : node_(node) {
  node_.rpc.serve<Recall>(Access::kPoolKey, [this](const Recall& request, const Caller& caller) {
    if (node_.directory.run(request.step.run)) note(request.step, request.read);
    caller.reply(memory_.find(request.step, request.slots));
  });
  node_.rpc.serve<StoreTakenOver>(Access::kPoolKey, [this](StoreTakenOver /*news*/, const Caller& caller) {
    note_take_over();
    caller.reply(NoReply{});
  });
}

void RecentDigests::note(const StepName& step, std::vector<BlockDigest> blocks) {
  if (blocks.empty()) return;
  if (take_overs_ == 0) return memory_.note(step, std::move(blocks));
  scope_.spawn(once_seen_in_store(step, [this, step, all = std::move(blocks)] { memory_.note(step, all); }));
}

void RecentDigests::note_latest(const StepName& step, const Digest& first) {
  if (take_overs_ == 0) return memory_.note_latest(step, first);
  scope_.spawn(once_seen_in_store(step, [this, step, first] { memory_.note_latest(step, first); }));
}

void RecentDigests::note_take_over() {
  ++take_overs_;
  memory_ = {};
  spdlog::info("the store has been taken over, so resends are compared with what it has now");
}

Task<> RecentDigests::once_seen_in_store(StepName step, std::function<void()> remember) {
  if (looks_ == kMostLooks) co_return;
  const uint64_t before = take_overs_;
  ++looks_;
  const bool is_seen = co_await node_.in_store(Lane::kControl, is_seen_in_store, step);
  --looks_;
  if (!is_seen || take_overs_ != before || !node_.directory.run(step.run)) co_return;
  remember();
}

}  // namespace tp
