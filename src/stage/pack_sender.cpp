#include "stage/pack_sender.hpp"

namespace tp {

Task<Result<>> PackSender::send(StepName step, std::vector<HeldRef> mine, PackTeam team) {
  const LinkId link = node_.peers.link(team.address, Traffic::kBulk);
  Turns::Turn turn;  // Until the writer has the records, which it shows by reporting progress.
  const std::function<void()> on_progress = [&] {
    turn.reset();
    mine.front()->moved = node_.loop.now();
  };
  const JoinPack join{team.writer, step, team.holders, total_size(mine)};
  const Result<uint64_t> number = co_await patience_.ask(link, join, {}, on_progress);
  if (!number) co_return fail(number.error());
  uint64_t read_back_bytes = 0;
  for (const HeldRef& held : mine) read_back_bytes += held->cached ? 0 : held->size - kHeaderBytes;
  if (read_back_bytes > kLittleBytes) turn = co_await read_back_.take();
  AddToPack add{team.writer, *number, {}};
  Buffers payload;
  for (const HeldRef& held : mine) {
    const Result<Record> record = co_await holdings_.load(held);
    if (is_gone(held)) continue;
    if (!record) co_return fail(record.error());
    const Buffers encoded = encode_record(*record);
    add.sizes.push_back(total_size(encoded));
    payload.insert(payload.end(), encoded.begin(), encoded.end());
  }
  const Result<NoReply> added = co_await patience_.ask(link, add, std::move(payload), on_progress);
  co_return added.map([](NoReply /*durable*/) {});
}

}  // namespace tp
