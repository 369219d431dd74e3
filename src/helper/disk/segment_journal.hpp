// The real Journal: a folder of segment files, written by one thread at a time, also during a sync.
#pragma once

#include <filesystem>
#include <memory>

#include "common/env/journal.hpp"
#include "common/env/loop.hpp"

namespace tp {

// Room on the disk for a journal that finds it full, at work or at its next start.
enum class Reserve : uint8_t { kNone, kForAFullDisk };

// Creates or recovers the folder; blocks. `loop.post()` must be thread-safe. A larger entry than
// `segment_bytes` gets a segment of its own.
Result<std::unique_ptr<Journal>> open_segment_journal(Loop& loop, const std::filesystem::path& folder,
                                                      uint64_t segment_bytes,
                                                      Reserve reserve = Reserve::kNone);

}  // namespace tp
