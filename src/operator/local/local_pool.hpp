// A pool of processes on this machine. These calls block, and those on one folder take turns, also across
// processes. They start helpers by running this program's own `helper` command.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "common/format/ledger_snapshot.hpp"
#include "common/pool/pool_file.hpp"
#include "common/protocol/admin.hpp"
#include "operator/local/waiting.hpp"
#include "operator/scaling/policy.hpp"

namespace tp::migrate {
struct Assurances;
}

namespace tp::local {

constexpr int kMinHelpers = 3;
constexpr int kMaxHelpers = 4096;

struct Waiting {
  Duration patience = 120s;  // How long to wait when no helper gets any further.
  Progress progress = [](const std::string&) {};
};

// What is left empty stays as it was the last time.
struct UpOptions {
  std::optional<int> helpers;
  std::optional<int> etcd_members;
  std::optional<uint32_t> failures;
  std::string store;                                  // Absolute, or a URL. DIR/store by default.
  std::map<std::string, std::string> helper_options;  // Helpers that run with others are restarted.
  std::optional<scaling::Limits> limits;  // Follow the load. `helpers` without this fixes the size.
};

// Creates or resumes the pool, and returns its size. On failure, nothing that this call started still runs.
Result<int> up(const std::filesystem::path& dir, const UpOptions& options, const Waiting& waiting = {});

// Starts and drains helpers until there are `helpers`. Dead ones are started again first, so that what they
// hold reaches the store. A paused one counts, and is resumed only if it has to leave.
// A pool that followed its load keeps this size from now on.
Result<> scale(const std::filesystem::path& dir, int helpers, const Waiting& waiting = {});

// The same for the process that follows the load, which goes on doing so.
Result<> follow_load(const std::filesystem::path& dir, int helpers);

// Afterwards nothing runs, even on failure: a helper that cannot drain is killed, and its folder is kept.
// If `dir` has been deleted, this kills what still runs.
Result<> down(const std::filesystem::path& dir, const Waiting& waiting = {});

// Corrects `status` by what this machine knows sooner than the pool does: a helper whose process is gone or
// paused is silent. Returns the pids of the running etcd members. Does nothing unless `dir` is a local pool.
std::vector<int64_t> observe(const std::filesystem::path& dir, PoolStatus& status);

// What a pool, local or not, is called in its store. It does not depend on etcd's data, which may be lost. A
// copy of a local pool's folder has an etcd of its own, and so another name. `pool` was read from `path`.
PoolName name_of_pool(const PoolFile& pool, const std::filesystem::path& path);

// For any pool: see migrate_pool(). A local pool's etcd is started for as long as it takes.
Result<> migrate_offline(const std::filesystem::path& dir, const std::vector<std::filesystem::path>& folders,
                         const migrate::Assurances& assured, const Waiting& waiting);

}  // namespace tp::local
