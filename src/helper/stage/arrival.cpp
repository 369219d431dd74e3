#include "helper/stage/arrival.hpp"

#include "common/format/part.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {
namespace {

constexpr uint64_t kMaxPieceBytes = kMaxBlockBytes + kPieceBytes;  // With room for a record's header.

Result<> check_bound(const Declaration& run, const RecordHeader& header) {
  if (header.part || keeps_bound(run.field_at(header.slot), header.stats, header.error)) return {};
  return fail(Code::kInvalid, "{} was compressed with a wider error than its field allows",
              describe_block(run, header.step, header.slot));
}

Result<> check_chunks(const Declaration& run, const Record& record) {
  const RecordHeader& header = record.header;
  if (header.part) return check_part(record);
  const Dtype dtype = run.field_at(header.slot).dtype;
  const Buffer body = join(record.body);
  auto stored = header.chunks.begin();
  size_t offset = 0;
  for (const Chunk& chunk : chunks_with_rim(header.box, header.rim, dtype)) {
    if (const Result<> sound =
            check_chunk(dtype, chunk.box.folded(), body.span().subspan(offset, stored->size));
        !sound) {
      return fail(Code::kInvalid, "{} does not decode: {}", describe_block(run, header.step, header.slot),
                  sound.error().message);
    }
    offset += stored++->size;
  }
  return {};
}

}  // namespace

Result<Arrival> Arrival::begin(std::shared_ptr<const Declaration> run, OfferPiece offer) {
  if (offer.records.empty() == offer.raw.empty() || (!run && !offer.raw.empty()))
    return fail(Code::kInvalid, "a piece has either records or raw blocks");
  if (offer.records.size() + offer.raw.size() > kMaxBatchBlocks)
    return fail(Code::kInvalid, "a piece has at most {} blocks", kMaxBatchBlocks);
  if (!offer.stripe.empty() && offer.records.size() != offer.stripe.size() + 1)
    return fail(Code::kInvalid, "a stripe has an envelope for each receipt, and then its parity");
  if (!offer.raw.empty() && run->writers > 0) return fail(Code::kInvalid, "a part is never sent raw");
  uint64_t size = 0;
  for (const uint64_t record : offer.records) size += std::min(record, kMaxPieceBytes + 1);
  for (const RawBlock& block : offer.raw) {
    if (const Result<> fits = run->check_block(offer.step.step, block.slot, block.box); !fits)
      return fail(fits.error());
    if (!(block.value_range >= 0)) return fail(Code::kInvalid, "a block's range is negative or NaN");
    if (!is_rim_of(run->field_at(block.slot), block.box, block.rim))
      return fail(Code::kInvalid, "a block's rim does not fit its box");
    size += run->raw_bytes(block.slot, with_rim(block.box, block.rim));
  }
  if (size > kMaxPieceBytes) return fail(Code::kInvalid, "a piece has at most {} bytes", kMaxPieceBytes);
  return Arrival(std::move(run), std::move(offer), size);
}

void Arrival::add(Buffer bytes) {
  received_ += bytes.size();
  if (!bytes.empty()) unused_.push_back(std::move(bytes));
  if (!offer_.stripe.empty()) return;
  while (records_.size() < offer_.raw.size() && finish_raw_block()) builder_.reset();
  while (records_.size() < offer_.records.size() && finish_record()) {
  }
}

double Arrival::step_bytes(const Declaration& run) const {
  const double of_a_writer =
      static_cast<double>(size_) /
      static_cast<double>(std::max<size_t>(offer_.records.size() - offer_.stripe.size(), 1));
  return run.step_bytes() + of_a_writer * run.writers + 1.0 * kMessageBytes * run.slot_count();
}

bool Arrival::finish_raw_block() {
  if (!builder_) builder_.emplace(*run_, offer_.step.step, offer_.raw[records_.size()]);
  while (const Chunk* chunk = builder_->next_chunk()) {
    const std::optional<Buffer> values = take(chunk->size);
    if (!values) return false;
    builder_->add(values->span());
  }
  records_.push_back(builder_->finish().and_then([this](Record record) {
    return check_bound(*run_, record.header).map([&] { return std::move(record); });
  }));
  return true;
}

bool Arrival::finish_record() {
  const std::optional<Buffer> bytes = take(offer_.records[records_.size()]);
  if (bytes) records_.push_back(check(*bytes));
  return bytes.has_value();
}

Result<> Arrival::check_head(const Result<Record>& record) const {
  if (!record) return fail(Code::kUnavailable, "{}", record.error().message);
  // A rank may compress a block before it knows the run's uid. The offer has that.
  if (!record->run.finds(offer_.step.run) || record->header.step != offer_.step.step)
    return fail(Code::kInvalid, "a record is not of its piece's step");
  if (!run_) return {};
  return check_declared(*run_, record->header).and_then([&] { return check_bound(*run_, record->header); });
}

Result<Record> Arrival::check(const Buffer& bytes) const {
  Result<Record> record = decode_record(bytes);
  return check_head(record)
      .and_then([&] { return run_ ? check_chunks(*run_, *record) : Result<>(); })
      .map([&] {
        return Record{offer_.step.run, std::move(record->header), std::move(record->body)};
      });
}

Result<Stripe> Arrival::take_stripe() {
  Stripe stripe{.run = offer_.step.run, .row = offer_.parity_row};
  for (const Receipt& receipt : offer_.stripe) {
    Result<Record> head = decode_record_head(take(offer_.records[stripe.members.size()])->span());
    if (const Result<> checked = check_head(head); !checked) return fail(checked.error());
    stripe.members.push_back({std::move(head->header), static_cast<uint64_t>(receipt.holder), receipt.disk});
  }
  stripe.parity = *take(offer_.records.back());
  if (checksum(stripe.parity.span()) != offer_.parity_checksum)
    return fail(Code::kUnavailable, "a stripe's parity is damaged: its checksum is wrong");
  if (const Result<> checked = check_stripe(stripe); !checked)
    return fail(Code::kInvalid, "{}", checked.error().message);
  return stripe;
}

std::optional<Buffer> Arrival::take(size_t size) {
  if (received_ - used_ < size) return std::nullopt;
  used_ += size;
  Buffers parts;
  while (size > 0) {
    Buffer& first = unused_.front();
    const size_t taken = std::min(size, first.size());
    parts.push_back(first.slice(0, taken));
    first = first.slice(taken, first.size() - taken);
    size -= taken;
    if (first.empty()) unused_.pop_front();
  }
  return join(parts);
}

}  // namespace tp
