// The Placer's jobs, and how their copies start, get their share of the window and end.
#include "common/place/placer.hpp"

namespace tp {

Placer::Placer(Loop& loop, Rpc& rpc, Peers& peers, Routes& routes, Hooks hooks, bool has_neighbours)
    : loop_(loop),
      rpc_(rpc),
      peers_(peers),
      routes_(routes),
      hooks_(std::move(hooks)),
      has_neighbours_(has_neighbours),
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
  job.counted = job.piece.from_helper || job.piece.is_urgent || job.piece.is_resent || job.piece.first_copy ||
                !job.piece.parity_of.empty();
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

Trouble Placer::trouble(const RunId& run) const {
  for (const auto& [serial, job] : jobs_) {
    if (job.piece.run.id == run && !job.trouble.empty()) return job.trouble;
  }
  const auto is_on_its_way = [](const auto& item) { return !item.second.flight.has_arrived(); };
  if (copies_.empty() || std::ranges::any_of(copies_, is_on_its_way)) return {};
  return {WaitCause::kHelpersBusy, "the helpers have yet to check and sync what they were sent"};
}

std::map<RunId, StepIndex> Placer::refused_steps() const {
  std::map<RunId, StepIndex> steps;
  for (const auto& [serial, job] : jobs_) {
    if (job.refusals <= routes_.failures() + 1 || !job.lacks_a_copy() || loop_.now() < job.began + kLeastLate)
      continue;
    StepIndex& latest = steps[job.piece.run.id];
    latest = std::max(latest, job.piece.step);
  }
  return steps;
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
    while (job.lacks_a_copy() && job.not_before <= now && (job.piece.is_urgent || has_room(job.piece.run.id)))
      start_copy(job);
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
  if (!job.piece.silent.empty()) {
    std::vector<ViewEntry> avoided = job.taken();
    avoided.insert(avoided.end(), job.piece.silent.begin(), job.piece.silent.end());
    std::optional<ViewEntry> elsewhere = routes_.for_copy(piece.run, width, avoided, now, true);
    if (elsewhere && !routes_.is_resting(elsewhere->address, now)) return elsewhere;
  }
  // A repair keeps all its helpers busy, and begins many pieces at once. All would go to the first to be
  // free.
  const Duration bearable_wait = piece.repairs ? kLongestHold : 0s;
  return routes_.for_copy(piece.run, width, job.taken(), now, keeps_apart(piece), job.tried, bearable_wait);
}

// After a hedge even a small piece waits for credit, which tells a slow helper from a dead one. So does a
// stripe's: else it would fill the window until it is synced, and a refusal would waste its bytes.
Flight Placer::flight_for(const Job& job) {
  const bool is_bulk = job.piece.stripe && job.size >= kLeastStripedBytes;
  const bool own_link_is_full = job.unreached.size() > routes_.failures();
  // The floors of all the neighbours' windows could take the link seconds, and drown their commits.
  const uint64_t first_part = window() - kChunkBytes + kLeastPartBytes;
  const bool starts_slowly = has_neighbours_ && first_part < std::min(kChunkBytes, job.size / 2);
  Flight flight(job.piece.bytes, loop_.now(), is_bulk || job.hedges > 0 || own_link_is_full || starts_slowly);
  if (own_link_is_full) {
    flight.go_gently(rpc_.round_trip());
  } else if (starts_slowly) {
    flight.start_slowly(first_part, rpc_.round_trip(), !job.unreached.empty());
  }
  return flight;
}

// A new record would rather have copies than wait for a helper that has been late. But what takes the place
// of a resend costs the links several times as much.
bool Placer::lacks_a_place(const Job& job, const std::optional<ViewEntry>& best) const {
  if (!best) return true;
  const bool rests = routes_.is_resting(best->address, loop_.now());
  return job.piece.is_resent ? rests && job.failures > 0 : rests || loop_.now() > job.piece.stripe->deadline;
}

void Placer::start_copy(Job& job) {
  Piece& piece = job.piece;
  const Instant now = loop_.now();
  const bool apart = keeps_apart(piece);
  const std::optional<ViewEntry> to = choose(job);
  if (piece.stripe && lacks_a_place(job, to)) {
    job.has_no_place = true;
    job.not_before = Instant::max();
    return wake_at(now);
  }
  const char* const which = job.taken().size() < 2 ? "second" : "further";
  if (!to && apart)
    return note_failure(job, {WaitCause::kTooFewHelpers,
                              fmt::format("no helper of another failure domain can take a {} copy", which)});
  if (!to)
    return note_failure(
        job, {WaitCause::kTooFewHelpers, fmt::format("the pool has no other helper for a {} copy", which)});
  job.taken().push_back(*to);
  ++job.in_flight;
  routes_.note_begun(to->address, job.size + kMessageBytes);

  const uint64_t number = ++last_copy_;
  const bool counts = !std::exchange(job.counted, true);
  Copy& copy = copies_
                   .emplace(number, Copy{job, to->address, to->domain, to->life, peers_.link(to->address), 0,
                                         counts, flight_for(job)})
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
                         piece.parity_row,
                         piece.is_urgent};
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
      const uint64_t room =
          limit - std::min(limit, copy.job.piece.is_urgent ? copy.flight.on_wire() : on_wire);
      Buffers bytes = copy.flight.next_part(room, loop_.now());
      if (bytes.empty()) break;
      on_wire += total_size(bytes);
      rpc_.tell(copy.bulk, part, std::move(bytes));
    }
  }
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
