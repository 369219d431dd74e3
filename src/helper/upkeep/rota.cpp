#include "helper/upkeep/rota.hpp"

namespace tp::upkeep {
namespace {

constexpr Duration kShortestRest = 250ms;
constexpr Duration kLongestRest = std::chrono::minutes(10);  // Of a run that is open, or in trouble.
constexpr std::chrono::milliseconds kLongestSleep = std::chrono::hours(24);

}  // namespace

void Rota::set_due(const std::string& note, Entry& entry, Instant due) {
  if (entry.due) queue_.erase({*entry.due, note});
  entry.due = std::max(due, entry.not_before);
  queue_.emplace(*entry.due, note);
}

void Rota::add(const std::string& note, Instant now) {
  if (const auto [entry, is_new] = entries_.try_emplace(note); is_new) set_due(note, entry->second, now);
}

void Rota::wake(const std::string& note, std::optional<RunId> run, Instant now) {
  add(note, now);
  Entry& entry = entries_.at(note);
  if (run) entry.run = std::move(run);
  entry.is_woken = true;
  // A window that cannot be computed is not tried anew for every step. But whatever has stopped both its
  // visits and its steps has passed.
  const bool has_resumed = std::exchange(entry.failures_since_news, 0) > 1;
  if (entry.due && (entry.failures == 0 || has_resumed)) set_due(note, entry, std::min(*entry.due, now));
}

void Rota::wake_all(Instant now) {
  for (auto& [note, entry] : entries_) {
    entry.failures = 0;
    wake(note, std::nullopt, now);
  }
}

Rota::Assignment Rota::take() {
  const std::string note = queue_.extract(queue_.begin()).value().second;
  Entry& entry = entries_.at(note);
  entry.due.reset();
  entry.is_woken = false;
  return {note, entry.run, entry.failures};
}

void Rota::give_back(const std::string& note, const VisitReport& report, Instant now) {
  Entry& entry = entries_.at(note);
  if (report.is_over) entry.run.reset();  // Its note must not be begun anew.
  if (report.is_over && !entry.is_woken) {
    entries_.erase(note);
    return;
  }
  if (!report.run.empty()) entry.name = report.run;
  entry.problem = report.problem;
  entry.failures = report.problem.empty() ? 0 : entry.failures + 1;
  entry.failures_since_news = std::min(entry.failures, entry.failures_since_news + 1);
  const bool is_busy = entry.failures == 0 && (report.has_moved || entry.is_woken);
  entry.rest = is_busy || entry.failures == 1 ? kShortestRest
                                              : std::clamp(entry.rest * 3 / 2, kShortestRest, kLongestRest);
  entry.not_before = now + kShortestRest;
  Duration wait = std::min(std::chrono::milliseconds(report.due_in_ms.value_or(INT64_MAX)), kLongestSleep);
  if (is_busy || report.is_open || entry.failures > 0) wait = std::min(wait, entry.rest);
  set_due(note, entry, now + wait);
}

std::vector<std::string> Rota::waits() const {
  constexpr uint32_t kLeastFailures = 3;  // Each picks another helper.
  constexpr size_t kMostNamed = 100;
  std::vector<std::string> lines;
  size_t count = 0;
  for (const auto& [note, entry] : entries_) {
    if (entry.failures < kLeastFailures || ++count > kMostNamed) continue;
    lines.push_back(fmt::format("The windows or the expiry of {} must wait: {}",
                                entry.name.empty() ? note_key(note) : entry.name, entry.problem));
  }
  if (count > kMostNamed) lines.push_back(fmt::format("So must those of {} more runs", count - kMostNamed));
  return lines;
}

}  // namespace tp::upkeep
