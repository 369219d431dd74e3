// Which launch this process is a rank of.
#pragma once

#include <functional>
#include <optional>

#include "base/result.hpp"
#include "writer/process.hpp"

namespace tp {

// Names the run of a program that does not.
constexpr const char* kRunVariable = "TIDEPOOL_RUN";

struct Surroundings {
  std::function<const char*(const char*)> variable = std::getenv;
  std::function<std::vector<ProcessInfo>()> ancestors = tp::ancestors;
  uint64_t process = process_token();
};

// A process that no launcher has started is a launch of its own.
struct Launch {
  // The same in all its ranks, and in no other launch. Empty if the launcher gives nothing to derive it from.
  std::string run;
  uint32_t rank = 0;
  uint32_t ranks = 1;     // 0 if the launcher does not say.
  bool owns_run = false;  // Set by choose_run(): the run is the default one, so no other launch writes to it.
};

Launch find_launch(const Surroundings& surroundings);

// The same in all the processes that a launcher or batch system will end together. Empty under neither.
std::string find_job(const Surroundings& surroundings);

// The launch, with the run that it is to open: the given one, the variable's, or its own.
Result<Launch> choose_run(const char* given, const Surroundings& surroundings);

}  // namespace tp
