// A listing shows a step whose files are damaged like any other. These calls read all that a store or a
// backup has published, as `restore` does, and name what does not read whole. They write nothing, can run
// beside a pool, and block.
#pragma once

#include "results/reader/run.hpp"

namespace tp::restore {

struct Fault {
  RunId run;
  std::optional<int64_t> step;  // Its number. Nothing if that is lost too, or the fault is the whole run's.
  Error error;                  // kCorrupt is damage. With any other code, the store has not let it tell.
};

struct Findings {
  size_t runs = 0;
  size_t steps = 0;
  std::vector<Fault> faults;
};

// An empty name stands for all.
struct Selection {
  std::string name;
  std::string run;
};

// Called on any thread, but on one at a time.
using StepsChecked = std::function<void(const RunId& run, size_t done, size_t total)>;

// `location` is what Reader::open() takes, or a copy of one run's folder. A fault of one run or step does not
// keep the others from being checked. kNotFound if the selection names no run.
Result<Findings> check_location(const std::string& location, const Selection& selection,
                                const StepsChecked& progress);

}  // namespace tp::restore
