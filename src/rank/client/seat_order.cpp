#include "rank/client/seat_order.hpp"

#include "common/protocol/tuning.hpp"

namespace tp {
namespace {

Record head_of(const OutgoingBlock& ending) {
  Result<Record> record = decode_record_head(ending.record.front().span());
  invariant(record && record->header.part, "an ending comes from outgoing_part()");
  return std::move(*record);
}

}  // namespace

bool SeatOrder::Part::is_in_doubt(Instant now) const {
  return state != State::kStored && (state != State::kHeld || now - found > kLongestHold);
}

std::vector<SeatOrder::PartName> SeatOrder::parts_of(const Record& ending) {
  const RecordHeader& header = ending.header;
  std::vector<PartName> names;
  for (uint32_t n = 0; n < header.part->earlier.size(); ++n)
    names.push_back({{header.step, part_slot(header.slot, n)}, header.part->earlier[n].digest});
  return names;
}

void SeatOrder::note_place(uint32_t seat, const SeatPlace& place) {
  Place& known = seats_[seat];
  if (place.next < known.next) return;
  known.next = place.next;
  known.last = place.last;
  known.refusals.clear();
}

void SeatOrder::note_part(const OutgoingBlock& part, const Staged& staged, Instant now) {
  Part& known = parts_[{part.key(), part.digest}];
  if (staged.binding) known = {staged, staged.holders, now};
}

void SeatOrder::begin_attempt(const OutgoingBlock& ending) {
  Place& place = seats_[ending.slot];
  place.refusals.erase(ending.step);
  place.attempts[{ending.step, ending.digest}].reset();
}

void SeatOrder::end_attempt(const OutgoingBlock& ending) {
  seats_[ending.slot].attempts.erase({ending.step, ending.digest});
}

void SeatOrder::note_saved(const OutgoingBlock& ending) {
  Place& place = seats_[ending.slot];
  if (ending.step < place.next) return;
  place.next = ending.step + 1;
  place.last = number_in(ending.digest);
}

void SeatOrder::note_refused(const OutgoingBlock& ending, const Error& why) {
  Place& place = seats_[ending.slot];
  if (ending.step >= place.next) {
    place.refusals.insert_or_assign(ending.step, why);
    for (auto& [attempt, follows] : place.attempts) {
      if (attempt.first > ending.step && !follows) follows = why;
    }
  }
  for (const PartName& name : parts_of(head_of(ending))) {
    const auto part = parts_.find(name);
    if (part != parts_.end() && part->second.state == Part::State::kLost) parts_.erase(part);
  }
}

void SeatOrder::forget_before(StepIndex step) {
  parts_.erase(parts_.begin(), parts_.lower_bound({{step, 0}, {}}));
}

Result<Buffers> SeatOrder::record_to_stage(const OutgoingBlock& ending) const {
  Record record = head_of(ending);
  const std::vector<PartName> names = parts_of(record);
  std::vector<EarlierPart>& earlier = record.header.part->earlier;
  for (size_t n = names.size(); n-- > 0;) {
    const auto part = parts_.find(names[n]);
    if (part == parts_.end()) return fail(Code::kUnavailable, "the step's earlier parts are on their way");
    const Staged& staged = part->second.staged;
    if (!staged.binding) return fail(closed_error(record.run));
    for (const Incarnation holder : staged.holders)
      earlier[n].holders.push_back(static_cast<uint64_t>(holder));
    earlier[n].signature = staged.signature;
  }
  record.header.label = ending.label;
  record.body.assign(ending.record.begin() + 1, ending.record.end());
  return encode_record(record);
}

std::optional<FindParts> SeatOrder::begin_search(const RunId& run, const OutgoingBlock& ending, Instant now) {
  std::vector<std::pair<RecordKey, Part*>> held;
  for (const PartName& name : parts_of(head_of(ending))) {
    const auto part = parts_.find(name);
    if (part == parts_.end() || part->second.state == Part::State::kStored) continue;
    if (part->second.state != Part::State::kHeld) return std::nullopt;
    held.emplace_back(RecordKey{name.first.second, name.second}, &part->second);
  }
  if (std::ranges::none_of(held, [now](const auto& one) { return one.second->is_in_doubt(now); }))
    return std::nullopt;
  FindParts question{{run, ending.step}, {}};
  for (const auto& [key, part] : held) {
    part->state = Part::State::kSought;
    question.parts.push_back({key, part->holders});
  }
  return question;
}

void SeatOrder::end_search(const FindParts& question, const Result<FindParts::Reply>& answer, Instant now) {
  // Null if it has been sent again or published meanwhile.
  const auto settle = [&](const RecordKey& key, Part::State state) -> Part* {
    const auto part = parts_.find({{question.step.step, key.slot}, key.digest});
    if (part == parts_.end() || part->second.state != Part::State::kSought) return nullptr;
    part->second.state = state;
    part->second.trouble = answer ? "" : answer.error().message;
    if (answer) part->second.found = now;
    return &part->second;
  };
  const FindParts::Reply found = answer.value_or(FindParts::Reply());
  for (const RecordKey& key : found.lost) settle(key, Part::State::kLost);
  for (const auto& [key, holders] : found.held) {
    if (Part* part = settle(key, Part::State::kHeld)) part->holders = holders;
  }
  for (const HeldBlock& part : question.parts)
    settle(part.key, answer ? Part::State::kStored : Part::State::kHeld);
}

Result<> SeatOrder::check_parts(const OutgoingBlock& ending, Instant now) const {
  Result<> outcome;
  for (const PartName& name : parts_of(head_of(ending))) {
    const auto found = parts_.find(name);
    if (found == parts_.end() || !found->second.is_in_doubt(now)) continue;
    const Part& part = found->second;
    if (part.state == Part::State::kLost) {
      return fail(
          Code::kCorrupt,
          "step {} of writer {} is not saved: some of its arrays were lost with helpers' disks before it "
          "ended. Write it again",
          number_in(ending.digest), ending.slot);
    }
    outcome =
        fail(Error{Code::kUnavailable,
                   part.trouble.empty() ? "the pool is looking for the step's earlier parts" : part.trouble});
  }
  return outcome;
}

Result<> SeatOrder::check_turn(const OutgoingBlock& ending) const {
  const auto known = seats_.find(ending.slot);
  const Place unused;
  const Place& place = known == seats_.end() ? unused : known->second;
  const int64_t number = number_in(ending.digest);
  const auto follows = [number](const Error& refusal) {
    return fail(refusal.code, "step {} follows one that was refused: {}", number, refusal.message);
  };
  const auto attempt = place.attempts.find({ending.step, ending.digest});
  if (attempt != place.attempts.end() && attempt->second) return follows(*attempt->second);
  if (ending.step == place.next && ending.is_presumed_new && ending.follows != place.last)
    return fail(Code::kConflict, "another connection has gone on with writer {} before step {}", ending.slot,
                number);
  if (ending.step == place.next && number <= place.last) {
    return fail(Code::kInvalid, "step numbers must rise, and writer {} has ended step {} before step {}",
                ending.slot, *place.last, number);
  }
  if (ending.step <= place.next) return {};
  const auto refusal = place.refusals.lower_bound(place.next);
  if (refusal == place.refusals.end() || refusal->first >= ending.step)
    return fail(Code::kUnavailable, "the writer's previous step is not saved yet");
  return follows(refusal->second);
}

}  // namespace tp
