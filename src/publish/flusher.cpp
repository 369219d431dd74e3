#include "publish/flusher.hpp"

#include "stage/pack_rules.hpp"

namespace tp {
namespace {

StepShape shape_of(const Declaration& declaration, StepIndex step) {
  StepShape shape;
  uint64_t bytes = 0;
  for (uint32_t field = 0; field < declaration.fields.size(); ++field) {
    if (!declaration.has_field(step, field)) continue;
    const FieldSpec& spec = declaration.fields[field];
    shape.blocks += spec.blocks;
    bytes += cells_in(spec.shape) * size_of(spec.dtype);
  }
  shape.raw_block_bytes = bytes / std::max<size_t>(shape.blocks, 1);
  return shape;
}

}  // namespace

const HelperEntry* Flusher::holder(Incarnation incarnation) const {
  const HelperEntry* helper = node_.directory.helper(incarnation);
  return helper != nullptr && node_.directory.state_of(*helper) != HelperState::kSilent ? helper : nullptr;
}

bool Flusher::scattered(std::span<const Vote* const> votes) const {
  std::set<Incarnation> packers;
  for (const Vote* vote : votes) {
    if (!vote->holders.empty()) packers.insert(vote->holders.front());
    if (packers.size() > free_packs_) return true;
  }
  return false;
}

size_t Flusher::least_for_a_round() const { return std::max<size_t>(kWorthAFile * free_packs_, 1); }

std::vector<FlushOrder> Flusher::plan(const Declaration& declaration, StepIndex step,
                                      std::span<const Vote* const> votes, size_t packs,
                                      const std::set<HelperId>& failed) const {
  std::map<const HelperEntry*, std::vector<Slot>> slots;
  for (const Vote* vote : votes) {
    for (const Incarnation incarnation : vote->holders) {
      const HelperEntry* helper = holder(incarnation);
      if (helper == nullptr || failed.contains(helper->identity.id)) continue;
      slots[helper].push_back(vote->slot);
      break;
    }
  }
  std::vector<const HelperEntry*> holders;
  holders.reserve(slots.size());
  for (const auto& [helper, held] : slots) holders.push_back(helper);
  std::ranges::sort(holders, {}, [this](const HelperEntry* helper) {
    return std::pair(node_.directory.ring_position(helper->identity), helper->identity.incarnation);
  });
  std::vector<size_t> records;
  records.reserve(holders.size());
  for (const HelperEntry* helper : holders) records.push_back(slots[helper].size());

  StepShape shape = shape_of(declaration, step);
  shape.packs = packs;
  shape.free_packs = free_packs_;
  std::vector<FlushOrder> orders;
  for (const Team& team : form_teams(records, shape)) {
    const Identity& writer = holders[team.front()]->identity;
    for (const size_t member : team) {
      const HelperEntry* helper = holders[member];
      Flush request{{declaration.id, step}, std::move(slots[helper]), helper->identity.id};
      if (team.size() > 1) request.team = PackTeam{writer.address, writer.incarnation, team.size()};
      orders.push_back({helper->identity.address, std::move(request)});
    }
  }
  return orders;
}

Task<std::vector<HelperId>> Flusher::flush(std::vector<FlushOrder> orders) {
  const Inbox<std::optional<HelperId>> failures(node_.loop);
  Scope calls;
  for (FlushOrder& order : orders) calls.spawn(ask(std::move(order), failures));
  std::vector<HelperId> unheard;
  for (size_t awaited = orders.size(); awaited > 0; --awaited) {
    const std::optional<HelperId> failed = co_await failures;
    if (failed) unheard.push_back(*failed);
  }
  co_return unheard;
}

Task<> Flusher::ask(FlushOrder order, Inbox<std::optional<HelperId>> failures) {
  const Result<NoReply> answer = co_await patience_.ask(node_.peers.link(order.address), order.request);
  failures.push(answer ? std::nullopt : std::optional(order.request.to));
}

}  // namespace tp
