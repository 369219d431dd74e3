// What a user's client can have a helper take in. The input is a length in one byte, an offer of that length,
// and the piece. A fuzzer cannot guess checksums, so the input is also tried as the body of a sound record.
#include "format/samples.hpp"
#include "helper/stage/arrival.hpp"

namespace tp {
namespace {

// Whatever gets a receipt must be fit to publish.
void deliver(const OfferPiece& offer, const Buffer& bytes, size_t part) {
  static const auto run = std::make_shared<const Declaration>(sample_declaration());
  Result<Arrival> arrival = Arrival::begin(run, offer);
  if (!arrival || arrival->size() > bytes.size()) return;
  do {
    arrival->add(bytes.slice(arrival->received(), std::min(part, arrival->size() - arrival->received())));
  } while (!arrival->is_complete());
  if (!offer.stripe.empty()) return static_cast<void>(arrival->take_stripe());
  const std::vector<Result<Record>> records = arrival->take_records();
  invariant(records.size() == offer.records.size() + offer.raw.size(), "each block gets a verdict");
  for (const Result<Record>& record : records) {
    if (!record) continue;
    const RecordHeader& header = record->header;
    invariant(decode_record(join(encode_record(*record))) && check_declared(*run, header), "it is declared");
    std::vector<std::byte> values(run->raw_bytes(header.slot, header.box));
    const Dtype dtype = run->field_at(header.slot).dtype;
    invariant(values.empty() || decode_chunk(dtype, header.box.extent, join(record->body).span(), values),
              "it decodes");
  }
}

}  // namespace
}  // namespace tp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  if (size == 0 || data[0] >= size) return 0;
  const Buffer input = Buffer::borrow(std::as_bytes(std::span(data, size)));
  const Buffer piece = input.slice(1 + data[0], size - 1 - data[0]);
  const size_t part = data[size - 1] + 1U;
  if (const auto offer = deserialize<OfferPiece>(input.span().subspan(1, data[0])))
    deliver(*offer, piece, part);

  static const Record sound = sample_records().front();
  Record record = sound;
  record.body = {piece};
  record.header.chunks = {{static_cast<uint32_t>(piece.size()), checksum(piece.span())}};
  const Buffer bytes = join(encode_record(record));
  deliver({.step = {record.run, 0}, .records = {bytes.size()}}, bytes, part);
  return 0;
}
