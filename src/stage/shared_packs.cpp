#include "stage/shared_packs.hpp"

#include <bit>

#include "async/heartbeat.hpp"
#include "format/pack.hpp"
#include "node/tidy.hpp"

namespace tp {
namespace {

// The oldest pack has room of its own, so that it fills even while many others wait.
constexpr uint64_t kOldestPackBytes = uint64_t{40} << 20;
constexpr uint64_t kOtherPacksBytes = uint64_t{8} << 20;
constexpr Duration kWaitForDrainers = 500ms;
constexpr Duration kStuckAfter = 5s;
constexpr size_t kDrainersThatMeet = 64;

// A pack that lands after its step was tidied is removed by its writer.
Result<> put_pack(Store& store, const StepName& step, const std::string& name,
                  const std::vector<Record>& records) {
  return store.put(layout::step_file(step.run, step.step, name), encode_pack(records))
      .and_then([&] { return tidy_if_published(store, step); })
      .map([](bool /*published*/) {});
}

Result<std::vector<Record>> decode_records(const StepName& step, std::span<const uint64_t> sizes,
                                           const Buffer& payload) {
  std::vector<Record> records;
  uint64_t offset = 0;
  for (const uint64_t size : sizes) {
    if (size > payload.size() - offset) return fail(Code::kInvalid, "the records are cut short");
    Result<Record> record = decode_record(payload.slice(offset, size));
    if (!record) return fail(record.error());
    if (StepName{record->run, record->header.step} != step)
      return fail(Code::kInvalid, "a record is of another step");
    records.push_back(std::move(*record));
    offset += size;
  }
  return records;
}

}  // namespace

SharedPacks::SharedPacks(Node& node, const WritingPatience& patience, std::function<void(Record)> on_failure)
    : node_(node), patience_(patience), on_failure_(std::move(on_failure)), written_(node.loop) {
  node_.rpc.serve<JoinPack>(Access::kPoolKey, [this](JoinPack request, const Caller& caller) {
    scope_.spawn(answer_join(std::move(request), caller));
  });
  node_.serve(this, &SharedPacks::on_add);
}

Task<Result<>> SharedPacks::write(StepName step, std::vector<Record> records) {
  const std::string name = fmt::format("{:016x}-{}{}", static_cast<uint64_t>(node_.self.incarnation),
                                       ++last_name_, layout::kPackSuffix);
  uint64_t bytes = 0;
  for (const Record& record : records) bytes += record.header.body_size();
  if (in_flight_++ == 0) last_move_ = node_.loop.now();
  const Result<> written = co_await node_.in_store(Lane::kBulk, put_pack, step, name, std::move(records));
  --in_flight_;
  last_move_ = node_.loop.now();
  if (!written) co_return written;
  node_.count("packs_written");
  node_.count("pack_bytes_written", bytes);
  co_return written;
}

Instant SharedPacks::stuck_time() const {
  return (in_flight_ > 0 ? last_move_ : node_.loop.now()) + kStuckAfter;
}

SharedPacks::PackRef SharedPacks::open_pack(const JoinPack& request) {
  for (const PackRef& pack : packs_) {
    if (pack->open && pack->step == request.step) return pack;
  }
  PackRef pack = packs_.emplace_back(std::make_shared<Pack>(node_.loop));
  pack->step = request.step;
  pack->number = ++last_shared_;
  pack->expected = request.holders;
  pack->last_news = node_.loop.now();
  scope_.spawn(fill_and_write(pack));
  return pack;
}

bool SharedPacks::has_room(const PackRef& pack, uint64_t bytes) const {
  if (pack == packs_.front()) return pack->bytes + bytes <= kOldestPackBytes;
  for (const PackRef& other : packs_) bytes += other == packs_.front() ? 0 : other->bytes;
  return bytes <= kOtherPacksBytes;
}

Task<> SharedPacks::answer_join(JoinPack request, Caller caller) {
  if (request.to != node_.self.incarnation)
    co_return caller.refuse({Code::kUnavailable, "the helper has restarted"});
  const Heartbeat heartbeat(node_.loop, caller, kWritingHeartbeat);
  const PackRef pack = open_pack(request);
  ++pack->waiting;
  while (pack != packs_.front() && !has_room(pack, request.bytes) && node_.loop.now() < stuck_time()) {
    node_.count("shared_pack_waited_for_room");
    co_await written_.until(stuck_time());
  }
  --pack->waiting;
  pack->last_news = node_.loop.now();
  pack->changed.ring();
  if (!has_room(pack, request.bytes) || node_.loop.now() >= stuck_time())
    co_return caller.refuse({Code::kUnavailable, "there is no room in the pack, or the store is slow"});
  ++pack->joined;
  pack->bytes += request.bytes;
  caller.reply(pack->number);
}

void SharedPacks::on_add(const AddToPack& request, const Caller& caller, const Buffer& payload) {
  const auto found = std::ranges::find(packs_, request.pack, &Pack::number);
  if (request.to != node_.self.incarnation || found == packs_.end() || !(*found)->open)
    return caller.refuse({Code::kUnavailable, "the pack is closed"});
  Pack& pack = **found;
  Result<std::vector<Record>> records = decode_records(pack.step, request.sizes, payload);
  if (!records) return caller.refuse(records.error());
  std::ranges::move(*records, std::back_inserter(pack.records));
  if (payload.size() > kLittleBytes) caller.report_progress(0);
  ++pack.arrived;
  pack.last_news = node_.loop.now();
  pack.changed.ring();
  scope_.spawn(answer_add(*found, caller));
}

Task<> SharedPacks::answer_add(PackRef pack, Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, kWritingHeartbeat);
  while (!pack->outcome && node_.loop.now() < stuck_time()) co_await written_.until(stuck_time());
  const Result<> outcome = pack->outcome.value_or(fail(Code::kUnavailable, "the store is slow"));
  caller.reply(outcome.map([] { return NoReply{}; }));
}

// A holder that does not come may be paused, or have nothing left to write.
Instant SharedPacks::closing_time(const Pack& pack) const {
  if (pack.waiting > 0) return Instant::max();
  if (pack.arrived < pack.joined)
    return pack.last_news + patience_.now() + WritingPatience::time_for(pack.bytes);
  if (pack.expected == 0) return pack.last_news + kWaitForDrainers;
  return pack.last_news + (pack.arrived < pack.expected ? patience_.now() / 2 : 0s);
}

Task<> SharedPacks::fill_and_write(PackRef pack) {
  do {
    co_await pack->changed.until(closing_time(*pack));
  } while (node_.loop.now() < closing_time(*pack));
  pack->open = false;
  if (pack->arrived < pack->expected) node_.count("shared_pack_lacked_a_holder");
  Result<> written;
  if (!pack->records.empty()) {
    Record first = pack->records.front();
    written = co_await write(pack->step, std::move(pack->records));
    node_.count(written ? "shared_packs_written" : "shared_pack_failed");
    if (!written) on_failure_(std::move(first));
  }
  pack->outcome = written;
  packs_.remove(pack);
  written_.notify();
}

const Identity* meeting_place(const Node& node, const StepName& step, size_t free_packs) {
  const auto& helpers = node.directory.helpers();
  if (helpers.size() <= free_packs) return nullptr;
  const uint64_t circles = std::bit_ceil(helpers.size() * 2 / 3 / kDrainersThatMeet + 1);
  const auto circle = [&](const Identity& one) { return static_cast<uint64_t>(one.incarnation) % circles; };
  const uint64_t salt = checksum(bytes_of(to_string(step.run)), step.step);
  const auto score = [&](const Identity& one) { return mix(static_cast<uint64_t>(one.incarnation), salt); };
  const Identity* best = nullptr;
  for (const auto& [id, helper] : helpers) {
    const HelperState state = node.directory.state_of(helper);
    if (state == HelperState::kSilent || state == HelperState::kLost) continue;
    if (circle(helper.identity) != circle(node.self)) continue;
    if (best == nullptr || score(helper.identity) > score(*best)) best = &helper.identity;
  }
  return best;
}

}  // namespace tp
