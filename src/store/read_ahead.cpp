#include "store/read_ahead.hpp"

namespace tp {
namespace {

// Both raw. A larger block is worth a request, and a larger batch would leave a reader's other threads idle.
constexpr uint64_t kMostJoinedBlockBytes = kMaxChunkBytes / 2;
constexpr uint64_t kMostBatchBytes = uint64_t{4} << 20;

FileRange range_of_block(const StoredBlock& block) {
  FileRange range{block.offset};
  for (const StoredChunk& chunk : block.chunks) range.size += chunk.size;
  return range;
}

}  // namespace

ReadAhead::ReadAhead(Store& store, Blocks blocks, Dtype dtype,
                     const std::function<std::string(uint32_t)>& key_of)
    : store_(store) {
  std::ranges::sort(blocks, {},
                    [](const StoredBlock* block) { return std::pair(block->file, block->offset); });
  const auto raw_size = [&](const StoredBlock* block) { return block->box.cells() * size_of(dtype); };
  for (auto next = blocks.begin(); next != blocks.end();) {
    const StoredBlock* first = *next++;
    if (!keys_.contains(first->file)) keys_.emplace(first->file, key_of(first->file));
    Blocks& batch = batches_.emplace_back(1, first);
    FileRange range = range_of_block(*first);
    uint64_t wanted = range.size;
    for (uint64_t raw = raw_size(first); next != blocks.end() && (*next)->file == first->file;) {
      const FileRange more = range_of_block(**next);
      raw += raw_size(*next);
      wanted += more.size;
      // It reads through gaps, as long as half of what it fetches is wanted.
      if (std::max(raw_size(first), raw_size(*next)) > kMostJoinedBlockBytes || raw > kMostBatchBytes ||
          more.end() - range.offset > 2 * wanted)
        break;
      range.size = std::max(range.end(), more.end()) - range.offset;
      batch.push_back(*next++);
    }
    if (batch.size() == 1) continue;
    Window& window = windows_[{keys_.at(first->file), range.end()}];
    window.range = range;
    window.users = batch.size();
  }
}

ReadAhead::Window* ReadAhead::window_at(std::string_view key, uint64_t offset) {
  const auto found = windows_.upper_bound({key, offset});
  const bool holds_it =
      found != windows_.end() && found->first.first == key && found->second.range.offset <= offset;
  return holds_it ? &found->second : nullptr;
}

void ReadAhead::done_with(const StoredBlock& block) {
  Window* window = window_at(key_of(block), block.offset);
  if (window == nullptr) return;
  const std::lock_guard lock(window->mutex);
  if (--window->users == 0) window->bytes.reset();
}

Result<Buffer> ReadAhead::read(const std::string& key, uint64_t offset, uint64_t size) {
  Window* window = window_at(key, offset);
  if (window == nullptr || size > window->range.end() - offset) return store_.read(key, offset, size);
  const std::lock_guard lock(window->mutex);
  if (!window->bytes) {
    Result<Buffer> fetched = store_.read(key, window->range.offset, window->range.size);
    if (!fetched) return fetched;
    window->bytes = std::move(*fetched);
  }
  const uint64_t from = std::min<uint64_t>(offset - window->range.offset, window->bytes->size());
  return window->bytes->slice(from, std::min<uint64_t>(size, window->bytes->size() - from));
}

}  // namespace tp
