#include "client/staging.hpp"

#include "protocol/summarize.hpp"

namespace tp {
namespace {

constexpr Duration kLeastHold = 50ms;
constexpr Duration kLongestHold = 1500ms;
constexpr Duration kFreshAttempt = 150ms;
constexpr Duration kMostQueuedPatience = 800ms;
constexpr Duration kLeastAllowance = 600ms;
constexpr Duration kLookAgain = 150ms;

uint32_t as_ms(Duration time) {
  return static_cast<uint32_t>(std::clamp<int64_t>(to_ms(time), 0, UINT32_MAX));
}

}  // namespace

Staging::Staging(Rank& rank, const OpenRun& run, const OutgoingBlock& block, Effort& effort)
    : rank_(rank),
      run_(run),
      block_(block),
      effort_(effort),
      field_(run.declaration.fields[run.declaration.block_at(block.slot).field]),
      chunks_(chunks_of(block.box, field_.dtype)),
      began_(rank.loop.now()) {}

Task<Result<Staged>> Staging::run(Instant last_offer, Instant cut_off) {
  cut_off_ = cut_off;
  Loop& loop = rank_.loop;
  for (;;) {
    std::optional<Result<Grant>> grant = co_await wait_for_grant(last_offer);
    if (!grant) break;
    Result<Staged> staged;
    if (*grant) {
      staged = co_await transfer(std::move(**grant));
    } else {
      staged = fail(grant->error());
    }
    if (staged || is_final(staged.error())) co_return staged;
    reason_ = fmt::format("{}: {}", effort_.helper, staged.error().message);
    if (*grant && loop.now() >= cut_off_ && worth_resuming()) break;
    move_on();
    if (++effort_.failures >= 2) rank_.doubt_view();
    co_await sleep(loop, std::min(pause_after(rank_, effort_.failures), last_offer - loop.now()));
  }
  co_return fail(Code::kUnavailable, "{}", reason_);
}

// Gives a grant from effort.helper or its failure, or nothing once it is too late for either.
Task<std::optional<Result<Staging::Grant>>> Staging::wait_for_grant(Instant last_offer) {
  Loop& loop = rank_.loop;
  while (loop.now() < last_offer) {
    if (!effort_.offer) make_offer();
    const bool doubtful = rank_.shuns(effort_.helper);
    const Instant look_again = doubtful ? std::min(loop.now() + kLookAgain, last_offer) : last_offer;
    std::optional<Result<OfferReply>> reply = co_await effort_.offer->answer.until(look_again);
    if (!reply) {
      if (doubtful) look_elsewhere();
      continue;
    }
    if (*reply && (*reply)->admission == Admission::kGranted && would_be_cut_off(**reply)) {
      effort_.offer->answer.push(std::move(*reply));  // For the next attempt, which has more time.
      reason_ = "the block's turn came too late for this attempt";
      break;
    }
    const Duration hold = effort_.offer->hold;
    Result<Grant> grant = read_answer(std::move(*reply));
    if (!grant || grant->reply.admission == Admission::kGranted) co_return grant;
    reason_ = fmt::format("{}: {}", effort_.helper, grant->reply.reason);
    effort_.expected_wait = grant->reply.wait_ms * 1ms;
    effort_.told_to_wait = true;
    if (grant->reply.admission == Admission::kMove) {
      if (!rank_.shuns(grant->reply.move_to)) effort_.go_to(std::move(grant->reply.move_to));
    } else if (grant->reply.held_ms * 1ms < hold / 2) {
      co_await sleep(loop, kLeastHold / 2);  // The helper did not hold the offer.
    }
  }
  co_return std::nullopt;
}

bool Staging::would_be_cut_off(const OfferReply& grant) const {
  const Instant now = rank_.loop.now();
  return now - began_ > kFreshAttempt && now + 3 * grant.wait_ms * 1ms > cut_off_;
}

// The longer a block has queued, the less a little more patience adds to its stall, and the more crowded the
// network.
Duration Staging::patience() const {
  const Duration queued = rank_.loop.now() - effort_.began + effort_.expected_wait;
  return std::max(rank_.patience(), effort_.told_to_wait ? std::min(queued / 4, kMostQueuedPatience) : 0ms);
}

// A shunned helper gets an offer only for want of another, and a new view may have brought one.
void Staging::look_elsewhere() {
  if (rank_.loop.now() < effort_.offer->asked + effort_.offer->hold) return;
  rank_.doubt_view();
  Address other = rank_.choose(run_.group_of(block_.slot), effort_.preference);
  if (rank_.shuns(other)) return;
  effort_.offer.reset();
  effort_.go_to(std::move(other));
}

void Staging::move_on() {
  rank_.shun(std::exchange(effort_.helper, {}));
  ++effort_.preference;
}

void Staging::make_offer() {
  if (effort_.helper.empty()) effort_.go_to(rank_.choose(run_.group_of(block_.slot), effort_.preference));
  const Encode mode = rank_.config.encode;
  const Duration waited = rank_.loop.now() - effort_.began;
  // Only an answer shows that the helper lives, so the rank asks for one well before its turn should come.
  const Duration hold = std::clamp(effort_.expected_wait / 3, kLeastHold, kLongestHold + waited / 4);
  const Offer request{.block = {run_.declaration.id, block_.step, block_.slot},
                      .digest = block_.digest,
                      .box = block_.box,
                      .label = block_.label,
                      .value_range = block_.value_range,
                      .encoded = mode == Encode::kRank || (mode == Encode::kAuto && effort_.told_to_wait),
                      .waited_ms = as_ms(waited),
                      .hold_ms = mode == Encode::kAuto && !effort_.told_to_wait ? 0 : as_ms(hold)};
  effort_.offer = std::make_unique<PendingOffer>(rank_, effort_.helper, request, patience());
}

// Gives a grant, a wait or a move. Any other answer is a failure.
Result<Staging::Grant> Staging::read_answer(Result<OfferReply> reply) {
  const std::unique_ptr<PendingOffer> offer = std::move(effort_.offer);
  if (!reply) {
    if (reply.error().code == Code::kTimeout) rank_.note_silence();
    return fail(reply.error());
  }
  offer->lease.keep();
  rank_.note_answer(rank_.loop.now() - offer->asked - reply->held_ms * 1ms);
  rank_.heard_of_view(reply->view, effort_.helper);
  const bool granted = reply->admission == Admission::kGranted && reply->has_chunk.size() == chunks_.size();
  const bool waits = reply->admission == Admission::kWait || reply->admission == Admission::kMove;
  if (!granted && !waits) return fail(Code::kUnavailable, "{}", reply->reason);
  if (waits) effort_.failures = 0;
  return Grant{std::move(*reply), offer->encode};
}

Task<Result<Staged>> Staging::transfer(Grant grant) {
  Loop& loop = rank_.loop;
  Rank::Lease lease(rank_, effort_.helper);
  // An item is a count of the chunks that have arrived, or the answer.
  const Inbox<std::variant<uint64_t, Result<Staged>>> events(loop);
  const Duration heartbeat = std::min<Duration>(patience() / 2, 250ms);
  const AwaitStaged request{grant.reply.transfer, as_ms(heartbeat)};
  rank_.rpc.call(lease.link(), request, {.patience = heartbeat + patience(), .on_progress = events.sink()},
                 events.sink());
  Scope sending;
  sending.spawn(send_chunks(lease.link(), std::move(grant)));

  Instant counted = loop.now();
  Instant last_chunk = counted;
  uint64_t received = 0;
  for (;;) {
    std::optional<std::variant<uint64_t, Result<Staged>>> event = co_await events.until(cut_off_);
    const Instant now = loop.now();
    effort_.transferring += std::max<Duration>(now - counted, 1ns);
    counted = now;
    if (!event) co_return fail(Code::kTimeout, "the block is still on its way");
    if (auto* staged = std::get_if<Result<Staged>>(&*event)) {
      if (!*staged && staged->error().code == Code::kTimeout) rank_.note_silence();
      // Chunks that are still queued point into the user's memory, and only closing the link drops them.
      if (*staged && rank_.network.backlog(lease.link()) == 0) lease.keep();
      if (*staged && (*staged)->binding) note_success();
      co_return std::move(*staged);
    }
    if (std::get<uint64_t>(*event) > received) last_chunk = loop.now();
    received = std::max(received, std::get<uint64_t>(*event));
    if (too_slow(received, loop.now() - last_chunk)) {
      ++effort_.slow_helpers;
      co_return fail(Code::kUnavailable, "the helper is slow");
    }
  }
}

void Staging::note_success() {
  const double sample =
      to_seconds(effort_.transferring) / static_cast<double>(block_bytes() + kMaxChunkBytes);
  rank_.note_speed(effort_.helper, sample);
}

Task<> Staging::send_chunks(LinkId link, Grant grant) {
  const CodecSettings settings = codec_settings(field_, block_.value_range);
  bool first = true;
  for (uint32_t i = 0; i < chunks_.size(); ++i) {
    if (grant.reply.has_chunk[i]) continue;
    // Lets the last chunk leave, and other ranks on this loop hear their answers.
    if (!std::exchange(first, false)) co_await sleep(rank_.loop, 0ms);
    ChunkData message{grant.reply.transfer, i, std::nullopt};
    Buffer payload = block_.values(chunks_[i]);
    if (grant.encode) {
      SummarizedChunk encoded = summarize(settings, chunks_[i], payload.span());
      message.summary = std::move(encoded.summary);
      payload = std::move(encoded.encoded);
    }
    rank_.rpc.tell(link, message, {std::move(payload)});
  }
}

// The rank cannot tell a slow helper from a slow link of its own, so it allows each next helper twice the
// time.
Duration Staging::allowance() const {
  constexpr double kSlowSecondsPerByte = 1 / 40e6;
  const auto bytes = static_cast<double>(block_bytes() + kMaxChunkBytes);
  const Duration usual =
      from_seconds(bytes * std::max(kSlowSecondsPerByte, 2 * rank_.usual_seconds_per_byte(effort_.helper)));
  return (std::max(kLeastAllowance, 2 * std::min(patience(), kMostQueuedPatience)) + usual) *
         (1 << std::min(effort_.slow_helpers, 10U));
}

// A block that should fit into one attempt does not give a second to a helper that has used up its allowance.
bool Staging::worth_resuming() {
  if (allowance() > 1s || effort_.transferring <= allowance()) return true;
  ++effort_.slow_helpers;
  return false;
}

bool Staging::too_slow(size_t received, Duration since_last_chunk) const {
  const Duration allowance = this->allowance();
  if (received >= chunks_.size()) return since_last_chunk > allowance * 3 / 4;
  if (effort_.transferring < allowance / 2) return false;
  const auto left = static_cast<int64_t>(chunks_.size() - received);
  return effort_.transferring * left > allowance * static_cast<int64_t>(received);
}

}  // namespace tp
