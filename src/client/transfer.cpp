#include "client/transfer.hpp"

#include "protocol/summarize.hpp"

namespace tp {
namespace {

constexpr Duration kChunkTime = 50ms;  // On a link that is not full.

}  // namespace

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

// A link with a short queue shows no delay when it is full, so one of several chunks goes along.
void Transfer::sound(const FieldSpec& field, const OutgoingBlock& block) {
  const std::vector<bool>& has_chunk = grant_.reply.has_chunk;
  const bool with_chunk = has_chunk.size() > received_ + 1;
  const Sound request{grant_.reply.transfer, heartbeat_ms(), received_ + (with_chunk ? 1 : 0),
                      static_cast<uint32_t>(to_ms(clear_ + (with_chunk ? kChunkTime : 0ms)))};
  rank_.rpc.call(lease_.link(), request, {.patience = heartbeat_ms() * 1ms + patience_},
                 sounding_.emplace(rank_.loop).sink());
  if (!with_chunk) return;
  const auto first = static_cast<uint32_t>(std::ranges::find(has_chunk, false) - has_chunk.begin());
  send_chunk(field, block, first, chunks_of(block.box, field.dtype)[first]);
}

Result<> Transfer::read_sounding(const Result<bool>& clear) {
  grant_.reply.sound_first = false;
  if (!clear && clear.error().code == Code::kTimeout) rank_.tempo.note_silence();
  if (!clear) return fail(clear.error());
  if (*clear) {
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
  if (grant_.reply.sound_first) {
    if (!sounding_) sound(field, block);
    const std::optional<Result<bool>> answer = co_await sounding_->until(deadline);
    if (!answer) {
      rank_.network.copy_backlog(lease_.link());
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
  rank_.network.copy_backlog(lease_.link());
  co_return std::nullopt;
}

Task<> Transfer::send_chunks(const FieldSpec& field, const OutgoingBlock& block) {
  const std::vector<Chunk> chunks = chunks_of(block.box, field.dtype);
  bool first = true;
  for (uint32_t i = 0; i < chunks.size(); ++i) {
    if (grant_.reply.has_chunk[i]) continue;
    // Lets the last chunk leave, and other ranks on this loop hear their answers.
    if (!std::exchange(first, false)) co_await sleep(rank_.loop, 0ms);
    send_chunk(field, block, i, chunks[i]);
  }
}

void Transfer::send_chunk(const FieldSpec& field, const OutgoingBlock& block, uint32_t number,
                          const Chunk& chunk) {
  ChunkData message{grant_.reply.transfer, number, std::nullopt};
  Buffer payload = block.values(chunk);
  if (grant_.encode) {
    SummarizedChunk encoded = summarize(codec_settings(field, block.value_range), chunk, payload.span());
    message.summary = std::move(encoded.summary);
    payload = std::move(encoded.encoded);
  }
  rank_.rpc.tell(lease_.link(), message, {std::move(payload)});
  grant_.reply.has_chunk[number] = true;
}

bool Transfer::will_miss(Instant due) const {
  const double time_used = to_seconds(reported_ - began_) / to_seconds(std::max<Duration>(due - began_, 1ms));
  const auto chunks = static_cast<double>(grant_.reply.has_chunk.size());
  return events_.empty() && time_used > 0.5 && time_used * chunks > static_cast<double>(received_);
}

}  // namespace tp
