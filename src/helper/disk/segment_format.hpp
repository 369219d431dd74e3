// Segment files as bytes. No I/O; docs/transport.md has the format.
#pragma once

#include <array>
#include <optional>

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"

namespace tp::disk {

constexpr size_t kEntryHeaderBytes = 32;  // Entries start at multiples of it.
constexpr size_t kPageBytes = 4096;       // Groups of entries start at multiples of it.
constexpr uint64_t kMaxEntryBytes = uint64_t{1} << 30;

// A segment's random number. It seeds the checksums, so an entry's contents cannot pass for another entry.
using Salt = uint64_t;
// Counts the times that a journal has begun a segment, new or recycled.
using Generation = uint64_t;

constexpr uint64_t round_up(uint64_t size, uint64_t unit) { return (size + unit - 1) / unit * unit; }
// An entry with its header and padding.
constexpr uint64_t stored_size(uint64_t size) {
  return kEntryHeaderBytes + round_up(size, kEntryHeaderBytes);
}

std::string segment_name(Salt salt);
// Nothing if it is not a segment's name; kCorrupt if it is of another format version.
Result<std::optional<Salt>> parse_segment_name(std::string_view name);

using EntryHeader = std::array<std::byte, kEntryHeaderBytes>;
EntryHeader encode_entry_header(Salt salt, Generation generation, uint64_t offset, const Buffers& entry);

struct FoundEntry {
  Generation generation = 0;
  uint64_t offset = 0;  // Of its header.
  uint64_t size = 0;
};

// The sound entry at the start of `bytes`, which were read from `offset`.
std::optional<FoundEntry> check_entry(Salt salt, uint64_t offset, ByteSpan bytes);
// The sound entries of the file's newest generation.
std::vector<FoundEntry> scan_segment(Salt salt, ByteSpan file);

}  // namespace tp::disk
