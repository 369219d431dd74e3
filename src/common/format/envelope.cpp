#include "common/format/envelope.hpp"

#include <bit>
#include <cstring>

#include "common/base/digest.hpp"

namespace tp {
namespace {

constexpr std::array<char, 4> kMagic{'T', 'I', 'D', 'E'};
constexpr uint64_t kMaxContentBytes = uint64_t{1} << 30;

struct Header {
  std::array<char, 4> magic = kMagic;
  uint16_t kind = 0;
  uint16_t version = 1;
  uint64_t length = 0;
  uint64_t checksum = 0;
};
static_assert(sizeof(Header) == kEnvelopeHeaderBytes && std::endian::native == std::endian::little);

// Covers the header's other fields too.
uint64_t checksum_under(Header header, ByteSpan contents) {
  header.checksum = 0;
  return checksum(contents, checksum(std::as_bytes(std::span(&header, 1))));
}

const char* kind_name(uint16_t kind) {
  if (kind == static_cast<uint16_t>(FileKind::kPartSum)) return "sum of parts";
  if (kind == static_cast<uint16_t>(FileKind::kStepIndex)) return "step's index";
  if (kind == static_cast<uint16_t>(FileKind::kAttributes)) return "file of attributes";
  if (kind == static_cast<uint16_t>(FileKind::kAttributeValue)) return "value of an attribute";
  constexpr std::array kNames{
      "file of an unknown kind", "declaration",       "record",      "pack", "manifest", "ledger entry",
      "ledger snapshot",         "note of ownership", "shard marker"};
  return kNames[kind < kNames.size() ? kind : 0];
}

uint16_t newest_version(FileKind kind) {
  switch (kind) {
    case FileKind::kRunInfo:
      return 6;
    case FileKind::kPointer:
      return 5;
    case FileKind::kStripe:
    case FileKind::kEpoch:
    case FileKind::kAttributes:
    case FileKind::kPackIndex:
      return 3;
    case FileKind::kRecord:
    case FileKind::kManifest:
    case FileKind::kShardMarker:
      return 2;
    default:
      return 1;
  }
}

Result<Header> read_header(FileKind kind, ByteSpan bytes) {
  const char* wanted = kind_name(static_cast<uint16_t>(kind));
  Header header;
  if (bytes.size() < sizeof header) {
    return fail(Code::kCorrupt, "the {} is cut short: it has only {} bytes", wanted, bytes.size());
  }
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.magic != kMagic) return fail(Code::kCorrupt, "not a Tidepool {}", wanted);
  const uint16_t newest = newest_version(kind);
  if (header.version == 0 || header.version > newest) {
    return fail(Code::kCorrupt, "the {} has format version {}, and this Tidepool reads up to version {}",
                wanted, header.version, newest);
  }
  if (header.kind != static_cast<uint16_t>(kind)) {
    return fail(Code::kCorrupt, "expected a {}, found a {}", wanted, kind_name(header.kind));
  }
  if (header.length > kMaxContentBytes) {
    return fail(Code::kCorrupt, "the {} claims an impossible length of {} bytes", wanted, header.length);
  }
  return header;
}

}  // namespace

Buffer wrap_bytes(FileKind kind, std::string_view contents, uint16_t version) {
  Header header{.kind = static_cast<uint16_t>(kind), .version = version, .length = contents.size()};
  header.checksum = checksum_under(header, bytes_of(contents));
  const FreshBuffer fresh(sizeof header + contents.size());
  std::memcpy(fresh.bytes.data(), &header, sizeof header);
  std::ranges::copy(bytes_of(contents), fresh.bytes.data() + sizeof header);
  return fresh.buffer;
}

Result<size_t> envelope_size(FileKind kind, ByteSpan bytes) {
  return read_header(kind, bytes).map([](const Header& header) { return sizeof header + header.length; });
}

Result<ByteSpan> unwrap_bytes(FileKind kind, ByteSpan bytes) {
  const auto header = read_header(kind, bytes);
  if (!header) return fail(header.error());
  if (bytes.size() - sizeof(Header) < header->length) {
    return fail(Code::kCorrupt, "the {} is cut short: it has {} of {} bytes", kind_name(header->kind),
                bytes.size(), sizeof(Header) + header->length);
  }
  const ByteSpan contents = bytes.subspan(sizeof(Header), header->length);
  if (checksum_under(*header, contents) != header->checksum) {
    return fail(Code::kCorrupt, "the {} is damaged: its checksum is wrong", kind_name(header->kind));
  }
  return contents;
}

Result<> check_envelope(ByteSpan bytes) {
  Header header;
  if (bytes.size() >= sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  return unwrap_bytes(static_cast<FileKind>(header.kind), bytes).map([](ByteSpan /*contents*/) {});
}

}  // namespace tp
