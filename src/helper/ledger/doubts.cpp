#include "helper/ledger/doubts.hpp"

#include <spdlog/spdlog.h>

#include "common/async/side_by_side.hpp"
#include "helper/ledger/bequest.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/lineage.hpp"
#include "helper/ledger/look_up.hpp"

namespace tp {
namespace {

// Both are in the run's folder, so their numbers tell which is the later.
void teach_on_proof(Members& members, const std::shared_ptr<Member>& copy, const Epoch& epoch) {
  members.trust(*copy);
  members.handle(copy, copy_event::Learned{epoch});
}

// The run's folder has the copy's chain, and not the one that the pool goes by.
Task<> prefer_folder(Node& node, Members& members, std::shared_ptr<Member> copy, RunRef rival) {
  const RunId& run = rival->declaration.id;
  const Result<Epoch> head = co_await node.in_store(Lane::kControl, read_head, run);
  if (!head || node.directory.run(run) != rival) co_return;
  if (head->parked() || !head->shares_opening(copy->epoch())) co_return teach_on_proof(members, copy, *head);
  RunEntry restored = *rival;
  restored.ledger = copy->decided() != nullptr && copy->decided()->outranks(*head) ? *copy->decided() : *head;
  const Result<> posted = co_await replace_hint(node, restored);
  if (!posted || node.directory.run(run) != rival) co_return;
  spdlog::warn("{} goes back to epoch {}, which its restored folder has", to_string(run),
               restored.ledger.number);
  node.directory.forget(run);
  node.directory.learn(std::move(restored));
}

Task<> settle_doubt(Node& node, Members& members, std::shared_ptr<Member> copy) {
  const RunId run = copy->run();
  const Epoch own = latest_of(*copy);
  const Result<Lineage> lineage = co_await node.in_store(Lane::kControl, lineage_of, run, own);
  if (!lineage || std::ranges::count(members.doubted(), copy) == 0) co_return;
  const RunRef entry = node.directory.run(run);
  const bool has_rival = entry && !fits(*copy, entry->ledger) && !own.outranks(entry->ledger);
  if (!has_rival && lineage != Lineage::kAbandoned) co_return members.trust(*copy);
  if (lineage != Lineage::kOwn) {
    // A folder that was restored as it was while open names this very copy, which has nothing left.
    const bool is_named = entry && copy->life().is_over() && copy->epoch().shares_opening(entry->ledger);
    if (is_named || node.draining()) co_await give_up_copy(node, members, copy);
    co_return;
  }
  const Result<Lineage> rivals = co_await node.in_store(Lane::kControl, lineage_of, run, entry->ledger);
  if (rivals == Lineage::kOwn) teach_on_proof(members, copy, entry->ledger);
  if (rivals == Lineage::kAbandoned) co_await prefer_folder(node, members, copy, entry);
}

}  // namespace

Task<> settle_doubts(Node& node, Members& members) {
  constexpr size_t kLooksAtOnce = 8;
  const Copies copies = members.doubted();
  const auto settle = [&](size_t index) { return settle_doubt(node, members, copies[index]); };
  co_await side_by_side(node.loop, copies.size(), kLooksAtOnce, settle);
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
    const Result<> left = co_await node.in_store(Lane::kControl, bequeath, node.self.id, std::move(copy));
    if (!left) co_return left;
  } else if (member->acceptor().has_votes()) {
    spdlog::warn("dropping the votes of {}, which has been removed from the store", to_string(member->run()));
  }
  members.handle(member, copy_event::Released{});
  co_return Result<>();
}

}  // namespace tp
