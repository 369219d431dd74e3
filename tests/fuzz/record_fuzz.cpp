// The input is the length of a record's head in one byte, the head, and the body.
#include "common/format/pack.hpp"
#include "fuzz/enveloped.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  if (size == 0 || data[0] >= size) return 0;
  const ByteSpan body = std::as_bytes(std::span(data, size)).subspan(1 + data[0]);
  const auto record =
      decode_record(join({enveloped(FileKind::kRecord, data + 1, data[0]), Buffer::borrow(body)}));
  if (!record) return 0;
  invariant(decode_record(join(encode_record(*record))).has_value(), "a record can be copied");
  invariant(decode_pack_index(join(encode_pack({&*record, 1})).span()).has_value(), "a record can be packed");
  return 0;
}
