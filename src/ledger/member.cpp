#include "ledger/member.hpp"

#include "format/envelope.hpp"

namespace tp {

Member::Member(Journal& journal, const LedgerPart& part, Standing standing)
    : roster(journal, std::bind_front(&Member::write_visits, this)),
      journal_(journal),
      name_{part.run, part.config, part.base, part.window},
      standing_(standing),
      acceptor_(part.window) {
  // Its promises were never synced, so it must not vote again.
  if (standing == Standing::kRestarted) acceptor_.seal();
}

void Member::describe(const LedgerConfig& config) {
  if (name_.generation != 0) return;
  name_.generation = config.generation;
  name_.members = config.members;
  name_.origin = config.origin;
}

void Member::confirm(const LedgerConfig& config) {
  if (std::exchange(name_.won, true)) return;
  describe(config);
  write({}, [](const Result<>& /*written*/) {});
}

void Member::load(const LedgerPart& part, Journal::EntryId entry) {
  describe(config_of(part));
  name_.won |= part.won;
  name_.pledged = std::max(name_.pledged, part.pledged);
  if (part.nominee.turn > name_.nominee.turn) name_.nominee = part.nominee;
  acceptor_.load(part);
  first_entry_ = std::min(first_entry_, entry);
  if (!part.votes.empty()) spot_.written = std::max(spot_.written, entry);
  if (!part.votes.empty() && part.votes.front().ballot != kDecided)
    spot_.voted = std::max(spot_.voted, entry);
  name_.last = std::max(name_.last, part.last);
  if (!part.visits.empty()) return roster.load(part.visits, entry);
  track(part, entry);
}

VoteReply Member::with_end(VoteReply reply) const {
  if (reply.verdict == Verdict::kPastTheEnd && synced_last_) reply.verdict = Verdict::kEnded;
  return reply;
}

VoteReply Member::prepare(const Prepare& request) {
  return with_end(acceptor_.prepare(request.step, request.slots, request.ballot));
}

void Member::accept(const Accept& request, std::function<void(Result<VoteReply>)> done) {
  VoteReply reply = with_end(acceptor_.accept(request.step, request.votes));
  std::vector<Vote> votes = request.votes;
  std::erase_if(votes, [&](const Vote& vote) {
    const Vote* held = acceptor_.vote_at(vote.step, vote.slot);
    const bool is_repeated = held != nullptr && held->synced && held->ballot == vote.ballot;  // By a hedge.
    return is_repeated || std::ranges::binary_search(reply.outbid, vote.slot);
  });
  if (reply.verdict != Verdict::kYes || votes.empty()) return done(std::move(reply));
  name_.won = true;  // Or no proposer would know of it.
  write(votes, [this, votes, reply, done = std::move(done)](const Result<>& written) {
    if (!written) return done(fail(written.error()));
    for (const Vote& vote : votes) acceptor_.mark_synced(vote);
    done(reply);
    if (on_change) on_change(votes.front().step);
  });
}

void Member::seal(Revision turn) {
  acceptor_.seal();
  latest_turn_ = std::max(latest_turn_, turn);
}

void Member::nominate(const Nominee& nominee, std::function<void(Result<>)> done) {
  if (standing_ != Standing::kIntact) return done(fail(Code::kUnavailable, "the member has restarted"));
  if (nominee.turn < latest_turn_) return done(fail(Code::kUnavailable, "another driver has a later turn"));
  seal(nominee.turn);
  name_.nominee = nominee;
  write({}, std::move(done));
}

void Member::pledge(ConfigId after, std::function<void(Result<>)> done) {
  name_.pledged = after;
  write({}, std::move(done));
}

void Member::advance(StepIndex published) {
  if (!acceptor_.advance(published)) return;
  problem = {};
  write({}, [](const Result<>& /*written*/) {});
  if (on_change) on_change(published);
}

void Member::end_with(StepIndex last, std::function<void(Result<>)> done) {
  if (synced_last_) return done({});
  acceptor_.end_with(last);
  name_.last = last;
  write({}, std::move(done));
}

void Member::retry_write() {
  if (ailing_) write({}, [](const Result<>& /*written*/) {});
}

void Member::write(std::vector<Vote> votes, std::function<void(Result<>)> done) {
  LedgerPart part = name_;
  part.published = acceptor_.published();
  part.votes = std::move(votes);
  Buffers bytes{wrap(FileKind::kLedgerEntry, part)};
  journal_.append(std::move(bytes), [self = shared_from_this(), part = std::move(part),
                                     done = std::move(done)](const Result<Journal::EntryId>& entry) {
    self->ailing_ = !entry;
    if (entry) self->track(part, *entry);
    done(entry.map([](Journal::EntryId /*entry*/) {}));
  });
}

void Member::write_visits(std::vector<Visit> visits, RosterLog::Written done) {
  LedgerPart part = name_;
  part.visits = std::move(visits);
  journal_.append({wrap(FileKind::kLedgerEntry, part)},
                  [self = shared_from_this(), done = std::move(done)](const auto& entry) { done(entry); });
}

void Member::track(const LedgerPart& part, Journal::EntryId entry) {
  StepIndex last = part.published;
  for (const Vote& vote : part.votes) last = std::max(last, vote.step);
  entries_.emplace(last + 1, entry);
  synced_published_ = std::max(synced_published_, part.published);
  synced_last_ = std::max(synced_last_, part.last);
  const auto needed = discarded_ ? entries_.end() : entries_.upper_bound(synced_published_);
  for (auto old = entries_.begin(); old != needed; old = entries_.erase(old)) journal_.release(old->second);
}

void Member::discard() {
  discarded_ = true;
  roster.discard();
  acceptor_.seal();
  for (const auto& [step, entry] : std::exchange(entries_, {})) journal_.release(entry);
}

LedgerState Member::state(uint64_t most_steps) const {
  LedgerState state{
      standing_, acceptor_.published(), acceptor_.votes(most_steps), acceptor_.open_steps(), assembling,
      problem};
  state.last = name_.last;
  state.nominee = name_.nominee;
  return state;
}

LedgerState Member::state(const SomeBlocks& only) const {
  LedgerState some = state(0);
  for (const Slot slot : only.slots) {
    if (const Vote* vote = acceptor_.vote_at(only.step, slot)) some.votes.push_back(*vote);
  }
  return some;
}

}  // namespace tp
