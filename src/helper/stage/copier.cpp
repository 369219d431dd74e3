#include "helper/stage/copier.hpp"

namespace tp {

Copier::Copier(Node& node)
    : node_(node),
      routes_(static_cast<uint64_t>(node.self.incarnation)),
      placer_(node.loop, node.rpc, node.peers, routes_,
              {.on_room = [this] { on_room(); },
               .on_view = [](int64_t /*version*/, const Address& /*from*/) {},
               .on_failure = std::bind_front(&Copier::refresh_view, this),
               .on_unknown_run = [](const RunId& /*run*/) {}}) {}

void Copier::refresh_view() {
  const Directory& pool = node_.directory;
  if (routes_.view().version == pool.view_version()) return;
  View view = pool.view();
  const ViewEntry self = view_entry(node_.self.address, node_.self.domain);
  // An expired lease may only mean that etcd is in trouble. But most silent helpers are long dead.
  std::erase_if(view.helpers, [&](const ViewEntry& helper) { return helper.address == self.address; });
  if (view.helpers.size() < view.failures) {
    for (const auto& [id, helper] : pool.helpers()) {
      if (pool.state_of(helper) == HelperState::kSilent && helper.identity.address != self.address)
        view.helpers.push_back(view_entry(helper.identity.address, helper.identity.domain));
    }
  }
  routes_.adopt(std::move(view));
}

// Every run's copies go to the same few helpers while those keep up, so connections stay few.
Piece Copier::piece_of(std::span<const Record> records) {
  refresh_view();
  Piece piece{.run = {records.front().run, 0},
              .step = records.front().header.step,
              .since = node_.loop.now(),
              .bytes_behind = placer_.waiting_bytes(),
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

Piece Copier::piece_for(Errand errand, const Holders& partners, std::span<const Record> records) {
  Piece piece = piece_of(records);
  piece.repairs = errand != Errand::kReinforce;
  piece.bytes_behind = kMostUsed * kPieceBytes;  // Every disk that it may use shortens the repair.
  piece.may_share_domain = errand == Errand::kRepair;
  if (errand == Errand::kPassOn) piece.taken.clear();
  piece.copies = 1;
  piece.partners = partners;
  for (const Incarnation partner : partners) {
    if (const HelperEntry* helper = node_.directory.helper(partner))
      piece.taken.push_back(view_entry(helper->identity.address, helper->identity.domain));
  }
  if (errand == Errand::kSpread) {
    const std::vector<ViewEntry> holders = piece.taken;
    std::ranges::copy_if(routes_.view().helpers, std::back_inserter(piece.taken),
                         [&](const ViewEntry& helper) {
                           return std::ranges::count(holders, helper.domain, &ViewEntry::domain) > 0;
                         });
  }
  return piece;
}

// Each piece goes to helpers of its own.
Task<std::vector<Holders>> Copier::copy_elsewhere(std::vector<Record> records, Errand errand,
                                                  Holders partners) {
  using Outcome = std::pair<size_t, PieceReceipts>;  // With the position of the piece's first record.
  const Inbox<Outcome> outcomes(node_.loop);
  std::vector<Placer::Ticket> tickets;
  uint64_t total = 0;
  for (size_t first = 0, end = 0; first < records.size(); first = end) {
    uint64_t bytes = records[end++].header.body_size();
    while (end < std::min(records.size(), first + kMaxBatchBlocks) &&
           (bytes += records[end].header.body_size()) <= kPieceBytes)
      ++end;
    Piece piece = piece_for(errand, partners, std::span(records).subspan(first, end - first));
    total += total_size(piece.bytes);
    tickets.push_back(placer_.place(std::move(piece), [outcomes, first](PieceReceipts receipts) {
      outcomes.push({first, std::move(receipts)});
    }));
  }
  const Duration patience = kMemory * static_cast<int64_t>(1 + total / kLongSyncBytes);
  std::vector<Holders> holders(records.size());
  for (size_t awaited = tickets.size(); awaited > 0; --awaited) {
    const std::optional<Outcome> outcome = co_await outcomes.within(patience);
    if (!outcome) break;
    size_t position = outcome->first;
    for (const Result<Receipts>& block : outcome->second) {
      for (const Receipt& receipt : block.value_or(Receipts())) holders[position].push_back(receipt.holder);
      ++position;
    }
  }
  co_return holders;
}

}  // namespace tp
