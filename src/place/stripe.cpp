#include "place/stripe.hpp"

#include "format/envelope.hpp"
#include "format/stripe.hpp"

namespace tp {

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
  if (receipts && !receipts->empty()) {
    member.piece.first_copy = {holders_->holders.at(member.piece.keys.front().slot), receipts->front()};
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
  PieceReceipts seconds(synced_.size());
  if (synced_.size() >= kLeastStripeRecords) {
    const Inbox<PieceReceipts> placed(loop_);
    tickets_.push_back(placer_.place(parity(), placed.sink()));
    seconds = co_await placed;
  }
  auto next = seconds.begin();
  for (Member* member : std::exchange(synced_, {})) {
    const Result<Receipts>& second = *next++;
    if (!second || second->empty()) {
      mirror(*member);
      continue;
    }
    Piece& piece = member->piece;
    const Receipts both{piece.first_copy->receipt, second->front()};
    placer_.tell_holders(piece, {both}, {piece.first_copy->holder});
    piece.bytes.clear();
    member->answer.push(both);
  }
}

Piece Striping::parity() const {
  const Piece& first = synced_.front()->piece;
  Piece parity{
      .run = first.run, .step = first.step, .since = first.since, .bytes_behind = first.bytes_behind};
  parity.copies = 1;
  parity.stripe = holders_;
  Buffers bodies;
  for (const Member* member : synced_) {
    const Piece& piece = member->piece;
    const Buffer& record = piece.bytes.front();
    const size_t head =
        envelope_size(FileKind::kRecord, record.span()).value();  // Its holder has checked it.
    parity.keys.push_back(piece.keys.front());
    parity.parity_of.push_back(piece.first_copy->receipt);
    parity.records.push_back(head);
    parity.bytes.push_back(record.slice(0, head));
    bodies.push_back(record.slice(head, record.size() - head));
  }
  Xor sum(std::ranges::max(bodies, {}, &Buffer::size).size());
  for (const Buffer& body : bodies) sum.add({body});
  parity.bytes.push_back(sum.result());
  parity.parity_checksum = checksum(sum.result().span());
  parity.records.push_back(parity.bytes.back().size());
  return parity;
}

void Striping::mirror(Member& member) {
  tickets_.push_back(placer_.place(member.piece, [answer = member.answer](PieceReceipts receipts) {
    answer.push(std::move(receipts.front()));
  }));
  member.piece.bytes.clear();
}

}  // namespace tp
