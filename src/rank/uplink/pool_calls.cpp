#include "rank/uplink/pool_calls.hpp"

namespace tp {
namespace {

std::optional<uint32_t> life_at(const View& view, const Address& address) {
  const auto found = std::ranges::find(view.helpers, address, &ViewEntry::address);
  return found == view.helpers.end() ? std::nullopt : std::optional(found->life);
}

// Versions go back when etcd is restored. But a helper that has started since `old` was made knows better.
bool comes_after(const View& view, const Address& from, const View& old) {
  const std::optional<uint32_t> now = life_at(view, from);
  return view.version > old.version || (now && life_at(old, from).value_or(*now) != *now);
}

}  // namespace

PoolCalls::PoolCalls(Loop& loop, Rpc& rpc, Peers& peers, Routes& routes, Seeds seeds)
    : loop_(loop), rpc_(rpc), peers_(peers), routes_(routes), seeds_(std::move(seeds)) {}

Task<Result<PoolCalls::Answer>> PoolCalls::ask(Question question) {
  last_run_ = question.run;
  Asking asking{question, Inbox<Heard>(loop_), loop_.now(), loop_.now(), views_, Scouts(loop_, rpc_)};
  Error cause{Code::kTimeout, "no helper answers"};
  std::vector<Error> denials;
  while (loop_.now() < question.deadline) {
    if (loop_.now() >= asking.next_call && !waits_for_the_pool(asking)) call_in_turn(asking);
    const Instant next_look = std::min(look_for_dark(asking), look_for_loss(asking));
    const Instant wake = std::min(std::min(asking.next_call, next_look), question.deadline);
    std::optional<Heard> heard = co_await asking.answers.until(wake);
    if (!heard) continue;
    const auto ended = std::ranges::find(asking.calls, heard->from, &Call::to);
    if (heard->reply) {
      note_winner(asking, *ended);
      co_return Answer{std::move(heard->from), std::move(*heard->reply)};
    }
    const Instant now = loop_.now();
    const bool has_just_gone = !ended->was_resting && routes_.is_resting(ended->to, now);
    const bool was_dark = ended->is_dark;
    asking.calls.erase(ended);
    cause = heard->reply.error();
    if (is_final(cause)) co_return fail(cause);
    // An address may be a stranger's by now, so a key is wrong only if no seed takes it.
    asking.tried.insert(heard->from);
    if (cause.code == Code::kDenied) denials.push_back(cause);
    const auto is_tried = [&](const Address& seed) { return asking.tried.contains(seed); };
    if (denials.size() >= kCallsAtOnce &&
        (question.is_vote || std::ranges::all_of(seeds_.addresses, is_tried)))
      co_return fail(denials.back());
    if (cause.code == Code::kNotFound && question.is_vote) on_unknown_run(question.run.id);
    cause = {Code::kUnavailable, blame(heard->from, cause)};
    if (was_dark) continue;  // Another has been called in its place.
    asking.next_call = now + (has_just_gone ? kRetryPause : pause_after(asking.failures));
    ++asking.failures;
  }
  co_return fail(cause);
}

// If a sound helper has had the question delivered, it is the pool that is
// slow, and every sender's further calls would make it slower. A commit has no time to find that out,
// so it goes by its prepare: another helper would read it only after the rank's attempt has ended.
bool PoolCalls::waits_for_the_pool(Asking& asking) {
  const Instant now = loop_.now();
  if (asking.question.type == CommitBlocks::kType) {
    if (now >= crowded_until_ || asking.calls.empty() || now - asking.began >= kAnswerBy) return false;
    asking.next_call = asking.began + kAnswerBy;
    return true;
  }
  std::vector<Address> reached;
  for (const Call& call : asking.calls) {
    if (!rpc_.is_stuck(call.link, kQueueSlack)) reached.push_back(call.to);
  }
  if (!routes_.has_a_sound_one(reached) || now - asking.calls.back().began >= kLongestSilence) return false;
  // More helpers may have failed than the pool bears, and a further one that answers at once shows that.
  if (!asking.has_quick_witness) {
    const Address witness = routes_.for_call(asking.question.run, 0, reached, now);
    asking.has_quick_witness = std::make_shared<bool>();
    const auto note = [this, now, is_quick = asking.has_quick_witness](const Result<NoReply>& /*answer*/) {
      *is_quick = loop_.now() - now < kLeastLate;
    };
    if (!witness.empty()) rpc_.call(peers_.link(witness), Ping{}, {kMostLate}, note);
  }
  if (*asking.has_quick_witness) return false;
  asking.next_call = now + std::clamp((now - asking.began) / 8, kQueueSlack, kMostLate);
  return true;
}

// Once a call is late, so many are made at once that one must reach a helper that is well. But without a view
// nothing tells which seeds share a failure domain, so their number doubles while none says a word.
void PoolCalls::call_in_turn(Asking& asking) {
  const int64_t borne = routes_.view().failures;
  constexpr int64_t kSeedsAtOnce = 8;
  const int64_t made = std::ssize(asking.calls);
  const bool is_blind = routes_.view().helpers.empty() && made < kSeedsAtOnce &&
                        std::ranges::none_of(asking.calls, [](const Call& call) { return *call.has_spoken; });
  int64_t more = made == 0 ? 1 : is_blind ? made : std::max<int64_t>(borne + 1 - made, 1);
  Address to;
  for (; more > 0 && under_way(asking) < (is_blind ? kSeedsAtOnce : int64_t{kCallsAtOnce} * borne); --more) {
    to = choose(asking);
    ++asking.tries;
    call(asking, to);
  }
  const Duration late = late_after(asking.question, to);
  asking.next_call = loop_.now() + late * (is_blind ? 1 : std::max<int64_t>(under_way(asking), 1));
  if (asking.tries >= kCallsAtOnce) reload_seeds();
  if (asking.tries > kCallsAtOnce && asking.question.is_vote) doubt_view();
}

// A commit must get past a faulty helper within its attempt. A late prepare only costs a BUSY.
Duration PoolCalls::late_after(const Question& question, const Address& to) const {
  const Duration late = routes_.late_after(Routes::Wait::kVotes, to, loop_.now());
  if (!question.is_vote) return late;
  const Duration most = question.type == CommitBlocks::kType ? kMostLate : kCommitBy;
  return std::clamp(routes_.time_for_a_vote(loop_.now()), late, most);
}

// After a shrink, most of a view and of the seeds may be switched off. The fetch of the view then sends
// scouts, and other questions wait for that view.
Instant PoolCalls::look_for_dark(Asking& asking) {
  const Instant now = loop_.now();
  bool any_connects = false;
  bool any_is_dark = false;
  for (Call& call : asking.calls) {
    if (!rpc_.is_connecting(call.link)) continue;
    any_connects = true;
    any_is_dark |= now - call.began >= kLeastLate;
    if (now - call.began < kLeastLate || std::exchange(call.is_dark, true)) continue;
    note_dark(call.to);
    routes_.note_failed(call.to, now);
    reload_seeds();
  }
  const auto is_promising = [&](const Call& call) {
    return now - call.began < (rpc_.is_connecting(call.link) ? kQueueSlack : kMostLate);
  };
  if (any_is_dark && asking.question.type == GetView::kType &&
      std::ranges::none_of(asking.calls, is_promising)) {
    const Address found = asking.scouts.look(routes_.view(), seeds_.addresses);
    if (found != asking.question.last && std::ranges::count(asking.calls, found, &Call::to) == 0)
      call(asking, found);
  }
  if (std::exchange(asking.views_seen, views_) != views_ && under_way(asking) == 0) asking.next_call = now;
  return any_connects ? now + kQueueSlack : Instant::max();
}

// A rank is in doubt if its commit is late, and TCP waits ever longer to send a lost packet again. So while
// no helper's machine has the commit, it goes to one after another.
Instant PoolCalls::look_for_loss(Asking& asking) {
  const Instant now = loop_.now();
  if (asking.question.type != CommitBlocks::kType || now - asking.began >= kAnswerBy || asking.calls.empty())
    return Instant::max();
  const Instant due = std::max(asking.began + kLeastLate, asking.calls.back().began + kQueueSlack);
  if (now < due) return due;
  const auto is_lost = [&](const Call& call) {
    return rpc_.is_stuck(call.link, std::min(now - call.began, kLeastLate));
  };
  if (std::ranges::all_of(asking.calls, is_lost)) call(asking, choose(asking));
  return now + kQueueSlack;
}

void PoolCalls::note_winner(Asking& asking, const Call& winner) {
  const Instant now = loop_.now();
  *asking.race = now;
  if (asking.question.type == PrepareBlocks::kType)
    crowded_until_ = now - winner.began > kAnswerBy && asking.tries > 1 ? now + kStagedLasts : Instant::min();
  if (asking.question.is_vote)
    last_vote_ = {asking.question.run.id, winner.to, now, routes_.is_resting(winner.to, now)};
  for (const Call& call : asking.calls) {
    if (call.began + kQueueSlack < winner.began) routes_.note_failed(call.to, now);
    if (rpc_.is_connecting(call.link)) peers_.reset(call.link);  // Or it would put the question again.
  }
}

// A machine that is switched off says nothing, and must not keep others from being asked.
int64_t PoolCalls::under_way(const Asking& asking) const {
  return std::ranges::count_if(asking.calls, [&](const Call& call) {
    if (loop_.now() - call.began >= kQueueSlack && rpc_.is_connecting(call.link)) return false;
    return asking.question.is_vote || *call.has_spoken || loop_.now() - call.began < kIdleTime;
  });
}

// That helper has links to the members and the holders, and reads this uplink's next request first. In an
// overload most helpers rest, and a commit would otherwise go to one where it queues behind the whole burst.
bool PoolCalls::follows_last_vote(const Question& question) const {
  const Instant now = loop_.now();
  return question.type == CommitBlocks::kType && last_vote_ && last_vote_->run == question.run.id &&
         now - last_vote_->answered < kStagedLasts && last_vote_->helper != question.last &&
         (last_vote_->was_resting || !routes_.is_resting(last_vote_->helper, now));
}

// From the third try on, every other one goes to a seed, since the whole view may be gone. Votes wait for a
// new view instead: in a crowd they would all meet at the seeds.
Address PoolCalls::choose(const Asking& asking) {
  const Question& question = asking.question;
  if (asking.tries == 0 && !question.first.empty()) return question.first;
  std::vector<Address> asked;
  asked.reserve(asking.calls.size());
  for (const Call& call : asking.calls) asked.push_back(call.to);
  const Instant now = loop_.now();
  if (asking.tries == 0 && follows_last_vote(question)) return last_vote_->helper;
  if (!question.last.empty() && now - asking.began < kIdleTime && routes_.view().helpers.size() > 1)
    asked.push_back(question.last);
  Address helper = routes_.for_call(question.run, asking.failures, asked, now);
  const bool has_new_view =
      std::ranges::any_of(asking.calls,
                          [this](const Call& call) { return call.is_dark && call.began < adopted_; }) &&
      now - adopted_ < kIdleTime;
  if (!helper.empty() &&
      (question.is_vote || has_new_view || asking.tries < kCopies || asking.tries % 2 == 1))
    return helper;

  const std::vector<Address>& seeds = seeds_.addresses;
  const size_t start = loop_.random() >> 1U;
  std::optional<std::pair<std::pair<bool, bool>, Address>> best;
  for (size_t i = 0; i < seeds.size(); ++i) {
    const Address& seed = seeds[(start + i) % seeds.size()];
    if (std::ranges::count(asked, seed) > 0) continue;
    const std::pair rank(asking.tried.contains(seed), routes_.is_resting(seed, now));
    if (!best || rank < best->first) best.emplace(rank, seed);
  }
  const bool is_spent = best && best->first.first && best->first.second;
  return !best || (is_spent && !helper.empty()) ? helper : best->second;
}

void PoolCalls::call(Asking& asking, const Address& to) {
  if (to.empty()) return;
  const Question& question = asking.question;
  const LinkId link = peers_.link(to);
  const bool was_resting = routes_.is_resting(to, loop_.now());
  const Call& made = asking.calls.emplace_back(Call{to, link, loop_.now(), was_resting});
  const auto note_word = [has_spoken = made.has_spoken](uint64_t /*progress*/) { *has_spoken = true; };
  const auto is_awaited = [life = std::weak_ptr(asking.life)](const auto& tell) { tell(!life.expired()); };
  rpc_.call_raw(
      link, question.type, question.request,
      {.patience = question.type == PrepareBlocks::kType ? kLongestRest : kMemory,
       .on_progress = note_word,
       .is_awaited = is_awaited},
      [this, link, to, was_resting, race = asking.race, began = made.began, is_vote = question.is_vote,
       answers = asking.answers, on_later_reply = question.on_later_reply](const Result<Buffer>& reply) {
        const Instant now = loop_.now();
        if (!reply && reply.error().code == Code::kTimeout) peers_.reset_if_dead(link, kMemory);
        if (!rpc_.is_open(link)) routes_.note_failed(to, now);
        if (reply && is_vote) routes_.note_wait(Routes::Wait::kVotes, to, now - began, now);
        // It waited for the same thing as the winner did.
        if (reply && *race && now - **race < kQueueSlack && !was_resting) routes_.note_well(to);
        if (reply && *race && on_later_reply) on_later_reply(*reply);
        answers.push({to, reply});
      });
}

void PoolCalls::reload_seeds() {
  if (!seeds_.reload || loop_.now() - reloaded_ < kIdleTime) return;
  reloaded_ = loop_.now();
  seeds_.reload([this, alive = std::weak_ptr(alive_)](std::vector<Address> addresses) {
    if (!alive.expired() && !addresses.empty()) seeds_.addresses = std::move(addresses);
  });
}

// When nearly every lease has expired at once, the helpers are most likely still there. And versions start
// again with a new etcd.
void PoolCalls::adopt(View view, const Address& from) {
  const bool is_newer = comes_after(view, from, routes_.view());
  if (view.helpers.size() < kCopies || !(is_newer || routes_.has_too_few_well(loop_.now()))) return;
  for (const Address& restarted : routes_.adopt(std::move(view))) peers_.reset_old(restarted);
  ++views_;
  adopted_ = loop_.now();
  if (is_newer) doubt_gap_ = kLeastLate;
  if (is_newer) fetched_in_vain_.reset();
  on_view();
}

// A resize brings a new view every few milliseconds, and one that still works is in no hurry. A lower
// version mostly means that the helper lags.
void PoolCalls::heard_of_view(int64_t version, const Address& from) {
  const int64_t mine = routes_.view().version;
  const bool is_due = version > mine ? loop_.now() - fetched_ >= kIdleTime
                                     : loop_.now() - std::max(fetched_, adopted_) >= kMemory;
  if (version != 0 && version != mine && is_due && !fetching_) scope_.spawn(fetch_view(from));
}

void PoolCalls::doubt_view() {
  if (!fetching_) scope_.spawn(fetch_view({}));
}

void PoolCalls::note_dark(const Address& helper) {
  if (!routes_.is_resting(helper, loop_.now())) {
    doubt_gap_ = std::min(doubt_gap_, kLeastLate);
    gap_shortened_.ring();
  }
  doubt_view();
}

Address PoolCalls::besides(const Address& helper) {
  const Address other = routes_.for_call({}, 0, {helper}, loop_.now());
  return other.empty() ? helper : other;
}

// The last helper of an old view that still answers may be one that has lost etcd, and knows no better.
Address PoolCalls::second_opinion() {
  if (!fetched_in_vain_ || seeds_.addresses.empty() || !routes_.has_too_few_well(loop_.now())) return {};
  reload_seeds();
  return seeds_.addresses[loop_.random() % seeds_.addresses.size()];
}

Task<> PoolCalls::fetch_view(Address from) {
  fetching_ = true;
  co_await sleep(loop_, from.empty() ? 0ms : seeds_.view_delay);
  while (from.empty() && loop_.now() < fetched_ + doubt_gap_)
    co_await gap_shortened_.until(fetched_ + doubt_gap_);
  const Question question{.run = last_run_,
                          .type = GetView::kType,
                          .request = serialize(GetView()),
                          .deadline = loop_.now() + kLongestRest,
                          .first = from.empty() ? second_opinion() : from,
                          .last = from.empty() ? fetched_in_vain_.value_or(Address()) : Address()};
  const Result<Answer> answer = co_await ask(question);
  fetching_ = false;
  fetched_ = loop_.now();
  doubt_gap_ = std::clamp(2 * doubt_gap_, kLeastLate, kMemory);  // Unless the view has changed.
  fetched_in_vain_ = answer ? answer->from : Address();
  if (answer) adopt(deserialize<View>(answer->reply.span()).value_or(View()), answer->from);
  if (!answer && answer.error().code == Code::kDenied && on_denied) on_denied(answer.error());
}

}  // namespace tp
