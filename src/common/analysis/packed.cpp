#include "common/analysis/packed.hpp"

#include <zstd.h>

namespace tp::analysis {

std::string compress(ByteSpan bytes, Effort effort) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  invariant(context != nullptr, "zstd has memory for a context");
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, static_cast<int>(effort));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  const FreshBuffer frame(ZSTD_compressBound(bytes.size()));
  const size_t size =
      ZSTD_compress2(context.get(), frame.bytes.data(), frame.bytes.size(), bytes.data(), bytes.size());
  invariant(ZSTD_isError(size) == 0, "zstd compresses within its bound");
  return std::string(frame.buffer.text().substr(0, size));
}

Result<size_t> decompressed_size(std::string_view frame, size_t max_bytes) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());  // Huge on an error.
  if (size > max_bytes) return fail(Code::kCorrupt, "malformed data: an array has no acceptable size");
  return size;
}

Result<> decompress(std::string_view frame, std::span<std::byte> bytes) {
  const size_t size = ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size());
  if (size != bytes.size()) return fail(Code::kCorrupt, "malformed data: an array is damaged");
  return {};
}

}  // namespace tp::analysis
