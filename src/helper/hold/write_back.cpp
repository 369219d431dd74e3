#include "helper/hold/write_back.hpp"

#include <spdlog/spdlog.h>

#include "common/async/heartbeat.hpp"
#include "common/store/results.hpp"
#include "helper/hold/step_files.hpp"
#include "helper/node/tidy.hpp"

namespace tp {
namespace {

using Needs = ShardWatch::Needs;

// A small pack takes the time of its requests, and little memory. So more may be on their way.
constexpr int kWritersOfSmallPacks = 12;
constexpr uint64_t kSmallPackBytes = uint64_t{512} << 10;
// Those writers also serve a run that has little here, or it would wait for others' large packs to end.
constexpr uint64_t kLightRunBytes = uint64_t{4} << 20;
constexpr size_t kMostStepsOfALightRun = 8;
constexpr Duration kIntakePoll = 20ms;
constexpr Duration kMayBePublished = 5s;  // The step of a record of this age.
constexpr Duration kRewritePause = 500ms;
constexpr Duration kRecoveryWait = 200ms;  // For the step's other records to be read.
constexpr Duration kFlushLimit = 5s;       // At least. Then the assembler turns to the other holders.
// Packs that an assembler waits for go ahead of the rest, and among themselves in the order of asking.
constexpr Duration kHeadStart = 24h;

// At most, or 0 if this helper has not heard of the run.
size_t blocks_in(const Node& node, const StepName& step) {
  const RunRef run = node.directory.run(step.run);
  return run ? run->declaration.slot_count() : 0;
}

// In a large pool, all helpers must not read all packs.
Result<std::set<RecordVersion>> find_repeats(Store& store, const StepName& step,
                                             const std::set<RecordVersion>& records, Incarnation self) {
  constexpr size_t kMostPacksRead = 64;
  return store.list(layout::step_folder(step.run, step.step))
      .and_then([&](const std::vector<StoreEntry>& files) {
        return find_safe(store, step, records, files.size() > kMostPacksRead ? prefix_of(self) : "");
      });
}

}  // namespace

WriteBack::WriteBack(Node& node, Journal& journal, Holdings& holdings, Stripes& stripes,
                     LateFiles& late_files, UserMeter& users, std::function<IntakeState()> intake)
    : node_(node),
      holdings_(holdings),
      stripes_(stripes),
      late_files_(late_files),
      intake_(std::move(intake)),
      room_(node, holdings, shards_, users, [this] { return puts_ > 0; }),
      kept_(node, journal, holdings, shards_, std::bind_front(&WriteBack::take_now, this)),
      work_(node.loop),
      written_(node.loop) {
  node_.serve(this, &WriteBack::on_stored);
  node_.serve(this, &WriteBack::on_still_packing);
  node_.serve(this, &WriteBack::on_published);
  for (int i = 0; i < kWriters; ++i) scope_.spawn(run_writer(i == 0 ? Takes::kAwaited : Takes::kAny));
  for (int i = 0; i < kWritersOfSmallPacks; ++i) scope_.spawn(run_writer(Takes::kSmall));
  scope_.spawn(holdings_.recover(stripes_, [this](const HeldRef& held) {
    room_.note_backlog();
    take(held->step, {&held, 1}, kRecoveryWait);
    Pending& pending = pending_[held->step];
    pending.whole = pending.urgent = true;
    requeue(held->step, pending);
  }));
}

void WriteBack::take(const StepName& step, std::span<const HeldRef> records, Duration longest) {
  Pending& pending = pending_[step];
  for (const HeldRef& held : records) {
    if (held->entry && std::exchange(held->role, Held::Role::kPacker) != Held::Role::kPacker)
      enqueue(pending, held);
  }
  const Instant due = node_.loop.now() + std::min(longest, wait_of(step, pending));
  if (due < pending.due || (writes_are_free_ && pending.bytes >= kMostPackBytes)) work_.notify();
  pending.due = std::min(pending.due, due);
  requeue(step, pending);
  if (!is_measuring_ && intake_is_pressed()) scope_.spawn(measure_cost());
  head_starts_.note_queued(step, pending.bytes);
}

const std::deque<HeldRef>* WriteBack::queue_for_a_head_start(const StepName& step) const {
  const auto pending = pending_.find(step);
  const bool is_calm =
      !store_error_ && !room_.is_wary() && !room_.has_lately_lacked_room() && !node_.draining();
  return is_calm && pending != pending_.end() ? &pending->second.queue : nullptr;
}

Task<std::optional<PackPlace>> WriteBack::place_for_a_head_start(StepName step, uint64_t bytes) {
  const Result<> known = co_await shards_.learn_table();
  if (!known) co_return std::nullopt;
  const Result<bool> has_room = co_await room_.make_for(step, bytes, false);
  co_return has_room == true ? writer_.reserve_place(bytes) : std::nullopt;
}

Task<> WriteBack::measure_cost() {
  is_measuring_ = true;
  while (intake_is_pressed()) {
    const Instant began = node_.loop.now();
    const uint64_t received = intake_().received_bytes;
    const uint64_t ended = puts_ended_ + head_starts_.sends_ended();
    co_await sleep(node_.loop, WriteCost::kSampleTime);
    if (!intake_is_pressed()) break;
    const auto bytes = static_cast<double>(intake_().received_bytes - received);
    cost_.note(bytes / to_seconds(node_.loop.now() - began),
               puts_ > 0 || head_starts_.is_sending() || puts_ended_ + head_starts_.sends_ended() != ended);
    if (writes_are_free_ == cost_.allows_writes()) continue;
    writes_are_free_ = !writes_are_free_;
    for (auto& [step, pending] : pending_) requeue(step, pending);
    work_.notify();
  }
  is_measuring_ = false;
}

bool WriteBack::yields() const { return !holdings_.crowded() && !node_.draining() && intake_is_pressed(); }

void WriteBack::take_now(const StepName& step, std::span<const HeldRef> records) {
  take(step, records, 0s);
  Pending& pending = pending_[step];
  pending.whole = pending.urgent = true;
  requeue(step, pending);
  work_.notify();
}

// A pack counts only once it is whole, so what is in it may go to other helpers too, over the same link.
void WriteBack::drain() {
  drainers_share_ = std::max(holdings_.held_bytes() / 4, kSmallPackBytes);
  kept_.release_all();
}

void WriteBack::wake() {
  kept_.release_all();
  work_.notify();
}

uint64_t WriteBack::room_on_link() const {
  if (node_.directory.ring().size() <= node_.directory.failures()) return UINT64_MAX;
  return drainers_share_ - std::min(drainers_share_, bytes_in_packs_);
}

void WriteBack::enqueue(Pending& pending, const HeldRef& held) {
  pending.queue.push_back(held);
  pending.bytes += held->size;
  held->counts_to_pack = held->fresh;
  if (held->counts_to_pack) pending.first_copy_bytes += held->packed_size;
}

std::map<RunId, WaitingBytes> WriteBack::to_pack() const {
  std::map<RunId, WaitingBytes> runs;
  for (const auto& [step, pending] : pending_) runs[step.run].add({pending.first_copy_bytes, step.step});
  return runs;
}

// An assembler asks for several steps at once. Only a run's oldest has the whole head start, from when it
// becomes so, and thus runs take turns.
void WriteBack::requeue(const StepName& step, Pending& pending) {
  const bool awaits_its_pack = pending.limit.applies() && pending.bytes_in_packs > 0;
  const Instant due = pending.resting || awaits_its_pack || pending.due == Instant::max()
                          ? Instant::max()
                          : pending.due + (pending.awaited && pending.behind ? kHeadStart / 2 : 0s);
  // A pack that could still grow waits out the burst in any case, or the store would get more files.
  const bool is_free_to_go = writes_are_free_ && (pending.whole || pending.bytes >= kMostPackBytes);
  const bool may_yield = !pending.urgent && !is_free_to_go && !pending.queue.empty();
  schedule_.set(step, node_.directory.owner_of(step.run),
                {due, may_yield ? std::max(due, pending.queue.front()->since + kLongestYield) : due,
                 pending.awaited && !pending.behind, pending.bytes <= kSmallPackBytes || is_light(step.run)});
  const auto next = pending_.upper_bound(step);
  if (next == pending_.end() || next->first.run != step.run) return;
  if (std::exchange(next->second.behind, pending.awaited) == pending.awaited) return;
  if (next->second.awaited) next->second.due = node_.loop.now() - kHeadStart;
  requeue(next->first, next->second);
}

bool WriteBack::is_light(const RunId& run) const {
  uint64_t bytes = 0;
  size_t steps = 0;
  for (auto one = pending_.lower_bound({run, 0}); one != pending_.end() && one->first.run == run; ++one) {
    bytes += one->second.bytes + one->second.bytes_in_packs;
    if (bytes > kLightRunBytes || ++steps > kMostStepsOfALightRun) return false;
  }
  return true;
}

Duration WriteBack::wait_of(const StepName& step, const Pending& pending) const {
  return wait_for_more({pending.queue.size(), pending.bytes}, blocks_in(node_, step),
                       holdings_.cache_crowded());
}

// One writer is kept for assemblers, so that they never wait behind a backlog or its retries.
Task<> WriteBack::run_writer(Takes takes) {
  for (;;) {
    const bool crowded = holdings_.crowded();
    const bool yielding = !pending_.empty() && yields();
    const std::optional<PackQueue::DueStep> earliest =
        schedule_.next({takes, yielding, crowded}, node_.loop.now());
    if (const Instant due = earliest ? earliest->first : Instant::max();
        !earliest || due > node_.loop.now()) {
      co_await work_.until(yielding && takes == Takes::kAny ? std::min(due, node_.loop.now() + kIntakePoll)
                                                            : due);
      continue;
    }
    const auto next = pending_.find(earliest->second);
    Pending& pending = next->second;
    // So many would race the oldest step for room.
    if ((takes == Takes::kSmall && (store_error_ || room_.is_wary())) || room_on_link() == 0) {
      co_await written_.until(Instant::max());
      continue;
    }
    ++pending.writers;
    co_await see_to(next->first, pending);
    if (--pending.writers > 0 || !pending.queue.empty()) continue;
    if (std::exchange(pending.awaited, false)) {  // A later step may be behind it.
      requeue(next->first, pending);
      work_.notify();
    }
    schedule_.set(next->first, "", {});
    // Others have stored its records, so no further write may come to show that there is room again.
    if (lacking_room_.erase(next->first) > 0 && !store_full()) store_error_.reset();
    lacking_ballast_.erase(next->first);
    pending_.erase(next);
  }
}

Duration WriteBack::flush_limit() const {
  const uint64_t bytes = bytes_in_packs_ / std::max(writes_, 1);
  return std::max(kFlushLimit, shards_.routes().hung_after(bytes, node_.loop.now()));
}

bool WriteBack::is_stuck() const {
  const Instant now = node_.loop.now();
  return store_error_ || store_full() || (writes_ > 0 && now >= last_move_ + flush_limit());
}

// While helpers are full, a block that finds room on only one is busy, and is left there. So is each further
// try, on another. A pack of each would fill the store with one step.
Task<> WriteBack::release_repeats(StepName step, std::vector<HeldRef> mine) {
  std::set<RecordVersion> versions;
  for (const HeldRef& held : mine) versions.insert(held->version);
  const std::optional<Result<std::set<RecordVersion>>> safe = co_await shards_.unless_ill(
      Needs::kEveryShard, Lane::kBulk, find_repeats, step, versions, node_.self.incarnation);
  if (!safe || !*safe) co_return;
  std::erase_if(mine,
                [&](const HeldRef& held) { return is_gone(held) || !(*safe)->contains(held->version); });
  release(step, mine);
}

// Writes the step's next pack, or else rests.
Task<> WriteBack::see_to(StepName step, Pending& pending) {
  const bool awaited = pending.awaited;
  const std::vector<HeldRef> mine = next_pack(step, pending);
  uint64_t bytes = 0;
  for (const HeldRef& held : mine) bytes += held->size;
  schedule_.charge(step, bytes, node_.loop.now());
  pending.bytes_in_packs += bytes;
  requeue(step, pending);
  if (mine.empty()) co_return;
  if (writes_++ == 0) last_move_ = node_.loop.now();
  bytes_in_packs_ += bytes;
  for (const HeldRef& held : mine) held->is_in_a_pack = true;
  const Next next = co_await try_pack(step, mine, awaited, awaited && !pending.behind);
  for (const HeldRef& held : mine) held->is_in_a_pack = false;
  bytes_in_packs_ -= bytes;
  pending.bytes_in_packs -= bytes;
  --writes_;
  written_.notify();
  if (pending.limit.applies()) {
    if (!holdings_.only_disk_is_short()) pending.limit.lift();
    requeue(step, pending);
    work_.notify();
  }
  if (std::ranges::all_of(mine, is_gone)) co_return;
  put_back(pending, mine, next == Next::kAwaitBallast);
  pending.awaited |= awaited;
  if (std::exchange(pending.resting, true)) co_return;
  requeue(step, pending);
  // A store that fails must not get more requests than there are writers. Ballast must hold up no writer.
  if (next == Next::kAwaitBallast) co_return scope_.spawn(rest(step));
  co_await rest(step);
}

Task<> WriteBack::rest(StepName step) {
  co_await sleep(node_.loop, kRewritePause);
  const auto found = pending_.find(step);
  if (found == pending_.end()) co_return;
  Pending& pending = found->second;
  pending.resting = false;
  pending.whole = pending.urgent = true;
  pending.due = node_.loop.now();
  requeue(step, pending);
  work_.notify();
}

// Packs that have found the ballast whole take its room if the next step drops it just then. So of a run's
// steps that lack room, only the oldest is tried, and the oldest that an assembler awaits. The same spares
// the store the looks of all the steps that wait for ballast.
Task<Result<bool>> WriteBack::find_room(StepName step, uint64_t bytes, bool is_first_awaited) {
  const auto is_behind = [&](const std::set<StepName>& waiting) {
    const auto oldest = waiting.lower_bound({step.run, 0});
    return oldest != waiting.end() && *oldest < step && !is_first_awaited;
  };
  if (is_behind(lacking_room_)) co_return fail(Code::kNoSpace, "an earlier step waits for room in the store");
  if (is_behind(lacking_ballast_)) co_return false;
  const Result<bool> has_room = co_await room_.make_for(step, bytes, store_full());
  lacking_ballast_.erase(step);
  if (has_room == false) lacking_ballast_.insert(step);
  co_return has_room;
}

Task<WriteBack::Next> WriteBack::try_pack(StepName step, std::vector<HeldRef> mine, bool awaited,
                                          bool is_first_awaited) {
  if (const Result<> known = co_await shards_.learn_table(); !known) {
    note_outcome(step, known, awaited);
    co_return Next::kRetry;
  }
  if (room_.has_lately_lacked_room()) co_await release_repeats(step, mine);
  if (std::ranges::all_of(mine, is_gone)) co_return Next::kRetry;
  uint64_t bytes = 0;
  for (const HeldRef& held : mine) bytes += held->size;
  const Result<bool> has_room = co_await find_room(step, bytes, is_first_awaited);
  if (has_room == false) {
    node_.count("pack_waited_for_ballast");
    last_move_ = node_.loop.now();
    co_return Next::kAwaitBallast;
  }
  Result<> written = has_room.map([](bool /*has_room*/) {});
  if (!written) node_.count("pack_put_off");
  const RunRef run = node_.directory.run(step.run);
  if ((!written || store_error_) && (!run || run->closed())) {
    const std::optional<Result<bool>> deleted =
        co_await shards_.unless_ill(Needs::kEveryShard, Lane::kControl, clear_if_deleted, step);
    if (deleted && *deleted == true) {
      release(step, mine);
      written = {};
    }
  }
  if (written && !std::ranges::all_of(mine, is_gone)) {
    written = co_await write_pack(step, mine, awaited);
    PackLimit& limit = pending_.at(step).limit;
    if (written) limit.note_written(mine.size());
    if (!written && written.error().code == Code::kNoSpace && holdings_.only_disk_is_short())
      limit.note_no_space(mine.size());
  }
  note_outcome(step, written, awaited);
  co_return Next::kRetry;
}

void WriteBack::note_outcome(const StepName& step, const Result<>& written, bool awaited) {
  last_move_ = node_.loop.now();
  const bool lacks_room = !written && written.error().code == Code::kNoSpace;
  if (!lacks_room) lacking_room_.erase(step);
  if (written) return store_error_.reset();
  if (!store_error_ && !(lacks_room && store_full()))
    spdlog::warn("cannot write to the store: {}", written.error().message);
  store_error_ = written.error();
  refused_user_ = node_.directory.owner_of(step.run);
  if (awaited || !lacks_room) ++failures_;  // An awaited pack may get the room that another does not.
  node_.count("pack_write_failed");
  room_.note_backlog();
  if (!lacks_room) return;
  lacking_room_.insert(step);
  room_.note_no_space();
}

// A second holder that cannot write either leaves records to their packer again. If both tried, a store that
// has been full would need room for both.
void WriteBack::put_back(Pending& pending, std::span<const HeldRef> records, bool only_waits) {
  std::vector<HeldRef> left(records.begin(), records.end());
  left.insert(left.end(), pending.queue.begin(), pending.queue.end());
  pending.queue.clear();
  pending.bytes = pending.first_copy_bytes = 0;
  for (const HeldRef& held : left) {
    if (is_gone(held)) continue;
    if (!only_waits && !node_.draining() && node_.directory.is_active(held->packer)) {
      held->role = Held::Role::kBackup;
    } else {
      enqueue(pending, held);
    }
  }
}

// Takes as many records as fit in a pack, and plans another for the rest.
std::vector<HeldRef> WriteBack::next_pack(const StepName& step, Pending& pending) {
  std::vector<HeldRef> mine;
  uint64_t bytes = 0;
  uint64_t read_back_bytes = 0;
  uint64_t index_bytes = 0;
  const uint64_t most_read_back = most_read_back_bytes(blocks_in(node_, step));
  std::vector<HeldRef> unlike;
  const uint64_t most_bytes = std::min(kMostPackBytes, room_on_link());
  while (!pending.queue.empty() && bytes < most_bytes && read_back_bytes < most_read_back &&
         index_bytes < kMostIndexBytes && mine.size() < pending.limit.most_records()) {
    const HeldRef held = std::move(pending.queue.front());
    pending.queue.pop_front();
    if (!mine.empty() && held->has_only_attributes != mine.front()->has_only_attributes) {
      unlike.push_back(held);
      continue;
    }
    pending.bytes -= held->size;
    if (std::exchange(held->counts_to_pack, false)) pending.first_copy_bytes -= held->packed_size;
    if (is_gone(held)) continue;
    bytes += held->size;
    index_bytes += held->header_memory;
    if (!held->cached) read_back_bytes += held->memory;
    mine.push_back(held);
  }
  pending.queue.insert(pending.queue.begin(), unlike.begin(), unlike.end());
  if (pending.queue.empty()) {
    pending.due = Instant::max();
    pending.whole = pending.urgent = pending.awaited = false;
  } else if (!pending.whole) {
    pending.due = node_.loop.now() + wait_of(step, pending);
  }
  return mine;
}

Task<Result<>> WriteBack::write_pack(StepName step, std::vector<HeldRef> mine, bool awaited) {
  const Instant stale = node_.loop.now() - kMayBePublished;
  const auto is_old = [&](const HeldRef& held) { return !held->fresh || held->since < stale; };
  // A write that failed may have got as far as that look, and each further one would leave another pack.
  const bool is_retry = std::ranges::any_of(mine, [](const HeldRef& held) { return held->owes_tidying; });
  if (is_retry || (!awaited && std::ranges::any_of(mine, is_old))) {
    const std::optional<Result<bool>> published =
        co_await shards_.unless_ill(Needs::kEveryShard, Lane::kControl, tidy_if_published, step);
    if (published && !*published) co_return fail(published->error());
    if (published && **published) {
      node_.count("records_dropped_as_published", mine.size());
      release(step, mine);
      co_return Result<>();
    }
  }
  Loaded pack = co_await holdings_.load(mine);
  const auto reminder = std::ranges::find_if_not(pack.held, is_gone);
  if (reminder == pack.held.end()) co_return Result<>();
  (*reminder)->owes_tidying = true;
  uint64_t bytes = 0;
  for (const Record& record : pack.records) bytes += record.header.body_size();
  ++puts_;
  const std::shared_ptr<void> writing = late_files_.note_write(step);
  PackStart start = head_starts_.take(step, pack);
  PackWriter::Order order{step, std::move(pack.records), room_.leaves_free(step.run),
                          room_.has_lately_lacked_room(), std::move(start)};
  Result<PackWord> word = co_await writer_.write(std::move(order));
  Result<> written = word.map([&](const PackWord& own) { packs_.note(step, own); });
  if (const RunRef run = node_.directory.run(step.run); written && (!run || run->closed())) {
    const std::optional<Result<>> tidied =
        co_await shards_.unless_ill(Needs::kEveryShard, Lane::kControl, tidy_if_deleted, step);
    if (tidied) written = *tidied;
    if (!tidied) late_files_.look_later(step);
  }
  --puts_;
  ++puts_ended_;
  if (!written && written.error().code == Code::kCorrupt) {
    for (const HeldRef& held : pack.held) holdings_.uncache(*held);  // The next try reads them from the disk.
  }
  if (!written && is_gone(*reminder)) late_files_.look_later(step);  // A drainer has passed it on.
  if (!written) co_return written;
  node_.count("packs_written");
  node_.count("pack_bytes_written", bytes);
  if (shards_.routes().is_sharded()) kept_.keep(step, word->name, pack.held);
  release(step, pack.held);
  co_return written;
}

void WriteBack::release(const StepName& step, std::span<const HeldRef> records) {
  for (auto& [address, versions] : by_partner(node_.directory, records))
    node_.rpc.tell(node_.peers.link(address), Stored{step, std::move(versions)});
  for (const HeldRef& held : records) {
    held->stored = true;
    holdings_.drop(held);
  }
}

void WriteBack::on_stored(const Stored& notice, const Caller& /*caller*/) {
  stripes_.note_safe(notice.step, notice.records);
  for (const RecordVersion& version : notice.records) {
    const HeldRef held = holdings_.find(notice.step, version);
    if (!held || held->owes_tidying) continue;
    held->stored = true;
    holdings_.drop(held);
  }
  written_.notify();
}

void WriteBack::on_published(const StepIsPublished& notice, const Caller& /*caller*/) {
  packs_.forget(notice.step);
  kept_.release(notice.step);
}

void WriteBack::on_still_packing(const StillPacking& question, const Caller& caller) {
  // A full store has no more room for the asker's copies.
  const bool fails_here = store_error_ && store_error_->code != Code::kNoSpace;
  std::vector<StepName> steps;
  for (const StepName& step : question.steps) {
    const auto pending = pending_.find(step);
    if (question.to != node_.self.incarnation || fails_here || pending == pending_.end()) continue;
    steps.push_back(step);
    if (question.hurry) take_now(step, {});
  }
  caller.reply(steps);
}

std::vector<HeldRef> WriteBack::start_flush(const Flush& request) {
  std::vector<HeldRef> awaited;
  for (const HeldRef& held : holdings_.of(request.step)) {
    const bool wanted =
        held->entry && (request.all || std::ranges::binary_search(request.slots, held->version.key.slot));
    if (wanted && held->role == Held::Role::kBackup) node_.count("backup_flushed_on_request");
    if (wanted || held->role == Held::Role::kPacker) awaited.push_back(held);
  }
  if (awaited.empty()) return awaited;
  take(request.step, awaited, request.need == Need::kAwaited ? -kHeadStart : 0s);
  Pending& pending = pending_[request.step];
  pending.whole = true;
  pending.urgent |= request.need != Need::kFilling;
  pending.awaited |= request.need == Need::kAwaited;
  if (auto before = pending_.find(request.step); before != pending_.begin()) {
    --before;
    pending.behind = before->first.run == request.step.run && before->second.awaited;
  }
  requeue(request.step, pending);
  work_.notify();
  return awaited;
}

void WriteBack::flush(const Flush& request, const Caller& caller) {
  for (const std::string& pack : request.unfit) {
    shards_.doubt(shard_in_name(pack));
    late_files_.look_later(request.step, shard_in_name(pack));  // The assembler may leave before it can tidy.
  }
  kept_.bring_back(request.step, request.unfit);
  if (kept_.is_bringing_back(request.step)) return scope_.spawn(flush_once_back(request, caller));
  std::vector<HeldRef> awaited = start_flush(request);
  if (awaited.empty() || request.need != Need::kAwaited) return caller.reply(packs_.answer(request));
  scope_.spawn(answer_flush(request, std::move(awaited), caller));
}

Task<> WriteBack::flush_once_back(Flush request, Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, kWritingHeartbeat);
  co_await kept_.until_back(request.step);
  flush(request, caller);
}

Task<> WriteBack::answer_flush(Flush request, std::vector<HeldRef> awaited, Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, kWritingHeartbeat);
  // Writes that hang must not cost each later step the whole limit again.
  Instant moved = writes_ > 0 ? last_move_ : node_.loop.now();
  for (const uint64_t failures = failures_;;) {
    co_await written_.until(moved + flush_limit());
    // The asker may have asked their keepers before they had them, and must not take them for lost.
    if (std::ranges::any_of(awaited, [](const HeldRef& held) { return is_gone(held) && !held->stored; }))
      co_return caller.refuse({Code::kUnavailable, "it has left records to other helpers"});
    const size_t done = std::erase_if(awaited, is_gone);
    if (awaited.empty()) break;
    if (std::ranges::all_of(awaited, [](const HeldRef& held) { return held->is_unreadable; }))
      co_return caller.refuse({Code::kUnavailable, "its disk does not give the records back"});
    // Second holders would only add to the queue for a store that is slow but working.
    const auto pending = pending_.find(request.step);
    if (done > 0 || (pending != pending_.end() && pending->second.awaited &&
                     (!pending->second.resting || !lacking_ballast_.empty())))
      moved = std::max(moved, last_move_);
    if (failures_ > failures || node_.loop.now() >= moved + flush_limit())
      co_return caller.refuse(store_error_.value_or(Error{Code::kUnavailable, "the store is slow"}));
  }
  caller.reply(packs_.answer(request));
}

}  // namespace tp
