#include "operator/local/orphans.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "common/base/crew.hpp"
#include "operator/local/process.hpp"
#include "operator/local/waiting.hpp"

namespace tp::local {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookPeriod = 1s;

// Stops early, without an error, if the process that it is about ends.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code gone;
  for (fs::directory_iterator entry(folder, gone); !gone && entry != fs::directory_iterator();
       entry.increment(gone))
    entries.push_back(entry->path());
  return entries;
}

bool is_orphan(const PoolFolder& folder, const fs::path& process) {
  std::error_code gone;
  if (!fs::read_symlink(process / "cwd", gone).string().starts_with(folder.root().string())) return false;
  return std::ranges::any_of(entries_of(process / "fd"), [&](const fs::path& descriptor) {
    const fs::path file = fs::read_symlink(descriptor, gone);
    return file.filename() == std::string(kLockName) + " (deleted)" && folder.is_home(file.parent_path());
  });
}

bool is_deleted(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 && status.st_nlink == 0;
}

}  // namespace

size_t kill_orphans(const PoolFolder& folder) {
  std::vector<fs::path> orphans;
  for (const fs::path& process : entries_of("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(process.filename().c_str(), nullptr, 10));
    if (pid <= 0 || pid == getpid() || !is_orphan(folder, process)) continue;
    signal_if(pid, SIGKILL, [&] { return is_orphan(folder, process); });
    orphans.push_back(process);
  }
  poll_until(10s,
             [&] { return std::ranges::none_of(orphans, std::bind_front(is_orphan, std::cref(folder))); });
  return orphans.size();
}

// Both files must be gone: a helper that has lost only its own folder may still get its records to the store.
void end_with_folder(const PoolFolder& folder, const fs::path& home) {
  if (!folder.is_home(fs::weakly_canonical(fs::absolute(home)))) return;
  const int own = open((home / kLockName).c_str(), O_PATH | O_CLOEXEC);
  const int shared = open(folder.command_lock().c_str(), O_PATH | O_CLOEXEC);
  if (own < 0 || shared < 0) return;
  // Never destroyed, since its job does not return.
  static Crew& watcher = *new Crew("tp-folder", 1, Crew::Started());
  watcher.add([=] {
    while (!is_deleted(own) || !is_deleted(shared)) std::this_thread::sleep_for(kLookPeriod);
    kill_orphans(folder);
    std::_Exit(1);
  });
}

}  // namespace tp::local
