#include "common/place/stripe.hpp"

#include "common/format/envelope.hpp"
#include "common/format/stripe.hpp"

namespace tp {

std::vector<Piece> parities_of(std::span<const Piece> records, size_t rows) {
  if (records.size() < kLeastStripeRecords) return {};
  const Piece& first = records.front();
  Piece parity{
      .run = first.run, .step = first.step, .since = first.since, .bytes_behind = first.bytes_behind};
  parity.copies = 1;
  Buffers bodies;
  for (const Piece& piece : records) {
    const Buffer& record = piece.bytes.front();
    const size_t head =
        envelope_size(FileKind::kRecord, record.span()).value();  // Its holder has checked it.
    parity.keys.push_back(piece.keys.front());
    parity.parity_of.push_back(piece.first_copy->receipt);
    parity.records.push_back(head);
    parity.bytes.push_back(record.slice(0, head));
    bodies.push_back(record.slice(head, record.size() - head));
  }
  std::vector<Piece> pieces(rows, parity);
  Parities sums(std::ranges::max(bodies, {}, &Buffer::size).size(), pieces.size());
  for (size_t position = 0; position < bodies.size(); ++position) sums.add(position, {bodies[position]});
  for (uint32_t row = 0; Piece & piece : pieces) {
    const Buffer& sum = piece.bytes.emplace_back(sums.row(row));
    piece.records.push_back(sum.size());
    piece.parity_checksum = checksum(sum.span());
    piece.parity_row = row++;
  }
  return pieces;
}

Piece::Held& PlacedStripe::part(size_t position) {
  return position < records.size() ? *records[position].first_copy : parities.at(position - records.size());
}

void PlacedStripe::tell_holder(Placer& placer, size_t record) const {
  const auto& [holder, receipt] = *records[record].first_copy;
  Placed notice{step(), records[record].keys, {receipt.holder}, static_cast<uint32_t>(parities.size())};
  for (const Piece::Held& parity : parities) notice.holders.push_back(parity.receipt.holder);
  placer.tell(holder, notice);
}

void PlacedStripe::tell_holders_of_parities(Placer& placer) const {
  if (parities.size() == 1) return;
  Placed notice{step(), {}, {}, static_cast<uint32_t>(parities.size())};
  for (const Piece& record : records) notice.keys.push_back(record.keys.front());
  for (const Piece::Held& parity : parities) notice.holders.push_back(parity.receipt.holder);
  for (const Piece::Held& parity : parities) placer.tell(parity.holder, notice);
}

Striping::Striping(Loop& loop, Placer& placer)
    : loop_(loop), placer_(placer), width_(placer.stripe_width()) {}

bool Striping::is_open() const {
  return !is_closed_ && members_.size() < width_ && loop_.now() + kIdleTime < holders_->deadline;
}

bool Striping::takes(StepIndex step, Slot slot, uint64_t size) const {
  const auto has_slot = [slot](const Member& member) { return member.piece.keys.front().slot == slot; };
  return is_open() && step == this->step() && are_alike(size, longest_) &&
         std::ranges::none_of(members_, has_slot);
}

uint64_t Striping::kept_bytes() const {
  uint64_t bytes = 0;
  for (const Member* member : synced_) bytes += total_size(member->piece.bytes);
  return bytes;
}

void Striping::add(Piece piece, const Inbox<Result<Receipts>>& answer) {
  Member& member = members_.emplace_back(Member{piece, answer});
  longest_ = std::max<uint64_t>(longest_, total_size(piece.bytes));
  piece.copies = 1;
  piece.stripe = holders_;
  ++under_way_;
  tickets_.push_back(placer_.place(std::move(piece), [this, &member](const PieceReceipts& receipts) {
    on_first_copy(member, receipts.front());
  }));
}

void Striping::close() {
  if (!std::exchange(is_closed_, true)) scope_.spawn(protect());
}

void Striping::on_first_copy(Member& member, const Result<Receipts>& receipts) {
  if (has_a_receipt(receipts)) {
    member.piece.first_copy = {holders_->holders.at(receipts->front().disk), receipts->front()};
    synced_.push_back(&member);
  }
  --under_way_;
  changed_.ring();
}

Task<> Striping::protect() {
  while (under_way_ > 0) co_await changed_;
  for (Member& member : members_) {
    if (!member.piece.first_copy) mirror(member);
  }
  // One late record may have used up the stripe's time, and copies cost several times as much as a parity.
  holders_->deadline = std::max(holders_->deadline, loop_.now() + kIdleTime);
  std::vector<Inbox<PieceReceipts>> placing;
  for (Piece& parity : parities_of(synced_pieces(), placer_.failures())) {
    parity.stripe = holders_;
    tickets_.push_back(placer_.place(std::move(parity), placing.emplace_back(loop_).sink()));
  }
  std::vector<PieceReceipts> rows;
  for (const Inbox<PieceReceipts>& placed : placing) {
    PieceReceipts row = co_await placed;
    if (std::ranges::all_of(row, has_a_receipt)) rows.push_back(std::move(row));
  }
  // Their holders may have told of more failures to bear.
  if (rows.size() >= std::max(placing.size(), placer_.failures())) co_return answer(rows);
  for (Member* member : std::exchange(synced_, {})) mirror(*member);
}

std::vector<Piece> Striping::synced_pieces() const {
  std::vector<Piece> pieces;
  std::ranges::transform(synced_, std::back_inserter(pieces), &Member::piece);
  return pieces;
}

void Striping::answer(const std::vector<PieceReceipts>& rows) {
  PlacedStripe stripe{synced_pieces(), {}, holders_};
  for (const PieceReceipts& row : rows) {
    const Receipt& receipt = row.front()->front();
    stripe.parities.push_back({holders_->holders.at(receipt.disk), receipt});
  }
  for (size_t position = 0; Member * member : std::exchange(synced_, {})) {
    Receipts receipts{member->piece.first_copy->receipt};
    for (const PieceReceipts& row : rows) receipts.push_back(row[position]->front());
    stripe.tell_holder(placer_, position++);
    member->piece.bytes.clear();
    member->answer.push(std::move(receipts));
  }
  stripe.tell_holders_of_parities(placer_);
  if (placer_.hooks().on_stripe) placer_.hooks().on_stripe(std::move(stripe));
}

void Striping::mirror(Member& member) {
  tickets_.push_back(placer_.place(member.piece, [answer = member.answer](PieceReceipts receipts) {
    answer.push(std::move(receipts.front()));
  }));
  member.piece.bytes.clear();
}

}  // namespace tp
