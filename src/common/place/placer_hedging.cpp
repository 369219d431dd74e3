// When the Placer takes a copy for late, and what it does then.
#include "common/place/placer.hpp"

namespace tp {

void Placer::note_own_delay(Copy& copy) {
  copy.was_held_up = copy.was_held_up || loop_.now() - copy.check_at > kLeastLate;
}

void Placer::note_speed(Copy& copy) {
  note_own_delay(copy);
  if (copy.was_held_up) return;
  const Instant now = loop_.now();
  routes_.note_wait(Routes::Wait::kBytes, copy.to, copy.flight.longest_wait(now), now);
  if (const std::optional<Duration> wait = copy.flight.longest_wait_to_arrive(now))
    routes_.note_wait(Routes::Wait::kArrival, copy.to, *wait, now);
  if (const std::optional<double> pace = copy.flight.seconds_per_byte(now))
    routes_.note_pace(copy.to, *pace, now);
  if (const std::optional<Duration> wait = copy.flight.wait_for_receipt(now)) {
    routes_.note_wait(Routes::Wait::kReceipt, copy.to, *wait, now);
    if (copy.job.size > kLongSyncBytes) routes_.note_wait(Routes::Wait::kLongReceipt, copy.to, *wait, now);
  }
}

// A sound helper has had one of its offers delivered, and no helper has said a word since. A hedge
// would only give up the piece's place in one queue for the end of another, and lengthen both.
bool Placer::pool_is_slow(const Job& job) const {
  if (heard_ >= job.began || job.in_flight <= routes_.failures()) return false;
  std::vector<Address> reached;
  for (const auto& [number, copy] : copies_) {
    if (&copy.job == &job && !rpc_.is_stuck(copy.control, kQueueSlack)) reached.push_back(copy.to);
  }
  return routes_.has_a_sound_one(reached);
}

// More helpers may have failed than the pool bears, and a further one that answers at once shows that.
void Placer::ask_a_witness(Job& job) {
  const Instant now = loop_.now();
  if (now - job.began < kLeastLate || job.has_asked_a_witness || !pool_is_slow(job)) return;
  std::vector<Address> asked;
  std::ranges::transform(job.taken(), std::back_inserter(asked), &ViewEntry::address);
  const Address witness = routes_.for_call(job.piece.run, 0, asked, now);
  job.has_asked_a_witness = true;
  if (job.trouble.empty() && !asked.empty())
    job.trouble = {WaitCause::kHelperFault, fmt::format("{}: it is late", asked.front())};
  if (witness.empty()) return;
  rpc_.call(peers_.link(witness), Ping{}, {kMostLate}, [this, now](const Result<NoReply>& /*answer*/) {
    if (loop_.now() - now < kLeastLate) heard_ = loop_.now();
  });
}

// A piece that has been late more often than helpers may fail gets twice as long each time, so it gets
// through however slow the link. But a helper that has not said a word gets that only if no other has,
// and one whose link is slow only if other links were: disks that were late are no excuse for it.
Duration Placer::late_after(const Copy& copy) const {
  const Job& job = copy.job;
  const bool is_on_its_way = !copy.flight.goes_with_offer() && !copy.flight.has_arrived();
  const uint32_t hedges = !copy.flight.is_granted() ? job.silences : is_on_its_way ? job.stalls : job.hedges;
  Duration limit =
      routes_.late_after(is_on_its_way ? Routes::Wait::kArrival : Routes::Wait::kBytes, copy.to, loop_.now());
  if (pool_is_slow(job)) return kLongestSilence;
  // If the holders so far were slow by a fault, this helper is sound, and waiting for it costs nothing.
  // But they may only have been busy. That explains a wait for credit or a receipt, and none for a link.
  const bool waits_for_its_link =
      copy.flight.is_granted() && is_on_its_way && routes_.has_quick_link(loop_.now());
  if (job.size <= kChunkBytes && !job.piece.first_copy && job.holders.size() >= routes_.failures() &&
      job.quickest_copy > kMostLate && !waits_for_its_link)
    limit = std::max(limit, late_in_an_overload(job.quickest_copy));
  if (job.hedges == 0 && !job.piece.raw.empty() && copy.flight.goes_with_offer() &&
      routes_.has_quick_link(loop_.now())) {
    // Only the kernel can tell that a piece which went with its offer is still on its way.
    if (!copy.flight.is_granted() && rpc_.is_stuck(copy.control, kLeastLate)) return kLeastLate;
    // Two helpers that were slow with such pieces may both have waited for one that is faulty.
    limit = std::min(limit, kMostLate);
  }
  // A rank waits for this copy, and a kernel acknowledges it however busy the disks are.
  if (job.hedges == 0 && job.piece.from_helper && job.on_headway && copy.flight.goes_with_offer() &&
      !copy.flight.is_granted() && routes_.has_quick_link(loop_.now()) &&
      rpc_.is_stuck(copy.control, kLeastLate))
    limit = std::min(limit, kMostLate);
  // A kernel takes a connection however busy its helper is.
  if (rpc_.is_connecting(copy.control))
    return routes_.has_quick_link(loop_.now()) ? std::min(limit, kMostLate) : limit;
  // One hedge has shown that it is not the helpers, if all of them are as silent as the first.
  if (hedges > 0 && job.in_flight > routes_.failures() && heard_ < job.began && routes_.is_in_view(copy.to))
    return kMemory;
  for (size_t nth = routes_.failures(); nth < hedges && 2 * limit < kLongestRest; ++nth) limit *= 2;
  return limit;
}

// Whose link it is on shows at the next helper. Few bytes have gone, so that is cheap to find out.
bool Placer::meets_a_queue(const Copy& copy, Instant now) const {
  return copy.flight.may_have_met_a_queue(now) && rpc_.is_stuck(copy.bulk, 2 * kQueueSlack);
}

bool Placer::is_late(const Copy& copy, Instant now) const {
  if (meets_a_queue(copy, now) || copy.is_held_back_in_vain() || is_lifeless(copy, now)) return true;
  const Duration limit = late_after(copy);
  const Duration usual = routes_.usual_time(copy.job.size, copy.to, now);
  const Duration usual_receipt = routes_.usual_wait(Routes::Wait::kReceipt, copy.to, now);
  const Duration usual_long = routes_.usual_wait(Routes::Wait::kLongReceipt, copy.to, now);
  return now >= copy.flight.due(limit, usual_long) || copy.flight.crawls(limit, usual, now) ||
         copy.flight.lingers(limit, usual, usual_receipt, usual_long, now);
}

// Small parts are of no use if the queue is on its helper's link, and not on its own.
void Placer::ping_another(uint64_t number, Copy& copy) {
  const Instant now = loop_.now();
  if (!copy.flight.is_held_back(now)) copy.quick_pings = 0;
  if (!copy.flight.is_held_back(now) || now < copy.next_ping) return;
  const Address other = routes_.for_call(copy.job.piece.run, 0, {copy.to}, now);
  if (other.empty()) return;
  copy.next_ping = Instant::max();
  rpc_.call(peers_.link(other), Ping{}, {kMemory}, [this, number, now](const Result<NoReply>& answer) {
    const auto found = copies_.find(number);
    if (found == copies_.end()) return;
    Copy& held = found->second;
    const bool is_quick = answer && loop_.now() - now < rpc_.round_trip() + kQueueSlack / 2;
    held.quick_pings = is_quick ? held.quick_pings + 1 : 0;
    held.next_ping = now + kMostLate;
    if (is_quick && held.flight.is_starting()) held.flight.end_start();
  });
}

// A large piece may take seconds to sync, and only a hung disk need cost as long to notice.
void Placer::ask_for_life(uint64_t number, Copy& copy) {
  if (copy.job.size <= kLongSyncBytes || !copy.flight.has_arrived() || copy.asked_for_life) return;
  copy.asked_for_life = loop_.now();
  rpc_.call(copy.control, Ping{}, {kMemory}, [this, number](const Result<NoReply>& answer) {
    const auto found = copies_.find(number);
    if (answer && found != copies_.end()) found->second.asked_for_life.reset();
  });
}

// A helper checks a record in one turn of its loop, but its machine acknowledges packets meanwhile.
bool Placer::is_lifeless(const Copy& copy, Instant now) const {
  if (!copy.asked_for_life || copy.job.hedges > routes_.failures()) return false;
  const Duration silence = now - *copy.asked_for_life;
  return silence >= kMostLate || (silence >= kLeastLate && rpc_.is_stuck(copy.control, kLeastLate));
}

void Placer::watch(uint64_t number, Copy& copy) {
  // Others' receipts only put it off, and check() looks at them.
  copy.check_at =
      std::clamp(copy.flight.due(late_after(copy)), loop_.now() + kQueueSlack / 2, loop_.now() + kLeastLate);
  if (copy.flight.is_starting()) copy.check_at = loop_.now() + kQueueSlack / 2;
  copy.timer = loop_.at(copy.check_at, [this, number] { check(number); });
}

void Placer::check(uint64_t number) {
  const auto found = copies_.find(number);
  Copy& copy = found->second;
  const Instant now = loop_.now();
  note_own_delay(copy);
  // No call waits on that link, so nothing else tells that its parts are lost.
  if (copy.bulk != 0 && !rpc_.is_open(copy.bulk) && !copy.flight.has_arrived()) {
    copy.job.trouble = {WaitCause::kHelperFault, fmt::format("{}: the connection was closed", copy.to)};
    recall(number, copy);
    end_copy(found, false);
    return pump();
  }
  ping_another(number, copy);
  ask_for_life(number, copy);
  ask_a_witness(copy.job);
  // A process that has itself been held up may not even have sent what it waits for.
  if (!is_late(copy, now) || (now - copy.check_at > kQueueSlack / 2 && !std::exchange(copy.excused, true)))
    return watch(number, copy);
  hedge(found, now);
  pump();
}

void Placer::hedge(Copies::iterator found, Instant now) {
  auto& [number, copy] = *found;
  Job& job = copy.job;
  if (!copy.flight.is_granted()) job.piece.silent.push_back({copy.to, copy.domain});
  if (job.piece.silent.size() > routes_.failures()) job.piece.silent.erase(job.piece.silent.begin());
  if (rpc_.is_stuck(copy.control, kLeastLate) || rpc_.is_stuck(copy.bulk, kLeastLate) ||
      meets_a_queue(copy, now))
    job.unreached.insert(copy.to);
  if (copy.is_held_back_in_vain()) job.unreached.clear();
  // A machine that is switched off says nothing of how long others may take.
  if (rpc_.is_connecting(copy.control)) {
    if (hooks_.on_dark) hooks_.on_dark(copy.to);
    recall(number, copy);
    return give_up(found, {Code::kUnavailable, "its machine does not answer"});
  }
  note_speed(copy);
  // TCP would take long to notice that a cut has healed. But in an overload, connecting again only adds to
  // it.
  const bool link_is_stale = rpc_.is_open(copy.control) && rpc_.silence(copy.control) >= kMemory;
  if (link_is_stale) peers_.reset(copy.control);
  if (job.hedges++ == 0 && job.on_headway) job.on_headway();
  if (!copy.flight.is_granted()) ++job.silences;
  if (!copy.flight.has_arrived()) ++job.stalls;
  routes_.note_failed(copy.to, now);
  if (!job.tried.empty() && !link_is_stale) job.tried.insert(copy.to);
  job.trouble = {WaitCause::kHelperFault, fmt::format("{}: it is late", copy.to)};
  // Bytes that have arrived take no room, nor can those that went with the offer be taken back. And the hedge
  // may well do worse. Where two copies must keep to different domains, it has to be known who is in the
  // race. But a large piece may be late on every disk, and would cost too much to send again.
  const bool may_have_arrived =
      copy.flight.has_arrived() || (copy.flight.goes_with_offer() && !job.piece.raw.empty());
  if (may_have_arrived && (job.copies == 1 || job.size > kLongSyncBytes) && !job.piece.stripe) {
    copy.is_hedged = true;
    --job.in_flight;
  } else {
    recall(number, copy);
    end_copy(found, false);
  }
  if (job.hedges > routes_.failures() + 1 || heard_ < job.began) hooks_.on_failure();
}

// Closing the bulk link is the only way to take back bytes that have not arrived. The helper's other copies
// lose theirs too, and start again.
void Placer::recall(uint64_t number, const Copy& copy) {
  rpc_.tell(copy.control, CancelPiece{number});
  if (copy.bulk != 0 && copy.flight.on_wire() > 0) peers_.reset(copy.bulk);
}

}  // namespace tp
