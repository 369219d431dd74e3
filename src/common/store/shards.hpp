// One ill shard must not stop the rest. So a store's small files are in its catalog, and the writer of a bulk
// file (one under a run's steps/) chooses a shard and says so in the file's name. Store's put, read and
// remove of such a key ask that shard alone. Its list and sync of a folder under steps/ ask every shard, and
// fail if one is away: whatever must go on meanwhile uses the calls here instead.
//
// A folder or a single bucket is a table of one, with the id 0. Calls that take a Store block.
#pragma once

#include "common/store/store.hpp"

namespace tp {

using ShardId = uint32_t;  // Never used again.
// Stands for the catalog, wherever that is. For a small file that belongs under steps/.
constexpr ShardId kCatalog = UINT32_MAX;

// Part of the stored format.
enum class ShardState : uint8_t {
  kActive = 0,     // Only these take new files.
  kRetiring = 1,   // Its files are being copied to others.
  kRetired = 2,    // Calls on its files go to those others.
  kForgotten = 3,  // The operator has given it up. Its files read as kNotFound, and are lost.
};

struct ShardInfo {
  ShardId id = 0;
  ShardState state = ShardState::kActive;
  bool has_catalog = false;  // Packs that fill or delay it hold up every run.
  bool is_silent = false;    // This process's last call to it was slow to fail, not long ago.
};

struct ShardProbe {
  // If so, files that were written to it before the probe may have missed the copying, and do not count.
  bool is_sealed = false;
  std::optional<StoreSpace> space;
};

// "STEM@ID.pack" for "STEM.pack". It replaces any id that the name has.
std::string name_on_shard(std::string_view file_name, ShardId shard);
// Of a file's name or key. Nothing if it names none: a hash then places it, so give every new file an id.
std::optional<ShardId> shard_in_name(std::string_view file_name);

// What Store::shards() gives for a store that has several. The simulation may implement it too. Thread-safe.
class Shards {
 public:
  virtual ~Shards() = default;
  // As last read, by id. It does not block.
  [[nodiscard]] virtual std::vector<ShardInfo> known() const = 0;
  // Reads the table again. It asks only the catalog.
  virtual Result<> refresh() = 0;
  // The shard that has a file, or is to get it. It does not block.
  [[nodiscard]] virtual ShardId home_of(const std::string& key) const = 0;
  // These three ask only that shard.
  virtual Result<ShardProbe> probe(ShardId shard) = 0;
  virtual Result<std::vector<StoreEntry>> list_on(ShardId shard, const std::string& folder) = 0;
  virtual Result<> sync_on(ShardId shard, const std::string& folder) = 0;
};

// The table as last read. It takes no request, and so works while the catalog is away.
Result<std::vector<ShardInfo>> known_shards(Store& store);
// The table now, for one request to the catalog. A writer calls it every few seconds, to learn of new shards.
Result<std::vector<ShardInfo>> read_shards(Store& store);
// Also for a file whose name has no id. It takes no request.
Result<ShardId> shard_of(Store& store, const std::string& key);
// One read of the shard's marker. It fails unless the shard answers and is still this store's, and with
// kNotFound only if it is forgotten. One probe serves all the writes that ended before it began. For a table
// of one it takes no request, since that store's next write proves as much.
Result<ShardProbe> probe_shard(Store& store, ShardId shard);
// As Store's list and sync, of what one shard has. For a step's folder, one that is retired or forgotten
// stands for its successor.
Result<std::vector<StoreEntry>> list_on_shard(Store& store, ShardId shard, const std::string& folder);
Result<> sync_on_shard(Store& store, ShardId shard, const std::string& folder);

}  // namespace tp
