#include "operator/verify/report.hpp"

#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "operator/load/figures.hpp"

namespace tp::verify {

using nlohmann::json;

json make_report(const load::LoadRecord& record, const load::Part& part, const Findings& findings) {
  json report = load::figures_of(record);
  report.update(findings);
  report.update({{"part", part.index}, {"parts", part.count}});
  return report;
}

Result<json> merge_reports(std::span<const std::filesystem::path> files) {
  json merged;
  Findings findings;
  std::set<uint32_t> parts;
  for (const std::filesystem::path& path : files) {
    std::ifstream file(path);
    if (!file) return fail(Code::kNotFound, "cannot read {}: {}", path.string(), std::strerror(errno));
    try {
      const json report = json::parse(file);
      if (merged.is_null()) merged = report;
      if (report.at("workload") != merged.at("workload")) {
        return fail(Code::kInvalid, "{} is about another workload than {}", path.string(), files[0].string());
      }
      if (report.at("parts") != files.size()) {
        return fail(Code::kInvalid, "{} is one of {} parts, but {} were given", path.string(),
                    report.at("parts").dump(), files.size());
      }
      if (!parts.insert(report.at("part").get<uint32_t>()).second) {
        return fail(Code::kInvalid, "{}: part {} was given twice", path.string(), report.at("part").dump());
      }
      findings.merge(report.get<Findings>());
    } catch (const json::exception& error) {
      return fail(Code::kInvalid, "{} is not the output of `verify --json`: {}", path.string(), error.what());
    }
  }
  merged.update(findings);
  merged.update({{"part", 0}, {"parts", 1}});
  return merged;
}

std::string describe_report(const json& report) {
  const std::string scope = report.at("parts") == 1
                                ? ""
                                : fmt::format("Only part {} of {} was checked\n", report.at("part").dump(),
                                              report.at("parts").dump());
  return load::describe_figures(report) + describe_findings(report.get<Findings>()) + scope;
}

}  // namespace tp::verify
