// Options that the commands for running a pool share.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "common/pool/pool_file.hpp"
#include "common/protocol/failures.hpp"
#include "operator/local/local_pool.hpp"

namespace tp::cli {

inline void add_pool_argument(CLI::App& app, std::string& path) {
  app.add_option("DIR", path, "The pool's folder, or its pool file")->required();
}

constexpr const char* kCatalogHelp = "Where a sharded store's small files go [the first shard]";

// The full location of a new pool's store.
inline Result<std::string> store_with_catalog(const std::string& store, const std::string& catalog) {
  if (catalog.empty()) return absolute_store(store, std::filesystem::current_path());
  if (!store.starts_with("shards://") || catalog.find('|') != std::string::npos)
    return fail(Code::kInvalid,
                "--catalog names one folder or bucket, for a --store of the form 'shards://FIRST|SECOND...'");
  return absolute_store(store + "|catalog=" + catalog, std::filesystem::current_path());
}

constexpr const char* kFailuresHelp = "Helpers or domains that may fail at once; 2 takes five domains";

inline CLI::Validator failure_counts() {
  std::vector<std::string> counts;
  for (uint32_t count = 1; count <= kMostFailures; ++count) counts.push_back(std::to_string(count));
  return CLI::IsMember(counts);
}

inline void show_progress(const std::string& line) { fmt::print(stderr, "{}\n", line); }

// What `up`, `scale` and `down` take.
struct LocalPoolOptions {
  std::string dir;
  double timeout_s = to_seconds(local::Waiting{}.patience);

  void add_to(CLI::App& app) {
    app.add_option("DIR", dir, "The local pool's folder")->required();
    app.add_option("--timeout", timeout_s, "Give up after this many seconds in which no helper gets further")
        ->check(CLI::Range(0.1, 86400.0))
        ->capture_default_str();
  }
  [[nodiscard]] local::Waiting waiting() const { return {from_seconds(timeout_s), show_progress}; }
};

// What `helper` takes, and `up` passes on to it.
struct HelperTuning {
  uint64_t staging_bytes = 0;
  std::string plugin_dir;
  double idle_s = 0;

  void add_to(CLI::App& app) {
    app.add_option("--staging-limit", staging_bytes,
                   "Most that a helper keeps on its disk before it answers busy [4GiB]")
        ->transform(CLI::AsSizeValue(true))
        ->check(CLI::Range(uint64_t{1} << 20, uint64_t{1} << 50).description(""));
    app.add_option("--idle-time", idle_s,
                   "Seconds without a sender after which a run is put in the store [60]")
        ->check(CLI::Range(0.5, 31536000.0).description(""));
    app.add_option("--plugin-dir", plugin_dir, "Folder of analysis plug-ins");
  }
};

}  // namespace tp::cli
