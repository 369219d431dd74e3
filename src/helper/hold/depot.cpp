#include "helper/hold/depot.hpp"

#include "common/async/heartbeat.hpp"
#include "helper/hold/held_steps.hpp"
#include "helper/hold/vouching.hpp"

namespace tp {
namespace {

constexpr const char* kNotThisHelper = "another helper has its address";

}  // namespace

Depot::Depot(Node& node, Journal& journal, UserMeter& users, uint64_t disk_bytes, uint64_t cache_bytes,
             DepotHooks hooks)
    : node_(node),
      journal_(journal),
      holdings_(node, journal_, disk_bytes, cache_bytes),
      stripes_(node, journal_, holdings_.reinforcing_room()),
      disk_watch_(node, journal_, "records", [this] { return any_entry(); }),
      scrubber_(node, journal_, holdings_, stripes_),
      unreadable_(node, holdings_, disk_watch_, write_back_),
      write_back_(node, journal_, holdings_, stripes_, late_files_, users, std::move(hooks.intake_load)),
      watchlist_(node, holdings_, write_back_, burst_),
      watch_(node, holdings_, write_back_, watchlist_, presence_),
      parity_watch_(node, holdings_, stripes_, presence_),
      take_over_(node, holdings_, stripes_, watchlist_),
      repair_(node, holdings_, stripes_, presence_, watchlist_, take_over_, passing_on_, resends_,
              hooks.copy_elsewhere),
      rebuilder_(node, holdings_, stripes_, presence_, take_over_, write_back_.room(), write_back_.shards(),
                 late_files_, resends_),
      spares_(node, holdings_, stripes_, presence_, watch_, disk_watch_),
      reinforcer_(node, holdings_, stripes_, presence_, write_back_, hooks.copy_elsewhere,
                  std::bind_front(&Repair::is_busy, &repair_)) {
  stripes_.on_change = [this] {
    parity_watch_.start();
    store_seeker_.start();
    rebuilder_.wake();
    spares_.start();
    reinforcer_.start();
  };
  holdings_.on_left = stripes_.on_left = std::bind_front(&ForwardingNotes::note_left, &forwarding_notes_);
  stripes_.on_doubt = [this] { repair_.wake(); };
  passing_on_.on_order = resends_.on_turn_ended = [this] { repair_.wake(); };
  watchlist_.on_change = [this] {
    repair_.wake();
    surplus_.start();
  };
  presence_.on_doubt = [this] {
    watch_.look_now();
    parity_watch_.look_now();
    repair_.wake();
  };
  // It has forgotten its partners. But many such records were stored long ago, and are dropped at once.
  holdings_.on_recovered = [this](Held& held) {
    watchlist_.add(held, node_.loop.now() + kStoresTurn);
    repair_.note_bare();
    reinforcer_.start();
    surplus_.start();
  };
  node_.directory.observe([this, failures = uint32_t{0}]() mutable {
    if (!node_.directory.loaded()) return;
    const uint32_t before = std::exchange(failures, node_.directory.failures());
    if (before > 0 && failures > before) note_raise();
    if (failures != before) repair_.wake();
  });
  serve_held_steps(node_, holdings_);
  node_.serve(this, &Depot::on_flush);
  node_.serve(this, &Depot::on_still_holding);
  node_.serve(this, &Depot::on_fetch);
  node_.serve(this, &Depot::on_given_up);
  node_.serve(this, &Depot::on_are_you_there);
  node_.serve(this, &Depot::on_can_you_give);
  node_.serve(this, &Depot::on_count_on_you);
  node_.serve(this, &Depot::on_do_you_have);
  node_.serve(this, &Depot::on_take_stripe);
}

void Depot::note_refusal() {
  const bool is_news = !holdings_.crowded();
  holdings_.note_refusal();
  if (is_news) write_back_.wake();
}

void Depot::note_raise() {
  watchlist_.add_all();
  for (const auto& [step, stripes] : stripes_.by_step()) {
    for (const StripeRef& stripe : stripes) stripe->is_outdated = stripe->fellows.empty();
  }
}

std::optional<Journal::EntryId> Depot::any_entry() const {
  for (const auto& [step, batch] : holdings_.batches()) {
    for (const auto& [version, held] : batch) {
      if (held->entry) return held->entry;
    }
  }
  return stripes_.by_step().empty() ? std::nullopt : stripes_.by_step().begin()->second.front()->entry;
}

bool Depot::takes_late(const StepName& step) const {
  return write_back_.room().is_late(step) && !full_for_repairs();
}

std::function<void(Result<>)> Depot::admit(uint64_t bytes, Room room, std::function<void(Result<>)> done) {
  const auto refusal = [](const char* why) {
    return Result<>(fail(Code::kUnavailable, "the helper {}", why));
  };
  // A disk that has just recovered may be the only place for a copy. Partners do not count on it yet.
  const bool is_full = room == Room::kWithinLimit && (holdings_.disk_full() || needs_its_room(bytes));
  if (node_.draining() || disk_watch_.fails_now() || is_full) {
    const char* const trouble = disk_watch_.fails_now() ? "has a failing disk" : "has no staging space left";
    const Result<> refused = refusal(node_.draining() ? "is draining" : trouble);
    node_.loop.post([refused, done = std::move(done)] { done(refused); });
    return nullptr;
  }
  return [this, refusal, bytes, room, done = std::move(done)](const Result<>& synced) {
    if (!synced && room == Room::kInLane) write_back_.room().make_way_for(bytes);
    forwarding_notes_.note_receipt();
    done(node_.draining() ? refusal("is draining") : synced);
  };
}

void Depot::hold(std::vector<Record> records, std::function<void(Result<>)> done, Room room, bool is_repair) {
  uint64_t bytes = 0;
  for (const Record& record : records) bytes += record.header.body_size();
  auto on_synced = admit(bytes, room, std::move(done));
  if (!on_synced) return;
  if (!is_repair) burst_.note_piece(write_back_.intake_is_pressed(), node_.loop.now());
  const std::vector<HeldRef> added = holdings_.add(std::move(records), std::move(on_synced));
  for (const HeldRef& held : added) held->is_repair = is_repair;
  watch_.await_placing(added);
  reinforcer_.start();
  surplus_.start();
  if (holdings_.crowded()) write_back_.wake();
}

void Depot::hold(const Stripe& stripe, std::function<void(Result<>)> done, const Holders& partners, Room room,
                 LinkId sender) {
  auto on_synced = admit(stripe.parity.size(), room, std::move(done));
  if (!on_synced) return;
  node_.count("stripes_held");
  if (sender != 0) {
    burst_.note_piece(write_back_.intake_is_pressed(), node_.loop.now());
    resends_.note_sender(sender);
  }
  stripes_.add(stripe, partners, sender, std::move(on_synced));
  if (holdings_.crowded()) write_back_.wake();
}

void Depot::placed(const StepName& step, const std::vector<RecordKey>& keys, const Holders& holders,
                   size_t parities, LinkId sender) {
  Holders partners = holders;
  if (holders.size() > kMaxHolders || std::erase(partners, node_.self.incarnation) == 0) return;
  if (parities > partners.size()) return stripes_.note_fellows(step, keys, partners);
  std::vector<HeldRef> records = holdings_.find(step, keys);
  std::erase_if(records, [](const HeldRef& held) { return !held->entry; });
  if (records.empty()) return;
  const Holders with_copies(partners.begin(), partners.end() - static_cast<ptrdiff_t>(parities));
  for (const HeldRef& held : records) {
    const bool is_senders_word = held->partners.empty() && !held->is_repair;
    held->add_partners(with_copies);
    for (uint32_t row = 0; row < parities; ++row) held->add_parity(partners[with_copies.size() + row], row);
    if (parities > 0) {
      holdings_.count_as(*held, Holding::kStriped);
      resends_.note_sender(held->sender = sender);
    }
    if (is_senders_word) held->doubts_partners = false;
  }
  assign(step, records, holders.front());
  watch_.watch(partners);
}

void Depot::assign(const StepName& step, std::span<const HeldRef> records, Incarnation packer) {
  const bool packs = packer == node_.self.incarnation;
  for (const HeldRef& held : records) {
    if (held->role == Held::Role::kPacker) continue;
    if (packs) {
      held->fresh = held->role == Held::Role::kUnplaced;
      held->packer = {};
    } else {
      held->role = Held::Role::kBackup;
      held->packer = packer;
      holdings_.uncache(*held);
    }
  }
  if (packs) write_back_.take(step, records);
}

bool Depot::can_answer(const HelperId& to, const Caller& caller) const {
  if (to == node_.self.id && holdings_.recovered()) return true;
  caller.refuse(
      {Code::kUnavailable, to == node_.self.id ? "the helper is reading its disk" : kNotThisHelper});
  return false;
}

bool Depot::can_vouch(Incarnation to, const Caller& caller) const {
  if (to == node_.self.incarnation && !disk_failing()) return true;
  caller.refuse({Code::kUnavailable, to == node_.self.incarnation ? "its disk fails" : kNotThisHelper});
  return false;
}

void Depot::on_flush(const Flush& request, const Caller& caller) {
  if (!can_answer(request.to, caller)) return;
  if (request.need != Need::kAwaited || !rebuilder_.is_needed_for(request))
    return write_back_.flush(request, caller);
  node_.count("stripe_flushed_on_request");
  write_back_.start_flush(request);
  scope_.spawn(rebuild_and_flush(request, caller));
}

Task<> Depot::rebuild_and_flush(Flush request, Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, kWritingHeartbeat);
  const Result<> rebuilt = co_await rebuilder_.await(request);
  rebuilt ? write_back_.flush(request, caller) : caller.refuse(rebuilt.error());
}

void Depot::on_still_holding(const StillHolding& question, const Caller& caller) {
  if (!can_answer(question.to, caller)) return;
  StillHolding::Reply reply;
  std::map<StepName, std::vector<HeldRef>> by_step;
  for (const auto& [step, version, stripe, row] : question.items) {
    if (row >= kMaxStripeRows) return caller.refuse({Code::kInvalid, "a stripe has no such parity"});
    const HeldRef held = holdings_.find(step, version);
    StillHolding::Word& word = reply.emplace_back();
    if (!held || !held->is_on_disk()) continue;
    by_step[step].push_back(held);
    // A stripe may have been copied here, and a parity on the record's own disk does not protect it.
    if (question.from != node_.self.incarnation) {
      held->add_parity(question.from, row);
      if (held->partners_with_copies().empty()) holdings_.count_as(*held, Holding::kStriped);
      for (const Held::Asker& earlier : held->askers)
        held->is_in_several_stripes |= earlier.helper != Incarnation{} && earlier.stripe != stripe;
      held->askers.at(row) = {question.from, stripe};
    }
    const Held::Asker& other = held->askers.at(1 - row);
    word = {true, static_cast<uint32_t>(held->partners_with_copies().size()),
            other.stripe == stripe ? other.helper : Incarnation{}};
  }
  for (const auto& [step, records] : by_step) {
    assign(step, records, node_.self.incarnation);
    if (question.hurry) write_back_.take_now(step, {});
  }
  if (!by_step.empty()) watch_.watch({question.from});
  spares_.start();
  caller.reply(reply);
}

void Depot::on_fetch(const FetchRecord& request, const Caller& caller) {
  if (!can_answer(request.to, caller)) return;
  if (request.parity_of)
    return scope_.spawn(answer_fetch(stripes_.find(request.step, *request.parity_of), caller));
  scope_.spawn(answer_fetch(holdings_.find(request.step, request.record), caller));
}

Task<> Depot::answer_fetch(StripeRef held, Caller caller) {
  if (!held) co_return caller.refuse({Code::kNotFound, "the helper cannot give the parity"});
  const Result<Stripe> stripe = co_await stripes_.load(held);
  stripe ? caller.reply_with_payload(encode_stripe(*stripe)) : caller.refuse(stripe.error());
}

Task<> Depot::answer_fetch(HeldRef held, Caller caller) {
  std::vector<HeldRef> records;
  if (held && held->entry) records.push_back(held);
  const Loaded loaded = co_await holdings_.load(std::move(records));
  if (loaded.records.empty()) co_return caller.refuse({Code::kNotFound, "the helper cannot give the record"});
  caller.reply_with_payload(encode_record(loaded.records.front()));
}

void Depot::on_given_up(const GivenUp& notice, const Caller& /*caller*/) {
  const bool sender_has_them = std::ranges::count(notice.heirs, notice.from) > 0;
  if (!notice.heirs.empty()) stripes_.note_safe(notice.step, notice.records, notice.heirs, sender_has_them);
  Holders heirs = notice.heirs;
  std::erase(heirs, node_.self.incarnation);
  // A partner that has completed a repair may not know who else has a parity.
  const bool is_repair = heirs.size() < notice.heirs.size() && sender_has_them;
  std::map<Address, std::vector<RecordVersion>> of_parity;
  std::vector<HeldRef> records;
  for (const RecordVersion& version : notice.records) {
    const HeldRef held = holdings_.find(notice.step, version);
    if (!held || !held->entry) continue;
    held->remove_partner(notice.from);
    held->add_partners(heirs);
    if (held->packer == notice.from) held->packer = heirs.empty() ? Incarnation{} : heirs.front();
    records.push_back(held);
    for (const auto& [holder, row] : held->parities) {
      if (!is_repair || holder == node_.self.incarnation) continue;
      if (const HelperEntry* helper = node_.directory.helper(holder))
        of_parity[helper->identity.address].push_back(version);
    }
  }
  for (auto& [address, versions] : of_parity)
    node_.rpc.tell(node_.peers.link(address),
                   GivenUp{notice.step, std::move(versions), notice.from, notice.heirs});
  if (records.empty()) return;
  heirs.empty() ? watchlist_.rescue(notice.step, records) : watch_.watch(heirs);
}

void Depot::on_are_you_there(const AreYouThere& question, const Caller& caller) {
  caller.expedite_next();
  if (can_vouch(question.to, caller))
    caller.reply(AreYouThere::Reply{stripes_.has_had_any(), forwarding_notes_.own()});
}

void Depot::on_can_you_give(const CanYouGive& question, const Caller& caller) {
  if (can_vouch(question.to, caller))
    scope_.spawn(answer_can_give(node_, presence_, holdings_, stripes_, question, caller));
}

void Depot::on_count_on_you(const CountOnYou& question, const Caller& caller) {
  if (can_vouch(question.to, caller)) caller.reply(spares_.vouch(question));
}

void Depot::on_do_you_have(const DoYouHave& question, const Caller& caller) {
  if (can_vouch(question.to, caller) && can_answer(node_.self.id, caller))
    caller.reply(copy_desk_.answer(question));
}

void Depot::on_take_stripe(const TakeStripe& request, const Caller& caller, const Buffer& payload) {
  if (request.to != node_.self.incarnation) return caller.refuse({Code::kUnavailable, kNotThisHelper});
  const Result<Stripe> stripe = decode_stripe(payload);
  if (!stripe) return caller.refuse(stripe.error());
  if (request.fellow != Incarnation{} && holdings_.full())
    return caller.refuse({Code::kUnavailable, "the helper has no staging space left"});
  const auto answer =
      [this, caller, fellow = request.fellow, hash = hash_of_records(*stripe), row = stripe->row,
       step = StepName{stripe->run, stripe->members.front().header.step}](const Result<>& synced) {
        if (const StripeRef held = stripes_.find(step, hash, row); held && fellow != Incarnation{})
          add_partners(held->fellows, {fellow});
        caller.reply(synced.map([] { return NoReply(); }));
      };
  hold(*stripe, answer, request.partners);
}

void Depot::drain() {
  write_back_.drain();
  stripes_.drop_spent();
  for (const StepName& step : holdings_.steps()) {
    const std::vector<HeldRef> records = holdings_.of(step);
    for (const HeldRef& held : records) {
      if (!held->entry) holdings_.drop(held);  // Nobody counts on it, and its disk may be stuck.
    }
    write_back_.take_now(step, records);
  }
  passing_on_.start();
  const auto is_empty = [this] { return holdings_.batches().empty() && stripes_.by_step().empty(); };
  late_files_.drain(is_empty);
  forwarding_notes_.drain([this, is_empty] { return holdings_.recovered() && is_empty(); });
  repair_.wake();
}

const char* Depot::drain_obstacle() const {
  if (!holdings_.recovered()) return "it is reading its disk";
  if (!holdings_.batches().empty()) return "neither the store nor other helpers have taken its records";
  if (!stripes_.by_step().empty()) return "it holds parity for records that are not yet safe without it";
  if (late_files_.keeps_a_drainer()) return "it is writing to the store";
  if (forwarding_notes_.keeps_a_drainer()) return "it is telling the pool who has its records";
  return nullptr;
}

}  // namespace tp
