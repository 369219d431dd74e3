// Looking at every helper of a pool, and working out what each did between two looks.
#pragma once

#include <optional>

#include "operator/admin/admin_client.hpp"

namespace tp::scaling {

struct Survey {
  Instant when;
  PoolStatus pool;
  HelperReports reports;
};

class Surveyor {
 public:
  // Fails if the file is bad, or the pool refuses its key. A pool that is down is no failure.
  static Result<Surveyor> open(const std::filesystem::path& pool_file);

  // Blocks. After a failure or a doubt it reads the pool file again, for its seeds.
  Result<Survey> take();
  [[nodiscard]] AdminClient& client() const { return *client_; }

 private:
  std::filesystem::path file_;
  std::unique_ptr<AdminClient> client_;
};

int count_active(const PoolStatus& pool);

// True if the helper cannot get rid of its records.
bool is_blocked(const HelperReport& report);

struct RunActivity {
  uint64_t blocks = 0;
  uint64_t raw_bytes = 0;
  uint64_t encoded_bytes = 0;
  uint64_t wait_ms = 0;  // From first attempt to grant, summed over the blocks.
  uint64_t age_ms = 0;   // From first attempt to this survey, likewise.
};

struct Activity {
  std::map<HelperId, double> busy_seconds;  // Never more than the interval.
  std::map<RunId, RunActivity> runs;        // Those that had a block staged.
  Duration interval{0};
};

// Turns helpers' totals into differences, across restarts and missed answers. No I/O.
class Meter {
 public:
  // The first survey only sets the zero.
  Activity advance(const Survey& survey);

 private:
  struct Reading {
    int64_t pid = 0;
    double busy_seconds = 0;
    std::map<RunId, RunTraffic> runs;
  };

  std::optional<Instant> last_;
  std::map<HelperId, std::optional<Reading>> readings_;  // Empty for one whose zero is unknown.
};

}  // namespace tp::scaling
