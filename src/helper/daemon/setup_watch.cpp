#include "helper/daemon/setup_watch.hpp"

#include <linux/magic.h>
#include <sys/statfs.h>

#include <filesystem>
#include <fstream>

#include "common/base/digest.hpp"

namespace tp {
namespace {

constexpr Duration kPluginsPeriod = 5s;

void note_file_system(HelperSetup& setup, const std::string& dir) {
  constexpr uint32_t kLustre = 0x0BD00BD0;
  constexpr uint32_t kGpfs = 0x47504653;
  constexpr uint32_t kBeegfs = 0x19830326;
  const std::map<uint32_t, const char*> names{
      {TMPFS_MAGIC, "tmpfs"}, {RAMFS_MAGIC, "ramfs"}, {NFS_SUPER_MAGIC, "NFS"}, {CEPH_SUPER_MAGIC, "CephFS"},
      {kLustre, "Lustre"},    {kGpfs, "GPFS"},        {kBeegfs, "BeeGFS"}};
  struct statfs system {};
  if (::statfs(dir.c_str(), &system) != 0) return;
  const auto kind = static_cast<uint32_t>(system.f_type);
  if (names.contains(kind)) setup.staging_on = names.at(kind);
  setup.stages_in_memory = kind == TMPFS_MAGIC || kind == RAMFS_MAGIC;
}

struct PluginFile {
  std::filesystem::file_time_type changed;
  uintmax_t size = 0;
  std::string digest;
};
using PluginFiles = std::map<std::string, PluginFile>;

// Empty if it cannot be read.
std::string digest_of_plugin(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string chunk(size_t{1} << 16, '\0');
  uint64_t sum = 0;
  while (file.read(chunk.data(), std::ssize(chunk)).gcount() > 0)
    sum = checksum(bytes_of(std::string_view(chunk).substr(0, file.gcount())), sum);
  return file.eof() ? fmt::format("{:016x}", sum) : "";
}

// It reads only the files that differ from `before`.
PluginFiles list_plugins(const std::string& folder, const PluginFiles& before) {
  PluginFiles files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code ignored;
    if (entry->path().extension() != ".so" || !entry->is_regular_file(ignored)) continue;
    const std::string name = entry->path().stem();
    PluginFile file{entry->last_write_time(ignored), entry->file_size(ignored)};
    const auto old = before.find(name);
    const bool is_same =
        old != before.end() && old->second.changed == file.changed && old->second.size == file.size;
    file.digest = is_same ? old->second.digest : digest_of_plugin(entry->path());
    if (!file.digest.empty()) files[name] = std::move(file);
  }
  return files;
}

}  // namespace

SetupWatch::SetupWatch(Loop& loop, Workers& workers, std::string release, const std::string& dir,
                       std::string plugin_dir)
    : setup_{.release = std::move(release)} {
  note_file_system(setup_, dir);
  if (plugin_dir.empty()) {
    setup_.plugins.emplace();
  } else {
    scope_.spawn(follow_plugins(loop, workers, std::move(plugin_dir)));
  }
}

Task<> SetupWatch::follow_plugins(Loop& loop, Workers& workers, std::string folder) {
  for (PluginFiles files;;) {
    const Inbox<PluginFiles> listing(loop);
    offload(
        workers, Lane::kPlugin, [folder, files] { return list_plugins(folder, files); }, listing);
    files = co_await listing;
    setup_.plugins.emplace();
    for (const auto& [name, file] : files) setup_.plugins->emplace(name, file.digest);
    co_await sleep(loop, kPluginsPeriod);
  }
}

}  // namespace tp
