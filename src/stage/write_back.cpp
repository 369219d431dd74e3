#include "stage/write_back.hpp"

#include <spdlog/spdlog.h>

#include "async/heartbeat.hpp"
#include "node/tidy.hpp"

namespace tp {
namespace {

constexpr int kWriters = 2;
constexpr Duration kMayBePublished = 5s;  // The step of a record of this age.
constexpr Duration kRetryPause = 500ms;
constexpr Duration kFlushLimit = 5s;  // Then the assembler turns to the other holders.
// Packs that an assembler waits for go ahead of the rest, and among themselves in the order of asking.
constexpr Duration kHeadStart = 24h;

// At most, or 0 if this helper has not heard of the run.
size_t blocks_in(const Node& node, const StepName& step) {
  const RunRef run = node.directory.run(step.run);
  return run ? run->declaration.slot_count() : 0;
}

}  // namespace

WriteBack::WriteBack(Node& node, Holdings& holdings, Copier& copier, size_t free_packs)
    : node_(node),
      holdings_(holdings),
      copier_(copier),
      free_packs_(free_packs),
      patience_(node.loop, node.rpc),
      packs_(node, patience_, std::bind_front(&WriteBack::adopt, this)),
      sender_(node, holdings, patience_),
      work_(node.loop),
      written_(node.loop),
      partners_(node, holdings, [this](const HeldRef& held) {
        node_.count("record_packed_for_lost_partner");
        held->alone = true;
        take_now(held);
      }) {
  node_.serve(this, &WriteBack::on_flush);
  node_.serve(this, &WriteBack::on_still_packing);
  for (int i = 0; i < kWriters; ++i) scope_.spawn(run_writer());
  scope_.spawn(
      holdings_.recover([this](const HeldRef& held) { schedule(held->step, node_.loop.now() + 200ms); }));
}

void WriteBack::take(const HeldRef& held) {
  if (is_gone(held) || held->role == Held::Role::kPacker) return;
  if (held->role == Held::Role::kStaging) take_if_alone(*held);
  held->role = Held::Role::kPacker;
  note_unwritten(*held);
}

void WriteBack::note_unwritten(const Held& held) {
  Unwritten& unwritten = pending_[held.step].unwritten;
  ++unwritten.records;
  unwritten.bytes += held.size;
  const bool hurry = holdings_.crowded() || (!held.entry && holdings_.cache_overrun());
  const Duration wait = wait_for_more(unwritten, blocks_in(node_, held.step), holdings_.cache_crowded());
  schedule(held.step, std::min(node_.loop.now() + (hurry ? 0s : wait), drain_turn_));
}

void WriteBack::take_now(const HeldRef& held) {
  take(held);
  schedule(held->step, node_.loop.now());
}

void WriteBack::flush_everything() {
  const Duration spread = drain_spread(node_.directory.helpers_on_host_of(node_.self.address));
  drain_turn_ = node_.loop.now() + random_part(node_.loop, spread);
  std::vector<StepName> steps;
  for (const auto& [step, batch] : holdings_.batches()) {
    for (const auto& [id, held] : batch) {
      if (held->role != Held::Role::kStaging) take(held);
    }
    schedule(step, drain_turn_);
    steps.push_back(step);
  }
  for (const StepName& step : steps) {
    std::vector<HeldRef> mine = unwritten_of(step);
    if (mine.empty() || store_error_ || !worth_sharing_in_drain(Unwritten{mine.size(), total_size(mine)}))
      continue;
    if (const Identity* writer = meeting_place(node_, step, free_packs_)) {
      node_.count("drainer_shared_a_pack");
      scope_.spawn(share(step, std::move(mine), {writer->address, writer->incarnation}));
    }
  }
}

void WriteBack::schedule(const StepName& step, Instant due) {
  Pending& pending = pending_[step];
  if (due >= pending.due) return;
  pending.due = due;
  work_.notify();
}

void WriteBack::schedule_asked(const StepName& step) {
  pending_[step].asked = true;
  schedule(step, node_.loop.now() - kHeadStart);
}

std::vector<HeldRef> WriteBack::unwritten_of(const StepName& step) const {
  std::vector<HeldRef> mine = holdings_.of(step);
  std::erase_if(mine, [](const HeldRef& held) { return held->role != Held::Role::kPacker || held->in_pack; });
  return mine;
}

Task<> WriteBack::run_writer() {
  const auto turn = [](const auto& item) { return item.second.writing ? Instant::max() : item.second.due; };
  for (;;) {
    const auto next = std::ranges::min_element(pending_, {}, turn);
    const Instant due = next == pending_.end() ? Instant::max() : turn(*next);
    if (due > node_.loop.now()) {
      co_await work_.until(due);
      continue;
    }
    const StepName step = next->first;
    Pending& pending = next->second;
    const bool asked = pending.asked;
    if (unwritten_of(step).empty()) {
      pending_.erase(next);
      continue;
    }
    pending = {.writing = true};
    if (writes_++ == 0) last_move_ = node_.loop.now();
    const Result<> written = co_await write_pack(step, asked);
    --writes_;
    last_move_ = node_.loop.now();
    if (written) {
      store_error_.reset();
    } else {
      if (!store_error_) spdlog::warn("cannot write to the store: {}", written.error().message);
      store_error_ = written.error();
      node_.count("pack_write_failed");
      written_.notify();
      co_await keep_safe(step);
      co_await sleep(node_.loop, kRetryPause);
      schedule(step, node_.loop.now());
    }
    written_.notify();
    pending.writing = false;
    if (pending.due == Instant::max()) pending_.erase(step);
  }
}

Task<Result<>> WriteBack::write_pack(StepName step, bool asked) {
  const std::vector<HeldRef> mine = unwritten_of(step);
  const Instant stale = node_.loop.now() - kMayBePublished;
  const auto is_old = [&](const HeldRef& held) { return !held->fresh || held->since < stale; };
  if (!asked && std::ranges::any_of(mine, is_old)) {
    const Result<bool> published = co_await node_.in_store(Lane::kControl, tidy_if_published, step);
    if (!published) co_return fail(published.error());
    if (*published) {
      node_.count("records_dropped_as_published", mine.size());
      release(step, mine);
      co_return Result<>();
    }
  }
  Loaded pack = co_await load_pack(step, mine, asked);
  const auto reminder = std::ranges::find_if_not(pack.held, is_gone);
  if (reminder == pack.held.end()) co_return Result<>();
  (*reminder)->owes_tidying = true;
  const Result<> written = co_await packs_.write(step, std::move(pack.records));
  for (const HeldRef& held : pack.held) held->in_pack = false;
  if (written) release(step, pack.held);
  co_return written;
}

// Takes as many of the records as fit in a pack, and plans another for the rest.
Task<WriteBack::Loaded> WriteBack::load_pack(StepName step, std::vector<HeldRef> mine, bool asked) {
  Loaded pack;
  uint64_t bytes = 0;
  uint64_t read_back_bytes = 0;
  const uint64_t most_read_back = most_read_back_bytes(blocks_in(node_, step));
  for (const HeldRef& held : mine) {
    if (held->in_pack || is_gone(held)) continue;
    if (bytes >= kMostPackBytes || read_back_bytes >= most_read_back) {
      // A remainder may wait for more, unless its records are here because something has failed.
      note_unwritten(*held);
      if (!held->fresh || held->alone) schedule(step, node_.loop.now());
      if (asked) schedule_asked(step);
      continue;
    }
    if (!held->cached) read_back_bytes += held->size;
    held->in_pack = true;
    Result<Record> record = co_await holdings_.load(held);
    held->in_pack = record.has_value();
    if (record) {
      bytes += held->size;
      pack.held.push_back(held);
      pack.records.push_back(std::move(*record));
    } else if (!is_gone(held)) {
      schedule(step, node_.loop.now() + kRetryPause);
    }
  }
  co_return pack;
}

// Puts records in a team's pack, or failing that in one of this helper's own.
Task<> WriteBack::share(StepName step, std::vector<HeldRef> mine, PackTeam team) {
  for (const HeldRef& held : mine) held->in_pack = true;
  if (const auto pending = pending_.find(step); pending != pending_.end()) pending->second.unwritten = {};
  const Result<> added = co_await sender_.send(step, mine, team);
  for (const HeldRef& held : mine) held->in_pack = false;
  if (added) {
    node_.count("records_in_shared_packs", mine.size());
    release(step, mine);
  } else {
    node_.count("shared_pack_given_up");
    if (node_.draining) co_return schedule(step, node_.loop.now());
    schedule_asked(step);
  }
}

// A shared pack whose write failed may have landed all the same, after its holders had given up and the step
// was tidied. Whoever ends up writing this record looks at the step's folder again.
void WriteBack::adopt(Record record) {
  Buffers encoded = encode_record(record);
  const HeldRef held = holdings_.add(std::move(record), Held::Role::kStaging);
  held->fresh = false;
  holdings_.write(held, std::move(encoded), [this, held](const Result<>& /*written*/) { take_now(held); });
}

void WriteBack::release(const StepName& step, const std::vector<HeldRef>& records) {
  std::map<Address, std::vector<CopyId>> notices;
  for (const HeldRef& held : records) {
    if (is_gone(held)) continue;
    for (const Identity& peer : held->asked)
      notices[peer.address].push_back({node_.self.incarnation, held->serial});
    // Or else the origin would write the record again when this helper leaves.
    const HelperEntry* origin = node_.directory.helper(held->id.origin);
    if (held->role == Held::Role::kPacker && origin != nullptr && held->id.origin != node_.self.incarnation)
      notices[origin->identity.address].push_back(held->id);
    holdings_.drop(held);
  }
  for (auto& [address, ids] : notices)
    node_.rpc.tell(node_.peers.link(address), Stored{step, std::move(ids)});
  const auto pending = pending_.find(step);
  if (pending != pending_.end() && !pending->second.writing && unwritten_of(step).empty())
    pending_.erase(pending);
  written_.notify();
}

// While the store is down, peers stand in for it.
Task<> WriteBack::keep_safe(StepName step) {
  const std::vector<HeldRef> records = holdings_.of(step);
  for (const HeldRef& held : records) {
    if (held->role != Held::Role::kPacker) continue;
    // A drainer counts on no earlier partner, which may be draining too and counting on this helper.
    const bool leaving = node_.draining;
    const auto lives = [this](Incarnation partner) { return node_.directory.is_active(partner); };
    const size_t copies = leaving ? 0 : std::ranges::count_if(held->partners, lives) + (held->entry ? 1 : 0);
    if (copies >= kCopies) continue;
    if (node_.directory.ring().size() < kCopies) break;
    const Result<> spread = co_await copier_.spread(held, kCopies - copies);
    if (!spread) break;
    node_.count(leaving ? "record_passed_to_peers" : "record_repaired");
    if (leaving) holdings_.drop(held);
  }
}

void WriteBack::on_still_packing(const StillPacking& question, const Caller& caller) {
  std::vector<StepName> steps;
  const auto is_own = [this](const HeldRef& held) {
    return held->role == Held::Role::kPacker || held->id.origin == node_.self.incarnation;
  };
  for (const StepName& step : question.steps) {
    if (question.to == node_.self.incarnation && !store_error_ &&
        std::ranges::any_of(holdings_.of(step), is_own))
      steps.push_back(step);
  }
  caller.reply(steps);
}

void WriteBack::on_flush(const Flush& request, const Caller& caller) {
  if (request.to != node_.self.id)
    return caller.refuse({Code::kUnavailable, "another helper has its address"});
  if (!holdings_.recovered()) return caller.refuse({Code::kUnavailable, "the helper is reading its disk"});
  std::vector<HeldRef> awaited;
  for (const HeldRef& held : holdings_.of(request.step)) {
    const bool wanted = held->role == Held::Role::kBackup && held->entry &&
                        std::ranges::binary_search(request.slots, held->slot);
    if (wanted) node_.count("backup_flushed_on_request");
    if (wanted) take(held);
    if (held->role == Held::Role::kPacker) awaited.push_back(held);
  }
  if (std::vector<HeldRef> mine = unwritten_of(request.step); !mine.empty()) {
    if (request.team && mine.size() < kWorthAFile) {
      scope_.spawn(share(request.step, std::move(mine), *request.team));
    } else {
      schedule_asked(request.step);
    }
  }
  scope_.spawn(answer_flush(request.step, std::move(awaited), caller));
}

Task<> WriteBack::answer_flush(StepName step, std::vector<HeldRef> awaited, Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, kWritingHeartbeat);
  // Writes that hang must not cost each later step the whole limit again.
  Instant moved = writes_ > 0 ? last_move_ : node_.loop.now();
  while (!std::ranges::all_of(awaited, is_gone)) {
    co_await written_.until(moved + kFlushLimit);
    if (std::ranges::all_of(awaited, is_gone)) break;
    // Second holders would only add to the queue for a store that is slow but working.
    const auto pending = pending_.find(step);
    if (pending != pending_.end() && pending->second.asked && !pending->second.writing)
      moved = std::max(moved, last_move_);
    for (const HeldRef& held : awaited) moved = std::max(moved, held->moved);
    if (store_error_ || node_.loop.now() >= moved + kFlushLimit)
      co_return caller.refuse(store_error_.value_or(Error{Code::kUnavailable, "the store is slow"}));
  }
  caller.reply(NoReply{});
}

}  // namespace tp
