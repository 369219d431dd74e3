#include "helper/ledger/earlier_copies.hpp"

#include <spdlog/spdlog.h>

#include "common/async/side_by_side.hpp"
#include "helper/ledger/earlier_chains.hpp"

namespace tp {
namespace {

Task<> admit_or_keep_back(Node& node, Members& members, std::shared_ptr<Member> copy) {
  const Epoch own = copy->latest();
  const Result<std::optional<bool>> abandoned =
      co_await node.in_store(Lane::kControl, is_abandoned, copy->run(), own);
  if (!abandoned || std::ranges::count(members.held_back(), copy) == 0) co_return;
  const RunRef entry = node.directory.run(copy->run());
  const bool has_rival = entry && entry->ledger.opened != own.opened && entry->ledger.number <= own.number;
  if (!abandoned->value_or(has_rival)) co_return members.admit(copy);
  if (node.draining()) co_await give_up_copy(node, members, copy);
}

}  // namespace

Task<> admit_earlier_copies(Node& node, Members& members) {
  constexpr size_t kLooksAtOnce = 8;
  const Copies copies = members.held_back();
  const auto judge = [&](size_t index) { return admit_or_keep_back(node, members, copies[index]); };
  co_await side_by_side(node.loop, copies.size(), kLooksAtOnce, judge);
}

Task<Result<>> give_up_copy(Node& node, Members& members, std::shared_ptr<Member> member) {
  const CopyLife& life = member->life();
  if (member->holds_votes() && life.stage == CopyStage::kSealed && !life.accepted) {
    LedgerState state = member->state(UINT64_MAX);
    LedgerPart copy{.run = member->run(),
                    .epoch = member->epoch(),
                    .published = state.published,
                    .votes = std::move(state.votes),
                    .last = state.last};
    copy.visits = member->roster().visits();
    const Result<> left =
        co_await node.in_store(Lane::kControl, leave_votes_aside, node.self.id, std::move(copy));
    if (!left) co_return left;
  } else if (member->acceptor().has_votes()) {
    spdlog::warn("dropping the votes of {}, which has been removed from the store", to_string(member->run()));
  }
  members.handle(member, copy_event::Released{});
  co_return Result<>();
}

}  // namespace tp
