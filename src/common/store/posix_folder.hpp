// What the POSIX store does inside an open folder.
#pragma once

#include <sys/types.h>

#include "common/store/posix_file.hpp"
#include "common/store/store.hpp"

namespace tp {

struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;
  bool operator==(const FileIdentity&) const = default;
};

// In these two, `path` is relative to `folder`, and "" is `folder` itself.
SystemResult<Descriptor> open_folder(const Descriptor& folder, const std::string& path);
SystemResult<FileIdentity> identity_of(const Descriptor& folder, const std::string& path);

// Succeeds on file systems that have no such sync, where a change to a folder is durable at once.
SystemResult<> sync_folder(const Descriptor& folder);

// Makes durable every file that the folder shows, also one whose writer's own sync failed.
SystemResult<> sync_files(const Descriptor& folder);

enum class IfFull : uint8_t { kFail, kPassOver };

// A created file that keeps two names after a sync may have a writer that has yet to note the failure of its
// own. This writes each such file again. It reads the whole folder. Call it before sync_files().
SystemResult<> confirm_created_files(const Descriptor& folder, IfFull if_full);

// After a failed sync a second one proves nothing, so only a file's writer can tell that its name is durable.
// A pack or a created file therefore keeps its temporary name too until its writer's own sync has succeeded.
// True once that name has gone, unless the writer has noted a failure.
SystemResult<bool> has_its_writers_word(const Descriptor& folder, const std::string& name);
// Packs are too large for whoever meets one to write it again. Those that need one ask for its writer's word.
bool is_of_a_pack(std::string_view name);

// A created file keeps its temporary name too until its folder is synced. Whoever finds one with two names
// calls this before showing it to anyone. Succeeds for one who may not sync the folder.
SystemResult<> sync_for_reader(const Descriptor& folder, const std::string& path);

// Without "." and "..", and in no order. It reads on from the descriptor's position, so use a fresh one.
SystemResult<std::vector<std::string>> read_names(const Descriptor& folder);

std::optional<StoreSpace> space_of(const Descriptor& folder);

enum class IfPresent : uint8_t { kReplace, kKeep };

// Adds those bits of a mode that the umask took away, as far as the file system has modes.
void widen_mode(const Descriptor& file, mode_t least);

// A file under a temporary name, whose first bytes are synced and have been read back.
struct BegunFile {
  std::string name;
  Descriptor file;
  uint64_t size = 0;
};

// False if a file was there and is kept. A file gets its name only once its bytes are synced, so syncing a
// folder makes all that it shows durable. `leaves_free` is as in Store::put_leaving(). It goes on
// from `begun`, which must be in this folder, and then sees to that name.
SystemResult<bool> write_file(const Descriptor& folder, const std::string& name, const Buffers& contents,
                              IfPresent if_present, uint64_t leaves_free = 0, mode_t least_mode = 0,
                              const BegunFile* begun = nullptr);

}  // namespace tp
