// A rank's real sockets, and how it finds or starts the uplink that it shares.
#pragma once

#include "common/net/event_loop.hpp"
#include "common/pool/pool_file.hpp"
#include "rank/client/session.hpp"

namespace tp {

// kPrivate needs no further process. It is off because such a rank has no stripes and no batches, so a burst
// takes nearly twice as long. Choose it where a job may not start processes (journal/send-path.md).
enum class UplinkChoice : uint8_t { kShared = 0, kPrivate = 1 };

struct Sharing {
  std::string job;                   // Ranks of one user, pool and machine share an uplink if this is equal.
  std::vector<std::string> command;  // Runs run_uplink_process(), given the pool file's path as well.
};

// The program that lies beside the library with this code.
std::vector<std::string> uplink_beside_library();

// If no seed answers, the file is read again. `path` must be absolute.
Seeds seeds_of(const PoolFile& pool, const std::filesystem::path& path, Workers& workers);

// It must outlive the session that uses it.
class RankLinks {
 public:
  // `pool` is what the absolute `path` held.
  RankLinks(EventLoop& loop, Workers& workers, const std::filesystem::path& path, const PoolFile& pool,
            const std::optional<Sharing>& sharing);

  Network& to_helpers() { return *to_helpers_; }
  [[nodiscard]] const std::optional<SharedUplink>& shared() const { return shared_; }

 private:
  std::unique_ptr<Network> to_helpers_;
  std::unique_ptr<Network> to_uplink_;
  std::optional<SharedUplink> shared_;
};

}  // namespace tp
