#include "rank/uplink/waitlist.hpp"

#include "common/format/stripe.hpp"

namespace tp {

Inbox<Result<Receipts>> Waitlist::add(Block& block) {
  enqueue(block);
  Run& run = runs_.at(block.run.id);
  if (block.striped_size > 0)
    run.is_gathering = loop_.now() < std::exchange(run.gap_ends, loop_.now() + kLongestGap);
  if (!block.is_raw && block.size >= std::min(least_striped_bytes_, kMessageBytes))
    run.may_shrink.insert(&block);
  return block.placed.emplace(loop_);
}

void Waitlist::enqueue(Block& block) {
  call_back(block);
  block.striped_size = striped_size(block);
  Run& run = runs_[block.run.id];
  const bool may_wait =
      block.size < std::min(least_striped_bytes_, kMessageBytes) && run.bytes < kChunkBytes / 2;
  const Instant leaves_by = may_wait ? block.leaves_by : Instant();
  run.leaves_by = run.bytes == 0 ? leaves_by : std::min(run.leaves_by, leaves_by);
  run.unfetched.insert(&block);
  run.bytes += block.size;
}

void Waitlist::call_back(Block& block) {
  if (const std::optional<Instant> left = std::exchange(block.left_alone, std::nullopt))
    leavers_.erase({*left, block.serial});
  sent_.erase(block.serial);
  block.piece.reset();
}

uint64_t Waitlist::unsent_bytes(const Block& block) const {
  if (!block.left_alone) return 0;
  return placer_.unsent_bytes({block.run.id, block.step}, {block.raw.slot, block.raw.digest});
}

uint64_t Waitlist::striped_size(const Block& block) const {
  const bool fits = block.size >= least_striped_bytes_ && block.size <= kMaxStripeBodyBytes;
  return fits && !block.is_raw && !block.is_decided ? block.size : 0;
}

// The block is in none of the three queues, whose order depends on its size.
void Waitlist::resize(Run& run, Block& block, uint64_t size) const {
  Blocks::node_type unasked = run.may_shrink.extract(&block);
  run.bytes -= block.size - size;
  block.size = size;
  block.striped_size = striped_size(block);
  run.may_shrink.insert(std::move(unasked));
}

bool Waitlist::awaits_bytes(const Block& block) const {
  const auto run = runs_.find(block.run.id);
  return run != runs_.end() && run->second.fetching.contains(&block);
}

void Waitlist::supply(Block& block, Buffer bytes) {
  if (!bytes.empty() && bytes.size() + kMessageBytes < unsent_bytes(block)) enqueue(block);
  const auto found = runs_.find(block.run.id);
  const bool fits = block.is_raw ? bytes.size() == block.size : !bytes.empty() && bytes.size() <= block.size;
  if (found == runs_.end() || !fits) return;
  Run& run = found->second;
  const bool was_ready = run.ready.erase(&block) > 0;
  if (!was_ready && run.unfetched.erase(&block) + run.fetching.erase(&block) == 0) return;
  if (was_ready) run.ready_bytes -= block.size;
  resize(run, block, bytes.size());
  if (!was_ready && held_bytes() >= kMostHeldBytes &&
      !fits_own_room(block, run.ready_bytes)) {  // It came unasked, or after its room had lapsed.
    run.unfetched.insert(&block);
    return;
  }
  block.bytes = std::move(bytes);
  run.ready.insert(&block);
  run.ready_bytes += block.size;
}

void Waitlist::take_out(Run& run, Block& block) {
  run.may_shrink.erase(&block);
  const bool was_ready = run.ready.erase(&block) > 0;
  if (was_ready) run.ready_bytes -= block.size;
  if (was_ready || run.unfetched.erase(&block) + run.fetching.erase(&block) > 0) run.bytes -= block.size;
}

void Waitlist::settle(Block& block) {
  if (const auto run = runs_.find(block.run.id); run != runs_.end()) take_out(run->second, block);
  sent_.erase(block.serial);
}

void Waitlist::remove(Block& block) {
  settle(block);
  call_back(block);
}

// Their ranks still have the bytes.
void Waitlist::take_back(const RunId& id, StepIndex from) {
  std::vector<Block*> blocks(runs_[id].ready.begin(), runs_[id].ready.end());
  for (const auto& [serial, block] : sent_) blocks.push_back(block);
  for (Block* block : blocks) {
    if (block->run.id != id || block->step < from) continue;
    settle(*block);
    block->bytes = {};
    enqueue(*block);
  }
}

// A pool that has no room for some blocks still takes those of a run's next step. So refused blocks give up
// their place and their memory to an earlier step of their run, and their memory to a run that has none.
void Waitlist::make_way() {
  const auto lacks_memory = [this](const auto& item) {
    const auto& [id, run] = item;
    return !run.unfetched.empty() && run.fetching.empty() && run.ready.empty() && placer_.held_bytes(id) == 0;
  };
  for (const auto& [id, refused] : placer_.refused_steps()) {
    Run& run = runs_[id];
    StepIndex earliest = refused;
    for (const Blocks* waiting : {&run.unfetched, &run.ready}) {
      if (!waiting->empty()) earliest = std::min(earliest, (*waiting->begin())->step);
    }
    if (earliest < refused) take_back(id, earliest + 1);
    if (held_bytes() < kMostHeldBytes || std::ranges::none_of(runs_, lacks_memory)) continue;
    take_back(id, 0);
    run.last_turn = ++turns_;
  }
}

uint64_t Waitlist::held_bytes() const {
  uint64_t bytes = placer_.held_bytes();
  for (const auto& [id, run] : runs_) {
    bytes += run.ready_bytes;
    for (const std::weak_ptr<Striping>& weak : run.stripes) {
      if (const auto stripe = weak.lock()) bytes += stripe->kept_bytes();
    }
  }
  return bytes;
}

// Each run has room for one piece, so that another's large block never keeps it out.
bool Waitlist::fits_own_room(const Block& block, uint64_t ahead) const {
  const uint64_t bytes = ahead + block.size;
  return bytes <= kPieceBytes && bytes + placer_.held_bytes(block.run.id) <= kPieceBytes;
}

// Room that a rank does not use lapses, as a helper's credit does.
bool Waitlist::has_lapsed(const Block& block) const { return loop_.now() - *block.fetched >= kCreditLife; }

// Those that have let room lapse, each with the most that may yet arrive from it at once.
std::map<LinkId, uint64_t> Waitlist::silent_ranks(const Run& run) const {
  std::map<LinkId, uint64_t> ranks;
  for (const Block* block : run.fetching) {
    if (has_lapsed(*block)) ranks[block->rank] = std::max(ranks[block->rank], block->size);
  }
  return ranks;
}

uint64_t Waitlist::promised_bytes(const Run& run) const {
  uint64_t bytes = 0;
  for (const Block* block : run.fetching) bytes += has_lapsed(*block) ? 0 : block->size;
  return bytes;
}

void Waitlist::pump() {
  make_way();
  for (auto& [id, run] : runs_) {
    std::erase_if(run.stripes, [](const auto& weak) { return weak.expired(); });
    run.is_gathering = run.is_gathering && loop_.now() < run.gap_ends;
    if (run.leaves_by <= loop_.now()) run.leaves_by = Instant();
  }
  std::erase_if(runs_, [this](const auto& item) {
    const Run& run = item.second;
    return run.unfetched.empty() && run.fetching.empty() && run.ready.empty() && run.stripes.empty() &&
           run.gap_ends <= loop_.now();
  });
  while (has_view_) {
    Run* next = nullptr;
    for (auto& [id, run] : runs_) {
      if (run.ready.empty() || (next != nullptr && next->last_turn <= run.last_turn)) continue;
      if ((*run.ready.begin())->is_decided || (run.leaves_by == Instant() && placer_.wants(id))) next = &run;
    }
    if (next == nullptr) break;
    if (!send_in_stripe(*next)) send_piece(*next);
    next->last_turn = ++turns_;
  }
  std::vector<Run*> in_turn;
  uint64_t held = held_bytes();
  uint64_t overdue = 0;
  for (auto& [id, run] : runs_) {
    in_turn.push_back(&run);
    held += promised_bytes(run);
    for (const auto& [rank, bytes] : silent_ranks(run)) overdue += bytes;
  }
  std::ranges::stable_sort(in_turn, {}, &Run::last_turn);
  // The ranks of a suspended job wake together, and send all that they were asked for.
  is_wary_ = overdue > kMostHeldBytes / 2 && held + overdue >= kMostHeldBytes * 3 / 2;
  for (Run* run : in_turn) fetch_ahead(*run, held);
  for (const auto& [id, run] : runs_) close_stripes(id, run);
  ask_to_shrink();
  ask_slow_leavers_to_shrink();
}

Instant Waitlist::next_pump() const {
  Instant next = leavers_.empty() ? Instant::max() : leavers_.begin()->first.first + kQueueSlack;
  for (const auto& [id, run] : runs_) {
    if (run.is_gathering) next = std::min(next, run.gap_ends);
    if (run.leaves_by != Instant()) next = std::min(next, run.leaves_by);
  }
  return next;
}

// The work is lost if a record leaves first. A rank with a core of its own needs about the time in which the
// link carries one window.
void Waitlist::ask_to_shrink() {
  uint64_t backlog = placer_.waiting_bytes();
  for (const auto& [id, run] : runs_) backlog += run.bytes;
  if (backlog <= ranks_for_a_core_ * pace_.note(loop_.now(), placer_.window(), backlog > 0)) return;
  for (auto& [id, run] : runs_) {
    if (run.may_shrink.empty() || placer_.wants(id)) continue;
    for (const Block* block : std::exchange(run.may_shrink, {})) block->shrink(false);
  }
}

// A rank with an uplink of its own has no backlog, however slow its link is.
void Waitlist::ask_slow_leavers_to_shrink() {
  while (!leavers_.empty() && leavers_.begin()->first.first + kQueueSlack <= loop_.now()) {
    const Block& block = *leavers_.extract(leavers_.begin()).mapped();
    if (unsent_bytes(block) > block.size / 2) block.shrink(true);
  }
}

bool Waitlist::expects_more(const RunId& id, StepIndex step) const {
  return runs_.at(id).is_gathering && lacks_a_rank(id, step);
}

// A block that waits for memory, or for a silent rank, is not.
bool Waitlist::is_coming(const Run& run, const std::function<bool(const Block&)>& fits) const {
  return std::ranges::any_of(run.ready, [&](const Block* block) { return fits(*block); }) ||
         std::ranges::any_of(run.fetching,
                             [&](const Block* block) { return !has_lapsed(*block) && fits(*block); });
}

bool Waitlist::send_in_stripe(Run& run) {
  Block* const block = *run.ready.begin();
  if (block->striped_size == 0) return false;
  const auto misfit = [&](const Striping& stripe) {
    return std::max(stripe.longest(), block->size) - std::min(stripe.longest(), block->size);
  };
  std::shared_ptr<Striping> stripe;
  for (const std::weak_ptr<Striping>& weak : run.stripes) {
    const std::shared_ptr<Striping> other = weak.lock();
    if (!other || !other->takes(block->step, block->raw.slot, block->size)) continue;
    if (!stripe || misfit(*other) < misfit(*stripe)) stripe = other;
  }
  if (!stripe) {
    const auto is_fellow = [block](const Block& other) {
      return other.step == block->step && other.raw.slot != block->raw.slot &&
             are_alike(other.striped_size, block->size);
    };
    if (placer_.stripe_width() < kLeastStripeRecords) return false;
    if (!is_coming(run, is_fellow) && !expects_more(block->run.id, block->step)) return false;
    run.stripes.emplace_back(stripe = std::make_shared<Striping>(loop_, placer_));
  }
  stripe->add(take_piece(run, {&block, 1}), *block->placed);
  block->piece = stripe;
  return true;
}

void Waitlist::close_stripes(const RunId& id, const Run& run) {
  for (const std::weak_ptr<Striping>& weak : run.stripes) {
    const std::shared_ptr<Striping> stripe = weak.lock();
    if (!stripe) continue;
    const auto fits = [&](const Block& block) {
      return stripe->takes(block.step, block.raw.slot, block.striped_size);
    };
    if (!stripe->is_open() || (!is_coming(run, fits) && !expects_more(id, stripe->step()))) stripe->close();
  }
}

void Waitlist::send_piece(Run& run) {
  const Block& first = **run.ready.begin();
  std::vector<Block*> blocks;
  std::vector<Inbox<Result<Receipts>>> answers;
  std::set<Slot> slots;
  uint64_t size = 0;
  const bool has_stripes = placer_.stripe_width() >= kLeastStripeRecords;
  for (Block* block : run.ready) {
    if (block->step != first.step || block->is_decided != first.is_decided ||
        blocks.size() == kMaxBatchBlocks)
      break;
    if (!blocks.empty() && size + block->size > kPieceBytes) break;
    if (!blocks.empty() && has_stripes && block->striped_size > 0) break;
    if (block->is_raw != first.is_raw || !slots.insert(block->raw.slot).second) continue;
    size += block->size;
    blocks.push_back(block);
    answers.push_back(*block->placed);
  }
  const Placer::Ticket ticket = placer_.place(take_piece(run, blocks), [answers](PieceReceipts receipts) {
    for (size_t i = 0; i < answers.size(); ++i) answers[i].push(std::move(receipts[i]));
  });
  for (Block* block : blocks) block->piece = ticket;
  if (blocks.size() > 1 || first.is_raw || size <= 2 * kChunkBytes) return;
  leavers_[{blocks.front()->left_alone.emplace(loop_.now()), first.serial}] = blocks.front();
}

Piece Waitlist::take_piece(Run& run, std::span<Block* const> blocks) {
  const Block& first = *blocks.front();
  Piece piece{.run = first.run,
              .step = first.step,
              .since = first.since,
              .silent = first.silent,
              .is_urgent = first.is_decided};
  if (first.is_raw) piece.copies = 1;
  for (Block* block : blocks) {
    take_out(run, *block);
    sent_[block->serial] = block;
    piece.keys.push_back({block->raw.slot, block->raw.digest});
    block->is_raw ? piece.raw.push_back(block->raw) : piece.records.push_back(block->size);
    piece.bytes.push_back(std::exchange(block->bytes, {}));
  }
  piece.bytes_behind = run.bytes;
  return piece;
}

void Waitlist::fetch_ahead(Run& run, uint64_t& held) {
  const uint64_t enough = placer_.window() + 2 * kLeastCredit;
  // A rank that has let room lapse is still asked for its other blocks, but no room is kept for them.
  const std::map<LinkId, uint64_t> silent = silent_ranks(run);
  const uint64_t most_held = is_wary_ ? 2 * kLeastCredit : kMostHeldBytes;
  uint64_t ahead = run.ready_bytes + promised_bytes(run);
  for (auto next = run.unfetched.begin(); next != run.unfetched.end();) {
    Block& block = **next++;
    if (held >= most_held && (is_wary_ || !fits_own_room(block, ahead))) break;
    if (is_wary_ && (silent.contains(block.rank) || loop_.now() - block.heard >= 2 * kBeat)) continue;
    // A lower step must not wait for room that later ones have taken.
    const bool is_first = run.ready.empty() ? ahead == 0 : block.step < (*run.ready.begin())->step;
    if (ahead >= enough && !is_first && !block.is_decided) break;
    run.fetching.insert(run.unfetched.extract(&block));
    block.fetched = loop_.now() - (silent.contains(block.rank) ? kCreditLife : 0ms);
    const uint64_t room = has_lapsed(block) ? 0 : block.size;
    ahead += room;
    held += room;
    block.fetch();
  }
}

}  // namespace tp
