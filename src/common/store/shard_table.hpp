// The table of shards, and where it says that a file is. It is in the catalog, as `.shards/NUMBER`. Each is
// created exclusively, and the highest counts. An id is a position in it.
#pragma once

#include "common/base/serial.hpp"
#include "common/store/shards.hpp"

namespace tp {

constexpr const char* kShardTables = ".shards";

struct ShardEntry {
  std::string location;
  ShardState state = ShardState::kActive;
  // They take its place. Each was active when this one ceased to be, so no way leads back.
  std::vector<ShardId> successors;
  MSGPACK_DEFINE(location, state, successors)

  [[nodiscard]] bool has_files() const {
    return state == ShardState::kActive || state == ShardState::kRetiring;
  }
};

struct ShardTable {
  std::string set;  // Random, and the same in the markers of all its shards.
  uint32_t first_count =
      0;                // The shards that it began with. A hash places the files that name none on those.
  std::string catalog;  // Empty if the first shard has it.
  std::vector<ShardEntry> shards;
  MSGPACK_DEFINE(set, first_count, catalog, shards)
  [[nodiscard]] static uint16_t format_version() { return 2; }  // It shares its kind with the markers.

  // The shard that a bulk file's name leads to, whatever has become of it. The table may not have it yet.
  [[nodiscard]] ShardId named_by(std::string_view key) const;
  // Of a shard that is not active. One takes over a step's folder and all that is in it.
  [[nodiscard]] ShardId successor_of(ShardId shard, std::string_view key) const;
  // `shard`, or else the one that has taken over its files of that step.
  [[nodiscard]] ShardId stand_in_for(ShardId shard, std::string_view key) const;
};

// Where a key is in relation to its run's `steps/`. Only the shards have what is not kElsewhere.
enum class StepsDepth : uint8_t { kElsewhere, kSteps, kStep, kFile };
StepsDepth depth_in_steps(std::string_view key);

// A shard makes some files of its own beside a step's, such as temporary ones and witnesses, whose names do
// not say where they are. A listing shows each under an alias that does, so that it can be removed. Other
// names stay.
std::string alias_on_shard(const std::string& file_name, ShardId shard);
// The inverse, for a key.
std::string without_alias(const std::string& key);

// Where releases up to 0.3.1 put any file, among so many shards.
ShardId hashed_shard(std::string_view key, uint32_t count);

// kCorrupt unless every way through it ends.
Result<ShardTable> decode_shard_table(ByteSpan bytes);
// Nothing if there is none of that number.
Result<std::optional<ShardTable>> read_shard_table(Store& catalog, uint64_t number);
// False if another has that number.
Result<bool> create_shard_table(Store& catalog, uint64_t number, const ShardTable& table);

}  // namespace tp
