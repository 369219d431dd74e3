#include "client/transfer.hpp"

#include "protocol/summarize.hpp"

namespace tp {

Transfer::Transfer(Rank& rank, Address helper, Grant grant, Duration patience)
    : rank_(rank),
      lease_(rank, std::move(helper)),
      grant_(std::move(grant)),
      began_(rank.loop.now()),
      reported_(began_),
      received_(std::ranges::count(grant_.reply.has_chunk, true)),
      events_(rank.loop) {
  const Duration heartbeat = std::min<Duration>(patience / 2, 250ms);
  const AwaitStaged request{grant_.reply.transfer, static_cast<uint32_t>(to_ms(heartbeat))};
  rank_.rpc.call(lease_.link(), request, {.patience = heartbeat + patience, .on_progress = events_.sink()},
                 events_.sink());
}

Task<std::optional<Result<Staged>>> Transfer::run(const FieldSpec& field, const OutgoingBlock& block,
                                                  Instant deadline, Instant due) {
  Scope sending;
  sending.spawn(send_chunks(field, block));
  while (!will_miss(due)) {
    std::optional<Event> event = co_await events_.until(deadline);
    if (!event) break;
    if (auto* staged = std::get_if<Result<Staged>>(&*event)) {
      if (!*staged && staged->error().code == Code::kTimeout) rank_.tempo.note_silence();
      // Chunks that are still queued point into the user's memory, and closing the link drops them.
      if (*staged && rank_.network.backlog(lease_.link()) == 0) lease_.keep();
      co_return std::move(*staged);
    }
    reported_ = rank_.loop.now();
    received_ = std::max(received_, std::get<uint64_t>(*event));
  }
  rank_.network.copy_backlog(lease_.link());
  co_return std::nullopt;
}

Task<> Transfer::send_chunks(const FieldSpec& field, const OutgoingBlock& block) {
  const CodecSettings settings = codec_settings(field, block.value_range);
  const std::vector<Chunk> chunks = chunks_of(block.box, field.dtype);
  bool first = true;
  for (uint32_t i = 0; i < chunks.size(); ++i) {
    if (grant_.reply.has_chunk[i]) continue;
    // Lets the last chunk leave, and other ranks on this loop hear their answers.
    if (!std::exchange(first, false)) co_await sleep(rank_.loop, 0ms);
    ChunkData message{grant_.reply.transfer, i, std::nullopt};
    Buffer payload = block.values(chunks[i]);
    if (grant_.encode) {
      SummarizedChunk encoded = summarize(settings, chunks[i], payload.span());
      message.summary = std::move(encoded.summary);
      payload = std::move(encoded.encoded);
    }
    rank_.rpc.tell(lease_.link(), message, {std::move(payload)});
    grant_.reply.has_chunk[i] = true;
  }
}

bool Transfer::will_miss(Instant due) const {
  const double time_used = to_seconds(reported_ - began_) / to_seconds(std::max<Duration>(due - began_, 1ms));
  const auto chunks = static_cast<double>(grant_.reply.has_chunk.size());
  return events_.empty() && time_used > 0.5 && time_used * chunks > static_cast<double>(received_);
}

}  // namespace tp
