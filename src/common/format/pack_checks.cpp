#include "common/format/envelope.hpp"
#include "common/format/pack.hpp"

namespace tp {

bool PackEntry::fits_in(uint64_t file_size) const {
  return std::ranges::all_of(ranges(), [&](const FileRange& range) { return range.end() <= file_size; });
}

Result<> check_pack(const Buffer& bytes) {
  const Result<std::vector<PackEntry>> entries = decode_pack_index(bytes.span());
  if (!entries) return fail(entries.error());
  for (const PackEntry& entry : *entries) {
    if (!entry.fits_in(bytes.size())) return fail(Code::kCorrupt, "the pack is cut short");
    Buffers body;
    for (const FileRange& range : entry.ranges()) body.push_back(bytes.slice(range.offset, range.size));
    if (Result<> intact = check_body(entry.header, body); !intact) return intact;
  }
  const FileRange sum =
      entries->empty() || !entries->front().spread ? FileRange() : entries->front().spread->sum;
  if (sum.size == 0) return {};
  return unwrap_bytes(FileKind::kPartSum, bytes.span().subspan(std::min(sum.offset, bytes.size())))
      .map([](ByteSpan) {});
}

}  // namespace tp
