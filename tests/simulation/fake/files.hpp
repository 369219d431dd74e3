// The store's contents. As a Store it answers at once and never fails; helpers reach it through StoreWorkers.
#pragma once

#include <deque>

#include "common/store/shards.hpp"
#include "fake/delays.hpp"
#include "fake/process.hpp"

namespace tp::sim {

class FileObserver {
 public:
  virtual ~FileObserver() = default;
  virtual void on_visible(const std::string& key, const Buffer& bytes) = 0;
  virtual void on_durable(const std::string& key, const Buffer& bytes) = 0;
  virtual void on_removed(const std::string& key) = 0;
};

std::string folder_of(const std::string& key);

class Files final : public Store {
 public:
  Result<> put(const std::string& key, const Buffers& contents) override;
  Result<bool> create(const std::string& key, const Buffers& contents) override;
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override;
  Result<std::vector<StoreEntry>> list(const std::string& folder) override;
  Result<> remove(const std::string& key) override;
  Result<> sync(const std::string& folder) override;

  Result<bool> confirm(const std::string& key) override;
  // A pack is durable only after its writer's own sync, since any other's may follow one that has failed.
  Result<> sync_as_writer(const std::string& key);

  // Gives the file its name, which is not durable until its folder is synced. False if it kept another.
  bool show(const std::string& key, Buffer bytes, bool replace, const Process* writer = nullptr);
  // Null if its writer had given up on it.
  [[nodiscard]] const Process* writer_of(const std::string& key) const { return files_.at(key).writer; }
  [[nodiscard]] bool has(const std::string& key) const { return files_.contains(key); }
  [[nodiscard]] bool is_durable(const std::string& key) const { return has(key) && files_.at(key).durable; }
  // Whether `capacity` leaves room for the file.
  [[nodiscard]] bool fits(const std::string& key, uint64_t bytes) const;
  // Forgets every file that is not durable.
  void lose_power();

  struct Part {
    ShardState state = ShardState::kActive;
    Condition down;
    Condition hung;
    Condition full;
    Condition slow;
  };
  // kCatalog for a file that no shard has.
  [[nodiscard]] ShardId home_of(const std::string& key) const;
  // The first shard has the files of one that is retired.
  [[nodiscard]] ShardId stand_in_for(ShardId id) const {
    return id != kCatalog && shards[id].state == ShardState::kRetired ? 0 : id;
  }
  Part& part(ShardId id) {
    return id != kCatalog ? shards[id] : first_has_catalog ? shards.front() : catalog;
  }

  std::deque<Part> shards;  // None for a folder or a single bucket.
  Part catalog;
  bool first_has_catalog = false;
  std::vector<FileObserver*> observers;
  // For ballast, and the packs of steps that are not published: as if users deleted each step when it
  // appears.
  uint64_t capacity = UINT64_MAX;
  Condition down;
  Condition hung;  // No call gets any further.
  Condition full;
  Condition slow;
  Condition flaky;  // Calls fail before or after they take effect.
  Delays delays;
  // For each file that a worker writes or removes, with when that piece of work began.
  std::function<void(const std::string& key, Duration began)> on_change = [](const auto&, Duration) {};

 private:
  struct File {
    Buffer bytes;
    bool durable = false;
    const Process* writer = nullptr;
  };
  using Map = std::map<std::string, File>;
  std::vector<Map::value_type*> under(const std::string& folder);

  Map files_;
};

}  // namespace tp::sim
