#include "stage/arrival.hpp"

#include "protocol/tuning.hpp"

namespace tp {
namespace {

constexpr uint64_t kMaxPieceBytes = kMaxBlockBytes + kPieceBytes;  // With room for a record's header.

// Under a range-relative bound the sender states the range, and could overstate it.
Result<> check_bound(const Declaration& run, const RecordHeader& header) {
  const Stats& stats = header.stats;
  if (stats.count == 0 ||
      header.error <= codec_settings(run.field_at(header.slot), stats.max - stats.min).error)
    return {};
  return fail(Code::kInvalid, "{} was compressed with a wider error than its field allows",
              describe_block(run, header.step, header.slot));
}

Result<> check_chunks(const Declaration& run, const Record& record) {
  const RecordHeader& header = record.header;
  const Dtype dtype = run.field_at(header.slot).dtype;
  const Buffer body = join(record.body);
  auto stored = header.chunks.begin();
  size_t offset = 0;
  for (const Chunk& chunk : chunks_of(header.box, dtype)) {
    if (const Result<> sound =
            check_chunk(dtype, chunk.box.extent, body.span().subspan(offset, stored->size));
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
  uint64_t size = 0;
  for (const uint64_t record : offer.records) size += std::min(record, kMaxPieceBytes + 1);
  for (const RawBlock& block : offer.raw) {
    if (const Result<> fits = run->check_block(offer.step.step, block.slot, block.box); !fits)
      return fail(fits.error());
    if (!(block.value_range >= 0)) return fail(Code::kInvalid, "a block's range is negative or NaN");
    size += run->raw_bytes(block.slot, block.box);
  }
  if (size > kMaxPieceBytes) return fail(Code::kInvalid, "a piece has at most {} bytes", kMaxPieceBytes);
  return Arrival(std::move(run), std::move(offer), size);
}

void Arrival::add(Buffer bytes) {
  received_ += bytes.size();
  if (!bytes.empty()) unused_.push_back(std::move(bytes));
  while (records_.size() < offer_.raw.size() && finish_raw_block()) builder_.reset();
  while (records_.size() < offer_.records.size() && finish_record()) {
  }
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

Result<Record> Arrival::check(const Buffer& bytes) const {
  Result<Record> record = decode_record(bytes);
  if (!record) return fail(Code::kUnavailable, "{}", record.error().message);
  if (StepName{record->run, record->header.step} != offer_.step)
    return fail(Code::kInvalid, "a record is not of its piece's step");
  if (!run_) return record;
  return check_declared(*run_, record->header)
      .and_then([&] { return check_bound(*run_, record->header); })
      .and_then([&] { return check_chunks(*run_, *record); })
      .map([&] { return std::move(*record); });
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
