// The way to one shard. It is opened by its first call, so that a shard which nobody needs is never asked.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>

#include "common/store/forwarding_store.hpp"

namespace tp {

enum class ShardUse : uint8_t {
  kCatalog,
  kShard,
  kGlance,    // For one read, which gives up after a second of silence.
  kLastCall,  // Before a shard is given up. It bears five.
};
// Opens one folder or bucket.
using OpenShard = std::function<Result<std::unique_ptr<Store>>(const std::string& location, ShardUse use)>;

// Thread-safe. As a Store, it does not check that it has the right shard.
class ShardLink final : public ForwardingStore {
 public:
  ShardLink(std::string location, OpenShard open, ShardUse use)
      : location_(std::move(location)), open_(std::move(open)), use_(use) {}

  [[nodiscard]] const std::string& location() const { return location_; }
  [[nodiscard]] bool is_bucket() const { return !location_.starts_with('/'); }
  std::vector<Store*> parts() override { return {this}; }
  [[nodiscard]] Result<Store*> target() const override;

  // After a call that began then. One that was slow to fail makes the shard count as silent for a while.
  void note_outcome(std::chrono::steady_clock::time_point began, bool has_answered);
  [[nodiscard]] bool is_silent() const { return std::chrono::steady_clock::now() < silent_until_.load(); }

  std::atomic<bool> has_shown_marker = false;

 private:
  const std::string location_;
  const OpenShard open_;
  const ShardUse use_;
  mutable std::unique_ptr<Store> store_;
  std::atomic<std::chrono::steady_clock::time_point> silent_until_;
};

}  // namespace tp
