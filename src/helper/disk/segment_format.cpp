#include "helper/disk/segment_format.hpp"

#include <bit>
#include <charconv>
#include <cstring>

#include "common/base/digest.hpp"

namespace tp::disk {
namespace {

constexpr uint32_t kMagic = 0x454a5054;  // "TPJE"
constexpr std::string_view kAnyVersion = ".seg";
constexpr std::string_view kThisVersion = ".v1.seg";
constexpr size_t kSaltDigits = 16;

struct Header {
  uint32_t magic;
  uint32_t size;
  uint64_t generation;
  uint64_t entry_checksum;
  uint64_t header_checksum;

  [[nodiscard]] uint64_t expected_checksum(Salt salt, uint64_t offset) const {
    return checksum(std::as_bytes(std::span(this, 1)).first(offsetof(Header, header_checksum)),
                    salt ^ offset);
  }
};
static_assert(sizeof(Header) == kEntryHeaderBytes && std::endian::native == std::endian::little);

}  // namespace

std::string segment_name(Salt salt) { return fmt::format("{:0{}x}{}", salt, kSaltDigits, kThisVersion); }

Result<std::optional<Salt>> parse_segment_name(std::string_view name) {
  if (!name.ends_with(kAnyVersion)) return std::nullopt;
  Salt salt = 0;
  std::from_chars(name.data(), name.data() + name.size(), salt, 16);
  if (name == segment_name(salt)) return salt;
  return fail(Code::kCorrupt,
              "{} is not in this program's journal format (version 1); a newer Tidepool may read it", name);
}

EntryHeader encode_entry_header(Salt salt, Generation generation, uint64_t offset, const Buffers& entry) {
  Header header{kMagic, static_cast<uint32_t>(total_size(entry)), generation, checksum_of_pieces(entry)};
  header.header_checksum = header.expected_checksum(salt, offset);
  return std::bit_cast<EntryHeader>(header);
}

std::optional<FoundEntry> check_entry(Salt salt, uint64_t offset, ByteSpan bytes) {
  Header header{};
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  bytes = bytes.subspan(sizeof header);
  if (header.magic != kMagic || header.header_checksum != header.expected_checksum(salt, offset) ||
      header.size > bytes.size() || checksum(bytes.first(header.size)) != header.entry_checksum) {
    return std::nullopt;
  }
  return FoundEntry{header.generation, offset, header.size};
}

std::vector<FoundEntry> scan_segment(Salt salt, ByteSpan file) {
  std::vector<FoundEntry> entries;
  for (uint64_t offset = 0; offset < file.size();) {
    const std::optional<FoundEntry> entry = check_entry(salt, offset, file.subspan(offset));
    // A damaged entry's size is not trusted: it may be a stale one, with newer entries inside its span.
    offset += entry ? stored_size(entry->size) : kEntryHeaderBytes;
    if (!entry) continue;
    if (!entries.empty() && entry->generation > entries.back().generation) entries.clear();
    if (entries.empty() || entry->generation == entries.back().generation) entries.push_back(*entry);
  }
  return entries;
}

}  // namespace tp::disk
