// What the Placer does with a helper's progress, receipts and refusals.
#include "common/async/inbox.hpp"
#include "common/place/placer.hpp"

namespace tp {

void Placer::on_progress(uint64_t number, uint64_t bytes) {
  heard_ = loop_.now();
  const auto found = copies_.find(number);
  if (found == copies_.end()) return;
  Copy& copy = found->second;
  const Instant now = loop_.now();
  routes_.note_answer(copy.to, copy.flight.age(now), now);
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
  if (answer) routes_.note_answer(copy->second.to, copy->second.flight.age(heard_), heard_);
  if (answer) hooks_.on_view(answer->view, copy->second.to);
  if (!answer && rpc_.is_open(copy->second.control)) ++job.refusals;
  if (answer && answer->not_now_ms > 0) {
    put_off(copy, answer->not_now_ms * 1ms,
            {WaitCause::kHelpersBusy, "the helpers are busy with other blocks"});
  } else if (answer) {
    take_receipts(copy, *answer);
  } else if (answer.error().code == Code::kNotFound) {
    hooks_.on_unknown_run(job.piece.run.id);
    put_off(copy, kQueueSlack, Trouble::of(answer.error(), WaitCause::kLedger));
  } else if (answer.error().code == Code::kNoSpace) {  // A quota, of which every helper would say the same.
    put_off(copy, kMostLate, Trouble::of(answer.error(), WaitCause::kQuota));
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
  job.quickest_copy =
      std::min(job.quickest_copy, copy->second.was_held_up ? 0ms : copy->second.flight.age(now));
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
void Placer::put_off(Copies::iterator copy, Duration busy_for, Trouble reason) {
  Job& job = copy->second.job;
  // A helper's guess is poor early in a burst, so a sender waits at most a part of what it has waited.
  const Duration most = std::clamp((loop_.now() - job.piece.since) / kLateFactor, kRetryPause, kMostLate);
  const Instant free = loop_.now() + jittered(loop_, std::min(busy_for, most));
  routes_.note_busy(copy->second.to, free);
  // A stripe may have no other domain left. So it must not wait for a disk that is late with others' pieces.
  const Duration late = routes_.late_after(Routes::Wait::kBytes, copy->second.to, loop_.now());
  if (job.piece.stripe && busy_for > std::max(late, kMostLate))
    routes_.note_failed(copy->second.to, loop_.now());
  end_copy(copy, false);
  job.trouble = std::move(reason);
  job.refusals_end.push_back(free);
  if (job.refusals_end.size() <= routes_.failures()) return;
  job.piece.silent.clear();  // The other domains are busy.
  job.not_before = std::ranges::min(std::exchange(job.refusals_end, {}));
}

void Placer::give_up(Copies::iterator copy, const Error& why) {
  Job& job = copy->second.job;
  const bool is_news = !routes_.is_resting(copy->second.to, loop_.now());
  routes_.note_failed(copy->second.to, loop_.now());
  job.tried.insert(copy->second.to);
  Trouble reason{Trouble::of(why, WaitCause::kHelperFault).cause, blame(copy->second.to, why)};
  const Duration took = copy->second.flight.age(loop_.now());
  if (took > kLeastLate) job.slow_to_fail.insert(copy->second.to);
  end_copy(copy, false);
  note_failure(job, std::move(reason));
  // After a shrink most of an old view may be gone, so the pause grows only once it comes round to them
  // again.
  if (is_news) job.not_before = loop_.now() + kRetryPause;
  // Helpers that are slow even to fail are overloaded, or the way to them is, unless they may all be faulty.
  const Duration most = job.slow_to_fail.size() > routes_.failures() ? kMemory : kLeastLate;
  if (job.failures > routes_.failures() + 1) job.not_before += random_part(loop_, std::min(took, most));
}

void Placer::note_failure(Job& job, Trouble reason) {
  job.trouble = std::move(reason);
  job.not_before = loop_.now() + pause_after(++job.failures);
  hooks_.on_failure();
}

}  // namespace tp
