#include "helper/publish/mapping.hpp"

namespace tp {
namespace {

constexpr size_t kMostCalls = 3;
constexpr int64_t kLaterWithTwo = 10;  // Two late helpers are more likely busy than faulty.

}  // namespace

Mapping::Mapping(Node& node, const RunId& run, const AnalysisShare& share, const Address& helper)
    : node_(node), run_(run), share_(share), answers_(node.loop) {
  call(helper);
}

Mapping::~Mapping() {
  for (const Call& call : calls_) {
    if (!call.is_over) node_.rpc.tell(call.link, CancelShare{call.number});
  }
}

void Mapping::call(const Address& helper) {
  const Call call{helper, node_.peers.link(helper, Traffic::kAnalysis), node_.loop.random(),
                  node_.loop.now()};
  const auto note_report = [lead = plugin_lead_](uint64_t in_plugin) { *lead += in_plugin != 0 ? 1 : -1; };
  node_.rpc.call(
      call.link, MapShare{call.number, run_, share_},
      {.patience = kMappingPatience, .on_progress = note_report},
      [&loop = node_.loop, answers = answers_, index = calls_.size()](Result<std::string> partial) {
        answers.push({index, loop.now(), std::move(partial)});
      });
  calls_.push_back(call);
}

// A mount of the store is a machine's, so another domain comes first. The last call goes to this helper,
// which is at least known to be there.
Address Mapping::another_helper() {
  const std::vector<ViewEntry>& pool = node_.directory.view().helpers;
  const auto is_asked = [this](const ViewEntry& helper) {
    return std::ranges::count(calls_, helper.address, &Call::to) > 0;
  };
  const auto first = std::ranges::find_if(pool, is_asked);
  std::vector<const Address*> near;
  std::vector<const Address*> far;
  for (const ViewEntry& helper : pool) {
    const bool is_near = first != pool.end() && first->domain == helper.domain;
    if (!is_asked(helper)) (is_near ? near : far).push_back(&helper.address);
  }
  const std::vector<const Address*>& others = far.empty() ? near : far;
  if (others.empty() || calls_.size() + 1 == kMostCalls) return node_.self.address;
  return *others[node_.loop.random() % others.size()];
}

Task<Result<Mapping::Mapped>> Mapping::result(Duration late_after) {
  Instant since = calls_.front().began;
  for (size_t under_way = 1;; since = node_.loop.now()) {
    const bool may_call = calls_.size() < kMostCalls;
    const Instant late =
        may_call ? since + late_after * (under_way == 1 ? 1 : kLaterWithTwo) : Instant::max();
    std::optional<Heard> heard = co_await answers_.until(late);
    if (std::exchange(*plugin_lead_, 0) > 0 && !heard) continue;
    if (heard) {
      Call& ended = calls_[heard->call];
      ended.is_over = heard->partial || heard->partial.error().code != Code::kTimeout;
      if (heard->partial) co_return Mapped{std::move(*heard->partial), ended.to, heard->when - ended.began};
      if (--under_way > 0) continue;
      if (!may_call) co_return fail(heard->partial.error());
    }
    node_.count("analysis_share_moved");
    call(another_helper());
    ++under_way;
  }
}

}  // namespace tp
