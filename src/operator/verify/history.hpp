// The checks that need only the record: what ranks were told, and what the watching reader saw.
#pragma once

#include "operator/load/record.hpp"
#include "operator/verify/findings.hpp"

namespace tp::verify {

struct Expectations {
  bool allow_in_doubt = false;        // The run had more than one fault at once, or cut off its ranks.
  std::optional<double> max_stall_s;  // The record alone cannot tell a faulty helper from a full pool.
};

void check_history(const load::LoadRecord& record, const Expectations& expectations, Findings& findings);

// "name/run step 3", for messages.
std::string describe_step(const load::Workload& workload, uint32_t simulation, StepIndex step);

}  // namespace tp::verify
