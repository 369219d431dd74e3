// The input is a whole file.
#include "fuzz/enveloped.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  const ByteSpan input = std::as_bytes(std::span(data, size));
  if (const auto contents = unwrap_bytes(FileKind::kManifest, input)) {
    const Buffer again = enveloped(FileKind::kManifest, data + kEnvelopeHeaderBytes, contents->size());
    invariant(std::ranges::equal(again.span(), input.first(again.size())), "contents have one envelope");
  }
  const Buffer wrapped = enveloped(FileKind::kRecord, data, size);
  invariant(std::ranges::equal(unwrap_bytes(FileKind::kRecord, wrapped.span()).value(), input),
            "contents come back");
  return 0;
}
