#include "stage/write_back.hpp"

#include <spdlog/spdlog.h>

#include "async/heartbeat.hpp"
#include "format/pack.hpp"
#include "protocol/send.hpp"
#include "stage/tidy.hpp"

namespace tp {
namespace {

constexpr int kWriters = 2;
constexpr uint64_t kMostPackBytes = uint64_t{48} << 20;
// Records that are read back for a pack take memory on top of the cache, which is full by then.
constexpr uint64_t kMostReadBackBytes = uint64_t{16} << 20;
constexpr size_t kEnoughRecords = 40;  // A full group, if it has kEnoughBytes too.
constexpr uint64_t kEnoughBytes = uint64_t{4} << 20;
// While the cache fills, a pack of this size is written at once rather than read back from the disk later.
constexpr uint64_t kEarlyBytes = uint64_t{16} << 20;
constexpr Duration kLongestWait = 10s;
constexpr Duration kRetryPause = 500ms;
constexpr Duration kFlushLimit = 5s;  // Then the assembler turns to the other holders.
// Packs that an assembler waits for go ahead of the rest, and among themselves in the order of asking.
constexpr Duration kHeadStart = 24h;

// A pack that lands after its step was tidied is removed by its writer.
Result<> put_pack(Store& store, const StepName& step, const std::string& name,
                  const std::vector<Record>& records) {
  return store.put(layout::step_file(step.run, step.step, name), encode_pack(records))
      .and_then([&] { return tidy_if_published(store, step); })
      .map([](bool /*published*/) {});
}

}  // namespace

WriteBack::WriteBack(Node& node, Holdings& holdings, Copier& copier)
    : node_(node),
      holdings_(holdings),
      copier_(copier),
      work_(node.loop),
      written_(node.loop),
      partners_(node, holdings, [this](const HeldRef& held) {
        node_.count("record_packed_for_lost_partner");
        take_now(held);
      }) {
  node_.serve(this, &WriteBack::on_flush);
  node_.rpc.serve<StillPacking>(Access::kPoolKey, [this](const StillPacking& question, const Caller& caller) {
    caller.reply(question.to == node_.self.incarnation && pending_.contains(question.step) && !store_error_);
  });
  for (int i = 0; i < kWriters; ++i) scope_.spawn(run_writer());
  scope_.spawn(
      holdings_.recover([this](const HeldRef& held) { schedule(held->step, node_.loop.now() + 200ms); }));
}

void WriteBack::take(const HeldRef& held) {
  if (held->role == Held::Role::kGone || held->role == Held::Role::kPacker) return;
  if (held->role == Held::Role::kStaging) take_if_alone(*held);
  held->role = Held::Role::kPacker;
  Pending& pending = pending_[held->step];
  ++pending.records;
  pending.bytes += held->size;
  const bool enough =
      pending.bytes >= kMostPackBytes || (pending.records >= kEnoughRecords && pending.bytes >= kEnoughBytes);
  const bool early = pending.bytes >= kEarlyBytes && holdings_.cache_crowded();
  const bool hurry = enough || early || node_.draining || holdings_.crowded() || !held->entry;
  schedule(held->step, node_.loop.now() + (hurry ? 0s : kLongestWait));
}

void WriteBack::take_now(const HeldRef& held) {
  take(held);
  schedule(held->step, node_.loop.now());
}

void WriteBack::flush_everything() {
  for (const auto& [step, batch] : holdings_.batches()) {
    for (const auto& [id, held] : batch) {
      if (held->role != Held::Role::kStaging) take_now(held);
    }
  }
}

void WriteBack::schedule(const StepName& step, Instant due) {
  Pending& pending = pending_[step];
  if (due >= pending.due) return;
  pending.due = due;
  work_.notify();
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
    pending = {.writing = true};
    if (writes_++ == 0) last_move_ = node_.loop.now();
    const Result<> written = co_await write_pack(step);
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

Task<Result<>> WriteBack::write_pack(StepName step) {
  std::vector<HeldRef> mine = holdings_.of(step);
  std::erase_if(mine, [](const HeldRef& held) { return held->role != Held::Role::kPacker; });
  const Instant stale = node_.loop.now() - kLongestWait / 2;
  if (std::ranges::any_of(mine, [&](const HeldRef& held) { return !held->fresh || held->since < stale; })) {
    const Result<bool> published = co_await node_.in_store(Lane::kControl, tidy_if_published, step);
    if (!published) co_return fail(published.error());
    if (*published) {
      node_.count("records_dropped_as_published", mine.size());
      release(step, mine);
      co_return Result<>();
    }
  }
  std::vector<HeldRef> packed;
  std::vector<Record> records;
  uint64_t bytes = 0;
  uint64_t read_back_bytes = 0;
  for (const HeldRef& held : mine) {
    if (bytes >= kMostPackBytes || read_back_bytes >= kMostReadBackBytes) {
      schedule(step, node_.loop.now());
      break;
    }
    if (!held->cached) read_back_bytes += held->size;
    Result<Record> record = co_await holdings_.load(held);
    if (record) {
      bytes += held->size;
      packed.push_back(held);
      records.push_back(std::move(*record));
    } else if (held->role != Held::Role::kGone) {
      schedule(step, node_.loop.now() + kRetryPause);
    }
  }
  if (records.empty()) co_return Result<>();
  const std::string name = fmt::format("{:016x}-{}{}", static_cast<uint64_t>(node_.self.incarnation),
                                       ++last_pack_, layout::kPackSuffix);
  ++packs_in_flight_;
  const Result<> written = co_await node_.in_store(Lane::kBulk, put_pack, step, name, std::move(records));
  --packs_in_flight_;
  if (!written) co_return written;
  node_.count("packs_written");
  node_.count("pack_bytes_written", bytes);
  release(step, packed);
  co_return Result<>();
}

void WriteBack::release(const StepName& step, const std::vector<HeldRef>& records) {
  std::map<Address, std::vector<CopyId>> notices;
  for (const HeldRef& held : records) {
    for (const Identity& peer : held->asked)
      notices[peer.address].push_back({node_.self.incarnation, held->serial});
    holdings_.drop(held);
  }
  for (auto& [address, ids] : notices)
    node_.rpc.tell(node_.peers.link(address), Stored{step, std::move(ids)});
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
  if (!awaited.empty()) schedule(request.step, node_.loop.now() - kHeadStart);
  scope_.spawn(answer_flush(std::move(awaited), caller));
}

Task<> WriteBack::answer_flush(std::vector<HeldRef> awaited, Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, kHeartbeat);
  // Writes that hang must not cost each later step the whole limit again.
  const Instant deadline = (writes_ > 0 ? last_move_ : node_.loop.now()) + kFlushLimit;
  const auto gone = [](const HeldRef& held) { return held->role == Held::Role::kGone; };
  while (!std::ranges::all_of(awaited, gone)) {
    const auto woken = co_await written_.until(deadline);
    if (!woken || store_error_) {
      co_return caller.refuse(store_error_.value_or(Error{Code::kUnavailable, "the store is slow"}));
    }
  }
  caller.reply(NoReply{});
}

}  // namespace tp
