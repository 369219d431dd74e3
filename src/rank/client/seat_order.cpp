#include "rank/client/seat_order.hpp"

namespace tp {

void SeatOrder::note_place(uint32_t seat, const SeatPlace& place) {
  Place& known = seats_[seat];
  if (place.next < known.next) return;
  known.next = place.next;
  known.last = place.last;
  known.refusals.erase(known.refusals.begin(), known.refusals.upper_bound(place.next));
}

void SeatOrder::note_part(const OutgoingBlock& part, const Staged& staged) {
  Staged& known = parts_[{part.key(), part.digest}];
  if (staged.binding) known = staged;
}

void SeatOrder::note_attempt(const OutgoingBlock& ending) { seats_[ending.slot].refusals.erase(ending.step); }

void SeatOrder::note_saved(const OutgoingBlock& ending) {
  Place& place = seats_[ending.slot];
  if (ending.step < place.next) return;
  place.next = ending.step + 1;
  place.last = number_in(ending.digest);
}

void SeatOrder::note_refused(const OutgoingBlock& ending, const Error& why) {
  Place& place = seats_[ending.slot];
  if (ending.step >= place.next) place.refusals.insert_or_assign(ending.step, why);
}

void SeatOrder::forget_before(StepIndex step) {
  parts_.erase(parts_.begin(), parts_.lower_bound({{step, 0}, {}}));
}

Result<Buffers> SeatOrder::record_to_stage(const OutgoingBlock& ending) const {
  Result<Record> record = decode_record_head(ending.record.front().span());
  invariant(record && record->header.part, "an ending comes from outgoing_part()");
  std::vector<EarlierPart>& earlier = record->header.part->earlier;
  for (auto n = static_cast<uint32_t>(earlier.size()); n-- > 0;) {
    const auto part = parts_.find({{ending.step, part_slot(ending.slot, n)}, earlier[n].digest});
    if (part == parts_.end()) return fail(Code::kUnavailable, "the step's earlier parts are on their way");
    const Staged& staged = part->second;
    if (!staged.binding) return fail(closed_error(record->run));
    for (const Incarnation holder : staged.holders)
      earlier[n].holders.push_back(static_cast<uint64_t>(holder));
    earlier[n].signature = staged.signature;
  }
  record->header.label = ending.label;
  record->body.assign(ending.record.begin() + 1, ending.record.end());
  return encode_record(*record);
}

Result<> SeatOrder::check_turn(const OutgoingBlock& ending) const {
  const auto known = seats_.find(ending.slot);
  const Place place = known == seats_.end() ? Place() : known->second;
  const int64_t number = number_in(ending.digest);
  if (ending.step == place.next && number <= place.last) {
    return fail(Code::kInvalid, "step numbers must rise, and writer {} has ended step {} before step {}",
                ending.slot, *place.last, number);
  }
  if (ending.step <= place.next) return {};
  const auto refusal = place.refusals.lower_bound(place.next);
  if (refusal == place.refusals.end() || refusal->first >= ending.step)
    return fail(Code::kUnavailable, "the writer's previous step is not saved yet");
  return fail(refusal->second.code, "step {} follows one that was refused: {}", number,
              refusal->second.message);
}

}  // namespace tp
