// Joins the reads of small blocks that lie side by side in a file, as those of one field do in a pack of
// parts. It stands in for the store while read_block() is called on them. Thread-safe.
#pragma once

#include <functional>
#include <mutex>

#include "format/manifest.hpp"
#include "store/forwarding_store.hpp"

namespace tp {

class ReadAhead final : public ForwardingStore {
 public:
  using Blocks = std::vector<const StoredBlock*>;

  // `key_of` names the file that has a StoredBlock::file. The blocks must outlive it.
  ReadAhead(Store& store, Blocks blocks, Dtype dtype, const std::function<std::string(uint32_t)>& key_of);

  // All the blocks. Those of one batch are fetched together, when the first of them is read.
  [[nodiscard]] const std::vector<Blocks>& batches() const { return batches_; }
  [[nodiscard]] const std::string& key_of(const StoredBlock& block) const { return keys_.at(block.file); }
  // A batch's bytes are freed once this has been called for each of its blocks.
  void done_with(const StoredBlock& block);

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override;

 private:
  struct Window {
    FileRange range;
    size_t users = 0;
    std::mutex mutex;
    std::optional<Buffer> bytes;
  };

  [[nodiscard]] Result<Store*> target() const override { return &store_; }
  Window* window_at(std::string_view key, uint64_t offset);

  Store& store_;
  std::vector<Blocks> batches_;
  std::map<uint32_t, std::string> keys_;
  std::map<std::pair<std::string_view, uint64_t>, Window> windows_;  // By key and end.
};

}  // namespace tp
