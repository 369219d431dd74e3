#include "operator/load/figures.hpp"

#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "operator/load/choices.hpp"
#include "operator/load/step_plan.hpp"

namespace tp::load {
namespace {

using nlohmann::json;

// The attempt that ended the rank's wait for a block.
const Attempt& final_attempt(Attempts block) {
  const Attempt* saved = acknowledgement(block);
  return saved != nullptr ? *saved : block.back();
}

json summarize(std::vector<Micros> times) {
  if (times.empty()) return nullptr;
  std::ranges::sort(times);
  const size_t count = times.size();
  return {{"count", count},
          {"median_s", seconds_in(times[(count - 1) / 2] + times[count / 2]) / 2},
          {"mean_s", seconds_in(std::reduce(times.begin(), times.end())) / static_cast<double>(count)},
          {"max_s", seconds_in(times.back())},
          {"over_2_s", times.end() - std::ranges::upper_bound(times, kAnswerLimit)}};
}

// The time in which at least one rank was waiting.
Micros time_sending(const LoadRecord& record) {
  std::vector<std::pair<Micros, Micros>> waits;
  for (const Attempts block : by_block(record.attempts)) {
    waits.emplace_back(block.front().due, final_attempt(block).end);
  }
  std::ranges::sort(waits);
  Micros total = 0;
  Micros covered = 0;
  for (const auto& [from, to] : waits) {
    total += std::max(to, covered) - std::max(from, covered);
    covered = std::max(to, covered);
  }
  return total;
}

json answer_figures(const LoadRecord& record) {
  std::map<std::string, uint64_t> outcomes;
  std::map<std::string, uint64_t> reasons;
  for (const char* name : choice_names(Answer{})) outcomes[name] = 0;
  Micros slowest = 0;
  for (const Attempt& attempt : record.attempts) {
    ++outcomes[std::string(choice_name(attempt.answer))];
    if (attempt.answer != Answer::kSaved) ++reasons[attempt.reason];
    slowest = std::max(slowest, attempt.end - attempt.start);
  }
  return {{"outcomes", outcomes}, {"reasons", reasons}, {"slowest_answer_s", seconds_in(slowest)}};
}

// The longest that a rank took to begin a block after it was due and its last block was saved.
Micros latest_start(const LoadRecord& record) {
  std::map<std::pair<uint32_t, uint32_t>, Micros> free_since;
  Micros latest = 0;
  for (const Attempts block : by_block(record.attempts)) {
    const Attempt& first = block.front();
    Micros& free = free_since[{first.id.simulation, first.id.rank}];
    latest = std::max(latest, first.start - std::max(first.due, free));
    free = final_attempt(block).end;
  }
  return latest;
}

uint64_t blocks_planned(const LoadRecord& record) {
  uint64_t ranks = 0;
  for (const uint32_t part : record.finished_parts)
    ranks += record.workload.ranks_in({part, record.parts}).size();
  return ranks * record.workload.steps;
}

StepSize size_saved(const LoadRecord& record) {
  StepSize total;
  for (const Attempts block : by_block(record.attempts)) {
    if (acknowledgement(block) == nullptr) continue;
    const StepSize size = planned_size(record.workload, block.front().id, block.front().step);
    total.arrays += size.arrays;
    total.raw_bytes += size.raw_bytes;
  }
  return total;
}

std::string describe_saved(const json& figures) {
  const std::string saved = fmt::format("{} of {} saved, {:.3f} GB", figures.at("blocks_saved").dump(),
                                        figures.at("blocks").dump(), figures.at("raw_gb").get<double>());
  if (!figures.contains("arrays_saved")) return fmt::format("Blocks        {}\n", saved);
  return fmt::format("Ended steps   {} in {} arrays\n", saved, figures.at("arrays_saved").dump());
}

double rate(double gigabytes, Micros time) { return time > 0 ? gigabytes / seconds_in(time) : 0; }

std::string describe_times(const json& times) {
  if (times.is_null()) return "not measured";
  return fmt::format("median {:.3f} s, mean {:.3f} s, max {:.3f} s; {} of {} steps over 2 s",
                     times.at("median_s").get<double>(), times.at("mean_s").get<double>(),
                     times.at("max_s").get<double>(), times.at("over_2_s").dump(), times.at("count").dump());
}

}  // namespace

std::vector<StepFigures> step_figures(const LoadRecord& record) {
  std::map<std::pair<uint32_t, StepIndex>, Micros> seen;
  for (const Sighting& sighting : record.sightings)
    seen[{sighting.simulation, sighting.step}] = sighting.time;
  std::vector<StepFigures> steps;
  for (const Attempts attempts : by_step(record.attempts)) {
    StepFigures step{attempts.front().id.simulation, attempts.front().step, attempts.front().due};
    for (const Attempts block : by_block(attempts)) {
      const Attempt& last = final_attempt(block);
      step.due = std::min(step.due, last.due);
      step.last_answer = std::max(step.last_answer, last.end);
      step.stall = std::max(step.stall, last.end - last.due);
      step.saved += last.answer == Answer::kSaved ? 1 : 0;
    }
    const auto sighting = seen.find({step.simulation, step.step});
    if (sighting != seen.end() && step.saved == record.workload.ranks_of(step.simulation)) {
      // A step may become visible while its last acknowledgement is still on the way.
      step.lag = std::max<Micros>(0, sighting->second - step.last_answer);
    }
    steps.push_back(step);
  }
  return steps;
}

json figures_of(const LoadRecord& record) {
  std::vector<Micros> stalls;
  std::vector<Micros> lags;
  json steps = json::array();
  uint64_t saved = 0;
  Micros end = record.start;
  for (const StepFigures& step : step_figures(record)) {
    stalls.push_back(step.stall);
    if (step.lag) lags.push_back(*step.lag);
    saved += step.saved;
    end = std::max(end, step.last_answer);
    steps.push_back({{"simulation", step.simulation},
                     {"step", step.step},
                     {"due", seconds_in(step.due)},
                     {"last_answer", seconds_in(step.last_answer)},
                     {"stall_s", seconds_in(step.stall)},
                     {"lag_s", step.lag ? json(seconds_in(*step.lag)) : json()}});
  }
  const StepSize size = size_saved(record);
  const double raw_gb = static_cast<double>(size.raw_bytes) / 1e9;
  json figures = answer_figures(record);
  figures.update({{"workload", record.workload},
                  {"blocks", blocks_planned(record)},
                  {"blocks_saved", saved},
                  {"stall", summarize(stalls)},
                  {"publish_lag", summarize(lags)},
                  {"latest_start_s", seconds_in(latest_start(record))},
                  {"raw_gb", raw_gb},
                  {"raw_gb_per_s", rate(raw_gb, time_sending(record))},
                  {"overall_gb_per_s", rate(raw_gb, end - record.start)},
                  {"ranks_cpu_s", record.ranks_cpu_s},
                  {"compressing_cpu_s", record.compressing_cpu_s},
                  {"uplinks_cpu_s", record.uplinks_cpu_s},
                  {"steps", steps}});
  if (record.workload.has_whole_steps()) figures["arrays_saved"] = size.arrays;
  return figures;
}

std::string describe_figures(const json& figures) {
  const auto real = [&](const char* name) { return figures.at(name).get<double>(); };
  const auto answers = [&](const char* name) { return figures.at("outcomes").at(name).dump(); };
  return describe_saved(figures) + fmt::format("Stall         {}\n", describe_times(figures.at("stall"))) +
         fmt::format("Answers       {} saved, {} busy, {} in doubt, {} errors; the slowest took {:.3f} s\n",
                     answers("saved"), answers("busy"), answers("in_doubt"), answers("error"),
                     real("slowest_answer_s")) +
         fmt::format("Throughput    {:.3f} raw GB/s while ranks were sending, {:.3f} over the whole run\n",
                     real("raw_gb_per_s"), real("overall_gb_per_s")) +
         fmt::format("Ranks         {:.2f} CPU-s, making the data included; none began over {:.3f} s late\n",
                     real("ranks_cpu_s"), real("latest_start_s")) +
         fmt::format("              {:.2f} of them compressing ahead; shared uplinks took {:.2f} more\n",
                     real("compressing_cpu_s"), real("uplinks_cpu_s")) +
         fmt::format("Publish lag   {}\n", describe_times(figures.at("publish_lag")));
}

}  // namespace tp::load
