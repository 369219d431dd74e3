// Runs one part of a workload against a pool.
#pragma once

#include <filesystem>

#include "operator/load/workload.hpp"
#include "rank/sharing/rank_links.hpp"

namespace tp::load {

struct GenerateOptions {
  Part part;
  UplinkChoice uplink = UplinkChoice::kShared;
  uint32_t processes = 0;           // 0: one for each core, or more if descriptors need it.
  std::optional<double> memory_mb;  // For blocks that are made ahead. By default a quarter of the RAM.
  std::optional<double> start_at;   // Unix time. By default, as soon as every rank is ready.
  double timeout_s = 300;           // For opening, and for saving each block.
  bool watch = true;                // Note when steps become visible, and wait for the last.
  double publish_wait_s = 60;       // How long to wait for the next step, once the ranks have ended.
};

struct Generated {
  uint64_t unsaved_blocks = 0;
  uint64_t unseen_steps = 0;
  std::string watch_problem;
};

// Writes the record, and shows progress on stderr. It forks, so call it before starting any thread. On
// success the record is finished, even if blocks were not saved.
Result<Generated> generate(Workload workload, const std::filesystem::path& given_path,
                           const std::filesystem::path& record, const GenerateOptions& options);

}  // namespace tp::load
