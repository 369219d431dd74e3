#include "client/transfer.hpp"

#include "protocol/summarize.hpp"

namespace tp {

Transfer::Transfer(Rank& rank, Address helper, Grant grant, Duration patience, Duration clear)
    : rank_(rank),
      lease_(rank, std::move(helper)),
      grant_(std::move(grant)),
      patience_(patience),
      clear_(clear),
      began_(rank.loop.now()),
      reported_(began_),
      received_(std::ranges::count(grant_.reply.has_chunk, true)),
      events_(rank.loop) {
  if (!grant_.reply.sound_first) ask_for_staged();
}

uint32_t Transfer::heartbeat_ms() const {
  return static_cast<uint32_t>(to_ms(std::min<Duration>(patience_ / 2, 250ms)));
}

void Transfer::ask_for_staged() {
  const AwaitStaged request{grant_.reply.transfer, heartbeat_ms()};
  rank_.rpc.call(lease_.link(), request,
                 {.patience = heartbeat_ms() * 1ms + patience_, .on_progress = events_.sink()},
                 events_.sink());
}

void Transfer::sound(const FieldSpec& field, const OutgoingBlock& block) {
  const std::vector<bool>& has_chunk = grant_.reply.has_chunk;
  const std::vector<Chunk> chunks = chunks_of(block.box, field.dtype);
  const auto first = static_cast<uint32_t>(std::ranges::find(has_chunk, false) - has_chunk.begin());
  size_t missing = 0;
  for (size_t i = first; i < chunks.size(); ++i) missing += has_chunk[i] ? 0 : chunks[i].size;
  const size_t whole = missing > 0 ? chunks[first].size : 0;
  probe_ = next_probe(probe_, missing, whole, grant_.reply.takes_lead);
  Buffers lead;
  if (probe_.bytes > 0) load(field, block, first, chunks[first]);
  if (probe_.bytes > 0 && !probe_.is_chunk) {
    const size_t end = piece_->payload.size() * probe_.bytes / whole;
    lead.push_back(piece_->payload.slice(lead_bytes_, end - lead_bytes_));
    lead_bytes_ = end;
  }
  const Sound request{grant_.reply.transfer, heartbeat_ms(), received_ + (probe_.is_chunk ? 1 : 0),
                      static_cast<uint32_t>(to_ms(elapsed() + clear_ + probe_.time())), probe_.more};
  rank_.rpc.call(lease_.link(), request,
                 {.patience = heartbeat_ms() * 1ms + patience_, .payload = std::move(lead)},
                 sounding_.emplace(rank_.loop).sink());
  if (probe_.is_chunk) send_piece();
}

Result<> Transfer::read_sounding(const Result<bool>& clear) {
  sounding_.reset();
  if (!clear && clear.error().code == Code::kTimeout) rank_.tempo.note_silence();
  if (!clear) return fail(clear.error());
  if (*clear && probe_.more) return {};
  if (*clear) {
    grant_.reply.sound_first = false;
    received_ = std::ranges::count(grant_.reply.has_chunk, true);
    ask_for_staged();
    return {};
  }
  yielded_ = true;
  keep_link();
  return fail(Code::kUnavailable, "the link is full");
}

// Chunks that are still queued point into the user's memory, and closing the link drops them.
void Transfer::keep_link() {
  if (rank_.network.backlog(lease_.link()) == 0) lease_.keep();
}

Task<std::optional<Result<Staged>>> Transfer::run(const FieldSpec& field, const OutgoingBlock& block,
                                                  Instant deadline, Instant due) {
  while (grant_.reply.sound_first) {
    if (!sounding_) sound(field, block);
    const std::optional<Result<bool>> answer = co_await sounding_->until(deadline);
    if (!answer) {
      let_go();
      co_return std::nullopt;
    }
    if (const Result<> clear = read_sounding(*answer); !clear) co_return fail(clear.error());
  }
  Scope sending;
  sending.spawn(send_chunks(field, block));
  while (!will_miss(due)) {
    std::optional<Event> event = co_await events_.until(deadline);
    if (!event) break;
    if (auto* staged = std::get_if<Result<Staged>>(&*event)) {
      if (!*staged && staged->error().code == Code::kTimeout) rank_.tempo.note_silence();
      if (*staged) keep_link();
      co_return std::move(*staged);
    }
    reported_ = rank_.loop.now();
    received_ = std::max(received_, std::get<uint64_t>(*event));
    // On a loop whose turns are long, each brings a report, which is read before the deadline's timer can
    // fire.
    if (reported_ >= deadline && events_.empty()) break;
  }
  let_go();
  co_return std::nullopt;
}

Task<> Transfer::send_chunks(const FieldSpec& field, const OutgoingBlock& block) {
  const std::vector<Chunk> chunks = chunks_of(block.box, field.dtype);
  bool first = true;
  for (uint32_t i = 0; i < chunks.size(); ++i) {
    if (grant_.reply.has_chunk[i]) continue;
    // Lets the last chunk leave, and other ranks on this loop hear their answers.
    if (!std::exchange(first, false)) co_await sleep(rank_.loop, 0ms);
    load(field, block, i, chunks[i]);
    send_piece();
  }
}

void Transfer::load(const FieldSpec& field, const OutgoingBlock& block, uint32_t number, const Chunk& chunk) {
  if (piece_) return;
  Piece& piece = piece_.emplace(Piece{{grant_.reply.transfer, number, std::nullopt}, block.values(chunk)});
  if (grant_.encode) {
    SummarizedChunk encoded =
        summarize(codec_settings(field, block.value_range), chunk, piece.payload.span());
    piece.message.summary = std::move(encoded.summary);
    piece.payload = std::move(encoded.encoded);
  }
}

void Transfer::send_piece() {
  Piece piece = *std::exchange(piece_, std::nullopt);
  const size_t lead = piece.message.lead_bytes = std::exchange(lead_bytes_, 0);
  rank_.rpc.tell(lease_.link(), piece.message, {piece.payload.slice(lead, piece.payload.size() - lead)});
  grant_.reply.has_chunk[piece.message.chunk] = true;
}

// The next attempt has the same values, but perhaps elsewhere in the user's memory.
void Transfer::let_go() {
  if (!grant_.encode) piece_.reset();
  rank_.network.copy_backlog(lease_.link());
}

bool Transfer::will_miss(Instant due) const {
  const double time_used = to_seconds(reported_ - began_) / to_seconds(std::max<Duration>(due - began_, 1ms));
  const auto chunks = static_cast<double>(grant_.reply.has_chunk.size());
  return events_.empty() && time_used > 0.5 && time_used * chunks > static_cast<double>(received_);
}

}  // namespace tp
