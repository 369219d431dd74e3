#include "fake/files.hpp"

#include "common/base/digest.hpp"
#include "common/format/layout.hpp"

namespace tp::sim {

std::string folder_of(const std::string& key) { return key.substr(0, key.rfind('/')); }

bool Files::show(const std::string& key, Buffer bytes, bool replace, const Process* writer) {
  if (has(key) && !replace) return false;
  File& file = files_[key];
  file.bytes = std::move(bytes);
  file.writer = writer;
  for (FileObserver* observer : observers) observer->on_visible(key, file.bytes);
  return true;
}

Result<> Files::put(const std::string& key, const Buffers& contents) {
  show(key, join(contents), true);
  return sync_as_writer(key);
}

Result<bool> Files::create(const std::string& key, const Buffers& contents) {
  const bool created = show(key, join(contents), false);
  return sync(folder_of(key)).map([created] { return created; });
}

Result<Buffer> Files::read(const std::string& key, uint64_t offset, uint64_t size) {
  if (!has(key)) return fail(Code::kNotFound, "{} does not exist", key);
  const Buffer& bytes = files_.at(key).bytes;
  offset = std::min<uint64_t>(offset, bytes.size());
  return bytes.slice(offset, std::min(size, bytes.size() - offset));
}

std::vector<Files::Map::value_type*> Files::under(const std::string& folder) {
  const std::string prefix = folder.empty() ? "" : folder + '/';
  std::vector<Map::value_type*> found;
  for (auto it = files_.lower_bound(prefix); it != files_.end() && it->first.starts_with(prefix); ++it)
    found.push_back(&*it);
  return found;
}

Result<std::vector<StoreEntry>> Files::list(const std::string& folder) {
  std::vector<StoreEntry> entries;
  for (const auto* item : under(folder)) {
    const auto& [key, file] = *item;
    const std::string path = key.substr(folder.size() + 1);
    const size_t slash = path.find('/');
    const bool is_folder = slash != std::string::npos;
    if (entries.empty() || entries.back().name != path.substr(0, slash))
      entries.push_back({path.substr(0, slash), is_folder ? 0 : file.bytes.size(), is_folder});
  }
  return entries;
}

Result<> Files::remove(const std::string& key) {
  if (files_.erase(key) == 0) return {};
  for (FileObserver* observer : observers) observer->on_removed(key);
  return {};
}

Result<> Files::sync(const std::string& folder) {
  for (auto* item : under(folder)) {
    auto& [key, file] = *item;
    if (file.durable || key.rfind('/') != folder.size() || key.ends_with(layout::kPackSuffix)) continue;
    file.durable = true;
    for (FileObserver* observer : observers) observer->on_durable(key, file.bytes);
  }
  return {};
}

Result<> Files::sync_as_writer(const std::string& key) {
  if (key.ends_with(layout::kPackSuffix) && has(key) && !std::exchange(files_.at(key).durable, true)) {
    for (FileObserver* observer : observers) observer->on_durable(key, files_.at(key).bytes);
  }
  return sync(folder_of(key));
}

Result<bool> Files::confirm(const std::string& key) { return is_durable(key); }

ShardId Files::home_of(const std::string& key) const {
  if (shards.empty() || key.find("/steps/") == std::string::npos) return kCatalog;
  return stand_in_for(shard_in_name(key).value_or(checksum(bytes_of(key)) % shards.size()));
}

bool Files::fits(const std::string& key, uint64_t bytes) const {
  const auto takes_room = [this](std::string name) {
    constexpr std::string_view kSteps = "/steps/";
    const size_t at = name.find(kSteps);
    if (at == std::string::npos)
      return name.starts_with(".ballast/") && !name.starts_with(".ballast/control");
    return !has(folder_of(name.replace(at, kSteps.size(), "/manifests/")));
  };
  if (capacity == UINT64_MAX || !takes_room(key)) return true;
  for (const auto& [name, file] : files_) bytes += name != key && takes_room(name) ? file.bytes.size() : 0;
  return bytes <= capacity;
}

void Files::lose_power() {
  std::erase_if(files_, [](const auto& item) { return !item.second.durable; });
}

}  // namespace tp::sim
