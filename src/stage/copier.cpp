#include "stage/copier.hpp"

namespace tp {

Copier::Copier(Node& node)
    : node_(node),
      routes_(static_cast<uint64_t>(node.self.incarnation)),
      placer_(node.loop, node.rpc, node.peers, routes_,
              {.on_room = [this] { on_room(); },
               .on_view = [](int64_t /*version*/, const Address& /*from*/) {},
               .on_failure = std::bind_front(&Copier::refresh_view, this),
               .on_unknown_run = [](const RunId& /*run*/) {},
               .holdup = [](const RunId& /*run*/) { return Holdup(); }}) {}

void Copier::refresh_view() {
  const Directory& pool = node_.directory;
  if (routes_.view().version == pool.view_version()) return;
  View view = pool.view();
  if (view.helpers.size() <= kCopies) {  // An expired lease may only mean that etcd is in trouble.
    for (const auto& [id, helper] : pool.helpers()) {
      if (pool.state_of(helper) == HelperState::kSilent)
        view.helpers.push_back(view_entry(helper.identity.address, helper.identity.domain));
    }
  }
  std::erase_if(view.helpers,
                [this](const ViewEntry& helper) { return helper.address == node_.self.address; });
  routes_.adopt(std::move(view));
}

// Every run's copies go to the same few helpers while those keep up, so connections stay few.
Piece Copier::piece_of(std::span<const Record> records) {
  refresh_view();
  Piece piece{.run = {records.front().run, 0},
              .step = records.front().header.step,
              .since = node_.loop.now(),
              .bytes_behind = placer_.waiting_bytes(),
              .copies = 1,
              .from_helper = true,
              .packer = node_.self.incarnation,
              .taken = {view_entry(node_.self.address, node_.self.domain)}};
  if (const RunRef run = node_.directory.run(piece.run.id)) piece.run.blocks = run->declaration.slot_count();
  for (const Record& record : records) {
    const Buffers encoded = encode_record(record);
    piece.keys.push_back({record.header.slot, record.header.digest});
    piece.records.push_back(total_size(encoded));
    piece.bytes.insert(piece.bytes.end(), encoded.begin(), encoded.end());
  }
  return piece;
}

Placer::Ticket Copier::copy(const std::vector<Record>& records, Instant since,
                            std::function<void(PieceReceipts)> done, std::function<void()> on_headway) {
  Piece piece = piece_of(records);
  piece.since = since;
  return placer_.place(std::move(piece), std::move(done), std::move(on_headway));
}

Task<Result<Holders>> Copier::copy_elsewhere(std::vector<Record> records, size_t copies, Holders besides,
                                             bool keeps) {
  Holders holders;
  for (std::span<const Record> rest = records; !rest.empty();) {
    size_t count = 1;
    for (uint64_t bytes = rest.front().header.body_size(); count < std::min(rest.size(), kMaxBatchBlocks);
         ++count) {
      if ((bytes += rest[count].header.body_size()) > kPieceBytes) break;
    }
    Piece piece = piece_of(rest.first(count));
    rest = rest.subspan(count);
    piece.copies = copies;
    if (!keeps) piece.packer.reset();
    if (!keeps) piece.taken.clear();
    for (const Incarnation other : besides) {
      if (const HelperEntry* helper = node_.directory.helper(other))
        piece.taken.push_back(view_entry(helper->identity.address, helper->identity.domain));
    }
    const Inbox<PieceReceipts> placed(node_.loop);
    const Duration patience = kMemory * static_cast<int64_t>(1 + total_size(piece.bytes) / kLongSyncBytes);
    const Placer::Ticket ticket = placer_.place(std::move(piece), placed.sink());
    const std::optional<PieceReceipts> receipts = co_await placed.within(patience);
    if (!receipts) co_return fail(Code::kUnavailable, "no other helper takes the records");
    for (const Result<Receipts>& block : *receipts) {
      if (!block) co_return fail(block.error());
    }
    for (const Receipt& receipt : *receipts->front()) {
      if (std::ranges::count(holders, receipt.holder) == 0) holders.push_back(receipt.holder);
    }
  }
  co_return holders;
}

}  // namespace tp
