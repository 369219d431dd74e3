#include "helper/publish/mapping.hpp"

namespace tp {
namespace {

constexpr size_t kMostCalls = 3;
constexpr int64_t kLaterWithTwo = 10;  // Two late helpers are more likely busy than faulty.
// The more helpers lack a plug-in, the more are asked at once, and still two will rarely both have it.
constexpr size_t kRefusalsForOneMoreCall = 8;

}  // namespace

Mapping::Mapping(Node& node, const RunId& run, const AnalysisShare& share, const Address& helper,
                 PluginCensus* census)
    : node_(node), run_(run), share_(share), census_(census), answers_(node.loop) {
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
  MapShare request{call.number, run_, share_};
  if (census_ != nullptr) request.share.build = census_->build();
  node_.rpc.call(
      call.link, request, {.patience = kMappingPatience, .on_progress = note_report},
      [&loop = node_.loop, answers = answers_, index = calls_.size()](Result<ShareOutcome> outcome) {
        answers.push({index, loop.now(), std::move(outcome)});
      });
  calls_.push_back(call);
}

// A mount of the store is a machine's, so another domain comes first. The last call goes to this helper,
// which is at least known to be there, unless it lacks the plug-in.
std::optional<Address> Mapping::another_helper() {
  const size_t calls = calls_.size() - refusals_;
  if (calls >= kMostCalls + refusals_ / kRefusalsForOneMoreCall) return std::nullopt;
  const auto is_asked = [this](const Address& helper) {
    return std::ranges::count(calls_, helper, &Call::to) > 0;
  };
  const auto lacks = [this](const Address& helper) { return census_ != nullptr && census_->lacks(helper); };
  const auto any_of = [this](const std::vector<Address>& helpers) {
    return helpers[node_.loop.random() % helpers.size()];
  };
  const std::vector<Address> holders = census_ != nullptr ? census_->holders() : std::vector<Address>();
  if (refusals_ > 0 && calls == 0 && !holders.empty()) return any_of(holders);

  const std::vector<ViewEntry>& pool = node_.directory.view().helpers;
  const auto first = std::ranges::find_if(pool, is_asked, &ViewEntry::address);
  std::vector<Address> near;
  std::vector<Address> far;
  for (const ViewEntry& helper : pool) {
    const bool is_near = first != pool.end() && first->domain == helper.domain;
    if (!is_asked(helper.address) && !lacks(helper.address)) (is_near ? near : far).push_back(helper.address);
  }
  const std::vector<Address>& others = far.empty() ? near : far;
  const bool is_last = calls + 1 == kMostCalls && refusals_ == 0;
  if ((others.empty() || is_last) && !lacks(node_.self.address)) return node_.self.address;
  if (!others.empty()) return any_of(others);
  return holders.empty() ? std::nullopt : std::optional(any_of(holders));
}

Task<Result<Mapping::Mapped>> Mapping::result(Duration late_after) {
  Instant since = calls_.front().began;
  std::optional<Error> failure;
  bool may_call = true;
  for (size_t under_way = 1; under_way > 0; since = node_.loop.now()) {
    const Instant late =
        may_call ? since + late_after * (under_way == 1 ? 1 : kLaterWithTwo) : Instant::max();
    std::optional<Heard> heard = co_await answers_.until(late);
    if (std::exchange(*plugin_lead_, 0) > 0 && !heard) continue;
    size_t wanted = under_way + 1;
    if (heard) {
      Call& ended = calls_[heard->call];
      Result<ShareOutcome>& outcome = heard->outcome;
      ended.is_over = outcome || outcome.error().code != Code::kTimeout;
      wanted = 1;
      if (census_ != nullptr && !census_->note(ended.to, outcome)) {
        wanted = std::max(under_way, 1 + ++refusals_ / kRefusalsForOneMoreCall);
      } else if (outcome && outcome->kind <= ShareOutcome::kFailed) {
        co_return Mapped{std::move(*outcome), ended.to, heard->when - ended.began};
      } else {
        failure = outcome ? Error{Code::kUnavailable, outcome->bytes} : outcome.error();
      }
      --under_way;
    }
    for (; under_way < wanted; ++under_way) {
      const std::optional<Address> helper = another_helper();
      may_call = helper.has_value();
      if (!helper) break;
      node_.count("analysis_share_moved");
      call(*helper);
    }
  }
  co_return fail(failure ? *failure : census_->verdict(share_.is_last_try));
}

}  // namespace tp
