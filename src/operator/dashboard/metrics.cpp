#include <algorithm>

#include "operator/admin/alerts.hpp"
#include "operator/admin/helper_alerts.hpp"
#include "operator/admin/status_report.hpp"
#include "operator/dashboard/views.hpp"

namespace tp::dashboard {
namespace {

std::string label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text + '"';
}

// Gathers samples into families, whose lines must stand together. A name that ends in _total is a counter's.
class Families {
 public:
  void add(const std::string& name, std::string_view help, std::string_view labels,
           std::optional<double> value) {
    if (!value) return;
    std::string& text = texts_[name];
    if (text.empty()) {
      text = fmt::format("# HELP tidepool_{0} {1}\n# TYPE tidepool_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
    }
    text += labels.empty() ? fmt::format("tidepool_{} {}\n", name, *value)
                           : fmt::format("tidepool_{}{{{}}} {}\n", name, labels, *value);
  }

  [[nodiscard]] std::string text() const {
    std::string all;
    for (const auto& [name, text] : texts_) all += text;
    return all;
  }

 private:
  std::map<std::string, std::string> texts_;
};

struct HelperGauge {
  const char* key;  // In a HelperReport.
  const char* name;
  const char* help;
};

constexpr std::array<HelperGauge, 11> kHelperGauges{{
    {"busy_seconds", "helper_busy_seconds_total", "Time with data in transfer or waiting."},
    {"pieces_waiting", "helper_pieces_waiting", "Pieces that senders wait to send to it."},
    {"staged_bytes", "helper_staged_bytes", "Records that are not yet known to be in the store."},
    {"cached_bytes", "helper_cached_bytes", "The part of those records that is also in memory."},
    {"exposed_bytes", "helper_exposed_bytes", "Saved blocks that it knows one more lost disk could destroy."},
    {"exposed_seconds", "helper_exposed_seconds", "How long the oldest of those has been so."},
    {"staging_full", "helper_staging_full", "1 if it refuses blocks for lack of staging space."},
    {"store_failing", "helper_store_failing",
     "1 if it holds records and its last write to the store failed."},
    {"store_full", "helper_store_full", "1 if that is because the store has no room."},
    {"disk_failing", "helper_disk_failing", "1 if its own disk gives errors or hangs."},
    {"ledgers", "helper_ledgers", "Ledgers that it is a member of."},
}};

void add_helpers(Families& families, const scaling::Survey& survey) {
  for (const HelperState state :
       {HelperState::kActive, HelperState::kDraining, HelperState::kSilent, HelperState::kLost}) {
    families.add("helpers", "Helpers in each state.", label("state", state_name(state)),
                 std::ranges::count(survey.pool.helpers, state, &HelperStatus::state));
  }
  for (size_t i = 0; i < survey.reports.size(); ++i) {
    const std::string helper = label("helper", survey.pool.helpers[i].id);
    const std::optional<HelperReport>& report = survey.reports[i];
    families.add("helper_up", "1 if the helper answered.", helper, report.has_value());
    if (!report) continue;
    for (const HelperGauge& known : kHelperGauges)
      families.add(known.name, known.help, helper, gauge(*report, known.key));
    for (const auto& [event, count] : report->counters) {
      if (constexpr std::string_view kLag = "lag_us_"; event.starts_with(kLag)) {
        families.add("helper_lag_seconds_total", "The lag of the steps that it has published, by stage.",
                     helper + ',' + label("stage", event.substr(kLag.size())), count / 1e6);
        continue;
      }
      families.add("helper_events_total", "Events since the helper started.",
                   helper + ',' + label("event", event), count);
    }
  }
}

void add_bearing(Families& families, const Bearing& bearing) {
  constexpr std::string_view kHelp =
      "How many helpers, or failure domains, may fail now with no promise broken.";
  families.add("failures_wanted", "Failures at once that the pool is set to bear.", "", bearing.wanted);
  families.add("failures_borne", kHelp, label("of", "helpers"), bearing.helpers);
  families.add("failures_borne", kHelp, label("of", "domains"), bearing.domains);
}

void add_run(Families& families, const RunBoard& run) {
  const std::string labels =
      label("simulation", run.summary.id.name) + ',' + label("run", run.summary.id.run);
  const auto add = [&](const std::string& name, std::string_view help, std::optional<double> value) {
    families.add("run_" + name, help, labels, value);
  };
  if (run.volume && !run.volume->held_up) {
    add("blocks_total", "Blocks published since this counter appeared.", run.volume->blocks);
    add("raw_bytes_total", "Raw size of those blocks.", run.volume->raw_bytes);
    add("encoded_bytes_total", "Compressed size of those blocks.", run.volume->encoded_bytes);
  }
  const RunFigures& figures = run.figures;
  const RunHealth health = run.health();
  families.add("run_state", "1, with the state as a label.",
               labels + ',' + label("state", state_name(health.state)), 1);
  add("stall_seconds", "The longest that a rank waited in the newest step, or has waited so far.",
      figures.stall());
  add("worst_stall_seconds", "The longest such wait in the last minute.",
      Figure{figures.worst_stall, figures.doubt.empty()}.known());
  if (figures.blocked > 0) {
    families.add("run_blocked_seconds", "How long the oldest unsaved block has waited, and why.",
                 labels + ',' + label("cause", cause_name(figures.blocked_cause)), figures.blocked);
  }
  add("lag_seconds", "From a step's last block until it was visible, or until now if that is longer.",
      health.lag);
  add("backlog_steps", "Steps that are complete and not published.", health.backlog);
  if (!run.status) return;
  const OpenStep none;
  const OpenStep& oldest = run.has_open_step() ? run.status->open_steps.front() : none;
  add("published_steps_total", "Steps published.", run.status->published);
  add("open_steps", "Steps that have saved blocks and are not published.", run.status->open_step_count);
  add("missing_blocks", "Blocks that the oldest open step lacks.", oldest.missing.size());
  add("waiting_seconds", "How long that step has been seen open.", Board::waiting_seconds(run));
  add("problem", "1 if that step is complete and cannot be published.", !oldest.problem.empty());
}

void add_users(Families& families, const StoreUsage& usage) {
  families.add("usage_complete", "1 if the figures by user leave out no part of the store.", "",
               usage.errors.empty());
  for (const auto& [name, user] : usage.users) {
    const std::string labels = label("user", name);
    families.add("user_stored_bytes", "What the user's runs take in the store.", labels, user.stored_bytes);
    families.add("user_runs", "The user's runs in the store.", labels, user.runs);
    families.add("user_quota_bytes", "The most that the user may store.", labels, user.quota_bytes);
  }
}

}  // namespace

std::string metrics_text(const Board& board, const StoreUsage& usage) {
  Families families;
  families.add("up", "1 if the pool answered.", "", board.error().empty());
  families.add("healthy", "1 if nothing needs attention.", "", board.alerts().empty());
  if (!board.error().empty()) return families.text();
  const Result<ServiceHealth>& services = board.services();
  families.add("etcd_up", "1 if a helper could write to etcd.", "", services && services->etcd_error.empty());
  families.add("store_up", "1 if a helper could write to the store.", "",
               services && services->store_error.empty());
  for (const ShardHealth& shard : shards_of(board.survey().reports, services)) {
    const std::string_view cause = shard.trouble.empty() ? "" : cause_name(shard.trouble.cause);
    families.add("shard_up", "1 if the shard takes packs, and in time.",
                 label("shard", std::to_string(shard.shard)) + ',' + label("cause", cause),
                 shard.trouble.empty());
  }
  add_helpers(families, board.survey());
  add_bearing(families, bearing_of(board.survey().pool, board.survey().reports));
  add_users(families, usage);
  for (const auto& [version, hosts] : refused_hosts(board.survey().reports)) {
    families.add("refused_hosts",
                 "Machines whose programs were refused for their wire version in the last minute.",
                 label("wire_version", std::to_string(version)), hosts.size());
  }
  for (const auto& [id, run] : board.runs()) {
    if (!run.summary.closed) add_run(families, run);
  }
  return families.text();
}

}  // namespace tp::dashboard
