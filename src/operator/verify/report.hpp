// What `tidepool verify` prints: the findings, with the record's figures beside them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operator/load/record.hpp"
#include "operator/verify/findings.hpp"

namespace tp::verify {

nlohmann::json make_report(const load::LoadRecord& record, const load::Part& part, const Findings& findings);
// Adds up the reports of all the parts of one verification. kInvalid if one is missing, repeated or foreign.
Result<nlohmann::json> merge_reports(std::span<const std::filesystem::path> files);
std::string describe_report(const nlohmann::json& report);

}  // namespace tp::verify
