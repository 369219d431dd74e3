#include "faults/dishonest_client.hpp"

namespace tp::sim {

DishonestClient::DishonestClient(Scene& scene)
    : scene_(scene), random_(scene.random), step_{{"cheat", std::to_string(scene.history.runs.size())}, 0} {
  declare(scene.history, step_.run, {.name = "a", .shape = {8, 2, 3}, .blocks = 4});
}

Task<> DishonestClient::play() {
  const Open open{scene_.history.runs.at(step_.run).declaration};
  const Result<Opened> opened = co_await ask(any_helper(), open);
  if (!opened) co_return;
  step_.run.uid = opened->uid;
  co_await commit_unstaged_bytes(0);
  co_await offer_parity_of_unstaged_bytes();
  co_await reuse_a_ballot(1);
  co_await stage_an_undecodable_record(2);
}

Task<> DishonestClient::commit_unstaged_bytes(Slot slot) {
  const std::vector<Forged> on_one(1, forge(slot, 0));
  const std::vector<Forged> on_two(1, forge(slot, 1));
  const RecordKey key = on_one.front().key;
  const Address helper = any_helper();
  std::vector<Receipts> twice(1);
  co_await offer(helper, on_one, twice);
  co_await offer(helper, on_one, twice);
  if (twice.front().size() < 2) co_return;
  const std::vector<Receipts> of_other_bytes = co_await offer_to_two(on_two);

  const Receipt genuine = twice.front().front();
  Receipt renamed = genuine;
  ++renamed.disk;
  const std::vector<Receipts> claims{
      {}, {genuine}, twice.front(), {genuine, renamed}, of_other_bytes.front()};
  for (const Receipts& claim : claims) co_await prepare_and_commit(key, claim);
  const ConfigId config = scene_.history.runs.at(step_.run).entry.ledger.id;
  const Staged made_up{
      Binding{config, {9, genuine.holder, 9}, key.digest}, {genuine.holder}, genuine.signature};
  co_await commit(key, made_up);
  scene_.scheduler.count("cheat_with_unstaged_bytes");
}

// Its receipts are genuine, but for other bytes.
Task<> DishonestClient::offer_parity_of_unstaged_bytes() {
  OfferPiece piece{.piece = random_.next(), .step = step_};
  Buffers payload;
  Buffer longest;
  for (Slot slot = 0; slot < kLeastStripeRecords; ++slot) {
    const std::vector<Forged> staged(1, forge(slot, 2));
    std::vector<Receipts> receipts(1);
    co_await offer(any_helper(), staged, receipts);
    if (receipts.front().empty()) co_return;
    piece.stripe.push_back(receipts.front().front());
    const Buffers unstaged = encode_record(decode_record(join(forge(slot, 3).record)).value());
    payload.push_back(unstaged.front());
    if (unstaged.back().size() > longest.size()) longest = unstaged.back();
  }
  payload.push_back(longest);
  for (const Buffer& part : payload) piece.records.push_back(part.size());
  piece.parity_checksum = checksum(longest.span());
  co_await ask(any_helper(), piece, payload);
  scene_.scheduler.count("cheat_with_parity");
}

Task<> DishonestClient::reuse_a_ballot(Slot slot) {
  const std::vector<Forged> first(1, forge(slot, 0));
  const std::vector<Forged> second(1, forge(slot, 1));
  const std::vector<Receipts> receipts = co_await offer_to_two(first);
  co_await offer_to_two(second);
  std::optional<Staged> staged = co_await prepare(first.front().key, receipts.front());
  if (!staged || !staged->binding) co_return;
  scene_.history.version({step_.run, step_.step, slot}, first.front().key.digest).in_doubt = true;
  if (random_.chance(0.5)) co_await commit(first.front().key, *staged);
  co_await commit(second.front().key, *staged);
  staged->binding->digest = second.front().key.digest;
  co_await commit(second.front().key, *staged);
  scene_.scheduler.count("cheat_with_a_used_ballot");
}

// A sound record follows it in the piece.
Task<> DishonestClient::stage_an_undecodable_record(Slot slot) {
  const std::vector<Forged> blocks{forge(slot, 0, false), forge(slot + 1, 0)};
  const std::vector<Receipts> receipts = co_await offer_to_two(blocks);
  co_await prepare_and_commit(blocks.front().key, receipts.front());
  if (!receipts.back().empty()) scene_.scheduler.count("cheat_with_an_undecodable_record");
}

DishonestClient::Forged DishonestClient::forge(Slot slot, uint32_t variant, bool decodes) {
  const BlockName name{step_.run, step_.step, slot};
  OutgoingBlock block = make_block(scene_.history, name, variant);
  invariant(compress(scene_.history.runs.at(step_.run).declaration, block).has_value(), "a block compresses");
  if (decodes) return {{slot, block.digest}, block.record};
  scene_.history.version(name, block.digest).is_undecodable = true;
  Record record = decode_record(join(block.record)).value();
  const Buffer body = join(record.body);
  const Buffer cut = body.slice(0, body.size() - 1);
  record.body = {cut};
  record.header.chunks = {{static_cast<uint32_t>(cut.size()), checksum(cut.span())}};
  return {{slot, block.digest}, encode_record(record)};
}

Task<> DishonestClient::offer(Address helper, std::vector<Forged> blocks, std::vector<Receipts>& receipts) {
  OfferPiece piece{.piece = random_.next(), .step = step_, .from_helper = random_.chance(0.5)};
  Buffers payload;
  for (const Forged& block : blocks) {
    piece.records.push_back(total_size(block.record));
    payload.push_back(join(block.record));
  }
  const Result<PieceAnswer> answer = co_await ask(helper, piece, payload);
  if (!answer) co_return;
  for (size_t i = 0; i < answer->blocks.size(); ++i)
    std::ranges::copy(answer->blocks[i].value, std::back_inserter(receipts.at(i)));
}

Task<std::vector<Receipts>> DishonestClient::offer_to_two(std::vector<Forged> blocks) {
  std::vector<Receipts> receipts(blocks.size());
  for (size_t copy = 0; copy <= scene_.failures; ++copy) co_await offer(any_helper(), blocks, receipts);
  co_return receipts;
}

Task<std::optional<Staged>> DishonestClient::prepare(RecordKey key, Receipts receipts) {
  const PrepareBlocks request{step_, {{key, std::move(receipts)}}};
  const Result<PrepareBlocks::Reply> reply = co_await ask(any_helper(), request);
  if (!reply || reply->blocks.at(0).error) co_return std::nullopt;
  co_return reply->blocks.front().value;
}

Task<> DishonestClient::commit(RecordKey key, Staged staged) {
  const CommitBlocks request{step_, {{key, std::move(staged)}}};
  co_await ask(any_helper(), request);
}

Task<> DishonestClient::prepare_and_commit(RecordKey key, Receipts receipts) {
  const std::optional<Staged> staged = co_await prepare(key, std::move(receipts));
  if (staged) co_await commit(key, *staged);
}

template <class Request>
Task<Result<typename Request::Reply>> DishonestClient::ask(Address helper, Request request, Buffers payload) {
  Rpc& rpc = scene_.user_rpc;
  const LinkId link = rpc.open(helper);
  const Undo closed([&rpc, link] { rpc.close(link); });
  const Inbox<Result<typename Request::Reply>> reply(scene_.loop);
  rpc.call(link, request, {.payload = std::move(payload)}, reply.sink());
  co_return co_await reply;
}

Address DishonestClient::any_helper() {
  const std::vector<Address> seeds = scene_.cluster.seeds();
  return random_.pick(seeds);
}

}  // namespace tp::sim
