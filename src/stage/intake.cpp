#include "stage/intake.hpp"

#include <spdlog/spdlog.h>

#include "async/heartbeat.hpp"

namespace tp {
namespace {

constexpr uint64_t kMostSyncingBytes = uint64_t{24} << 20;
constexpr Duration kLongestSync = 400ms;
constexpr uint64_t kMostIdleBytes = uint64_t{32} << 20;  // In transfers that wait to be resumed.
constexpr Duration kLongestGap = 10s;  // Between the chunks of a rank that is still connected.
constexpr Duration kResumeTime = 20s;
constexpr Duration kLongestHold = 60s;
constexpr Duration kPrepareTime = 1s;
constexpr Duration kExpiryPeriod = 100ms;
constexpr Duration kLogPeriod = 5s;
constexpr Duration kLongWait = 1s;  // A rank that waits longer is about to be told that the pool is busy.
constexpr Duration kLongestSetUp = 300ms;
constexpr size_t kMostWaiting = 20'000;
constexpr size_t kMostWaitingWithValues = 2048;
constexpr uint64_t kTypicalRatio = 4;

}  // namespace

Intake::Intake(Node& node, Holdings& holdings, Copier& copier, WriteBack& write_back, Proposer& proposer,
               std::function<void(const RunId&)> wake_ledger)
    : node_(node),
      holdings_(holdings),
      copier_(copier),
      write_back_(write_back),
      proposer_(proposer),
      wake_ledger_(std::move(wake_ledger)),
      gate_(
          node.loop, [this] { return disks_are_behind() || blocks_in_hand() >= limit_.blocks(); },
          [this] { return node_.directory.ring().size(); }),
      balancer_(node, gate_, [this] { return !node_.draining && !holdings_.full() && !disks_are_behind(); }),
      logged_(node.loop.now() - kLogPeriod),
      first_transfer_(node.loop) {
  node_.serve(this, &Intake::on_offer, Access::kAnyKey);
  node_.serve(this, &Intake::on_await, Access::kAnyKey);
  node_.serve(this, &Intake::on_chunk, Access::kAnyKey);
  node_.rpc.on_link_lost([this](LinkId link) { on_link_lost(link); });
  scope_.spawn(expire_transfers());
}

size_t Intake::blocks_in_hand() const {
  return std::max(gate_.window().grants() + syncing_.size(), static_cast<size_t>(rounds_.use_count() - 1)) +
         commits_;
}

bool Intake::busy() const {
  const Instant recently = node_.loop.now() - leisure_for(node_.patience());
  return blocks_in_hand() > 0 || std::ranges::any_of(transfers_, [&](const auto& item) {
           return item.second->outcome && item.second->heard > recently;
         });
}

bool Intake::disks_are_behind() const {
  return syncing_bytes_ > kMostSyncingBytes ||
         (!syncing_.empty() && node_.loop.now() - *syncing_.begin() > kLongestSync);
}

// A helper that is cut off from its peers cannot ask them for room either, so ranks must not wait for it.
bool Intake::is_stuck(Duration patience) const {
  const Duration limit = std::max(kLongestSync, patience * 3 / 2);
  return !syncing_.empty() && node_.loop.now() - std::max(*syncing_.begin(), last_synced_) > limit;
}

Queued Intake::why_offers_wait() const {
  return disks_are_behind() ? Queued::kDisksBehind : Queued::kBehindOthers;
}

Result<RunRef> Intake::screen(const Offer& offer, const Principal& who) const {
  Result<RunRef> run = node_.directory.writable_run(offer.block.run, who);
  if (!run) return run;
  const Result<> valid = (*run)->declaration.check_block(offer.block.step, offer.block.slot, offer.box);
  if (!valid) return fail(valid.error());
  if (!(offer.value_range >= 0)) return fail(Code::kInvalid, "the block's range is negative or NaN");
  if (node_.draining) return fail(Code::kUnavailable, "the helper is draining");
  if (holdings_.full())
    return fail(Code::kUnavailable, "staging space is full: the store is slow, full or down");
  if (gate_.waiting() >= kMostWaiting) return fail(Code::kUnavailable, "too many offers are waiting");
  return run;
}

// The first choice of the offer's group in this helper's view, if that is another helper.
Address Intake::other_home(const Offer& offer) const {
  const View& view = node_.directory.view();
  const Address home = view.size() == 0 ? Address() : view.choice(offer.group, 0);
  return home == node_.self.address ? Address() : home;
}

void Intake::on_offer(const Offer& offer, const Caller& caller, const Buffer& payload) {
  const Result<RunRef> screened = screen(offer, caller.principal());
  if (!screened && screened.error().permanent()) return caller.refuse(screened.error());
  if (!screened) {
    return turn_away(caller, {.admission = Admission::kElsewhere,
                              .reason = screened.error().message,
                              .move_to = node_.draining ? other_home(offer) : Address()});
  }
  if (const Address home = offer.lost ? other_home(offer) : Address(); !home.empty()) {
    return turn_away(caller,
                     {.admission = Admission::kMove, .reason = "the pool has changed", .move_to = home});
  }
  const RunRef& run = *screened;
  const Declaration& declaration = run->declaration;
  if (run->ledger.parked()) {
    wake_ledger_(declaration.id);
    if (offer.waited_ms * 1ms > kLongWait) log_busy("a ledger waits for etcd, the store or helpers");
    // After so long, it may be only this helper that has not heard of the new members.
    const Admission admission =
        offer.waited_ms * 1ms < kLongestSetUp ? Admission::kWait : Admission::kElsewhere;
    return turn_away(caller,
                     {.admission = admission, .wait_ms = 50, .reason = "the run's ledger is being set up"});
  }
  uint64_t bytes =
      offer.box.cells() * size_of(declaration.fields[declaration.block_at(offer.block.slot).field].dtype);
  const bool keeps_values = payload.size() <= kMostOfferedBytes && gate_.waiting() < kMostWaitingWithValues;
  const Buffer values = keeps_values ? payload : Buffer();
  if (const TransferRef known = find(offer.block, offer.digest)) {
    node_.count("transfer_resumed");
    if (known->permit || known->builder.complete())
      return grant(run, offer, values, caller, std::nullopt, 0ms);
    bytes = known->builder.missing_bytes();
  }
  bytes = bytes / (offer.encoded ? kTypicalRatio : 1) + kBlockOverheadBytes;
  const Instant came = node_.loop.now();
  const Duration patience = offer.patience_ms * 1ms;
  limit_.note_offer(came);
  gate_.enter({caller.link(), caller.principal().machine, declaration.id,
               declaration.step_bytes() + 1.0 * kBlockOverheadBytes * declaration.slot_count(),
               offer.block.step, bytes, offer.waited_ms * 1ms,
               std::min<Duration>(offer.hold_ms * 1ms, kLongestHold),
               offer.beat_ms == 0 ? 0ms : std::max<Duration>(offer.beat_ms * 1ms, kHeartbeat),
               [this, caller, patience, since = came - offer.waited_ms * 1ms](Duration pause) {
                 if (is_stuck(patience)) return false;
                 report_wait(caller, since, pause);
                 return true;
               },
               [this, run, offer, values, caller, came](const Gate::Permit& permit) {
                 grant(run, offer, values, caller, permit, node_.loop.now() - came);
               },
               [this, caller, came, patience](Duration wait, const Address& move_to) {
                 on_turned_away(caller, wait, move_to, node_.loop.now() - came, patience);
               }});
  if (gate_.waiting() > 0) balancer_.wake();
}

void Intake::report_wait(const Caller& caller, Instant since, Duration pause) {
  caller.report_progress(static_cast<uint64_t>(why_offers_wait()), pause);
  if (node_.loop.now() - since > kLongWait) log_busy(describe(why_offers_wait()));
}

void Intake::on_turned_away(const Caller& caller, Duration wait, const Address& move_to, Duration held,
                            Duration patience) {
  OfferReply reply{.admission = move_to.empty() ? Admission::kWait : Admission::kMove,
                   .wait_ms = static_cast<uint32_t>(to_ms(wait)),
                   .reason = describe(why_offers_wait()),
                   .held_ms = static_cast<uint32_t>(to_ms(held)),
                   .move_to = move_to};
  if (node_.draining) {
    reply.admission = Admission::kElsewhere;
    reply.reason = "the helper is draining";
  } else if (is_stuck(patience)) {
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
  caller.reply(reply);
}

void Intake::log_busy(std::string_view reason) {
  if (node_.loop.now() - logged_ < kLogPeriod) return;
  logged_ = node_.loop.now();
  spdlog::info("busy: {} ({} offers wait, {} ms of work at {:.0f} MB/s, {} blocks at once)", reason,
               gate_.waiting(), to_ms(gate_.backlog_time()), gate_.window().bytes_per_second() / 1e6,
               limit_.blocks());
}

void Intake::grant(const RunRef& run, const Offer& offer, const Buffer& values, const Caller& caller,
                   std::optional<Gate::Permit> permit, Duration held) {
  TransferRef& known = by_block_[{offer.block, offer.digest}];
  const bool is_new = !known;
  if (is_new) {
    known = std::make_shared<Transfer>(node_.loop, ++last_id_, run, offer);
    transfers_.emplace(known->id, known);
    if (transfers_.size() == 1) first_transfer_.ring();
  }
  const TransferRef transfer = known;
  const Window& window = gate_.window();
  transfer->link = caller.link();
  transfer->heard = node_.loop.now();
  transfer->waited = offer.waited_ms * 1ms + held;
  transfer->first_tried = transfer->heard - transfer->waited;
  const Duration least_gap = gate_.senders().is_slow(caller.principal().machine) ? 1s : 300ms;
  transfer->longest_gap =
      std::clamp<Duration>(4 * window.time_for(kMaxChunkBytes * window.grants()), least_gap, 1s);
  if (permit && !transfer->permit && !transfer->builder.complete()) {
    transfer->permit = permit;
  } else if (permit) {
    node_.loop.post([this, unused = *permit] { gate_.release(unused); });
  }
  if (values.empty()) {
    caller.reply(granted(*transfer, held));
    if (is_new && transfer->builder.complete()) scope_.spawn(stage(transfer));  // An empty box.
    return;
  }
  // The rank's patience must outlast the limit. Not from inside the gate, which this calls.
  node_.loop.post([this, transfer, values, caller, held, limit = offer.patience_ms * 1ms * 3 / 4] {
    add_chunk(transfer, {transfer->id, 0, std::nullopt}, values);
    scope_.spawn(answer_with_staged(transfer, caller, held, limit));
  });
}

OfferReply Intake::granted(const Transfer& transfer, Duration held) const {
  return {.view = node_.directory.view_version(),
          .admission = Admission::kGranted,
          .transfer = transfer.id,
          .has_chunk = transfer.builder.has_chunk(),
          .held_ms = static_cast<uint32_t>(to_ms(held))};
}

// If staging takes longer than `limit`, the rank gets a plain grant, and watches over the rest itself.
Task<> Intake::answer_with_staged(TransferRef transfer, Caller caller, Duration held, Duration limit) {
  const Instant came = node_.loop.now() - held;
  const Inbox<Result<Staged>> outcome(node_.loop);
  Scope round;  // It must not go on, and end the transfer for a reason that the rank never hears.
  round.spawn(deliver_staged(transfer, outcome));
  std::optional<Result<Staged>> staged = co_await outcome.within(limit);
  if (staged && !*staged) co_return caller.refuse(staged->error());
  if (!staged && transfer->outcome && !*transfer->outcome)
    co_return caller.refuse(transfer->outcome->error());
  OfferReply reply = granted(*transfer, node_.loop.now() - came);
  if (staged) reply.staged = std::move(**staged);
  caller.reply(reply);
}

Task<> Intake::deliver_staged(TransferRef transfer, Inbox<Result<Staged>> outcome) {
  Result<Staged> staged = co_await await_staged(std::move(transfer));
  if (!staged && !staged.error().permanent()) log_busy(staged.error().message);
  outcome.push(std::move(staged));
}

Intake::TransferRef Intake::find(const BlockName& block, const Digest& digest) const {
  const auto found = by_block_.find({block, digest});
  return found == by_block_.end() ? nullptr : found->second;
}

Intake::TransferRef Intake::find_owned(uint64_t id, const Caller& caller) const {
  const auto found = transfers_.find(id);
  if (found == transfers_.end()) return nullptr;
  const bool allowed =
      check_owner(found->second->offer.block.run.name, found->second->run->owner, caller.principal())
          .has_value();
  return allowed ? found->second : nullptr;
}

void Intake::on_chunk(const ChunkData& message, const Caller& caller, const Buffer& payload) {
  if (const TransferRef transfer = find_owned(message.transfer, caller))
    add_chunk(transfer, message, payload);
}

void Intake::add_chunk(const TransferRef& transfer, const ChunkData& message, const Buffer& payload) {
  if (transfer->outcome || transfer->builder.complete()) return;
  if (const Result<> added = transfer->builder.add(message, payload); !added)
    return end(transfer, added.error());
  transfer->heard = node_.loop.now();
  gate_.received(payload.size() + (transfer->builder.complete() ? kBlockOverheadBytes : 0));
  if (!transfer->builder.complete()) return;
  scope_.spawn(stage(transfer));
  release_grant(*transfer);
}

void Intake::release_grant(Transfer& transfer) {
  if (const std::optional<Gate::Permit> permit = std::exchange(transfer.permit, std::nullopt))
    gate_.release(*permit);
}

void Intake::end(const TransferRef& transfer, const Error& why) {
  if (transfers_.erase(transfer->id) == 0) return;
  by_block_.erase({transfer->offer.block, transfer->offer.digest});
  if (!transfer->outcome) transfer->outcome = fail(why);
  transfer->ended.notify();
  release_grant(*transfer);
}

void Intake::end_transfers() {
  while (!transfers_.empty()) {
    const TransferRef transfer = transfers_.begin()->second;
    end(transfer, {Code::kUnavailable, "the helper is leaving"});
  }
}

void Intake::forget(const BlockName& block, const Digest& digest) {
  if (const TransferRef transfer = find(block, digest))
    end(transfer, {Code::kUnavailable, "the block is saved"});
}

Task<> Intake::stage(TransferRef transfer) {
  Result<Record> record = transfer->builder.finish();
  if (!record) co_return end(transfer, record.error());
  const Declaration& declaration = transfer->run->declaration;
  const Dtype dtype = declaration.fields[declaration.block_at(record->header.slot).field].dtype;
  const uint64_t raw_bytes = record->header.box.cells() * size_of(dtype);
  const uint64_t encoded_bytes = record->header.body_size();

  const HeldRef held = holdings_.add(std::move(*record), Held::Role::kStaging);
  const uint64_t cost = held->size + kBlockOverheadBytes;
  const auto place = syncing_.insert(node_.loop.now());
  syncing_bytes_ += cost;
  const Result<> copied = co_await copier_.stage(held, transfer->offer.left);
  syncing_.erase(place);
  syncing_bytes_ -= cost;
  write_back_.take(held);
  if (copied) {
    last_synced_ = node_.loop.now();
    node_.traffic.staged(declaration.id, held->step.step, raw_bytes, encoded_bytes, transfer->first_tried,
                         transfer->waited, node_.loop.now());
    Holders holders{node_.self.incarnation};
    for (const Incarnation partner : held->partners) {
      if (holders.size() < kMaxHolders) holders.push_back(partner);
    }
    transfer->heard = node_.loop.now();
    transfer->outcome = std::move(holders);
    transfer->ended.notify();
  } else {
    node_.count("staging_failed");
    end(transfer, copied.error());
  }
  gate_.pump();
}

void Intake::on_await(const AwaitStaged& request, const Caller& caller) {
  const TransferRef transfer = find_owned(request.transfer, caller);
  if (!transfer) return caller.refuse({Code::kUnavailable, "the grant has expired"});
  scope_.spawn(answer_await(transfer, caller, std::max<Duration>(request.heartbeat_ms * 1ms, kHeartbeat)));
}

Task<> Intake::answer_await(TransferRef transfer, Caller caller, Duration heartbeat_period) {
  const Heartbeat heartbeat(node_.loop, caller, heartbeat_period, &transfer->builder.received());
  const Inbox<Result<Staged>> outcome(node_.loop);
  co_await deliver_staged(transfer, outcome);
  const Result<Staged> staged = co_await outcome;
  caller.reply(staged);
}

Task<Result<Staged>> Intake::await_staged(TransferRef transfer) {
  const LinkId link = transfer->link;
  const Offer& offer = transfer->offer;
  const Instant began = node_.loop.now();
  std::shared_ptr<void> round = rounds_;
  const Result<Decision> decision =
      co_await proposer_.prepare(offer.block, offer.digest, began + kPrepareTime);
  round.reset();
  if (decision) limit_.note_round(began, node_.loop.now());
  gate_.pump();
  if (!decision) co_return fail(decision.error());
  if (decision->kind == Decision::Kind::kPublished) {
    end(transfer, {Code::kUnavailable, "the step is published"});
    co_return Staged{};
  }
  if (decision->binding.digest != offer.digest) {
    const Error conflict = conflict_at(transfer->run->declaration, offer.block.step, offer.block.slot);
    end(transfer, conflict);
    co_return fail(conflict);
  }
  while (!transfer->outcome && transfer->link == link && node_.loop.now() < transfer->heard + kLongestGap) {
    co_await transfer->ended.until(transfer->heard + kLongestGap);
  }
  if (!transfer->outcome) co_return fail(Code::kUnavailable, "the transfer is slow");
  if (!*transfer->outcome) co_return fail(transfer->outcome->error());
  co_return Staged{decision->binding, **transfer->outcome};
}

// A rank that pauses or dies in mid-send keeps neither the window nor, for long, the memory.
Task<> Intake::expire_transfers() {
  for (;;) {
    if (transfers_.empty()) co_await first_transfer_;
    co_await sleep(node_.loop, kExpiryPeriod);
    std::vector<TransferRef> newest_first;
    newest_first.reserve(transfers_.size());
    for (const auto& [id, transfer] : transfers_) newest_first.push_back(transfer);
    std::ranges::reverse(newest_first);
    uint64_t idle_bytes = 0;
    for (const TransferRef& transfer : newest_first) {
      const Duration quiet = node_.loop.now() - transfer->heard;
      if (quiet <= transfer->longest_gap) continue;
      if (transfer->permit) node_.count("grant_expired");
      if (quiet > kResumeTime || idle_bytes > kMostIdleBytes)
        end(transfer, {Code::kUnavailable, "the grant has expired"});
      idle_bytes += transfer->builder.held_bytes();
      release_grant(*transfer);
    }
  }
}

void Intake::on_link_lost(LinkId link) {
  std::vector<TransferRef> orphans;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer->link == link) orphans.push_back(transfer);
  }
  gate_.forget_link(link);
  for (const TransferRef& transfer : orphans) {
    transfer->link = 0;
    transfer->ended.notify();
    release_grant(*transfer);
  }
}

}  // namespace tp
