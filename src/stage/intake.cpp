#include "stage/intake.hpp"

#include <spdlog/spdlog.h>

#include "async/heartbeat.hpp"

namespace tp {
namespace {

constexpr Duration kLogPeriod = 5s;
constexpr Duration kLongWait = 1s;  // A rank that waits longer is about to be told that the pool is busy.
constexpr Duration kLongestSetUp = 300ms;
constexpr Duration kQuietMoment = 500ms;
constexpr Duration kLongestTurns = 4500ms;
constexpr Duration kJamSlack = 3s;  // In a jam a report may be lost a few times, and its rank should stay.
constexpr size_t kMostWaiting = 20'000;
constexpr size_t kMostWaitingWithValues = 2048;
constexpr uint64_t kTypicalRatio = 4;
constexpr size_t kLongestAddress = 512;  // A host name has at most 253 bytes.

}  // namespace

Intake::Intake(Node& node, const Depot& depot, Copier& copier, Proposer& proposer,
               std::function<void(const RunId&)> wake_ledger)
    : node_(node),
      depot_(depot),
      wake_ledger_(std::move(wake_ledger)),
      jam_(node, [this] { gate_.pump(); }),
      gate_(
          node.loop,
          [this] {
            return has_enough_in_hand() || transfers_.disks_are_behind() || jam_.holds() || closing_;
          },
          [this] { return node_.directory.ring().size(); }),
      balancer_(node, gate_,
                [this] { return !node_.draining && !depot_.full() && !transfers_.disks_are_behind(); }),
      rounds_(node, proposer, gate_, limit_, jam_),
      transfers_(node, copier, rounds_, gate_, jam_, std::bind_front(&Intake::log_busy, this)),
      logged_(node.loop.now() - kLogPeriod) {
  node_.serve(this, &Intake::on_offer, Access::kAnyKey);
  node_.rpc.on_link_lost([this](LinkId link) {
    gate_.forget_link(link);
    transfers_.forget_link(link);
  });
}

// If most of a large pool sent its ranks on at once, their new connections would drown the commits in flight
// and the ledgers' handovers. So those get a quiet moment, and then the drainers take turns.
Task<> Intake::close() {
  const size_t before = node_.directory.ring().size();
  if (before > kLargestSmallPool && node_.in_crowd()) {
    closing_ = true;
    co_await sleep(node_.loop, kQuietMoment);
    const size_t leavers = before - std::min(before, node_.directory.ring().size());
    const Duration turns = kLongestTurns * static_cast<int64_t>(leavers) / static_cast<int64_t>(before);
    co_await sleep(node_.loop, random_part(node_.loop, turns));
    closing_ = false;
  }
  gate_.turn_all_away();
}

bool Intake::has_enough_in_hand() {
  const size_t in_hand = blocks_in_hand();
  const Duration rest = waves_.rest(node_.loop.now(), in_hand, limit_);
  if (rest > 0ms && !std::exchange(resting_, true)) scope_.spawn(pump_after(rest));
  return rest > 0ms || in_hand >= (limit_.wave() > 0 ? limit_.wave() : limit_.blocks());
}

Task<> Intake::pump_after(Duration rest) {
  co_await sleep(node_.loop, rest);
  resting_ = false;
  gate_.pump();
}

Queued Intake::why_offers_wait() const {
  return transfers_.disks_are_behind() ? Queued::kDisksBehind : Queued::kBehindOthers;
}

Result<RunRef> Intake::screen(const Offer& offer, const Buffer& payload, const Principal& who) const {
  Result<RunRef> run = node_.directory.writable_run(offer.block.run, who);
  if (!run) return run;
  const Result<> valid = (*run)->declaration.check_block(offer.block.step, offer.block.slot, offer.box);
  if (!valid) return fail(valid.error());
  if (!(offer.value_range >= 0)) return fail(Code::kInvalid, "the block's range is negative or NaN");
  if (offer.left.size() > kLongestAddress)
    return fail(Code::kInvalid, "the offer names an address of over {} bytes", kLongestAddress);
  const uint64_t raw = (*run)->declaration.raw_bytes(offer.block.slot, offer.box);
  if (!payload.empty() && payload.size() != raw)
    return fail(Code::kInvalid, "the offer has {} bytes of values, and its box needs {}", payload.size(),
                raw);
  const bool is_small_run = (*run)->declaration.slot_count() < kLeastCrowdingRun;
  if (refuses_all() || (node_.draining && is_small_run))
    return fail(Code::kUnavailable, "the helper is draining");
  if (depot_.full())
    return fail(Code::kUnavailable, "staging space is full: the store is slow, full or down");
  if (gate_.waiting() >= kMostWaiting) return fail(Code::kUnavailable, "too many offers are waiting");
  return run;
}

// The best choice for an offer's group in this helper's view, if that is another helper.
Address Intake::other_home(uint64_t group, const Address& left) const {
  const View& view = node_.directory.view();
  if (view.size() == 0) return {};
  const Address home = view.choice(group, view.choice(group, 0) == left ? 1 : 0);
  return home == node_.self.address ? Address() : home;
}

void Intake::on_offer(const Offer& offer, const Caller& caller, const Buffer& payload) {
  const Result<RunRef> screened = screen(offer, payload, caller.principal());
  if (!screened && screened.error().permanent()) return caller.refuse(screened.error());
  if (!screened) {
    return turn_away(caller, {.admission = Admission::kElsewhere,
                              .reason = screened.error().message,
                              .move_to = node_.draining ? other_home(offer.group, offer.left) : Address()});
  }
  if (const Address home = offer.lost ? other_home(offer.group, offer.left) : Address(); !home.empty()) {
    return turn_away(caller,
                     {.admission = Admission::kMove, .reason = "the pool has changed", .move_to = home});
  }
  if (are_far_fewer(node_.directory.machines(), offer.machines))
    return turn_away(caller, {.admission = Admission::kWait, .reason = "the pool has lost many machines"});
  const RunRef& run = *screened;
  if (run->ledger.parked()) {
    wake_ledger_(run->declaration.id);
    if (offer.waited_ms * 1ms > kLongWait) log_busy("a ledger waits for etcd, the store or helpers");
    // After so long, it may be only this helper that has not heard of the new members.
    const Admission admission =
        offer.waited_ms * 1ms < kLongestSetUp ? Admission::kWait : Admission::kElsewhere;
    return turn_away(caller,
                     {.admission = admission, .wait_ms = 50, .reason = "the run's ledger is being set up"});
  }
  queue(run, offer, caller, payload);
}

void Intake::queue(const RunRef& run, const Offer& offer, const Caller& caller, const Buffer& payload) {
  const Declaration& declaration = run->declaration;
  uint64_t bytes = declaration.raw_bytes(offer.block.slot, offer.box);
  const bool keeps_values = payload.size() <= kMostOfferedBytes && gate_.waiting() < kMostWaitingWithValues;
  const Buffer values = keeps_values ? payload : Buffer();
  if (const std::optional<uint64_t> missing = transfers_.bytes_to_resume(offer)) {
    node_.count("transfer_resumed");
    if (*missing == 0) return transfers_.grant(run, offer, values, caller, std::nullopt, 0ms);
    bytes = *missing;
  }
  bytes = bytes / (offer.encoded ? kTypicalRatio : 1) + kBlockOverheadBytes;
  const Instant came = node_.loop.now();
  const Duration patience = offer.patience_ms * 1ms;
  limit_.note_offer(came, bytes, node_.directory.helpers_on_host_of(node_.self.address),
                    node_.directory.machines());
  gate_.enter({caller.link(), caller.principal().machine, declaration.id,
               declaration.step_bytes() + 1.0 * kBlockOverheadBytes * declaration.slot_count(),
               offer.block.step, bytes, offer.waited_ms * 1ms,
               std::min<Duration>(offer.hold_ms * 1ms, kLongestHold),
               offer.beat_ms == 0 ? 0ms : std::max<Duration>(offer.beat_ms * 1ms, kHeartbeat),
               [this, caller, patience, since = came - offer.waited_ms * 1ms](Duration pause) {
                 if (transfers_.is_stuck(patience)) return false;
                 report_wait(caller, since, pause);
                 return true;
               },
               [this, run, offer, values, caller, came](const Gate::Permit& permit) {
                 transfers_.grant(run, offer, values, caller, permit, node_.loop.now() - came);
               },
               [this, caller, came, patience, group = offer.group, left = offer.left](
                   Duration wait, const Address& move_to) {
                 on_turned_away(caller, wait, refuses_all() ? other_home(group, left) : move_to,
                                node_.loop.now() - came, patience);
               }});
  if (gate_.waiting() > 0) balancer_.wake();
}

void Intake::report_wait(const Caller& caller, Instant since, Duration pause) {
  if (jam_.is_alone()) gate_.peers.note_own_delay(node_.loop.now());
  if (jam_.is_shared() || closing_) {
    gate_.peers.note_shared_hold(node_.loop.now());
    pause += kJamSlack;
  }
  caller.report_progress(WaitReport{why_offers_wait(), gate_.grace_ms(pause)}.packed(), pause);
  if (node_.loop.now() - since > kLongWait) log_busy(describe(why_offers_wait()));
}

void Intake::on_turned_away(const Caller& caller, Duration wait, const Address& move_to, Duration held,
                            Duration patience) {
  OfferReply reply{.admission = move_to.empty() ? Admission::kWait : Admission::kMove,
                   .wait_ms = static_cast<uint32_t>(to_ms(wait)),
                   .reason = describe(why_offers_wait()),
                   .held_ms = static_cast<uint32_t>(to_ms(held)),
                   .move_to = move_to,
                   .grace_ms = gate_.grace_ms()};
  if (refuses_all()) {
    reply.admission = Admission::kElsewhere;
    reply.reason = "the helper is draining";
  } else if (transfers_.is_stuck(patience)) {
    reply.stuck = true;
    reply.admission = Admission::kElsewhere;
    reply.reason = "the helper cannot make copies";
  }
  turn_away(caller, std::move(reply));
}

void Intake::turn_away(const Caller& caller, OfferReply reply) {
  const bool refused = reply.admission == Admission::kElsewhere;
  node_.count(refused                 ? "offers_sent_elsewhere"
              : reply.move_to.empty() ? "offers_told_to_wait"
                                      : "offers_moved");
  if (refused || reply.wait_ms * 1ms > kLongWait) log_busy(reply.reason);
  reply.view = node_.directory.view_version();
  reply.machines = node_.directory.machines();
  caller.reply(reply);
}

void Intake::log_busy(std::string_view reason) {
  if (node_.loop.now() - logged_ < kLogPeriod) return;
  logged_ = node_.loop.now();
  spdlog::info("busy: {} ({} offers wait, {} ms of work at {:.0f} MB/s, {} blocks at once)", reason,
               gate_.waiting(), to_ms(gate_.backlog_time()), gate_.window().bytes_per_second() / 1e6,
               limit_.blocks());
}

}  // namespace tp
