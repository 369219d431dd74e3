#include "helper/stage/intake.hpp"

#include <spdlog/spdlog.h>

#include <numeric>

#include "helper/stage/staging_space.hpp"

namespace tp {

Intake::Intake(Node& node, Depot& depot, Copier& copier, UserMeter& users, const Signer& signer,
               RunWaker& runs, TrafficLog& traffic)
    : node_(node),
      depot_(depot),
      copier_(copier),
      users_(users),
      signer_(signer),
      runs_(runs),
      traffic_(traffic),
      disk_(disk_of(node.self.id)),
      credit_(node.loop,
              {std::bind_front(&Intake::on_granted, this), std::bind_front(&Intake::on_refused, this),
               [this] { return !copier_.is_behind(); }}),
      first_piece_(node.loop) {
  copier_.on_room = [this] { credit_.pump(); };
  node_.serve(this, &Intake::on_offer, Access::kAnyKey);
  node_.serve(this, &Intake::on_part, Access::kAnyKey);
  node_.serve(this, &Intake::on_cancel, Access::kAnyKey);
  node_.serve(this, &Intake::on_placed, Access::kAnyKey);
  node_.rpc.on_link_lost([this](LinkId link) {
    end_if([link](const Incoming& piece) { return piece.caller.link() == link; }, {});
  });
  scope_.spawn(end_idle_pieces());
}

Result<std::shared_ptr<const Declaration>> Intake::screen(const OfferPiece& offer, const Principal& who) {
  std::shared_ptr<const Declaration> declaration;
  if (!offer.from_helper || !who.is_pool()) {
    const Result<RunRef> run = node_.directory.writable_run(offer.step.run, who);
    if (run ? (*run)->ledger.parked() : run.error().code == Code::kNotFound) runs_.wake(offer.step.run);
    if (!run) return fail(runs_.refusal(offer.step.run, run.error()));
    declaration = {*run, &(*run)->declaration};
  }
  if (node_.draining()) return fail(Code::kUnavailable, "the helper is draining");
  return declaration;
}

IntakeState Intake::state() const {
  if (credit_.is_pressed()) return {IntakeLoad::kPressed, received_bytes_};
  return {credit_.is_busy() ? IntakeLoad::kLight : IntakeLoad::kIdle, received_bytes_};
}

std::map<std::string, uint64_t> Intake::held_by_user() const {
  std::map<std::string, uint64_t> held = offered_bytes_;
  for (const auto& [run, bytes] : depot_.holdings().held_by_run())
    held[node_.directory.owner_of(run)] += bytes;
  std::erase_if(held, [](const auto& item) { return item.second == 0; });
  return held;
}

UserReportsByName Intake::report_on_users() const {
  UserReportsByName reports;
  for (const auto& [user, bytes] : held_by_user()) reports[user].held_bytes = bytes;
  for (const auto& [run, waiting] : depot_.to_pack())
    reports[node_.directory.owner_of(run)].to_pack[run.uid] = waiting;
  return reports;
}

bool Intake::has_bytes_of(const StepName& step) const {
  return depot_.holdings().batches().contains(step) || depot_.stripes().by_step().contains(step) ||
         std::ranges::any_of(pieces_,
                             [&](const auto& item) { return item.second.arrival.offer().step == step; });
}

// The blocks that complete a run's next step always get in, since what waits behind them can be neither
// published nor deleted. Parity and a helper's copy add nothing to the store, so no quota applies to them.
Result<Depot::Room> Intake::find_room(const OfferPiece& offer, bool repairs, bool is_copy) {
  const std::string user = repairs ? "" : node_.directory.owner_of(offer.step.run);
  users_.note_active(user);
  if (depot_.takes_late(offer.step)) return Depot::Room::kWithinLimit;
  const Allowances& allowances = users_.allowances();
  if (const Result<> within = allowances.check_block(user, offer.step.run.uid, offer.step.step);
      !within && !is_copy && offer.stripe.empty()) {
    node_.count("pieces_over_quota");
    return fail(within.error());
  }
  const uint64_t bytes = std::reduce(offer.records.begin(), offer.records.end());
  const Result<> fits = check_staging(user, offer.step.run, bytes, repairs, is_copy);
  if (fits) return Depot::Room::kWithinLimit;
  depot_.note_refusal();
  // A store that shares the disk may have filled it. Its last room is for users who have little.
  const bool is_short = depot_.holdings().only_disk_is_short();
  const NextStepLane::Terms terms{offer.raw.empty() ? depot_.holdings().lane_bytes() : 0,
                                  is_short && allowances.has_little(user), is_short};
  if (repairs || depot_.store_is_down() || !lane_.admit(offer.step, bytes, terms)) return fail(fits.error());
  return Depot::Room::kInLane;
}

// A helper's copy may take the room that senders leave for it.
Result<> Intake::check_staging(const std::string& user, const RunId& run, uint64_t bytes, bool repairs,
                               bool is_copy) {
  const Holdings& holdings = depot_.holdings();
  const uint64_t owed = is_copy ? 0 : holdings.owed_room();
  const auto no_room = [&](std::string_view whose) {
    const Trouble why = depot_.why_no_room(node_.directory.owner_of(run));
    return fail(
        {Code::kUnavailable, fmt::format("staging space is full{}: {}", whose, why.words), why.cause});
  };
  if (repairs || !user.empty() ? depot_.full_for_repairs() : holdings.full(owed)) return no_room("");
  if (user.empty()) return {};
  const auto [space, room] = holdings.room_for_new();
  const StagingSpace staging{
      space,
      room - std::min(room, offered_bytes_[user] + owed),
      std::bind_front(&Intake::held_by_user, this),
      holdings.room_on_disk() - std::min(holdings.room_on_disk(), holdings.helpers_on_disk() * owed),
      std::bind_front(&Holdings::reserve_of, &holdings),
      holdings.helpers_on_disk(),
      holdings.held_by_run().contains(run) ? holdings.held_by_run().at(run) : 0};
  if (staging.takes(user, bytes)) return {};
  node_.count("pieces_over_share");
  return no_room(fmt::format(" for user '{}'", user));
}

// A piece is in memory as it arrives and as a record. The rest is for the disk, packs and steps.
Result<> Intake::check_memory(uint64_t bytes) {
  constexpr uint64_t kWorkingBytes = uint64_t{32} << 20;
  uint64_t offered = 0;
  for (const auto& [user, of_user] : offered_bytes_) offered += of_user;
  const uint64_t arriving = std::min(offered, kMostHeldBytes) + bytes;
  if (has_memory_for(2 * arriving + std::min(arriving, kWorkingBytes) + kWorkingBytes)) return {};
  depot_.note_refusal();
  return fail({Code::kUnavailable, "the helper is short of memory: raise its `ulimit -d` or `-v`",
               WaitCause::kHelperMemory});
}

void Intake::on_offer(const OfferPiece& offer, const Caller& caller, const Buffer& payload) {
  if (id_of(offer.piece, caller)) return;
  const auto run = screen(offer, caller.principal());
  const Result<Depot::Room> room = run.and_then([&](const auto& declaration) {
    return find_room(offer, offer.repairs && caller.principal().is_pool(), !declaration);
  });
  Result<Arrival> arrival = room.and_then([&](Depot::Room /*room*/) { return Arrival::begin(*run, offer); });
  if (const Result<> fits = arrival ? check_memory(arrival->size()) : Result<>(); !fits)
    arrival = fail(fits.error());
  if (!arrival) node_.count("pieces_refused");
  if (!arrival && arrival.error().code == Code::kUnavailable) log_busy(arrival.error().message);
  if (!arrival) return caller.refuse(arrival.error());
  const bool is_whole = payload.size() == arrival->size() && payload.size() <= kChunkBytes;
  if (!is_whole && !payload.empty())
    return caller.refuse({Code::kInvalid, "the offer's payload is not its piece"});

  const Instant now = node_.loop.now();
  const uint64_t id = ids_[{offer.piece, caller.principal().user}] = ++last_id_;
  Credit::Request request{.run = offer.step.run,
                          .step = offer.step.step,
                          .since = now - offer.waited_ms * 1ms,
                          .bytes = arrival->size() + kMessageBytes,
                          .is_raw = !offer.raw.empty(),
                          .goes_first = !*run,
                          .user = node_.directory.owner_of(offer.step.run),
                          .is_urgent = offer.is_urgent};
  offered_bytes_[request.user] += arrival->size();
  if (const RunRef known = node_.directory.run(offer.step.run))
    request.step_bytes = arrival->step_bytes(known->declaration);
  pieces_.emplace(
      id, Incoming{std::move(*arrival), caller, *run, is_whole ? std::optional(payload) : std::nullopt,
                   request.since, now, request.user, *room});
  first_piece_.ring();
  // Senders that are slow have more on its way than credit shows.
  if (arriving_bytes_ > 2 * kMostHeldBytes) return on_refused(id, kMostLate);
  credit_.ask(id, std::move(request));
}

void Intake::on_granted(uint64_t id) {
  Incoming& piece = pieces_.at(id);
  piece.granted = node_.loop.now();
  if (!piece.payload || piece.payload->empty()) piece.caller.report_progress(0);
  if (piece.payload) add_bytes(id, piece, *std::exchange(piece.payload, std::nullopt));
}

void Intake::on_refused(uint64_t id, Duration busy_for) {
  node_.count("pieces_put_off");
  if (node_.loop.now() - pieces_.at(id).first_tried > 1s) log_busy("other blocks are ahead");
  pieces_.at(id).caller.reply(PieceAnswer{node_.directory.view_version(), as_ms(busy_for), {}});
  forget(id);
}

void Intake::log_busy(std::string_view reason) {
  constexpr Duration kLogPeriod = 5s;
  if (node_.loop.now() < next_log_) return;
  next_log_ = node_.loop.now() + kLogPeriod;
  spdlog::info("busy: {} ({} pieces wait)", reason, credit_.waiting());
}

std::optional<uint64_t> Intake::id_of(uint64_t number, const Caller& caller) const {
  const auto found = ids_.find({number, caller.principal().user});
  return found == ids_.end() ? std::nullopt : std::optional(found->second);
}

void Intake::on_part(const PiecePart& part, const Caller& caller, const Buffer& payload) {
  const std::optional<uint64_t> id = id_of(part.piece, caller);
  if (!id) return;
  Incoming& piece = pieces_.at(*id);
  const uint64_t received = piece.arrival.received();
  if (!piece.granted || part.offset < received || piece.arrival.is_complete()) return;
  if (part.offset > received || payload.size() > piece.arrival.size() - received)
    return end(*id, {Code::kUnavailable, "a part of the piece was lost"});
  piece.caller.report_progress(received + payload.size());
  add_bytes(*id, piece, payload);
}

void Intake::add_bytes(uint64_t id, Incoming& piece, Buffer bytes) {
  piece.heard = node_.loop.now();
  arriving_bytes_ += bytes.size();
  received_bytes_ += bytes.size();
  const auto added = outcome_of_job<Result<>>([&] {
    piece.arrival.add(std::move(bytes));
    return Result<>();
  });
  if (!added) return end(id, added.error());
  if (!piece.arrival.is_complete()) return;
  arriving_bytes_ -= piece.arrival.size();
  offered_bytes_[piece.owner] -= piece.arrival.size();
  credit_.note_arrived(id);
  piece.arrival.offer().stripe.empty() ? hold(id, piece) : hold_stripe(id, piece);
}

void Intake::hold(uint64_t id, Incoming& piece) {
  const OfferPiece& offer = piece.arrival.offer();
  std::vector<Record> records;
  for (Result<Record>& record : piece.arrival.take_records()) {
    if (record) record = signer_.check_earlier_parts(*record).map([&] { return std::move(*record); });
    piece.blocks.push_back(record.map([](const Record& sound) {
      return RecordKey{sound.header.slot, sound.header.digest};
    }));
    if (!record) node_.count("records_refused");
    if (!record) continue;
    const RecordHeader& header = records.emplace_back(std::move(*record)).header;
    if (!offer.counts || !piece.run) continue;
    const uint64_t raw_bytes =
        header.part ? header.part->raw_bytes : piece.run->raw_bytes(header.slot, header.box);
    traffic_.staged(offer.step.run, header.step, raw_bytes, header.body_size(), piece.first_tried,
                    *piece.granted - piece.first_tried);
    users_.note_taken(piece.owner, header.body_size());
  }
  if (records.empty() || offer.raw.empty()) {
    piece.copied.emplace(records.size(), Receipts());
  } else {
    piece.copying = copier_.copy(
        records, piece.first_tried,
        [this, id](PieceReceipts receipts) {
          pieces_.at(id).copied = std::move(receipts);
          answer_if_done(id);
        },
        [this, &piece] {
          piece.heard = node_.loop.now();
          piece.caller.report_progress(piece.arrival.size());
        });
  }
  if (records.empty()) return on_synced(id, {});
  depot_.hold(std::move(records), std::bind_front(&Intake::on_synced, this, id), piece.room, offer.repairs);
}

void Intake::hold_stripe(uint64_t id, Incoming& piece) {
  const Result<Stripe> stripe = piece.arrival.take_stripe();
  const Result<> sound =
      stripe.and_then([&](const Stripe& whole) { return check_receipts(piece.arrival.offer(), whole); });
  if (!sound) {
    node_.count("stripes_refused");
    piece.blocks.emplace_back(fail(sound.error()));
    end(id, sound.error());
    return credit_.drop(id);
  }
  for (const StripeMember& member : stripe->members)
    piece.blocks.emplace_back(RecordKey{member.header.slot, member.header.digest});
  piece.copied.emplace(piece.blocks.size(), Receipts());
  depot_.hold(*stripe, std::bind_front(&Intake::on_synced, this, id), {}, piece.room, piece.caller.link());
}

// Each record's safety rests on all the others' holders, so none may be known to have gone.
Result<> Intake::check_receipts(const OfferPiece& offer, const Stripe& stripe) const {
  auto member = stripe.members.begin();
  for (const Receipt& receipt : offer.stripe) {
    const RecordHeader& header = member++->header;
    if (!signer_.is_genuine(offer.step, {header.slot, header.digest}, receipt))
      return fail(Code::kInvalid, "a stripe's receipt is not for its record");
    const HelperEntry* holder = node_.directory.helper(receipt.holder);
    if (receipt.disk == disk_ || holder == nullptr || holder->state == HelperState::kLost)
      return fail(Code::kUnavailable, "a stripe's records must be on other helpers of the pool");
  }
  return {};
}

void Intake::on_synced(uint64_t id, const Result<>& synced) {
  if (!synced) node_.count("staging_failed");
  if (!synced) end(id, {Code::kUnavailable, synced.error().message, WaitCause::kHelperDisk});
  synced ? credit_.note_synced(id) : credit_.drop(id);
  if (const auto waiting = pieces_.find(id); waiting != pieces_.end()) waiting->second.is_synced = true;
  answer_if_done(id);
}

void Intake::answer_if_done(uint64_t id) {
  const auto found = pieces_.find(id);
  if (found == pieces_.end() || !found->second.is_synced || !found->second.copied) return;
  const Incoming& piece = found->second;
  const StepName& step = piece.arrival.offer().step;
  PieceAnswer answer{.view = node_.directory.view_version(),
                     .domain = view_entry({}, node_.self.domain).domain,
                     .keeps_apart = node_.directory.view().keeps_apart};
  std::vector<RecordKey> copied_keys;
  Holders holders{node_.self.incarnation};
  auto copied = piece.copied->begin();
  for (const Result<RecordKey>& key : piece.blocks) {
    Result<Receipts> receipts = key.and_then([&](const RecordKey& /*sound*/) { return *copied++; });
    if (receipts && !receipts->empty()) {
      holders.resize(1);
      for (const Receipt& receipt : *receipts) holders.push_back(receipt.holder);
      copied_keys.push_back(*key);
    }
    if (receipts) {
      receipts->insert(receipts->begin(), signer_.receipt(step, *key, node_.self.incarnation, disk_,
                                                          node_.directory.failures()));
    }
    answer.blocks.push_back(PerBlock<Receipts>::of(std::move(receipts)));
  }
  if (!copied_keys.empty()) depot_.placed(step, copied_keys, holders);
  node_.count("pieces_held");
  if (!piece.arrival.offer().raw.empty()) node_.count("pieces_compressed");
  piece.caller.reply(answer);
  forget(id);
}

void Intake::on_cancel(const CancelPiece& request, const Caller& caller) {
  const std::optional<uint64_t> id = id_of(request.piece, caller);
  if (id) node_.count("pieces_cancelled");
  if (id) end(*id, {Code::kUnavailable, "the piece was cancelled"});
}

void Intake::on_placed(const Placed& notice, const Caller& caller) {
  const bool may_write =
      caller.principal().is_pool() || node_.directory.run_for(notice.step.run, caller.principal());
  if (may_write && !notice.holders.empty() && notice.holders.size() <= kMaxHolders)
    depot_.placed(notice.step, notice.keys, notice.holders, notice.parities, caller.link());
}

void Intake::end(uint64_t id, const Error& why) {
  const auto found = pieces_.find(id);
  if (found == pieces_.end()) return;
  found->second.caller.refuse(why);
  forget(id);
}

// A piece that has reached the disk keeps its credit until it is synced.
void Intake::forget(uint64_t id) {
  const auto node = pieces_.extract(id);
  const Incoming& piece = node.mapped();
  ids_.erase({piece.arrival.offer().piece, piece.caller.principal().user});
  if (!piece.blocks.empty()) return;
  arriving_bytes_ -= piece.arrival.received();
  offered_bytes_[piece.owner] -= piece.arrival.size();
  credit_.drop(id);
}

// Newest first, so that none of them is granted the credit of another.
void Intake::end_if(const std::function<bool(const Incoming&)>& is_over, const Error& why) {
  std::vector<uint64_t> over;
  for (const auto& [id, piece] : pieces_) {
    if (is_over(piece)) over.push_back(id);
  }
  for (; !over.empty(); over.pop_back()) end(over.back(), why);
}

void Intake::close() {
  end_if([](const Incoming& piece) { return !piece.copied; }, {Code::kUnavailable, "the helper is draining"});
}

Task<> Intake::end_idle_pieces() {
  for (;;) {
    if (pieces_.empty()) co_await first_piece_;
    co_await sleep(node_.loop, kIdleTime);
    // Short of memory, it waits less for a sender that has paused.
    const Instant since = node_.loop.now() - (arriving_bytes_ > kMostHeldBytes ? kIdleTime : kLongestRest);
    end_if([since](const Incoming& piece) { return piece.heard < since; },
           {Code::kUnavailable, "the piece is overdue"});
  }
}

}  // namespace tp
