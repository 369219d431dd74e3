#include "hold/write_back.hpp"

#include <spdlog/spdlog.h>

#include "async/heartbeat.hpp"
#include "format/pack.hpp"
#include "hold/stand_in.hpp"
#include "node/tidy.hpp"

namespace tp {
namespace {

constexpr int kWriters = 2;
constexpr Duration kMayBePublished = 5s;  // The step of a record of this age.
constexpr Duration kRetryPause = 500ms;
constexpr Duration kRecoveryWait = 200ms;  // For the step's other records to be read.
constexpr Duration kFlushLimit = 5s;       // Then the assembler turns to the other holders.
// Packs that an assembler waits for go ahead of the rest, and among themselves in the order of asking.
constexpr Duration kHeadStart = 24h;

// At most, or 0 if this helper has not heard of the run.
size_t blocks_in(const Node& node, const StepName& step) {
  const RunRef run = node.directory.run(step.run);
  return run ? run->declaration.slot_count() : 0;
}

// A pack that lands after its step was tidied is removed by its writer.
Result<> put_pack(Store& store, const StepName& step, const std::string& name,
                  const std::vector<Record>& records) {
  return store.put(layout::step_file(step.run, step.step, name), encode_pack(records))
      .and_then([&] { return tidy_if_published(store, step); })
      .map([](bool /*published*/) {});
}

}  // namespace

WriteBack::WriteBack(Node& node, Holdings& holdings, DepotHooks hooks)
    : node_(node), holdings_(holdings), hooks_(std::move(hooks)), work_(node.loop), written_(node.loop) {
  node_.serve(this, &WriteBack::on_flush);
  node_.serve(this, &WriteBack::on_stored);
  node_.serve(this, &WriteBack::on_still_packing);
  for (int i = 0; i < kWriters; ++i) scope_.spawn(run_writer());
  scope_.spawn(holdings_.recover([this](const HeldRef& held) {
    take(held->step, {&held, 1}, kRecoveryWait);
    pending_[held->step].urgent = true;
  }));
}

void WriteBack::take(const StepName& step, std::span<const HeldRef> records, Duration longest) {
  Pending& pending = pending_[step];
  for (const HeldRef& held : records) {
    if (held->entry && std::exchange(held->role, Held::Role::kPacker) != Held::Role::kPacker)
      enqueue(pending, held);
  }
  schedule(pending, node_.loop.now() + std::min(longest, wait_of(step, pending)));
}

void WriteBack::take_now(const StepName& step, std::span<const HeldRef> records) {
  take(step, records, 0s);
  pending_[step].urgent = true;
}

void WriteBack::enqueue(Pending& pending, const HeldRef& held) {
  pending.queue.push_back(held);
  pending.bytes += held->size;
}

void WriteBack::schedule(Pending& pending, Instant due) {
  if (due >= pending.due) return;
  pending.due = due;
  work_.notify();
}

Duration WriteBack::wait_of(const StepName& step, const Pending& pending) const {
  if (holdings_.crowded()) return 0s;
  return wait_for_more({pending.queue.size(), pending.bytes}, blocks_in(node_, step),
                       holdings_.cache_crowded());
}

Task<> WriteBack::run_writer() {
  const auto turn = [](const auto& item) { return item.second.resting ? Instant::max() : item.second.due; };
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
    const std::vector<HeldRef> mine = next_pack(step, pending);
    if (!mine.empty()) {
      ++pending.writers;
      if (writes_++ == 0) last_move_ = node_.loop.now();
      const Result<> written = co_await write_pack(step, mine, asked);
      --writes_;
      last_move_ = node_.loop.now();
      if (!written && !store_error_) spdlog::warn("cannot write to the store: {}", written.error().message);
      if (!written) node_.count("pack_write_failed");
      store_error_ = written ? std::nullopt : std::optional(written.error());
      written_.notify();
      if (!std::ranges::all_of(mine, is_gone)) {
        for (const HeldRef& held : mine) enqueue(pending, held);
        co_await rest_after_failure(step, pending);
      }
      --pending.writers;
    }
    if (pending.writers == 0 && pending.queue.empty()) pending_.erase(next);
  }
}

// Takes as many records as fit in a pack, and plans another for the rest.
std::vector<HeldRef> WriteBack::next_pack(const StepName& step, Pending& pending) {
  std::vector<HeldRef> mine;
  uint64_t bytes = 0;
  uint64_t read_back_bytes = 0;
  const uint64_t most_read_back = most_read_back_bytes(blocks_in(node_, step));
  while (!pending.queue.empty() && bytes < kMostPackBytes && read_back_bytes < most_read_back) {
    const HeldRef held = std::move(pending.queue.front());
    pending.queue.pop_front();
    pending.bytes -= held->size;
    if (is_gone(held)) continue;
    bytes += held->size;
    if (!held->cached) read_back_bytes += held->size;
    mine.push_back(held);
  }
  if (pending.queue.empty()) {
    pending.due = Instant::max();
    pending.urgent = pending.asked = false;
  } else if (!pending.urgent && !pending.asked) {
    pending.due = node_.loop.now() + wait_of(step, pending);
  }
  return mine;
}

Task<Result<>> WriteBack::write_pack(StepName step, std::vector<HeldRef> mine, bool asked) {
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
  Loaded pack = co_await holdings_.load(mine);
  const auto reminder = std::ranges::find_if_not(pack.held, is_gone);
  if (reminder == pack.held.end()) co_return Result<>();
  (*reminder)->owes_tidying = true;
  const std::string name = fmt::format("{:016x}-{}{}", static_cast<uint64_t>(node_.self.incarnation),
                                       ++last_name_, layout::kPackSuffix);
  uint64_t bytes = 0;
  for (const Record& record : pack.records) bytes += record.header.body_size();
  const Result<> written =
      co_await node_.in_store(Lane::kBulk, put_pack, step, name, std::move(pack.records));
  if (!written) co_return written;
  node_.count("packs_written");
  node_.count("pack_bytes_written", bytes);
  release(step, pack.held);
  co_return written;
}

// The store or this helper's disk has failed. Of a step's writers, the first to fail sees to it.
Task<> WriteBack::rest_after_failure(StepName step, Pending& pending) {
  if (std::exchange(pending.resting, true)) co_return;
  if (store_error_) co_await keep_safe(node_, holdings_, hooks_, step);
  co_await sleep(node_.loop, kRetryPause);
  pending.resting = false;
  pending.urgent = true;
  pending.due = std::min(pending.due, node_.loop.now());
  work_.notify();
}

// Drops records that are durable in the store or published, and tells their other holders.
void WriteBack::release(const StepName& step, std::span<const HeldRef> records) {
  std::map<Incarnation, std::vector<RecordKey>> notices;
  for (const HeldRef& held : records) {
    for (const Incarnation partner : held->partners) notices[partner].push_back(held->key);
    holdings_.drop(held);
  }
  for (auto& [partner, keys] : notices) {
    if (const HelperEntry* helper = node_.directory.helper(partner))
      node_.rpc.tell(node_.peers.link(helper->identity.address), Stored{step, std::move(keys)});
  }
}

void WriteBack::on_stored(const Stored& notice, const Caller& /*caller*/) {
  for (const HeldRef& held : holdings_.find(notice.step, notice.keys)) {
    if (held->owes_tidying) continue;
    held->stored = true;
    holdings_.drop(held);
  }
  written_.notify();
}

void WriteBack::on_still_packing(const StillPacking& question, const Caller& caller) {
  std::vector<StepName> steps;
  for (const StepName& step : question.steps) {
    if (question.to == node_.self.incarnation && !store_error_ && pending_.contains(step))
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
    const bool wanted = held->entry && std::ranges::binary_search(request.slots, held->key.slot);
    if (wanted && held->role == Held::Role::kBackup) node_.count("backup_flushed_on_request");
    if (wanted || held->role == Held::Role::kPacker) awaited.push_back(held);
  }
  if (awaited.empty()) return caller.reply(NoReply{});
  take(request.step, awaited, -kHeadStart);
  pending_[request.step].asked = true;
  scope_.spawn(answer_flush(request.step, std::move(awaited), caller));
}

Task<> WriteBack::answer_flush(StepName step, std::vector<HeldRef> awaited, Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, kWritingHeartbeat);
  // Writes that hang must not cost each later step the whole limit again.
  Instant moved = writes_ > 0 ? last_move_ : node_.loop.now();
  for (;;) {
    co_await written_.until(moved + kFlushLimit);
    const size_t done = std::erase_if(awaited, is_gone);
    if (awaited.empty()) break;
    // Second holders would only add to the queue for a store that is slow but working.
    const auto pending = pending_.find(step);
    if (done > 0 || (pending != pending_.end() && pending->second.asked && !pending->second.resting))
      moved = std::max(moved, last_move_);
    if (store_error_ || node_.loop.now() >= moved + kFlushLimit)
      co_return caller.refuse(store_error_.value_or(Error{Code::kUnavailable, "the store is slow"}));
  }
  caller.reply(NoReply{});
}

}  // namespace tp
