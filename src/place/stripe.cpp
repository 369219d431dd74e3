#include "place/stripe.hpp"

#include <set>

#include "format/envelope.hpp"
#include "format/stripe.hpp"

namespace tp {
namespace {

using Outcome = std::pair<size_t, PieceReceipts>;

// `members` are positions in `pieces`.
Piece parity_of(const std::vector<Piece>& pieces, const std::vector<size_t>& members) {
  const Piece& first = pieces[members.front()];
  Piece parity{
      .run = first.run, .step = first.step, .since = first.since, .bytes_behind = first.bytes_behind};
  parity.copies = 1;
  Buffers bodies;
  for (const size_t member : members) {
    const Piece& piece = pieces[member];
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

}  // namespace

size_t stripe_width(const View& view) {
  std::set<uint32_t> domains;
  for (const ViewEntry& helper : view.helpers) domains.insert(helper.domain);
  return std::min(domains.size() / 2, kMaxStripeRecords);
}

Task<> place_stripe(Loop& loop, Placer& placer, std::vector<Piece> pieces,
                    std::vector<Inbox<Result<Receipts>>> answers) {
  const auto stripe = std::make_shared<StripeHolders>();
  const Inbox<Outcome> outcomes(loop);
  std::vector<Placer::Ticket> tickets;
  const auto place = [&](size_t number, Piece piece) {
    tickets.push_back(placer.place(std::move(piece), [outcomes, number](PieceReceipts receipts) {
      outcomes.push({number, std::move(receipts)});
    }));
  };

  for (size_t i = 0; i < pieces.size(); ++i) {
    Piece data = pieces[i];
    data.copies = 1;
    data.stripe = stripe;
    place(i, std::move(data));
  }
  std::vector<size_t> members;
  std::set<size_t> unsettled;
  while (unsettled.size() < pieces.size()) {
    const Outcome outcome = co_await outcomes;
    const auto& [i, receipts] = outcome;
    unsettled.insert(i);
    if (!receipts.front() || receipts.front()->empty()) continue;
    members.push_back(i);
    pieces[i].first_copy = {stripe->holders.at(pieces[i].keys.front().slot), receipts.front()->front()};
  }

  if (members.size() >= kLeastStripeRecords) {
    Piece parity = parity_of(pieces, members);
    parity.stripe = stripe;
    place(0, std::move(parity));
    const Outcome outcome = co_await outcomes;
    for (size_t j = 0; j < members.size(); ++j) {
      const Result<Receipts>& second = outcome.second[j];
      if (!second || second->empty()) continue;
      const Piece& piece = pieces[members[j]];
      const Receipts both{piece.first_copy->receipt, second->front()};
      placer.tell_holders(piece, {both}, {piece.first_copy->holder});
      answers[members[j]].push(both);
      unsettled.erase(members[j]);
    }
  }

  for (const size_t i : unsettled) place(i, pieces[i]);
  for (size_t awaited = unsettled.size(); awaited > 0; --awaited) {
    Outcome outcome = co_await outcomes;
    answers[outcome.first].push(std::move(outcome.second.front()));
  }
}

}  // namespace tp
