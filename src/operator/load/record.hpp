// The record of a load test: tab-separated lines, each starting with its kind. docs/load-testing.md has the
// format.
#pragma once

#include <filesystem>

#include "operator/load/workload.hpp"

namespace tp::load {

// Microseconds of Unix time.
using Micros = int64_t;
constexpr double seconds_in(Micros time) { return static_cast<double>(time) / 1e6; }

// Outcome, or a permanent error.
enum class Answer : uint8_t { kSaved, kBusy, kInDoubt, kError };
constexpr auto choice_names(Answer /*tag*/) { return std::array{"saved", "busy", "in_doubt", "error"}; }

// One call of Session::send, with a block or a part.
struct Attempt {
  RankId id;
  StepIndex step = 0;
  uint32_t variant = 0;
  bool resend = false;  // The block had been saved already.
  Micros due = 0;
  Micros start = 0;
  Micros end = 0;
  Answer answer = Answer::kSaved;
  Digest digest;
  std::string reason;
};

// The watching reader's first sight of a step.
struct Sighting {
  uint32_t simulation = 0;
  StepIndex step = 0;
  Micros time = 0;
  uint64_t fingerprint = 0;  // See manifest_fingerprint().
};

struct LoadRecord {
  Workload workload;
  uint32_t parts = 1;
  std::vector<uint32_t> finished_parts;
  Micros start = 0;
  double ranks_cpu_s = 0;
  double compressing_cpu_s = 0;  // The part of that for blocks that were compressed ahead.
  double uplinks_cpu_s = 0;
  std::vector<Attempt> attempts;    // By simulation, step and rank, then in the order made.
  std::vector<Sighting> sightings;  // Those of one simulation are in the order seen.
  // At the parts before endings. No answer to one of these acknowledges anything.
  std::vector<Attempt> part_attempts;
};

std::string header_line(const Workload& workload, const Part& part);
std::string start_line(Micros start);
std::string attempt_line(const Attempt& attempt);
std::string part_line(const Attempt& attempt);
std::string sighting_line(const Sighting& sighting);
std::string spent_line(double uplinks_cpu_s, double compressing_cpu_s);
std::string end_line(double ranks_cpu_s);

// Merges the records of some parts of one workload. kInvalid names the file, the line and the cause.
Result<LoadRecord> read_records(std::span<const std::filesystem::path> files);

// Splits sorted attempts into runs of one step, or of one block.
using Attempts = std::span<const Attempt>;
std::vector<Attempts> by_step(Attempts attempts);
std::vector<Attempts> by_block(Attempts attempts);

// The first acknowledgement among one block's attempts, or null.
const Attempt* acknowledgement(Attempts block);

}  // namespace tp::load
