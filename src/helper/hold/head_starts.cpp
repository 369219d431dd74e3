#include "helper/hold/head_starts.hpp"

#include <spdlog/spdlog.h>

#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

// A shorter burst has little to gain, and each section costs a request or a sync.
constexpr Duration kShortestBurst = 500ms;
constexpr Duration kRestAfterAFailure = 30s;
// Between tries to abort an upload. The pause doubles, so they go on for about a day and a half.
constexpr Duration kFirstAbortPause = 2s;
constexpr Duration kLongestAbortPause = 24h;

uint64_t packed_bytes(std::span<const HeldRef> records) {
  uint64_t bytes = 0;
  for (const HeldRef& held : records) bytes += held->packed_size;
  return bytes;
}

}  // namespace

void HeadStarts::note_queued(const StepName& step, uint64_t bytes) {
  if (bytes < least_bytes_) return;
  candidates_.insert(step);
  changed_.notify();
  if (!std::exchange(is_watching_, true)) scope_.spawn(watch());
}

Task<> HeadStarts::watch() {
  while (!candidates_.empty() || !open_.empty()) {
    co_await changed_.until(node_.loop.now() + kLookInterval);
    std::vector<StepName> stale;
    for (const auto& [step, begun] : begun_) {
      if (is_stale(step, begun)) stale.push_back(step);
    }
    for (const StepName& step : stale) give_up(step);
    std::erase_if(open_, [this](const Open& open) {
      if (open.way.use_count() > 1) return false;
      scope_.spawn(discard(open));
      return true;
    });
    if (is_sending_ || !may_send()) continue;
    std::erase_if(candidates_, [this](const StepName& step) { return next_section(step).empty(); });
    const auto ripe = std::ranges::find_if(candidates_, [this](const StepName& step) {
      return node_.loop.now() >= hooks_.queue_of(step)->front()->since + kShortestBurst;
    });
    if (ripe != candidates_.end()) scope_.spawn(send_next(*ripe));
  }
  is_watching_ = false;
}

bool HeadStarts::may_send() const {
  return node_.loop.now() >= rests_until_ && !hooks_.is_packing() && !hooks_.yields();
}

// A pack that is being prepared has its records out of the queue, and may yet take their start.
bool HeadStarts::is_stale(const StepName& step, const Begun& begun) const {
  if (std::ranges::any_of(begun.held, is_gone)) return true;
  if (std::ranges::all_of(begun.held, [](const HeldRef& held) { return held->is_in_a_pack; })) return false;
  const std::deque<HeldRef>* queue = hooks_.queue_of(step);
  return queue == nullptr || std::ranges::mismatch(begun.held, *queue).in1 != begun.held.end();
}

// Only records that take no further memory, and that one pack will take together. Empty if they are too few.
std::vector<HeldRef> HeadStarts::next_section(const StepName& step) const {
  const std::deque<HeldRef>* queue = hooks_.queue_of(step);
  if (queue == nullptr) return {};
  const auto begun = begun_.find(step);
  size_t sent = begun == begun_.end() ? 0 : begun->second.held.size();
  std::vector<HeldRef> section;
  uint64_t bytes = 0;
  uint64_t index_bytes = 0;
  uint64_t body_bytes = 0;
  for (const HeldRef& held : *queue) {
    if (!held->cached || held->cached->header.part || !held->fresh) break;
    if (bytes >= kMostPackBytes || index_bytes >= kMostIndexBytes) break;
    bytes += held->size;
    index_bytes += held->header_memory;
    if (sent > 0) {
      --sent;
    } else {
      body_bytes += section.emplace_back(held)->cached->header.body_size();
    }
  }
  if (body_bytes < least_bytes_) section.clear();
  return section;
}

Task<> HeadStarts::send_next(StepName step) {
  is_sending_ = true;
  if (const Result<> sent = co_await send(step); !sent) {
    spdlog::debug("sends no records ahead for a while: {}", sent.error().message);
    rests_until_ = node_.loop.now() + kRestAfterAFailure;
    give_up(step);
  }
  is_sending_ = false;
  ++sends_ended_;
  changed_.notify();
}

Task<Result<>> HeadStarts::send(StepName step) {
  if (!begun_.contains(step)) {
    std::optional<PackPlace> place = co_await hooks_.find_place(step, packed_bytes(next_section(step)));
    if (!place) candidates_.erase(step);
    if (!place || !may_send() || next_section(step).empty()) co_return Result<>();
    const auto way = std::make_shared<PackUpload>();
    way->place = std::move(*place);
    begun_[step].start.way = way;
    open_.push_back({way, late_files_.note_write(step)});
    if (!std::exchange(is_watching_, true)) scope_.spawn(watch());
  }
  const std::vector<HeldRef> section = next_section(step);
  const Loaded loaded = co_await holdings_.load(section);  // It waits only if it finds damage in memory.
  const auto found = begun_.find(step);
  if (found == begun_.end()) co_return Result<>();
  if (loaded.held != section) co_return fail(Code::kCorrupt, "a record has changed in memory");
  Begun& begun = found->second;
  begun.held.insert(begun.held.end(), section.begin(), section.end());
  begun.start.contents.add_section(loaded.records);
  const PackStart start = begun.start;
  const uint64_t least_free = kWriters * kMostPackBytes * node_.directory.ring().size();
  const Result<uint64_t> sent =
      co_await node_.in_store(Lane::kBulk, send_pack_start, step, start, least_free);
  least_bytes_ = sent.value_or(kLeastUploadBytes);
  if (start.way->given_up != Abandonment::Why::kNot) co_return Result<>();
  if (sent) node_.count("pack_sections_sent_ahead");
  if (const auto still = begun_.find(step); still != begun_.end())
    still->second.start.sent_bytes = total_size(start.contents.pieces);
  co_return sent.map([](uint64_t /*least*/) {});
}

PackStart HeadStarts::take(const StepName& step, Loaded& pack) {
  const auto found = begun_.find(step);
  if (found == begun_.end()) return {};
  const std::vector<HeldRef>& held = found->second.held;
  if (std::ranges::mismatch(held, pack.held).in1 != held.end()) return {};
  pack.records.erase(pack.records.begin(), pack.records.begin() + std::ssize(held));
  return std::move(begun_.extract(found).mapped().start);
}

void HeadStarts::give_up(const StepName& step) {
  if (const auto begun = begun_.extract(step))
    begun.mapped().start.way->given_up = Abandonment::Why::kNeedless;
}

// Most uploads are given up because their store fails, and no listing shows them to whoever tidies the step.
Task<> HeadStarts::discard(Open open) {
  for (Duration pause = kFirstAbortPause;; pause *= 2) {
    const Result<> discarded = co_await node_.in_store(Lane::kBulk, discard_pack_start, open.way);
    if (discarded || pause > kLongestAbortPause) co_return;
    if (pause == kFirstAbortPause)
      spdlog::info("cannot abort an upload, and will try again: {}", discarded.error().message);
    open.duty.reset();
    co_await sleep(node_.loop, pause);
  }
}

}  // namespace tp
