#include "helper/ledger/member.hpp"

#include "common/format/envelope.hpp"

namespace tp {
namespace {

template <class... Case>
struct EventCases : Case... {
  using Case::operator()...;
};
template <class... Case>
EventCases(Case...) -> EventCases<Case...>;

}  // namespace

Member::Member(Journal& journal, const LedgerPart& part, Standing standing, Discard discard)
    : journal_(journal),
      discard_(std::move(discard)),
      name_{part.run, part.epoch, part.window},
      standing_(standing),
      acceptor_(part.window),
      roster_log_(journal, std::bind_front(&Member::write_visits, this)) {
  // Its promises on blocks were never synced, so it must not vote again.
  if (standing != Standing::kIntact) handle(copy_event::Stopped{});
}

CopyEffect Member::handle(const MemberEvent& event, Done done) {
  namespace is = member_event;
  CopyEffect effect = CopyEffect::kNone;
  const EventCases cases{
      [&](const CopyEvent& news) { effect = live(news, done); },
      [&](const is::Loaded& news) { load(*news.part, news.entry); },
      [&](is::Unlisted /*news*/) { distrust(); },
      [&](is::ReadFailed /*news*/) { notes_.suspect = true; },
      [&](is::RetryDue /*news*/) { retry_write(); },
      [&](is::Wanted news) { notes_.wanted = news.at; },
      [&](is::Visited news) { roster_log_.note(*news.visits, std::exchange(done, nullptr)); },
      [&](is::Ended news) { end_with(news.last, done); },
      [&](is::Assembling news) { notes_.assembling = news.is_at_it; },
      [&](const is::Stalled& news) { notes_.problem = news.problem; },
      [&](const is::Advanced& news) { advance(news); },
      [&](is::Watched /*news*/) { acceptor_.watch(); },
      [&](is::Copied news) { notes_.copied = news.at; },
      [&](is::Recorded news) { notes_.recorded |= decided() != nullptr && decided()->number <= news.number; },
      [&](const is::Told& news) { notes_.told.insert(news.fellow); },
      [&](is::Carried /*news*/) { notes_.carried = true; },
  };
  std::visit(cases, event);
  invariant(acceptor_.sealed() || standing_ == Standing::kIntact, "only the installed incarnation votes");
  invariant(life().is_over() || (notes_.told.empty() && !notes_.carried),
            "only a tombstone has news to tell");
  if (done) done(effect == CopyEffect::kRefused ? fail(Code::kConflict, "it has moved on") : Result<>());
  return effect;
}

CopyEffect Member::live(const CopyEvent& event, Done& done) {
  const bool was_over = life().is_over();
  const CopyEffect effect = advance_life(name_.life, name_.epoch, event);
  if (life().is_over()) discard_(std::exchange(acceptor_, Acceptor(0)));
  if (life().is_over() && !was_over) notes_.recorded = false;
  if (life().stage != CopyStage::kOffered && life().stage != CopyStage::kVoting) acceptor_.seal();
  if (life().stage == CopyStage::kGone) {
    release_entries();
  } else if (effect == CopyEffect::kChanged && must_be_synced(event)) {
    write({}, std::exchange(done, nullptr));
  }
  return effect;
}

void Member::load(const LedgerPart& part, Journal::EntryId entry) {
  if (part.window == 0) standing_ = Standing::kWiped;
  join_lives(name_.life, part.life);
  if (standing_ != Standing::kIntact) handle(copy_event::Stopped{});
  if (!life().is_over()) acceptor_.load(part);
  name_.last = std::max(name_.last, part.last);
  if (!part.visits.empty()) return roster_log_.load(part.visits, entry);
  track(part, entry, true);
}

void Member::distrust() {
  handle(copy_event::Stopped{});
  if (life().promised != Ballot()) handle(copy_event::Promise{{life().promised.round + 1}});
  if (standing_ == Standing::kIntact) standing_ = Standing::kRestarted;
}

const Epoch* Member::decided() const {
  if (life().head) return &*life().head;
  return life().stage == CopyStage::kVoting || life().stage == CopyStage::kSealed ? &epoch() : nullptr;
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
  invariant(life().stage == CopyStage::kVoting, "a member votes only once its link is decided");
  write(votes, [this, votes, reply, done = std::move(done)](const Result<>& written) {
    if (!written) return done(fail(written.error()));
    for (const Vote& vote : votes) acceptor_.mark_synced(vote);
    done(reply);
    if (listener_.on_change) listener_.on_change(votes.front().step);
  });
}

void Member::advance(const member_event::Advanced& news) {
  if (news.handoff && listener_.on_handoff) listener_.on_handoff(*news.handoff);
  std::optional<Acceptor> spent;
  if (life().is_over() || !acceptor_.advance(news.published, &spent)) return;
  if (spent) discard_(std::move(*spent));
  notes_.problem = {};
  write({}, nullptr);
  if (listener_.on_change) listener_.on_change(news.published);
}

void Member::end_with(StepIndex last, Done& done) {
  if (synced_last_) return;
  acceptor_.end_with(last);
  name_.last = last;
  write({}, std::exchange(done, nullptr));
}

// That also frees the entries which the failed write has outdated.
void Member::retry_write() {
  if (ailing_ && life().stage != CopyStage::kGone) write({}, nullptr);
}

void Member::write(std::vector<Vote> votes, Done done) {
  LedgerPart part = name_;
  part.published = acceptor_.published();
  part.votes = std::move(votes);
  Buffers bytes{wrap(FileKind::kLedgerCopy, part)};
  journal_.append(std::move(bytes), [self = shared_from_this(), part = std::move(part),
                                     done = std::move(done)](const Result<Journal::EntryId>& entry) {
    self->ailing_ = !entry;
    if (entry) self->track(part, *entry, false);
    if (done) done(entry.map([](Journal::EntryId /*entry*/) {}));
  });
}

void Member::write_visits(std::vector<Visit> visits, RosterLog::Written done) {
  LedgerPart part = name_;
  part.visits = std::move(visits);
  journal_.append({wrap(FileKind::kLedgerCopy, part)},
                  [self = shared_from_this(), done = std::move(done)](const auto& entry) { done(entry); });
}

void Member::track(const LedgerPart& part, Journal::EntryId entry, bool is_loaded) {
  if (!part.votes.empty()) {
    entries_.emplace(std::max(part.published, std::ranges::max(part.votes, {}, &Vote::step).step) + 1, entry);
  } else if (is_loaded && !part.life.is_over()) {  // Which of those is the last is not known.
    entries_.emplace(part.published + 1, entry);
  } else if (const std::optional<Journal::EntryId> outdated = std::exchange(state_entry_, entry)) {
    journal_.release(*outdated);
  }
  is_buried_ |= part.life.is_over();
  synced_published_ = std::max(synced_published_, part.published);
  synced_last_ = std::max(synced_last_, part.last);
  release_entries();
}

void Member::release_entries() {
  const bool is_gone = life().stage == CopyStage::kGone;
  const auto needed = is_gone || is_buried_ ? entries_.end() : entries_.upper_bound(synced_published_);
  for (auto old = entries_.begin(); old != needed; old = entries_.erase(old)) journal_.release(old->second);
  if (is_gone || is_buried_) roster_log_.discard();
  if (is_gone && state_entry_) journal_.release(*std::exchange(state_entry_, std::nullopt));
}

LedgerState Member::state(uint64_t most_steps) const {
  LedgerState state{
      standing_,         acceptor_.published(), acceptor_.votes(most_steps), acceptor_.open_steps(),
      notes_.assembling, notes_.problem};
  state.last = name_.last;
  state.promised = life().promised;
  state.accepted = life().accepted;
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
