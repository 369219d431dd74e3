#include "helper/ledger/bequest.hpp"

#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/judging.hpp"

namespace tp {
namespace {

std::string bequest_key(const LedgerPart& copy, const HelperId& member) {
  return aside(copy.run, fmt::format("{}/copies/{:016x}-{}", layout::run_folder(copy.run),
                                     static_cast<uint64_t>(copy.epoch.id), layout::escape(member)));
}

}  // namespace

Result<> bequeath(Store& store, const HelperId& member, const LedgerPart& copy) {
  if (Result<> left = store.put(bequest_key(copy, member), {wrap(FileKind::kLedgerCopy, copy)}); !left)
    return left;
  MemberStates states;
  for (const Identity& fellow : copy.epoch.members) {
    Result<LedgerPart> part = store.read_all(bequest_key(copy, fellow.id)).and_then([](const Buffer& bytes) {
      return unwrap<LedgerPart>(FileKind::kLedgerCopy, bytes.span());
    });
    if (!part) return is_damage(part.error()) ? Result<>() : fail(part.error());
    LedgerState state{.published = part->published, .votes = std::move(part->votes)};
    state.visits = std::move(part->visits);
    state.last = part->last;
    states.emplace_back(std::move(state));
  }
  // Members that do this at once write the same.
  Epoch next = successor_of(copy.epoch, EpochKind::kParked, false);
  next.is_half_closed = copy.epoch.closed();
  next.id = ConfigId{checksum(bytes_of(serialize(copy.epoch.id))) | 1U};
  next.pool = copy.epoch.pool;
  return write_snapshot(store, copy.run, next.snapshot,
                        to_snapshot(merge_states(states, copy.epoch.quorum())), next.opening())
      .and_then([&] { return record_epoch(store, copy.run, next); });
}

}  // namespace tp
