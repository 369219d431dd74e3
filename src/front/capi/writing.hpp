// The handles of the writing interface.
#pragma once

#include <unistd.h>

#include <atomic>
#include <map>

#include "front/capi/arguments.hpp"
#include "front/capi/blind_appends.hpp"

struct tidepool_sim {
  tidepool_pool& pool;
  tp::Writer::Run& run;
  tp::SeatSteps* steps = nullptr;  // In a run of whole steps.
};

struct tidepool_pool {
  tidepool_pool(const std::string& path, const tp::PoolFile& file, const tp::capi::PoolOptions& options)
      : exit_timeout(options.exit_timeout ? options.exit_timeout : options.wait_timeout),
        wait_timeout(options.wait_timeout),
        writer(path, file, options.writer) {}

  // A forked child has the memory, but not the threads.
  [[nodiscard]] bool inherited() const { return getpid() != process; }
  [[nodiscard]] tp::Duration limit(double seconds) const {
    return seconds >= 0 || !wait_timeout ? tp::capi::timeout_of(seconds) : *wait_timeout;
  }

  const pid_t process = getpid();
  const std::optional<tp::Duration> exit_timeout;
  const std::optional<tp::Duration> wait_timeout;
  std::atomic<tidepool_status> latest_status = TIDEPOOL_OK;
  tp::capi::BlindAppends blind_appends;
  tp::Writer writer;
  std::mutex sims_mutex;
  std::map<std::pair<const tp::Writer::Run*, const tp::SeatSteps*>, tidepool_sim> sims;
};

namespace tp::capi {

// `launch` names the run. `writer` is for one of whole steps.
Result<tidepool_sim*> open_run(tidepool_pool& pool, Declaration declaration, int64_t writer, Launch launch);

}  // namespace tp::capi
