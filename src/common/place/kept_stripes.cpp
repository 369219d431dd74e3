#include "common/place/kept_stripes.hpp"

namespace tp {
namespace {

// Helpers put off their writes to the store for at most so long while a burst lasts.
constexpr Duration kLongestKeeping = kLongestRest;

}  // namespace

KeptStripes::KeptStripes(Loop& loop, Rpc& rpc, Placer& placer) : loop_(loop), rpc_(rpc), placer_(placer) {
  rpc_.serve<Resend>(Access::kAnyKey, std::bind_front(&KeptStripes::on_resend, this));
  scope_.spawn(expire());
}

void KeptStripes::keep(PlacedStripe stripe) {
  if (stripes_.empty()) changed_.ring();
  Kept& kept = stripes_[++last_serial_] = {std::move(stripe), 0, loop_.now()};
  for (const Piece& record : kept.stripe.records) {
    serials_[kept.stripe.step()][record.keys.front()] = last_serial_;
    kept.bytes += total_size(record.bytes);
  }
  for (size_t position = 0; position < kept.stripe.parts(); ++position)
    kept.positions[kept.stripe.part(position).receipt.holder] = position;
  bytes_ += kept.bytes;
}

void KeptStripes::forget(Stripes::iterator kept) {
  if (const auto step = serials_.find(kept->second.stripe.step()); step != serials_.end()) {
    for (const Piece& record : kept->second.stripe.records) {
      const auto serial = step->second.find(record.keys.front());
      if (serial != step->second.end() && serial->second == kept->first) step->second.erase(serial);
    }
    if (step->second.empty()) serials_.erase(step);
  }
  for (size_t position = 0; position < kept->second.stripe.parts(); ++position)
    end({kept->first, position}, {});
  bytes_ -= kept->second.bytes;
  stripes_.erase(kept);
}

void KeptStripes::trim_to(uint64_t bytes) {
  while (bytes_ > bytes) forget(stripes_.begin());
}

void KeptStripes::note_published(const RunId& run, StepIndex steps) {
  for (auto step = serials_.lower_bound({run, 0}); step != serials_.lower_bound({run, steps});
       step = serials_.lower_bound({run, 0}))
    forget(stripes_.find(step->second.begin()->second));
}

std::optional<KeptStripes::Part> KeptStripes::find(const StepName& step, const Loss& loss) const {
  const auto serials = serials_.find(step);
  if (serials == serials_.end() || !serials->second.contains(loss.key)) return std::nullopt;
  const auto& [serial, kept] = *stripes_.find(serials->second.at(loss.key));
  const auto position = kept.positions.find(loss.holder);
  if (position == kept.positions.end()) return std::nullopt;
  const std::vector<Piece>& records = kept.stripe.records;
  if (position->second < records.size() && records[position->second].keys.front() != loss.key)
    return std::nullopt;
  return Part{serial, position->second};
}

void KeptStripes::on_resend(const Resend& request, const Caller& caller) {
  const Instant deadline = loop_.now() + request.within_ms * 1ms;
  for (const Loss& loss : request.losses) {
    const std::optional<Part> part = find(request.step, loss);
    const Incarnation holder =
        part ? stripes_.at(part->first).stripe.part(part->second).receipt.holder : Incarnation{};
    if (!part || holder != loss.holder) {  // Or it has been replaced for another helper that asked.
      rpc_.tell(caller.link(), Resent{request.step, loss, holder});
      continue;
    }
    Order& order = orders_.try_emplace(*part, Order{request.step, deadline}).first->second;
    order.deadline = std::max(order.deadline, deadline);
    order.askers.emplace_back(caller.link(), loss);
  }
  changed_.ring();
  pump();
}

void KeptStripes::pump() {
  for (auto& [part, order] : orders_) {
    if (order.ticket.use_count() > 0) continue;
    if (!placer_.wants(order.step.run)) return;
    begin(part, order);
  }
}

// The stripe's domains stay taken, also that of the part which is replaced.
void KeptStripes::begin(const Part& part, Order& order) {
  const PlacedStripe& stripe = stripes_.at(part.first).stripe;
  const size_t records = stripe.records.size();
  Piece piece = part.second < records
                    ? stripe.records[part.second]
                    : parities_of(stripe.records, stripe.parities.size()).at(part.second - records);
  piece.first_copy.reset();
  piece.copies = 1;
  piece.stripe = stripe.holders;
  piece.is_resent = true;
  piece.bytes_behind = kMostUsed * kPieceBytes;  // Every link that it may use shortens the repair.
  order.ticket = placer_.place(std::move(piece), std::bind_front(&KeptStripes::on_placed, this, part));
}

void KeptStripes::on_placed(const Part& part, const PieceReceipts& receipts) {
  if (!std::ranges::all_of(receipts, has_a_receipt)) return end(part, {});
  Kept& kept = stripes_.at(part.first);
  const Receipt& receipt = receipts.front()->front();
  kept.stripe.part(part.second) = {kept.stripe.holders->holders.at(receipt.disk), receipt};
  kept.positions[receipt.holder] = part.second;
  // A record's holder hears of its parities from their holders, since those may have dropped them by now.
  if (part.second >= kept.stripe.records.size()) kept.stripe.tell_holders_of_parities(placer_);
  end(part, receipt.holder);
}

void KeptStripes::end(const Part& part, Incarnation successor) {
  const auto order = orders_.extract(part);
  if (!order) return;
  for (const auto& [link, loss] : order.mapped().askers)
    rpc_.tell(link, Resent{order.mapped().step, loss, successor});
}

Task<> KeptStripes::expire() {
  for (;;) {
    const Instant now = loop_.now();
    while (!stripes_.empty() && now >= stripes_.begin()->second.since + kLongestKeeping)
      forget(stripes_.begin());
    std::erase_if(orders_, [now](const auto& order) { return order.second.deadline <= now; });
    Instant next = stripes_.empty() ? Instant::max() : stripes_.begin()->second.since + kLongestKeeping;
    for (const auto& [part, order] : orders_) next = std::min(next, order.deadline);
    co_await changed_.until(next);
  }
}

}  // namespace tp
