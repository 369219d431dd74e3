#include "client/staging.hpp"

namespace tp {
namespace {

constexpr Duration kLeastPause = 25ms;
constexpr Duration kLongestBeat = 375ms;
constexpr Duration kLeastBudget = 600ms;
constexpr Duration kLookAgain = 150ms;

}  // namespace

Staging::Staging(Rank& rank, const OpenRun& run, const OutgoingBlock& block, Effort& effort)
    : rank_(rank),
      run_(run),
      block_(block),
      effort_(effort),
      field_(run.declaration.field_at(block.slot)),
      raw_bytes_(run.declaration.raw_bytes(block.slot, block.box)) {}

Task<Result<Staged>> Staging::run(Instant last_offer, Instant cut_off, std::function<bool()> may_end_early) {
  Loop& loop = rank_.loop;
  for (;;) {
    std::optional<Result<Staged>> staged = co_await try_helper(last_offer, cut_off);
    if (!staged) co_return fail(Code::kUnavailable, "{}", reason_);
    effort_.inquiry.reset();
    if (*staged || is_final(staged->error())) co_return std::move(*staged);
    reason_ = blame(effort_.helper, staged->error());
    if (staged->error().code == Code::kTimeout) {
      if (++effort_.setbacks >= kSilencesToDoubtSeeds && rank_.tempo.in_crowd()) rank_.doubt_seeds();
      effort_.note_hold_up(rank_);
    } else {
      ++effort_.refusals;
    }
    effort_.leave_helper(rank_);
    ++effort_.preference;
    // In a crowd a few failures are the rule, and a view is a large answer.
    if (++effort_.failures >= (rank_.tempo.in_crowd() ? 8 : 2)) rank_.doubt_view();
    if (effort_.failures == 1 && may_end_early()) co_return fail(Code::kUnavailable, "{}", reason_);
    co_await sleep(loop, std::min(pause_after(rank_, effort_.failures), last_offer - loop.now()));
  }
}

// Gives STAGED or a helper's failure, or nothing when the attempt is over.
Task<std::optional<Result<Staged>>> Staging::try_helper(Instant last_offer, Instant cut_off) {
  if (!effort_.transfer) {
    std::optional<Result<Grant>> grant = co_await wait_for_grant(last_offer);
    if (!grant) co_return std::nullopt;
    if (!*grant) co_return fail(grant->error());
    if ((*grant)->reply.staged) co_return std::move(*(*grant)->reply.staged);
    effort_.transfer = std::make_unique<Transfer>(rank_, effort_.helper, std::move(**grant), patience(),
                                                  rank_.tempo.clear_round_trip(effort_.yields));
  }
  std::optional<Result<Staged>> staged;
  do {
    staged =
        co_await effort_.transfer->run(field_, block_, std::min(cut_off, effort_.next_look()), *effort_.due);
    if (!staged && (effort_.transfer->will_miss(*effort_.due) || is_overdue()))
      co_return fail(leave_as_slow());
  } while (!staged && rank_.loop.now() < cut_off);
  if (!staged) {
    reason_ = fmt::format("{}: the block is still on its way", effort_.helper);
    co_return std::nullopt;
  }
  std::unique_ptr<Transfer> ended = std::move(effort_.transfer);
  if (ended->has_yielded()) {
    ended.reset();  // The next offer takes its link.
    ++effort_.yields;
    note_wait(staged->error().message);
    co_return co_await try_helper(last_offer, cut_off);
  }
  if (*staged && (*staged)->binding)
    rank_.note_speed(effort_.helper, to_seconds(std::min(ended->elapsed(), budget())) / weight_bytes());
  co_return staged;
}

// Gives a grant from effort.helper or its failure, or nothing once it is too late for either.
Task<std::optional<Result<Grant>>> Staging::wait_for_grant(Instant last_offer) {
  Loop& loop = rank_.loop;
  while (loop.now() < last_offer) {
    if (effort_.resume > loop.now()) {
      co_await sleep(loop, std::min(effort_.resume, last_offer) - loop.now());
      continue;
    }
    if (!effort_.offer) make_offer();
    const bool doubtful = rank_.shuns(effort_.helper);
    const Instant look_again = doubtful ? std::min(loop.now() + kLookAgain, last_offer) : last_offer;
    auto event = co_await effort_.offer->events.until(std::min(look_again, effort_.next_look()));
    if (!event) {
      if (is_overdue()) co_return fail(leave_as_slow());
      if (doubtful) look_elsewhere();
      continue;
    }
    if (const uint64_t* progress = std::get_if<uint64_t>(&*event)) {
      const WaitReport report = WaitReport::unpacked(*progress);
      effort_.offer->heard = true;
      extend_budget(report.grace_ms);
      note_wait(describe(report.why));
      continue;
    }
    const Duration hold = effort_.offer->hold;
    Result<Grant> grant = read_answer(std::get<Result<OfferReply>>(std::move(*event)));
    if (!grant || grant->reply.admission == Admission::kGranted) co_return grant;
    note_wait(grant->reply.reason);
    if (grant->reply.admission == Admission::kMove) {
      if (may_follow(grant->reply.move_to)) effort_.turn_to(std::move(grant->reply.move_to));
    } else if (grant->reply.held_ms * 1ms < hold / 2) {  // The helper did not hold the offer.
      co_await sleep(loop,
                     std::min(std::max(kLeastPause, rank_.tempo.patience() / 6), last_offer - loop.now()));
    }
  }
  co_return std::nullopt;
}

void Staging::note_wait(std::string_view why) {
  reason_ = fmt::format("{}: {}", effort_.helper, why);
  effort_.told_to_wait = true;
  if (!effort_.asks_the_way)
    effort_.failures = 0;  // Or a pool that refuses all would be asked with no pause.
}

// The longer a block has queued, the less a little more patience adds to its stall, and the more crowded the
// network.
Duration Staging::patience() const {
  const Duration queued = rank_.loop.now() - effort_.began;
  return std::max(rank_.tempo.patience_after(effort_.setbacks),
                  effort_.told_to_wait ? std::min(queued / 4, kMostUsualPatience) : 0ms);
}

// A rank may come to shun every helper, and then one that has only refused is a better choice than a silent
// one.
Address Staging::choose() {
  for (size_t passed = 0;; ++passed, ++effort_.preference) {
    Address helper = rank_.choose(run_.group_of(block_.slot), effort_.preference);
    if (passed == effort_.held_up_by.size() || std::ranges::count(effort_.held_up_by, helper) == 0)
      return helper;
  }
}

// A block can queue for longer than its rank shuns the helper that it has left.
bool Staging::may_follow(const Address& move_to) const {
  return !rank_.shuns(move_to) && std::ranges::count(effort_.held_up_by, move_to) == 0;
}

// A shunned helper gets an offer only for want of another, and a new view may have brought one.
void Staging::look_elsewhere() {
  if (!effort_.offer->is_ignored(rank_.loop.now(), 0ms)) return;
  rank_.doubt_view();
  Address other = choose();
  if (rank_.shuns(other)) return;
  effort_.offer.reset();
  effort_.turn_to(std::move(other));
}

Duration Staging::budget() const {
  const Duration least = raw_bytes_ <= kMaxChunkBytes ? kLeastBudget : kBudget;
  const Duration after_setbacks = effort_.setbacks > 0 ? 2 * patience() : 0ms;
  return std::max(allowance(std::clamp(2 * patience(), least, kBudget)), after_setbacks);
}

// Adds time for the block's size. The rank cannot tell a slow helper from a slow link of its own, so it
// allows each next helper four times as long.
Duration Staging::allowance(Duration fixed) const {
  constexpr double kSlowSecondsPerByte = 1 / 40e6;
  const Duration usual = from_seconds(
      weight_bytes() * std::max(kSlowSecondsPerByte, 2 * rank_.usual_seconds_per_byte(effort_.helper)));
  return (fixed + usual) * (1 << 2 * std::min(effort_.slow_helpers, 4U));
}

// The block's size, and something for the round trips that any block takes.
double Staging::weight_bytes() const { return static_cast<double>(raw_bytes_ + kMaxChunkBytes); }

void Staging::extend_budget(uint32_t grace_ms) {
  if (grace_ms > 0) effort_.due = std::max(*effort_.due, rank_.loop.now() + allowance(grace_ms * 1ms));
}

// If the rank's own loop runs late, the helper's word may only be unread.
bool Staging::is_overdue() {
  if (effort_.met_again()) return true;
  const Duration late = rank_.loop.now() - *effort_.due;
  if (late <= patience() / 8) return late >= 0ms;
  effort_.due = rank_.loop.now() + std::min(late, patience());
  return false;
}

Error Staging::leave_as_slow() {
  effort_.offer.reset();
  effort_.transfer.reset();
  effort_.note_budget_used(rank_);
  return {Code::kUnavailable, "the helper is slow"};
}

// After a large shrink, walking an old view would cost many connections for each next helper. So the rank
// asks the way, unless that has just failed.
bool Staging::is_lost() const { return effort_.refusals >= 2 && !effort_.asks_the_way; }

void Staging::make_offer() {
  if (effort_.helper.empty()) effort_.helper = std::exchange(effort_.suggested, {});
  effort_.asks_the_way = effort_.helper.empty() && is_lost();
  if (effort_.asks_the_way) effort_.helper = rank_.likely_survivor();
  if (effort_.helper.empty()) effort_.helper = choose();
  if (!effort_.due) effort_.begin_budget(rank_, budget());
  const Encode mode = rank_.config.encode;
  const Duration waited = rank_.loop.now() - effort_.began;
  const Duration patience = this->patience();
  // An offer keeps its patience to the end, so the rank renews it when that should have changed.
  Duration hold = std::max(12 * patience, 3 * waited);
  if (patience >= kMostUsualPatience) hold = patience == kMostUsualPatience ? kLongestHold : patience;
  if (effort_.setbacks > 0 && rank_.tempo.in_crowd()) hold = kLongestHold;
  if (mode == Encode::kAuto && !effort_.told_to_wait) hold = 0ms;
  const Offer request{
      .block = {run_.declaration.id, block_.step, block_.slot},
      .digest = block_.digest,
      .box = block_.box,
      .label = block_.label,
      .value_range = block_.value_range,
      .encoded = mode == Encode::kRank || (mode == Encode::kAuto && effort_.told_to_wait),
      .waited_ms = as_ms(waited),
      .hold_ms = as_ms(hold),
      .beat_ms =
          as_ms(std::min({hold, patience * 3 / 4, rank_.shuns(effort_.helper) ? kLookAgain : kLongestBeat})),
      .patience_ms = as_ms(patience),
      .left = effort_.held_up_by.size() == 1 ? effort_.held_up_by.front() : Address(),
      .group = run_.group_of(block_.slot),
      .lost = effort_.asks_the_way,
      .can_sound = true,
      .machines = rank_.stagger.span.machines()};
  Buffers values;
  if (!request.encoded && raw_bytes_ <= kMostOfferedBytes) {
    for (const Chunk& chunk : chunks_of(block_.box, field_.dtype))
      values.push_back(Buffer::copy_of(block_.values(chunk).span()));  // The offer may outlive the call.
  }
  effort_.offer = std::make_unique<PendingOffer>(rank_, effort_.helper, request, std::move(values), patience);
}

// Gives a grant, a wait or a move. Any other answer is a failure.
Result<Grant> Staging::read_answer(Result<OfferReply> reply) {
  const std::unique_ptr<PendingOffer> offer = std::move(effort_.offer);
  if (!reply) {
    if (reply.error().code == Code::kTimeout) rank_.tempo.note_silence();
    return fail(reply.error());
  }
  offer->lease.keep();
  // Calling later would not shorten a wait that is one helper's own.
  const bool pool_queued =
      effort_.told_to_wait && reply->grace_ms > 0 && reply->admission != Admission::kElsewhere;
  if (pool_queued && rank_.tempo.in_crowd()) {
    effort_.queued += reply->held_ms * 1ms;
    rank_.stagger.note_queued(effort_.queued);
  }
  const Duration took = rank_.loop.now() - offer->asked - reply->held_ms * 1ms;
  rank_.tempo.note_answer(took);
  effort_.met_delay = effort_.met_delay || took > kLeastPatience;
  const bool granted = reply->admission == Admission::kGranted &&
                       reply->has_chunk.size() == chunks_of(block_.box, field_.dtype).size();
  const bool waits = reply->admission == Admission::kWait || reply->admission == Admission::kMove;
  // Otherwise the commit's answer tells of the view, when the link is free to fetch it.
  if (!granted) rank_.heard_of_view(reply->view, effort_.helper);
  if (reply->stuck) {
    ++effort_.setbacks;
    effort_.note_hold_up(rank_);
  }
  extend_budget(reply->grace_ms);
  effort_.take_new_turn(rank_.stagger.take_new_delay(run_.lot_of(block_), {reply->view, reply->machines}));
  if (!granted && !waits && may_follow(reply->move_to)) effort_.suggested = reply->move_to;
  if (!granted && !waits) return fail(Code::kUnavailable, "{}", reply->reason);
  return Grant{std::move(*reply), offer->encode};
}

}  // namespace tp
