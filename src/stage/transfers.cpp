#include "stage/transfers.hpp"

#include "async/heartbeat.hpp"

namespace tp {
namespace {

constexpr uint64_t kMostIdleBytes = uint64_t{32} << 20;  // In transfers that wait to be resumed.
constexpr Duration kLongestGap = 10s;  // Between the chunks of a rank that is still connected.
constexpr Duration kResumeTime = 20s;
constexpr Duration kExpiryPeriod = 100ms;

}  // namespace

Transfers::Transfers(Node& node, Copier& copier, PrepareRounds& rounds, Gate& gate, JamWatch& jam,
                     std::function<void(std::string_view)> on_busy)
    : node_(node),
      copier_(copier),
      rounds_(rounds),
      gate_(gate),
      jam_(jam),
      on_busy_(std::move(on_busy)),
      first_transfer_(node.loop) {
  node_.serve(this, &Transfers::on_sound, Access::kAnyKey);
  node_.serve(this, &Transfers::on_await, Access::kAnyKey);
  node_.serve(this, &Transfers::on_chunk, Access::kAnyKey);
  scope_.spawn(expire_transfers());
}

size_t Transfers::blocks_in_hand() const {
  return std::max(gate_.window().grants() + syncing_.records(), rounds_.in_progress());
}

bool Transfers::expect_commit() const {
  const Instant recently = node_.loop.now() - leisure_for(node_.patience());
  return std::ranges::any_of(
      transfers_, [&](const auto& item) { return item.second->outcome && item.second->heard > recently; });
}

// A helper that is cut off from its peers cannot ask them for room either, so ranks must not wait for it.
bool Transfers::is_stuck(Duration patience) const {
  return !jam_.is_shared() && syncing_.is_stuck(node_.loop.now(), patience);
}

std::optional<uint64_t> Transfers::bytes_to_resume(const Offer& offer) const {
  const TransferRef known = find(offer.block, offer.digest);
  if (!known) return std::nullopt;
  return known->permit || known->builder.complete() ? 0 : known->builder.missing_bytes();
}

void Transfers::grant(const RunRef& run, const Offer& offer, const Buffer& values, const Caller& caller,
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
  transfer->builder.drop_lead();
  transfer->heard = transfer->granted = node_.loop.now();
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
    OfferReply reply = granted(*transfer, held);
    const bool blocks_for_all = node_.directory.crowd() > 1;
    reply.sound_first = offer.can_sound && permit && blocks_for_all && gate_.wants_sounding(*permit);
    transfer->sounding = reply.takes_lead = reply.sound_first;
    if (reply.sound_first) caller.expedite_next();
    caller.reply(reply);
    if (is_new && transfer->builder.complete()) scope_.spawn(stage(transfer));  // An empty box.
    return;
  }
  // The rank's patience must outlast the limit. Not from inside the gate, which this calls.
  node_.loop.post([this, transfer, values, caller, held, limit = offer.patience_ms * 1ms * 3 / 4] {
    add_chunk(transfer, {transfer->id, 0, std::nullopt}, values);
    scope_.spawn(answer_with_staged(transfer, caller, held, limit));
  });
}

OfferReply Transfers::granted(const Transfer& transfer, Duration held) const {
  return {.view = node_.directory.view_version(),
          .admission = Admission::kGranted,
          .transfer = transfer.id,
          .has_chunk = transfer.builder.has_chunk(),
          .held_ms = static_cast<uint32_t>(to_ms(held)),
          .grace_ms = gate_.grace_ms()};
}

// If staging takes longer than `limit`, the rank gets a plain grant, and watches over the rest itself.
Task<> Transfers::answer_with_staged(TransferRef transfer, Caller caller, Duration held, Duration limit) {
  const Instant came = node_.loop.now() - held;
  const Inbox<Result<Staged>> outcome(node_.loop);
  std::optional<Result<Staged>> staged;
  {
    Scope round;  // It must not go on, and end the transfer for a reason that the rank never hears.
    round.spawn(deliver_staged(transfer, outcome));
    staged = co_await outcome.within(limit);
  }
  if (!staged) gate_.pump();  // The round has made room, and its rank may never call again.
  if (staged && !*staged) co_return caller.refuse(staged->error());
  if (!staged && transfer->outcome && !*transfer->outcome)
    co_return caller.refuse(transfer->outcome->error());
  OfferReply reply = granted(*transfer, node_.loop.now() - came);
  if (staged) reply.staged = std::move(**staged);
  caller.expedite_next();
  caller.reply(reply);
}

Task<> Transfers::deliver_staged(TransferRef transfer, Inbox<Result<Staged>> outcome) {
  Result<Staged> staged = co_await await_staged(std::move(transfer));
  if (!staged && !staged.error().permanent()) on_busy_(staged.error().message);
  outcome.push(std::move(staged));
}

Transfers::TransferRef Transfers::find(const BlockName& block, const Digest& digest) const {
  const auto found = by_block_.find({block, digest});
  return found == by_block_.end() ? nullptr : found->second;
}

Transfers::TransferRef Transfers::find_owned(uint64_t id, const Caller& caller) const {
  const auto found = transfers_.find(id);
  if (found == transfers_.end()) return nullptr;
  const bool allowed =
      check_owner(found->second->offer.block.run.name, found->second->run->owner, caller.principal())
          .has_value();
  return allowed ? found->second : nullptr;
}

void Transfers::on_chunk(const ChunkData& message, const Caller& caller, const Buffer& payload) {
  if (const TransferRef transfer = find_owned(message.transfer, caller))
    add_chunk(transfer, message, payload);
}

void Transfers::add_chunk(const TransferRef& transfer, const ChunkData& message, const Buffer& payload) {
  if (transfer->outcome || transfer->builder.complete()) return;
  if (const Result<> added = transfer->builder.add(message, payload); !added)
    return end(transfer, added.error());
  transfer->heard = node_.loop.now();
  gate_.received(payload.size() + (transfer->builder.complete() ? kBlockOverheadBytes : 0));
  if (transfer->sounding) transfer->changed.notify();
  if (!transfer->builder.complete()) return;
  scope_.spawn(stage(transfer));
  release_grant(*transfer);
}

void Transfers::release_grant(Transfer& transfer) {
  const std::optional<Gate::Permit> permit = std::exchange(transfer.permit, std::nullopt);
  if (!permit) return;
  if (!transfer.sounding) return gate_.release(*permit);
  node_.count("grant_yielded");
  gate_.take_back(*permit);
}

void Transfers::end(const TransferRef& transfer, const Error& why) {
  if (transfers_.erase(transfer->id) == 0) return;
  by_block_.erase({transfer->offer.block, transfer->offer.digest});
  if (!transfer->outcome) transfer->outcome = fail(why);
  transfer->changed.notify();
  release_grant(*transfer);
}

void Transfers::end_all() {
  while (!transfers_.empty()) {
    const TransferRef transfer = transfers_.begin()->second;
    end(transfer, {Code::kUnavailable, "the helper is leaving"});
  }
}

void Transfers::forget(const BlockName& block, const Digest& digest) {
  if (const TransferRef transfer = find(block, digest))
    end(transfer, {Code::kUnavailable, "the block is saved"});
}

Task<> Transfers::stage(TransferRef transfer) {
  Result<Record> record = transfer->builder.finish();
  if (!record) co_return end(transfer, record.error());
  const Declaration& declaration = transfer->run->declaration;
  const uint64_t raw_bytes = declaration.raw_bytes(record->header.slot, record->header.box);
  const uint64_t encoded_bytes = record->header.body_size();

  const uint64_t cost = encoded_bytes + kHeaderBytes + kBlockOverheadBytes;
  const Instant began = node_.loop.now();
  syncing_.add(began, cost);
  const Result<Holders> copied = co_await copier_.stage(std::move(*record), transfer->offer.left);
  syncing_.remove(began, cost);
  if (copied) {
    syncing_.note_synced(node_.loop.now());
    node_.traffic.staged(declaration.id, transfer->offer.block.step, raw_bytes, encoded_bytes,
                         transfer->first_tried, transfer->waited, node_.loop.now());
    transfer->heard = node_.loop.now();
    transfer->outcome = *copied;
    transfer->changed.notify();
  } else {
    node_.count("staging_failed");
    end(transfer, copied.error());
  }
  gate_.pump();
}

void Transfers::on_sound(const Sound& request, const Caller& caller, const Buffer& lead) {
  const TransferRef transfer = find_owned(request.transfer, caller);
  if (!transfer) return caller.reply(false);
  transfer->builder.add_lead(lead);
  gate_.received(lead.size());
  scope_.spawn(answer_sound(transfer, request, caller, request.chunks > 0 || !lead.empty()));
}

Task<> Transfers::answer_sound(TransferRef transfer, Sound request, Caller caller, bool has_bytes) {
  const Heartbeat heartbeat(node_.loop, caller, std::max<Duration>(request.heartbeat_ms * 1ms, kHeartbeat));
  const Instant granted = transfer->granted;
  const auto is_current = [&] { return transfer->link != 0 && transfer->granted == granted; };
  while (transfer->builder.received() < request.chunks && is_current() && !transfer->outcome &&
         node_.loop.now() < granted + kLongestGap) {
    co_await transfer->changed.until(granted + kLongestGap);
  }
  if (!is_current()) co_return caller.reply(false);
  Duration allowed = request.clear_ms * 1ms;
  if (const std::optional<Gate::Permit>& permit = transfer->permit; permit && has_bytes) {
    allowed += gate_.senders().own_delay(permit->machine, permit->bytes,
                                         node_.directory.helpers_on_host_of(node_.self.address));
  }
  const bool clear = node_.loop.now() - granted <= allowed;
  if (!clear) {
    transfer->builder.drop_lead();
    release_grant(*transfer);
  }
  transfer->sounding = clear && request.more;
  if (transfer->sounding) caller.expedite_next();
  caller.reply(clear);
}

void Transfers::on_await(const AwaitStaged& request, const Caller& caller) {
  const TransferRef transfer = find_owned(request.transfer, caller);
  if (!transfer) return caller.refuse({Code::kUnavailable, "the grant has expired"});
  scope_.spawn(answer_await(transfer, caller, std::max<Duration>(request.heartbeat_ms * 1ms, kHeartbeat)));
}

Task<> Transfers::answer_await(TransferRef transfer, Caller caller, Duration heartbeat_period) {
  const Heartbeat heartbeat(node_.loop, caller, heartbeat_period, &transfer->builder.received());
  const Inbox<Result<Staged>> outcome(node_.loop);
  co_await deliver_staged(transfer, outcome);
  const Result<Staged> staged = co_await outcome;
  caller.expedite_next();  // The commit.
  caller.reply(staged);
}

Task<Result<Staged>> Transfers::await_staged(TransferRef transfer) {
  const LinkId link = transfer->link;
  const Offer& offer = transfer->offer;
  const std::function<bool()> is_wanted = [&] { return transfer->link == link; };
  const Result<Decision> decision = co_await rounds_.prepare(offer, is_wanted);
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
    co_await transfer->changed.until(transfer->heard + kLongestGap);
  }
  if (!transfer->outcome) co_return fail(Code::kUnavailable, "the transfer is slow");
  if (!*transfer->outcome) co_return fail(transfer->outcome->error());
  co_await jam_.passed();
  co_return Staged{decision->binding, **transfer->outcome};
}

// A rank that pauses or dies in mid-send keeps neither the window nor, for long, the memory.
Task<> Transfers::expire_transfers() {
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

void Transfers::forget_link(LinkId link) {
  std::vector<TransferRef> orphans;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer->link == link) orphans.push_back(transfer);
  }
  for (const TransferRef& transfer : orphans) {
    transfer->link = 0;
    transfer->changed.notify();
    release_grant(*transfer);
  }
}

}  // namespace tp
