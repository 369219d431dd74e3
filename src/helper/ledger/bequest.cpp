#include "helper/ledger/bequest.hpp"

#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/judging.hpp"

namespace tp {
namespace {

std::string bequest_key(const RunId& run, const Epoch& epoch, const HelperId& member) {
  return aside(run, fmt::format("{}/copies/{:016x}-{}", layout::run_folder(run),
                                static_cast<uint64_t>(epoch.id), layout::escape(member)));
}

}  // namespace

Result<MemberStates> read_bequests(Store& store, const RunId& run, const Epoch& epoch) {
  MemberStates states;
  for (const Identity& member : epoch.members) {
    Result<LedgerPart> part =
        store.read_all(bequest_key(run, epoch, member.id)).and_then([](const Buffer& bytes) {
          return unwrap<LedgerPart>(FileKind::kLedgerCopy, bytes.span());
        });
    if (!part && !is_damage(part.error())) return fail(part.error());
    std::optional<LedgerState>& state = states.emplace_back();
    if (!part) continue;
    state = LedgerState{.published = part->published, .votes = std::move(part->votes)};
    state->visits = std::move(part->visits);
    state->last = part->last;
  }
  return states;
}

Result<> bequeath(Store& store, const HelperId& member, const LedgerPart& copy) {
  const Result<MemberStates> states =
      store.put(bequest_key(copy.run, copy.epoch, member), {wrap(FileKind::kLedgerCopy, copy)}).and_then([&] {
        return read_bequests(store, copy.run, copy.epoch);
      });
  if (!states) return fail(states.error());
  if (!std::ranges::all_of(*states, &std::optional<LedgerState>::has_value)) return {};
  // Members that do this at once write the same.
  Epoch next = successor_of(copy.epoch, EpochKind::kParked, false);
  next.is_half_closed = copy.epoch.closed();
  next.id = ConfigId{checksum(bytes_of(serialize(copy.epoch.id))) | 1U};
  next.pool = copy.epoch.pool;
  return write_snapshot(store, copy.run, next.snapshot,
                        to_snapshot(merge_states(*states, copy.epoch.quorum())), next.opening())
      .and_then([&] { return record_epoch(store, copy.run, next); });
}

}  // namespace tp
