#include "common/store/shards.hpp"

#include <charconv>

namespace tp {
namespace {

// Where the last part of a key has its suffix, or else ends.
size_t end_of_stem(std::string_view key) {
  const size_t mark = key.find_last_of("./");
  return mark != std::string_view::npos && key[mark] == '.' ? mark : key.size();
}

std::string tag_of(ShardId shard) { return shard == kCatalog ? "@c" : fmt::format("@{}", shard); }

template <class OnShards, class OnOne>
std::invoke_result_t<OnOne> either(Store& store, const OnShards& on_shards, const OnOne& on_one) {
  return store.shards().and_then([&](Shards* shards) -> std::invoke_result_t<OnOne> {
    if (shards != nullptr) return on_shards(*shards);
    return on_one();
  });
}

}  // namespace

std::string name_on_shard(std::string_view file_name, ShardId shard) {
  const size_t end = end_of_stem(file_name);
  const size_t kept = shard_in_name(file_name) ? file_name.rfind('@', end) : end;
  return fmt::format("{}{}{}", file_name.substr(0, kept), tag_of(shard), file_name.substr(end));
}

std::optional<ShardId> shard_in_name(std::string_view file_name) {
  const std::string_view stem = file_name.substr(0, end_of_stem(file_name));
  const size_t at = stem.rfind('@');
  if (at == std::string_view::npos) return std::nullopt;
  ShardId shard = kCatalog;
  std::from_chars(stem.data() + at + 1, stem.data() + stem.size(), shard);
  return stem.substr(at) == tag_of(shard) ? std::optional(shard) : std::nullopt;
}

Result<std::vector<ShardInfo>> known_shards(Store& store) {
  return store.shards().map([](const Shards* shards) {
    return shards != nullptr ? shards->known() : std::vector<ShardInfo>{{.has_catalog = true}};
  });
}

Result<std::vector<ShardInfo>> read_shards(Store& store) {
  return either(store, std::mem_fn(&Shards::refresh), [] { return Result<>(); }).and_then([&] {
    return known_shards(store);
  });
}

Result<ShardId> shard_of(Store& store, const std::string& key) {
  return store.shards().map(
      [&](const Shards* shards) { return shards != nullptr ? shards->home_of(key) : 0; });
}

Result<ShardProbe> probe_shard(Store& store, ShardId shard) {
  return either(
      store, [&](Shards& shards) { return shards.probe(shard); },
      [&] { return Result<ShardProbe>(ShardProbe{.space = store.space()}); });
}

Result<std::vector<StoreEntry>> list_on_shard(Store& store, ShardId shard, const std::string& folder) {
  return either(
      store, [&](Shards& shards) { return shards.list_on(shard, folder); },
      [&] { return store.list(folder); });
}

Result<> sync_on_shard(Store& store, ShardId shard, const std::string& folder) {
  return either(
      store, [&](Shards& shards) { return shards.sync_on(shard, folder); },
      [&] { return store.sync(folder); });
}

}  // namespace tp
