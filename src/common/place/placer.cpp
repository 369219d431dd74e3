#include "common/place/placer.hpp"

#include "common/async/inbox.hpp"

namespace tp {

Placer::Placer(Loop& loop, Rpc& rpc, Peers& peers, Routes& routes, Hooks hooks)
    : loop_(loop),
      rpc_(rpc),
      peers_(peers),
      routes_(routes),
      hooks_(std::move(hooks)),
      last_copy_(loop.random() >> 1U) {}

Placer::~Placer() {
  loop_.cancel(wake_timer_);
  for (const auto& [number, copy] : copies_) loop_.cancel(copy.timer);
}

Placer::Ticket Placer::place(Piece piece, std::function<void(PieceReceipts)> done,
                             std::function<void()> on_headway) {
  const uint64_t serial = ++last_job_;
  Job& job = jobs_[serial] = {serial, std::move(piece), 0, std::move(done), std::move(on_headway)};
  held_bytes_ += job.size = total_size(job.piece.bytes);
  job.receipts.resize(job.piece.keys.size());
  job.began = loop_.now();
  job.counted = job.piece.from_helper || job.piece.first_copy || !job.piece.parity_of.empty();
  if (const std::optional<Piece::Held>& first = job.piece.first_copy) {
    job.receipts = {Receipts{first->receipt}};
    job.holders = job.piece.taken = {first->holder};
    job.disks = {first->receipt.disk};
  }
  job.copies = copies_for(job.piece);
  start_copies();
  return {nullptr, [this, serial](void* /*nothing*/) { drop(serial); }};
}

// One more copy than helpers may fail can always be under way, so that those never have the whole window. And
// a run that has none may pass a few others, so that a large one never has it either.
bool Placer::has_room(const RunId& run) {
  uint64_t owed = 0;
  size_t under_way = 0;
  bool has_one = false;
  std::vector<const RunId*> others;
  for (const auto& [number, copy] : copies_) {
    if (copy.flight.has_arrived() || copy.is_hedged) continue;
    ++under_way;
    owed += copy.flight.owed();
    const RunId& its = copy.job.piece.run.id;
    if (its == run) {
      has_one = true;
    } else if (others.size() < kCallsAtOnce &&
               std::ranges::none_of(others, [&](const RunId* one) { return *one == its; })) {
      others.push_back(&its);
    }
  }
  return under_way <= routes_.failures() || (!has_one && others.size() < kCallsAtOnce) || owed < window();
}

bool Placer::wants(const RunId& run) {
  const auto waits = [&](const auto& item) {
    return item.second.lacks_a_copy() && item.second.piece.run.id == run;
  };
  return has_room(run) && std::ranges::none_of(jobs_, waits);
}

uint64_t Placer::held_bytes(const RunId& run) const {
  uint64_t bytes = 0;
  for (const auto& [serial, job] : jobs_) bytes += job.piece.run.id == run ? job.size : 0;
  return bytes;
}

uint64_t Placer::waiting_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [serial, job] : jobs_) bytes += job.lacks_a_copy() ? job.size : 0;
  return bytes;
}

uint64_t Placer::unsent_bytes(const StepName& step, const RecordKey& key) const {
  const auto job = std::ranges::find_if(jobs_, [&](const auto& item) {
    const Piece& piece = item.second.piece;
    return piece.keys.size() == 1 && piece.keys.front() == key && piece.step == step.step &&
           piece.run.id == step.run;
  });
  if (job == jobs_.end() || !job->second.holders.empty()) return 0;
  uint64_t sent = 0;
  for (const auto& [number, copy] : copies_) {
    if (&copy.job == &job->second) sent = std::max(sent, copy.flight.sent());
  }
  return job->second.size - sent;
}

std::string Placer::trouble(const RunId& run) const {
  for (const auto& [serial, job] : jobs_) {
    if (job.piece.run.id == run && !job.trouble.empty()) return job.trouble;
  }
  return {};
}

// What was learnt of the old view's helpers is no reason to wait with the new one's.
void Placer::note_view() {
  for (auto next = copies_.begin(); next != copies_.end();) {
    const auto copy = next++;
    const auto is_its = [&](const ViewEntry& helper) {
      return helper.address == copy->second.to && helper.life == copy->second.life;
    };
    if (copy->second.flight.is_granted() || copy->second.flight.age(loop_.now()) < kLeastLate ||
        std::ranges::any_of(routes_.view().helpers, is_its))
      continue;
    Job& job = copy->second.job;
    job.silences = job.failures = 0;
    recall(copy->first, copy->second);
    end_copy(copy, false);
  }
  for (auto& [serial, job] : jobs_) {
    job.copies = copies_for(job.piece);
    std::erase_if(job.unreached, [this](const Address& helper) { return !routes_.is_in_view(helper); });
    if (job.failures > 0 && !job.has_no_place) job.not_before = std::min(job.not_before, loop_.now());
  }
  wake_at(loop_.now());
}

void Placer::wake_at(Instant when) {
  if (when >= wakes_at_) return;
  loop_.cancel(wake_timer_);
  wakes_at_ = when;
  wake_timer_ = loop_.at(when, [this] {
    wakes_at_ = Instant::max();
    pump();
  });
}

void Placer::pump() {
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    Job& job = next++->second;
    if (job.has_no_place) {
      finish(job, PieceReceipts(job.receipts.size(), fail(Code::kUnavailable, "no domain is left")));
    } else if (job.holders.size() >= job.copies) {  // The pool has been set to bear fewer failures.
      complete(job);
    }
  }
  send_parts();
  start_copies();
  hooks_.on_room();
}

void Placer::start_copies() {
  const Instant now = loop_.now();  // Read once, or a pause could end between the two looks at it.
  for (auto& [serial, job] : jobs_) {
    while (job.lacks_a_copy() && job.not_before <= now && has_room(job.piece.run.id)) start_copy(job);
    if (job.lacks_a_copy() && job.not_before > now) wake_at(job.not_before);
  }
}

size_t Placer::copies_for(const Piece& piece) const {
  return piece.copies.value_or(routes_.failures() + (piece.packer ? 0 : 1));
}

bool Placer::keeps_apart(const Piece& piece) const {
  return piece.stripe || (routes_.keeps_apart() && !piece.may_share_domain);
}

// A whole domain may be silent, so a hedge goes to another if one has a helper that is well.
std::optional<ViewEntry> Placer::choose(Job& job) {
  const Piece& piece = job.piece;
  const Instant now = loop_.now();
  const size_t width =
      std::min<uint64_t>(routes_.failures() + 2 + piece.bytes_behind / kPieceBytes, kMostUsed);
  if (!job.silent.empty()) {
    std::vector<ViewEntry> avoided = job.taken();
    avoided.insert(avoided.end(), job.silent.begin(), job.silent.end());
    std::optional<ViewEntry> elsewhere = routes_.for_copy(piece.run, width, avoided, now, true);
    if (elsewhere && !routes_.is_resting(elsewhere->address, now)) return elsewhere;
  }
  return routes_.for_copy(piece.run, width, job.taken(), now, keeps_apart(piece));
}

void Placer::start_copy(Job& job) {
  Piece& piece = job.piece;
  const Instant now = loop_.now();
  const bool apart = keeps_apart(piece);
  const std::optional<ViewEntry> to = choose(job);
  if (piece.stripe && (!to || now > piece.stripe->deadline || routes_.is_resting(to->address, now))) {
    job.has_no_place = true;
    job.not_before = Instant::max();
    return wake_at(now);
  }
  const char* const which = job.taken().size() < 2 ? "second" : "further";
  if (!to && apart)
    return note_failure(job, fmt::format("no helper of another failure domain can take a {} copy", which));
  if (!to) return note_failure(job, fmt::format("the pool has no other helper for a {} copy", which));
  job.taken().push_back(*to);
  ++job.in_flight;
  routes_.note_begun(to->address, job.size + kMessageBytes);

  const uint64_t number = ++last_copy_;
  const bool counts = !std::exchange(job.counted, true);
  // After a hedge even a small piece waits for credit, which tells a slow helper from a dead one. So does a
  // stripe's: else it would fill the window until it is synced, and a refusal would waste its bytes.
  const bool is_bulk = piece.stripe && job.size >= kLeastStripedBytes;
  const bool own_link_drops = job.unreached.size() > routes_.failures();
  Flight flight(piece.bytes, now, is_bulk || job.hedges > 0 || own_link_drops);
  if (own_link_drops) flight.go_gently();
  Copy& copy = copies_
                   .emplace(number, Copy{job, to->address, to->domain, to->life, peers_.link(to->address), 0,
                                         counts, flight})
                   .first->second;
  const bool whole = copy.flight.goes_with_offer();
  if (!whole) copy.bulk = peers_.link(copy.to, Traffic::kBulk);
  const OfferPiece offer{number,
                         {piece.run.id, piece.step},
                         piece.records,
                         piece.raw,
                         as_ms(now - piece.since),
                         counts,
                         piece.from_helper,
                         piece.parity_of,
                         piece.parity_checksum,
                         piece.repairs,
                         piece.parity_row};
  rpc_.call(
      copy.control, offer,
      {kLongestRest, whole ? piece.bytes : Buffers(), std::bind_front(&Placer::on_progress, this, number)},
      std::bind_front(&Placer::on_answer, this, number));
  watch(number, copy);
}

void Placer::send_parts() {
  uint64_t on_wire = 0;
  for (const auto& [number, copy] : copies_) on_wire += copy.flight.on_wire();
  const uint64_t limit = window();
  for (auto& [number, copy] : copies_) {
    for (;;) {
      const PiecePart part{number, copy.flight.sent()};
      Buffers bytes = copy.flight.next_part(limit - std::min(limit, on_wire), loop_.now());
      if (bytes.empty()) break;
      on_wire += total_size(bytes);
      rpc_.tell(copy.bulk, part, std::move(bytes));
    }
  }
}

void Placer::on_progress(uint64_t number, uint64_t bytes) {
  heard_ = loop_.now();
  const auto found = copies_.find(number);
  if (found == copies_.end()) return;
  Copy& copy = found->second;
  const Instant now = loop_.now();
  routes_.note_answer(copy.flight.age(now), now);
  if (const auto delivery = copy.flight.note_arrived(bytes, now))
    window_.note_delivered(now, delivery->bytes, delivery->latency);
  if (bytes == 0) routes_.note_busy(copy.to, now + copy.flight.wait_for_credit(now) - kRetryPause);
  copy.job.silences = 0;
  if (copy.job.on_headway) copy.job.on_headway();
  pump();
}

void Placer::on_answer(uint64_t number, Result<PieceAnswer> answer) {
  const auto copy = copies_.find(number);
  if (copy == copies_.end()) return;
  Job& job = copy->second.job;
  if (answer) heard_ = loop_.now();
  if (answer) job.silences = 0;
  if (answer) routes_.note_answer(copy->second.flight.age(heard_), heard_);
  if (answer) hooks_.on_view(answer->view, copy->second.to);
  if (answer && answer->not_now_ms > 0) {
    put_off(copy, answer->not_now_ms * 1ms, "the helpers are busy with other blocks");
  } else if (answer) {
    take_receipts(copy, *answer);
  } else if (answer.error().code == Code::kNotFound) {
    hooks_.on_unknown_run(job.piece.run.id);
    put_off(copy, kQueueSlack, answer.error().message);
  } else if (answer.error().code == Code::kNoSpace) {  // A quota, of which every helper would say the same.
    put_off(copy, kMostLate, answer.error().message);
  } else if (is_final(answer.error()) ||
             (!job.piece.parity_of.empty() && rpc_.is_open(copy->second.control))) {
    // Parity may be refused for another holder's sake, so that says nothing of this helper.
    finish(job, PieceReceipts(job.receipts.size(), fail(answer.error())));
  } else {
    give_up(copy, answer.error());
  }
  pump();
}

// The view by which the helper was chosen may be stale, so its own word counts.
Result<> Placer::check_domain(Job& job, const Address& from, const PieceAnswer& answer) {
  if (answer.keeps_apart) routes_.note_apart(answer.view);
  std::vector<ViewEntry>& taken = job.taken();
  std::ranges::find(taken, from, &ViewEntry::address)->domain = answer.domain;
  if (!keeps_apart(job.piece) || std::ranges::count(taken, answer.domain, &ViewEntry::domain) == 1) return {};
  return fail(Code::kUnavailable, "it is in the failure domain of another copy");
}

void Placer::take_receipts(Copies::iterator copy, const PieceAnswer& answer) {
  Job& job = copy->second.job;
  if (answer.blocks.size() != job.receipts.size())
    return give_up(copy, {Code::kCorrupt, "its answer is malformed"});
  std::optional<uint64_t> disk;
  for (const PerBlock<Receipts>& block : answer.blocks) {
    const Result<Receipts> receipts = block.result();
    if (!receipts && !is_final(receipts.error()) && job.piece.from_helper)
      return give_up(copy, receipts.error());
    if (!receipts || receipts->empty()) continue;
    disk = receipts->front().disk;
    routes_.note_failures(receipts->front().failures);
  }
  if (disk && std::ranges::count(job.disks, *disk) > 0)
    return give_up(copy, {Code::kUnavailable, "it has the first copy, from another address"});
  if (const Result<> apart = check_domain(job, copy->second.to, answer); !apart)
    return give_up(copy, apart.error());
  if (disk) job.disks.push_back(*disk);
  for (size_t i = 0; i < job.receipts.size(); ++i) {
    const Result<Receipts> more = answer.blocks[i].result();
    Result<Receipts>& all = job.receipts[i];
    if (!more) all = more;
    if (all) all->insert(all->end(), more->begin(), more->end());
  }

  const Instant now = loop_.now();
  if (const auto delivery = copy->second.flight.note_arrived(job.size, now))
    window_.note_delivered(now, delivery->bytes, delivery->latency);
  note_speed(copy->second);
  routes_.note_well(copy->second.to);
  job.holders.push_back(*std::ranges::find(job.taken(), copy->second.to, &ViewEntry::address));
  end_copy(copy, true);
  job.copies = std::max(job.copies, copies_for(job.piece));
  if (job.holders.size() < job.copies) return;
  complete(job);
}

void Placer::complete(Job& job) {
  if (job.piece.stripe) {
    job.piece.stripe->deadline = std::min(job.piece.stripe->deadline, loop_.now() + kStagedLasts);
    if (!job.disks.empty()) job.piece.stripe->holders[job.disks.front()] = job.holders.front();
  } else if (job.piece.raw.empty()) {
    tell_holders(job);
  }
  finish(job, std::move(job.receipts));
}

void Placer::tell_holders(const Job& job) {
  const Piece& piece = job.piece;
  Placed notice{{piece.run.id, piece.step}, {}, piece.partners};
  if (piece.packer) notice.holders.insert(notice.holders.begin(), *piece.packer);
  for (size_t i = 0; i < job.receipts.size(); ++i) {
    if (!job.receipts[i]) continue;
    notice.keys.push_back(piece.keys[i]);
    if (notice.keys.size() > 1) continue;
    for (const Receipt& receipt : *job.receipts[i]) notice.holders.push_back(receipt.holder);
  }
  if (notice.keys.empty()) return;
  for (const ViewEntry& holder : job.holders) tell(holder, notice);
}

// A busy helper means trying another. With more than may be faulty, the run waits for the first to be free.
void Placer::put_off(Copies::iterator copy, Duration busy_for, std::string reason) {
  Job& job = copy->second.job;
  // A helper's guess is poor early in a burst, so a sender waits at most a part of what it has waited.
  const Duration most = std::clamp((loop_.now() - job.piece.since) / kLateFactor, kRetryPause, kMostLate);
  const Instant free = loop_.now() + jittered(loop_, std::min(busy_for, most));
  routes_.note_busy(copy->second.to, free);
  end_copy(copy, false);
  job.trouble = std::move(reason);
  job.refusals_end.push_back(free);
  if (job.refusals_end.size() <= routes_.failures()) return;
  job.silent.clear();  // The other domains are busy.
  job.not_before = std::ranges::min(std::exchange(job.refusals_end, {}));
}

void Placer::give_up(Copies::iterator copy, const Error& why) {
  Job& job = copy->second.job;
  const bool is_news = !routes_.is_resting(copy->second.to, loop_.now());
  routes_.note_failed(copy->second.to, loop_.now());
  std::string reason = blame(copy->second.to, why);
  const Duration took = copy->second.flight.age(loop_.now());
  end_copy(copy, false);
  note_failure(job, std::move(reason));
  // After a shrink most of an old view may be gone, so the pause grows only once it comes round to them
  // again.
  if (is_news) job.not_before = loop_.now() + kRetryPause;
  // Helpers that are slow even to fail are overloaded, or the way to them is.
  if (job.failures > routes_.failures() + 1) job.not_before += random_part(loop_, std::min(took, kMemory));
}

void Placer::note_failure(Job& job, std::string reason) {
  job.trouble = std::move(reason);
  job.not_before = loop_.now() + pause_after(++job.failures);
  hooks_.on_failure();
}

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

// A piece that has been late more often than helpers may fail gets twice as long each time, so it gets
// through however slow the link. But a helper that has not said a word gets that only if no other has.
Duration Placer::late_after(const Copy& copy) const {
  const Job& job = copy.job;
  const uint32_t hedges = copy.flight.is_granted() ? job.hedges : job.silences;
  const bool is_on_its_way = !copy.flight.goes_with_offer() && !copy.flight.has_arrived();
  Duration limit =
      routes_.late_after(is_on_its_way ? Routes::Wait::kArrival : Routes::Wait::kBytes, copy.to, loop_.now());
  if (job.hedges == 0 && !job.piece.raw.empty() && copy.flight.goes_with_offer() &&
      routes_.has_quick_link(loop_.now())) {
    // Only the kernel can tell that a piece which went with its offer is still on its way.
    if (!copy.flight.is_granted() && rpc_.is_stuck(copy.control, kLeastLate)) return kLeastLate;
    // Two helpers that were slow with such pieces may both have waited for one that is faulty.
    limit = std::min(limit, kMostLate);
  }
  if (rpc_.is_connecting(copy.control)) return limit;
  // One hedge has shown that it is not the helpers, if all of them are as silent as the first.
  if (hedges > 0 && job.in_flight > routes_.failures() && heard_ < job.began && routes_.is_in_view(copy.to))
    return kMemory;
  for (size_t hedge = routes_.failures(); hedge < hedges && 2 * limit < kLongestRest; ++hedge) limit *= 2;
  return limit;
}

void Placer::watch(uint64_t number, Copy& copy) {
  // Others' receipts only put it off, and check() looks at them.
  copy.check_at =
      std::clamp(copy.flight.due(late_after(copy)), loop_.now() + kQueueSlack / 2, loop_.now() + kLeastLate);
  copy.timer = loop_.at(copy.check_at, [this, number] { check(number); });
}

void Placer::check(uint64_t number) {
  const auto found = copies_.find(number);
  Copy& copy = found->second;
  Job& job = copy.job;
  const Instant now = loop_.now();
  note_own_delay(copy);
  // No call waits on that link, so nothing else tells that its parts are lost.
  if (copy.bulk != 0 && !rpc_.is_open(copy.bulk) && !copy.flight.has_arrived()) {
    job.trouble = fmt::format("{}: the connection was closed", copy.to);
    recall(number, copy);
    end_copy(found, false);
    return pump();
  }
  const Duration limit = late_after(copy);
  const Duration usual = routes_.usual_time(job.size, copy.to, now);
  const Duration usual_receipt = routes_.usual_wait(Routes::Wait::kReceipt, copy.to, now);
  const Duration usual_long = routes_.usual_wait(Routes::Wait::kLongReceipt, copy.to, now);
  const bool is_late = now >= copy.flight.due(limit, usual_long) || copy.flight.crawls(limit, usual, now) ||
                       copy.flight.lingers(limit, usual, usual_receipt, usual_long, now);
  // A process that has itself been held up may not even have sent what it waits for.
  if (!is_late || (now - copy.check_at > kQueueSlack / 2 && !std::exchange(copy.excused, true)))
    return watch(number, copy);

  if (!copy.flight.is_granted()) job.silent.push_back({copy.to, copy.domain});
  if (job.silent.size() > routes_.failures()) job.silent.erase(job.silent.begin());
  if (rpc_.is_stuck(copy.control, kLeastLate) || rpc_.is_stuck(copy.bulk, kLeastLate))
    job.unreached.insert(copy.to);
  // A machine that is switched off says nothing of how long others may take.
  if (rpc_.is_connecting(copy.control)) {
    if (hooks_.on_dark) hooks_.on_dark(copy.to);
    recall(number, copy);
    give_up(found, {Code::kUnavailable, "its machine does not answer"});
    return pump();
  }
  note_speed(copy);
  // TCP would take long to notice that a cut has healed. But in an overload, connecting again only adds to
  // it.
  if (rpc_.is_open(copy.control) && rpc_.silence(copy.control) >= kMemory) peers_.reset(copy.control);
  if (job.hedges++ == 0 && job.on_headway) job.on_headway();
  if (!copy.flight.is_granted()) ++job.silences;
  routes_.note_failed(copy.to, now);
  job.trouble = fmt::format("{}: it is late", copy.to);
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
  pump();
}

// Closing the bulk link is the only way to take back bytes that have not arrived. The helper's other copies
// lose theirs too, and start again.
void Placer::recall(uint64_t number, const Copy& copy) {
  rpc_.tell(copy.control, CancelPiece{number});
  if (copy.bulk != 0 && copy.flight.on_wire() > 0) peers_.reset(copy.bulk);
}

void Placer::end_copy(Copies::iterator copy, bool holds) {
  Job& job = copy->second.job;
  const Address& to = copy->second.to;
  loop_.cancel(copy->second.timer);
  routes_.note_ended(to, job.size + kMessageBytes, copy->second.flight.age(loop_.now()));
  if (!copy->second.is_hedged) --job.in_flight;
  if (!holds) std::erase_if(job.taken(), [&](const ViewEntry& helper) { return helper.address == to; });
  if (!holds && copy->second.counts) job.counted = false;
  copies_.erase(copy);
}

void Placer::finish(Job& job, PieceReceipts receipts) {
  const std::function<void(PieceReceipts)> done = std::move(job.done);
  drop(job.serial);
  done(std::move(receipts));
}

void Placer::drop(uint64_t serial) {
  const auto job = jobs_.find(serial);
  if (job == jobs_.end()) return;
  for (auto next = copies_.begin(); next != copies_.end();) {
    const auto copy = next++;
    if (&copy->second.job != &job->second) continue;
    rpc_.tell(copy->second.control, CancelPiece{copy->first});
    end_copy(copy, false);
    wake_at(loop_.now());
  }
  if (job->second.lacks_a_copy()) wake_at(loop_.now());
  held_bytes_ -= job->second.size;
  jobs_.erase(job);
}

}  // namespace tp
