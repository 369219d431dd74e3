#include "helper/ledger/acceptor.hpp"

#include "common/format/seats.hpp"

namespace tp {

namespace {

void note_outbid(VoteReply& reply, Slot slot, const Ballot& promised) {
  reply.outbid.push_back(slot);
  reply.promised_round = std::max(reply.promised_round, promised.round);
}

}  // namespace

VoteReply Acceptor::screen(StepIndex step) const {
  VoteReply reply{.verdict = Verdict::kYes, .published = published_};
  if (step < published_) {
    reply.verdict = Verdict::kPublished;
  } else if (sealed_) {
    reply.verdict = Verdict::kSealed;
  } else if (last_ && step > *last_) {
    reply.verdict = Verdict::kPastTheEnd;
  } else if (step - published_ >= window_) {
    reply.verdict = Verdict::kTooFarAhead;
  }
  return reply;
}

VoteReply Acceptor::prepare(StepIndex step, std::span<const Slot> slots, const Ballot& ballot) {
  VoteReply reply = screen(step);
  if (reply.verdict != Verdict::kYes) return reply;
  for (const Slot slot : slots) {
    Register& held = steps_[step].registers[slot];
    if (ballot < held.promised) {
      note_outbid(reply, slot, held.promised);
      continue;
    }
    held.promised = ballot;
    if (held.vote) reply.votes.push_back(*held.vote);
  }
  reply.is_last = last_ == step;
  if (!slots.empty()) reply.lowest = steps_.at(step).lowest;
  return reply;
}

VoteReply Acceptor::accept(StepIndex step, std::span<const Vote> votes) {
  VoteReply reply = screen(step);
  if (reply.verdict != Verdict::kYes) return reply;
  for (const Vote& vote : votes) {
    Register& held = steps_[step].registers[vote.slot];
    const bool decided = held.vote && held.vote->ballot == kDecided;
    const bool repeated = held.vote && held.vote->ballot == vote.ballot;
    const bool contradicts = (decided || repeated) && held.vote->digest != vote.digest;
    if (vote.step != step || contradicts || (!decided && vote.ballot < held.promised)) {
      note_outbid(reply, vote.slot, held.promised);
    } else if (decided) {
      held.vote->holders = vote.holders;
      if (is_watched_) changed_.emplace(step, vote.slot);
    } else if (!repeated) {
      held.promised = vote.ballot;
      record(vote);
      held.vote->synced = false;
    }
  }
  return reply;
}

void Acceptor::Step::note_number(const Vote& recorded) {
  const auto note = [this](const Vote& vote) {
    if (!lowest || number_in(vote.digest) < lowest->number) lowest = {number_in(vote.digest), vote.slot};
  };
  if (!lowest || lowest->seat != recorded.slot || lowest->number >= number_in(recorded.digest))
    return note(recorded);
  lowest.reset();  // That vote has been replaced.
  for (const auto& [slot, held] : registers) {
    if (const std::optional<Vote>& vote = held.vote; vote) note(*vote);
  }
}

void Acceptor::record(const Vote& vote) {
  Step& step = steps_[vote.step];
  std::optional<Vote>& held = step.registers[vote.slot].vote;
  if (!held) {
    ++vote_count_;
    step.voted[vote.slot / kGroupSlots].set(vote.slot % kGroupSlots);
    if (step.votes++ == 0) ++open_steps_;
  }
  if (!held || held->ballot <= vote.ballot) held = vote;  // One that is installed again has new holders.
  step.note_number(*held);
  if (is_watched_) changed_.emplace(vote.step, vote.slot);
}

void Acceptor::mark_synced(const Vote& vote) {
  if (vote.step < published_) return;
  std::optional<Vote>& held = steps_[vote.step].registers[vote.slot].vote;
  if (held && held->ballot == vote.ballot) held->synced = true;
}

void Acceptor::load(const LedgerPart& part) {
  advance(part.published);
  if (part.last) last_ = part.last;
  for (const Vote& vote : part.votes) {
    if (vote.step < published_) continue;
    record(vote);
    mark_synced(vote);
  }
}

bool Acceptor::advance(StepIndex published, std::optional<Acceptor>* spent) {
  if (published <= published_) return false;
  published_ = published;
  drop_steps(0, published, spent);
  return true;
}

void Acceptor::drop_steps(StepIndex from, StepIndex before, std::optional<Acceptor>* spent) {
  changed_.erase(changed_.lower_bound({from, 0}), changed_.lower_bound({before, 0}));
  for (auto step = steps_.lower_bound(from); step != steps_.end() && step->first < before;
       step = steps_.erase(step)) {
    vote_count_ -= step->second.votes;
    if (step->second.votes > 0) --open_steps_;
    if (spent == nullptr || step->second.votes <= kRegistersAtOnce) continue;
    (*spent ? **spent : spent->emplace(0)).steps_.emplace(step->first, std::move(step->second));
  }
}

bool Acceptor::shed(size_t most) {
  for (; most > 0 && !steps_.empty(); --most) {
    std::map<Slot, Register>& registers = steps_.begin()->second.registers;
    if (!registers.empty()) registers.erase(registers.begin());
    if (registers.empty()) steps_.erase(steps_.begin());
  }
  return !steps_.empty();
}

bool Acceptor::propose_end(StepIndex last) {
  if (last_ || end() > last + 1) return false;
  last_ = last;
  return true;
}

void Acceptor::end_with(StepIndex last) {
  last_ = last;
  drop_steps(last + 1, std::numeric_limits<StepIndex>::max());
}

StepIndex Acceptor::end() const {
  const auto latest =
      std::find_if(steps_.rbegin(), steps_.rend(), [](const auto& step) { return step.second.votes > 0; });
  return latest == steps_.rend() ? published_ : latest->first + 1;
}

size_t Acceptor::votes_in(StepIndex step) const {
  const auto found = steps_.find(step);
  return found == steps_.end() ? 0 : found->second.votes;
}

std::vector<StepIndex> Acceptor::steps_with_votes() const {
  std::vector<StepIndex> steps;
  for (const auto& [index, step] : steps_) {
    if (step.votes > 0) steps.push_back(index);
  }
  return steps;
}

std::vector<Vote> Acceptor::votes_of(StepIndex step) const {
  std::vector<Vote> found;
  if (votes_in(step) == 0) return found;
  for (const auto& [slot, held] : steps_.at(step).registers) {
    if (held.vote) found.push_back(*held.vote);
  }
  return found;
}

std::vector<Slot> Acceptor::lacking(StepIndex step, std::vector<Slot> slots) const {
  const auto open = steps_.find(step);
  if (open == steps_.end()) return slots;
  const auto& voted = open->second.voted;
  std::vector<Slot> found;
  auto group = voted.begin();
  for (const Slot slot : slots) {
    while (group != voted.end() && group->first < slot / kGroupSlots) ++group;
    if (group == voted.end() || group->first != slot / kGroupSlots || !group->second.test(slot % kGroupSlots))
      found.push_back(slot);
  }
  return found;
}

const Vote* Acceptor::vote_at(StepIndex step, Slot slot) const {
  const auto open = steps_.find(step);
  if (open == steps_.end()) return nullptr;
  const auto held = open->second.registers.find(slot);
  return held == open->second.registers.end() || !held->second.vote ? nullptr : &*held->second.vote;
}

std::vector<Vote> Acceptor::votes(uint64_t most_steps) const {
  std::vector<Vote> found;
  for (const auto& [index, step] : steps_) {
    if (step.votes == 0) continue;
    if (most_steps-- == 0) break;
    std::ranges::move(votes_of(index), std::back_inserter(found));
  }
  return found;
}

std::vector<Vote> Acceptor::changes(const VotePage& page) const {
  std::vector<Vote> found;
  for (auto block = changed_.lower_bound({page.step, page.slot});
       block != changed_.end() && found.size() < page.most; ++block)
    found.push_back(*vote_at(block->first, block->second));
  return found;
}

std::vector<Vote> Acceptor::votes(const VotePage& page) const {
  if (page.only_changes && is_watched_) return changes(page);
  std::vector<Vote> found;
  for (auto step = steps_.lower_bound(page.step); step != steps_.end(); ++step) {
    const std::map<Slot, Register>& registers = step->second.registers;
    for (auto it = registers.lower_bound(step->first == page.step ? page.slot : 0); it != registers.end();
         ++it) {
      if (found.size() == page.most) return found;
      if (const std::optional<Vote>& vote = it->second.vote; vote) found.push_back(*vote);
    }
  }
  return found;
}

}  // namespace tp
