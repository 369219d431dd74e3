#include "common/store/shard_table.hpp"

#include "common/base/digest.hpp"
#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/store/keys.hpp"
#include "common/store/shard_list.hpp"

namespace tp {
namespace {

constexpr std::string_view kAliasSuffix = ".own";

std::string table_key(uint64_t number) { return fmt::format("{}/{:012}", kShardTables, number); }

using Parts = std::vector<std::string_view>;

// Among the parts of NAME/RUN/steps... or NAME/RUN/UID/steps...
std::optional<size_t> position_of_steps(const Parts& parts) {
  if (parts.size() < 3 || parts[0].starts_with('.') || parts[1].starts_with('.')) return std::nullopt;
  const size_t position = layout::uid_in(parts[2]) ? 3 : 2;
  return position < parts.size() && parts[position] == "steps" ? std::optional(position) : std::nullopt;
}

// A run can be renamed, so this leaves out NAME/RUN/.
std::string_view without_names(std::string_view key) {
  return key.substr(key.find('/', key.find('/') + 1) + 1);
}

// Shards are settled once all their successors are, so those on a ring never get there.
bool has_no_ring(const std::vector<ShardEntry>& shards) {
  std::vector<bool> is_settled(shards.size());
  const auto settled = [&](ShardId id) { return id < shards.size() && is_settled[id]; };
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (ShardId id = 0; id < shards.size(); ++id) {
      if (!is_settled[id] && std::ranges::all_of(shards[id].successors, settled))
        is_settled[id] = has_grown = true;
    }
  }
  return std::ranges::count(is_settled, false) == 0;
}

}  // namespace

StepsDepth depth_in_steps(std::string_view key) {
  const Parts parts = split(key, '/');
  const std::optional<size_t> steps = position_of_steps(parts);
  return steps ? static_cast<StepsDepth>(std::min<size_t>(parts.size() - *steps, 3)) : StepsDepth::kElsewhere;
}

std::string alias_on_shard(const std::string& file_name, ShardId shard) {
  const bool is_shards_own = file_name.starts_with('.') || file_name.ends_with(".witness");
  return is_shards_own ? file_name + name_on_shard(kAliasSuffix, shard) : file_name;
}

std::string without_alias(const std::string& key) {
  return key.ends_with(kAliasSuffix) && shard_in_name(key) ? key.substr(0, key.rfind('@')) : key;
}

// Part of the stored format, as are the next two.
ShardId hashed_shard(std::string_view key, uint32_t count) {
  const Parts parts = split(key, '/');
  const std::optional<RunUid> uid = parts.size() > 3 ? layout::uid_in(parts[2]) : std::nullopt;
  const bool has_own_folder = uid && uid->has_own_folder() && position_of_steps(parts);
  return static_cast<ShardId>(checksum(bytes_of(has_own_folder ? without_names(key) : key)) % count);
}

ShardId ShardTable::named_by(std::string_view key) const {
  const std::optional<ShardId> named = shard_in_name(key);
  return named ? *named : hashed_shard(key, first_count);
}

ShardId ShardTable::successor_of(ShardId shard, std::string_view key) const {
  const std::string_view step =
      without_names(depth_in_steps(key) == StepsDepth::kFile ? key.substr(0, key.rfind('/')) : key);
  const std::vector<ShardId>& successors = shards[shard].successors;
  return successors[checksum(bytes_of(step), shard) % successors.size()];
}

ShardId ShardTable::stand_in_for(ShardId shard, std::string_view key) const {
  while (shard < shards.size() && !shards[shard].has_files()) shard = successor_of(shard, key);
  return shard;
}

Result<ShardTable> decode_shard_table(ByteSpan bytes) {
  Result<ShardTable> table = unwrap<ShardTable>(FileKind::kShardMarker, bytes);
  if (!table) return table;
  const auto is_sound = [](const ShardEntry& shard) {
    return shard.state <= ShardState::kForgotten &&
           shard.successors.empty() == (shard.state == ShardState::kActive);
  };
  const std::vector<ShardEntry>& shards = table->shards;
  if (table->first_count == 0 || table->first_count > shards.size() || shards.size() > kMostShardIds ||
      !std::ranges::all_of(shards, is_sound) || !has_no_ring(shards))
    return fail(Code::kCorrupt, "the table of shards contradicts itself");
  return table;
}

Result<std::optional<ShardTable>> read_shard_table(Store& catalog, uint64_t number) {
  const Result<Buffer> bytes = catalog.read_all(table_key(number));
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  if (!bytes) return fail(bytes.error());
  // Callers take kCorrupt for damage to the file that they have asked for.
  return decode_shard_table(bytes->span()).map_error([&](const Error& error) {
    return Error{Code::kUnavailable,
                 fmt::format("cannot use the catalog's {}: {}", table_key(number), error.message)};
  });
}

Result<bool> create_shard_table(Store& catalog, uint64_t number, const ShardTable& table) {
  return catalog.create(table_key(number), {wrap(FileKind::kShardMarker, table)});
}

}  // namespace tp
