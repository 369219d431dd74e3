// One of the generator's processes: many ranks on one loop.
#pragma once

#include "common/pool/pool_file.hpp"
#include "operator/load/record_file.hpp"
#include "operator/load/scoreboard.hpp"
#include "rank/sharing/rank_links.hpp"

namespace tp::load {

// What every process of one generator is given.
struct Job {
  const Workload& workload;
  const FieldSource& field;
  const std::filesystem::path& pool_path;
  const PoolFile& pool;
  const RecordFile& record;
  Scoreboard& board;
  RecordClock clock;
  Duration timeout{0};
  bool hold_blocks = false;
  UplinkChoice uplink = UplinkChoice::kShared;
};

struct PlacedRank {
  RankId id;
  RankId first;  // Of those that share its uplink.
};

// Reports each rank ready on the scoreboard, waits for the start time there, and returns when every rank has
// ended. A rank that gives up is reported on stderr and shows in the record. It fails only if a rank could
// not get ready, or the record could not be written.
Result<> run_ranks(const Job& job, std::span<const PlacedRank> ranks);

}  // namespace tp::load
