#include "rank/client/effort.hpp"

namespace tp {

Effort::~Effort() {
  if (const auto end = submitted_ ? submitted_ : turn_asked_) end->rpc->tell(end->link, Withdraw{ticket_});
}

Task<Result<Staged>> Effort::stage(const OutgoingBlock& block, bool prefers_raw, Instant deadline) {
  if (record_.empty()) record_ = block.record;
  shrink_piece_ = block.shrink;
  shrunk_ahead_ = block.shrunk;
  for (uint32_t failures = 0; loop_.now() < deadline;) {
    if (answer_ && (*answer_ || answer_->error().permanent())) co_return *answer_;
    if (answer_) {
      reason_ = std::exchange(answer_, std::nullopt)->error().message;
      co_await sleep(loop_, std::min(pause_after(failures), deadline - loop_.now()));
      ++failures;
    } else if (submitted_) {
      if (std::exchange(is_fetched_, false))
        submitted_->rpc->tell(submitted_->link, Supply{ticket_}, raw_values(block));
      co_await changed_.until(deadline);
    } else if (const bool is_raw = prefers_raw && block.values && !line_.falls_back();
               is_raw || !record_.empty()) {
      submit(block, is_raw);
    } else if (needs_turn(block)) {
      if (!turn_asked_) ask_turn();
      co_await changed_.until(deadline);
    } else if (const Result<> encoded = encode_some(block); !encoded) {
      co_return fail(encoded.error());
    } else if (record_.empty()) {
      co_await sleep(loop_, 0ms);  // Other calls on this loop must hear their answers.
    }
  }
  if (turn_asked_ && !has_turn_) co_return fail(Code::kUnavailable, "this machine's ranks are short of CPU");
  co_return fail(Error{Code::kUnavailable, reason_});
}

Task<Result<Staged>> Effort::place_again(const OutgoingBlock& block, Holders late, Instant deadline) {
  replaces_ = std::move(late);
  answer_.reset();
  has_turn_ = true;
  return stage(block, false, deadline);
}

bool Effort::needs_turn(const OutgoingBlock& block) {
  return !has_turn_ && line_.lacks_cores() && !line_.falls_back() &&
         run_.raw_bytes(block.slot, block.box) > kChunkBytes;
}

// A turn only spares others, so a rank whose uplink fails goes on without one.
void Effort::ask_turn() {
  const AskTurn request{ticket_, as_ms(loop_.now() - since_)};
  turn_asked_ = line_.call(request, [weak = weak_from_this()](const Result<bool>& answer) {
    const std::shared_ptr<Effort> effort = weak.lock();
    if (!effort) return;
    effort->has_turn_ = answer.value_or(true);
    if (!effort->has_turn_) effort->turn_asked_.reset();
    effort->changed_.ring();
  });
}

Result<> Effort::encode_some(const OutgoingBlock& block) {
  if (!builder_) builder_ = block.begun;
  if (!builder_) builder_.emplace(run_, block.step, block.raw());
  if (builder_->next_chunk() != nullptr) add_next_chunk(*builder_, block.values);
  if (builder_->next_chunk() != nullptr) return {};
  builder_->settle(block.raw());
  return std::exchange(builder_, std::nullopt)->finish().map([this](const Record& record) {
    record_ = encode_record(record);
  });
}

Buffers Effort::raw_values(const OutgoingBlock& block) const {
  Buffers values;
  for (const Chunk& chunk : chunks_with_rim(block.box, block.rim, run_.field_at(block.slot).dtype))
    values.push_back(block.values(chunk));
  return values;
}

void Effort::submit(const OutgoingBlock& block, bool is_raw) {
  is_raw_ = is_raw;
  is_fetched_ = false;
  turn_asked_.reset();
  const uint64_t bytes =
      is_raw ? run_.raw_bytes(block.slot, with_rim(block.box, block.rim)) : total_size(record_);
  const Submit request{ticket_, {run_.id, block.step},       block.raw(), is_raw,
                       bytes,   as_ms(loop_.now() - since_), replaces_};
  Buffers payload;
  if (bytes <= kChunkBytes) payload = is_raw ? raw_values(block) : record_;
  supplied_bytes_ = total_size(payload);
  submitted_ =
      line_.call(run_, request, std::move(payload), [weak = weak_from_this()](Result<Staged> answer) {
        const std::shared_ptr<Effort> effort = weak.lock();
        if (!effort) return;
        // The uplink's own denial is for good. One of its link only means that another uplink is needed.
        const auto end = std::exchange(effort->submitted_, std::nullopt);
        if (!answer && end && !end->rpc->is_open(end->link)) answer.error().code = Code::kUnavailable;
        effort->answer_ = std::move(answer);
        effort->changed_.ring();
      });
}

void Effort::on_fetch() {
  if (!submitted_) return;
  supplied_bytes_ = total_size(record_);
  if (!is_raw_) return submitted_->rpc->tell(submitted_->link, Supply{ticket_}, record_);
  is_fetched_ = true;
  changed_.ring();
}

// In a crowd, a thread of the lowest priority may lose its core for seconds while it has a lock of malloc's.
void Effort::start_shrinking(Workers& workers, bool has_left) {
  if (line_.lacks_cores() && !shrunk_ahead_) return;
  if (submitted_ && !is_raw_ && shrink_piece_ && !std::exchange(has_begun_shrinking_, true))
    scope_.spawn(shrink(workers, has_left));
}

Task<> Effort::shrink(Workers& workers, bool has_left) {
  if (const std::optional<ShrunkAhead> ahead = shrunk_ahead_) {
    co_await sleep(loop_, ahead->took);
    record_ = ahead->record;
  } else {
    const Inbox<Buffers> shrunk(loop_);
    for (size_t piece = 0; submitted_ && piece + 1 < record_.size(); ++piece) {
      const auto work = [effort = weak_from_this(), shrink = shrink_piece_, record = record_, piece] {
        return effort.expired() ? record : shrink(record, piece);
      };
      offload(workers, Lane::kSpare, work, shrunk);
      record_ = co_await shrunk;
      // On a shared core it may have to leave before the end. Each supply costs the uplink a copy.
      if (!has_left) supply_if_under(supplied_bytes_ / 6 * 5);
    }
  }
  supply_if_under(supplied_bytes_);
}

void Effort::supply_if_under(uint64_t bytes) {
  if (!is_raw_ && total_size(record_) < bytes) on_fetch();
}

}  // namespace tp
