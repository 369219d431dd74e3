#include "operator/verify/findings.hpp"

#include <nlohmann/json.hpp>

namespace tp::verify {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Breaches, count, examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Totals, published_steps, incomplete_steps, blocks, cells, raw_bytes, files,
                                   stored_bytes, encoded_bytes, worst_error)

namespace {

constexpr std::array<const char*, kPromises> kNames{"Saved",    "Right",   "Ordered",
                                                    "Answered", "Elastic", "Unblocked"};

std::string key_of(size_t promise) { return fmt::format("P{}", promise + 1); }

double quotient(uint64_t above, uint64_t below) {
  return below == 0 ? 0 : static_cast<double>(above) / static_cast<double>(below);
}

void add(Breaches& breaches, const Breaches& more) {
  breaches.count += more.count;
  for (const std::string& example : more.examples) {
    if (breaches.examples.size() < Breaches::kMaxExamples) breaches.examples.push_back(example);
  }
}

std::string verdict_on(Promise promise, const Findings& findings) {
  if (const uint64_t count = findings.of(promise).count; count > 0)
    return fmt::format("BROKEN {} times", count);
  if (promise != Promise::kUnblocked || findings.unjudged_stalls == 0) return "kept";
  return fmt::format(
      "not judged: {} step(s) stalled for over 2 s, which a full pool may cause; give --max-stall",
      findings.unjudged_stalls);
}

}  // namespace

void Findings::breach(Promise promise, std::string what) {
  add(breaches.at(static_cast<size_t>(promise)), {1, {std::move(what)}});
}

void Findings::merge(const Findings& other) {
  for (size_t i = 0; i < kPromises; ++i) add(breaches[i], other.breaches[i]);
  for (const auto sum : {&Totals::published_steps, &Totals::incomplete_steps, &Totals::blocks, &Totals::cells,
                         &Totals::raw_bytes, &Totals::files, &Totals::stored_bytes, &Totals::encoded_bytes}) {
    totals.*sum += other.totals.*sum;
  }
  unjudged_stalls += other.unjudged_stalls;
  totals.worst_error = std::max(totals.worst_error, other.totals.worst_error);
}

uint64_t Findings::breach_count() const {
  uint64_t count = 0;
  for (const Breaches& promise : breaches) count += promise.count;
  return count;
}

void to_json(nlohmann::json& json, const Findings& findings) {
  const Totals& totals = findings.totals;
  json = {{"ok", findings.breach_count() == 0},
          {"unjudged_stalls", findings.unjudged_stalls},
          {"store", totals},
          {"ratio", quotient(totals.raw_bytes, totals.encoded_bytes)},
          {"stored_ratio", quotient(totals.raw_bytes, totals.stored_bytes)},
          {"files_per_block", quotient(totals.files, totals.blocks)}};
  for (size_t i = 0; i < kPromises; ++i) json["breaches"][key_of(i)] = findings.breaches[i];
}

void from_json(const nlohmann::json& json, Findings& findings) {
  json.at("store").get_to(findings.totals);
  findings.unjudged_stalls = json.value("unjudged_stalls", uint64_t{0});
  for (size_t i = 0; i < kPromises; ++i) json.at("breaches").at(key_of(i)).get_to(findings.breaches[i]);
}

std::string describe_findings(const Findings& findings) {
  const Totals& totals = findings.totals;
  std::string text =
      fmt::format("Published     {} steps of {} blocks in all; {} steps were never complete\n",
                  totals.published_steps, totals.blocks, totals.incomplete_steps) +
      fmt::format("Cells         {} compared; the largest error is {:.6g}\n", totals.cells,
                  totals.worst_error) +
      fmt::format("Store         ratio {:.2f} ({:.2f} with every file), {:.3f} files a block\n",
                  quotient(totals.raw_bytes, totals.encoded_bytes),
                  quotient(totals.raw_bytes, totals.stored_bytes), quotient(totals.files, totals.blocks));
  for (size_t i = 0; i < kPromises; ++i) {
    const Breaches& breaches = findings.breaches[i];
    text += fmt::format("{} {:<11}{}\n", key_of(i), kNames[i], verdict_on(static_cast<Promise>(i), findings));
    for (const std::string& example : breaches.examples) text += fmt::format("    {}\n", example);
  }
  return text;
}

}  // namespace tp::verify
