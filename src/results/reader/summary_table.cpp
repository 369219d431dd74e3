#include "results/reader/summary_table.hpp"

#include <cmath>
#include <set>

#include "results/reader/figures.hpp"
#include "results/reader/probe.hpp"
#include "results/reader/summaries.hpp"

namespace tp {
namespace {

constexpr std::array kFigureNames{"count",    "min",       "max",       "mean",
                                  "variance", "nan_count", "inf_count", "features"};

struct FieldFigures {
  std::array<double, kFigureNames.size()> numbers{};  // NaN for what is not known.
  Json plugins;                                       // The results by name.
  std::string units;
};

struct SummaryRow {
  int64_t number = 0;
  StepLabel label;
  bool is_kept = false;
  std::map<std::string, FieldFigures> fields;
};

FieldFigures figures_of(const FieldSpec& spec, const FieldResult& field) {
  const Stats stats = statistics_of(field);
  const auto if_any = [&](double value) { return stats.count > 0 ? value : NAN; };
  const std::optional<uint64_t> features = count_of_features(field);
  FieldFigures figures{
      {static_cast<double>(stats.count), if_any(stats.min), if_any(stats.max), if_any(stats.mean),
       variance(stats), static_cast<double>(stats.nan_count), static_cast<double>(stats.inf_count),
       features ? static_cast<double>(*features) : NAN},
      Json::object(),
      spec.units};
  const Json plugins = whole_field_analyses(field).value("plugins", Json::object());
  for (const auto& [name, outcome] : plugins.items()) figures.plugins[name] = outcome.value("result", Json());
  return figures;
}

Result<SummaryRow> row_of(const Step& step, const std::vector<std::string>& names) {
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < step.declaration().fields.size(); ++id) {
    const FieldSpec& field = step.declaration().fields[id];
    const StepFields::Entry& entry = step.outline().entry(id);
    const bool is_wanted = names.empty() ? !field.is_static && entry.kind != ArrayKind::kText
                                         : std::ranges::count(names, field.name) > 0;
    if (is_wanted && entry.manifest != nullptr) ids.push_back(id);
  }
  return step.load(ids).map([&](const std::vector<const FieldResult*>& fields) {
    SummaryRow row{step.number(), step.manifest().label, step.has_values()};
    for (const FieldResult* field : fields)
      row.fields[step.spec(*field).name] = figures_of(step.spec(*field), *field);
    return row;
  });
}

// The summaries are read last, since one is written before its step goes.
Result<std::vector<SummaryRow>> rows_of(const Run& run, const std::vector<std::string>& names) {
  const Result<std::vector<StepState>> listed = list_steps(run.store(), run.info());
  if (!listed) return fail(listed.error());
  // It names a step that is lost, and learns the numbers before the threads would each miss them.
  if (const auto numbers = step_numbers(run, *listed); !numbers) return fail(numbers.error());
  std::vector<std::optional<SummaryRow>> found(listed->size());
  const auto take = [&](StepIndex index, const Result<Step>& step) {
    return step.and_then([&](const Step& there) { return row_of(there, names); }).map([&](SummaryRow&& row) {
      found[index] = std::move(row);
    });
  };
  const auto read_step = [&](StepIndex index) -> Result<> {
    if ((*listed)[index] == StepState::kDeleted) return {};
    const Result<> taken = take(index, run.numbering().number_of(index).and_then(
                                           [&](int64_t number) { return run.listed_step(number); }));
    return taken || taken.error().code == Code::kNotFound ? Result<>() : taken;
  };
  const auto read_summary = [&](const StoredSummary& summary) {
    return found[summary.step] ? Result<>() : take(summary.step, open_summary(run, summary));
  };
  return for_each_in_parallel(found.size(), kStepsAtOnce, read_step)
      .and_then([&] {
        return read_summaries(run.store(), run.id(), {0, found.size()}, SummaryParts::kFigures, read_summary);
      })
      .map([&] {
        std::vector<SummaryRow> rows;
        for (std::optional<SummaryRow>& row : found) {
          if (row) rows.push_back(std::move(*row));
        }
        return rows;
      });
}

Result<std::vector<Tenure>> chosen_tenures(const Reader& reader, const SeriesChoice& choice) {
  if (choice.run && choice.timeline)
    return fail(Code::kInvalid, "ask for one run or for the timeline, not for both");
  if (choice.timeline) return reader.history(choice.name).and_then(tenures_in);
  return reader.run(choice.name, choice.run).map([](const Run& run) { return std::vector{Tenure{run}}; });
}

// Earlier runs may have nothing left but summaries, so their steps do not tell.
Result<> note_restart(const Reader& reader, const SeriesChoice& choice, const Run& newest, Dataset& dataset) {
  if (choice.run || choice.timeline) return {};
  return reader.history(choice.name).and_then(tenures_in).map([&](const std::vector<Tenure>& tenures) {
    const auto is_left_out = [&](const Tenure& tenure) {
      return tenure.run.id() != newest.id() && tenure.has_steps && !tenure.is_superseded(choice.from) &&
             tenure.first_step <= choice.to;
    };
    if (std::ranges::none_of(tenures, is_left_out)) return;
    dataset.left_out.push_back(fmt::format(
        "{} is a restart, and leaves out the summaries of earlier runs. For them all, ask for the timeline: "
        "`export --timeline`, or `timeline=True` in xarray. For one run alone, name it",
        to_string(newest.id())));
  });
}

void note_changed_units(std::span<const SummaryRow> rows, Dataset& dataset) {
  std::map<std::string, std::set<std::string>> units;
  for (const SummaryRow& row : rows) {
    for (const auto& [name, figures] : row.fields) {
      if (!units[name].insert(figures.units).second || units[name].size() == 1) continue;
      dataset.remarks.push_back(fmt::format(
          "'{}' changes its units at step {}, and its figures are not converted", name, row.number));
    }
  }
}

// Only a field that has features gets a track for them.
std::vector<Track> tracks_of(std::span<const SummaryRow> rows, const std::set<std::string>& fields) {
  std::vector<Track> tracks{{"kept", true}};
  for (const SummaryRow& row : rows) tracks.front().values.push_back(row.is_kept ? 1 : 0);
  for (const std::string& field : fields) {
    for (size_t figure = 0; figure < kFigureNames.size(); ++figure) {
      Track track{fmt::format("{}_{}", field, kFigureNames[figure])};
      for (const SummaryRow& row : rows)
        track.values.push_back(row.fields.contains(field) ? row.fields.at(field).numbers[figure] : NAN);
      if (figure + 1 < kFigureNames.size() ||
          !std::ranges::all_of(track.values, [](double value) { return std::isnan(value); }))
        tracks.push_back(std::move(track));
    }
  }
  return tracks;
}

}  // namespace

Result<Json> describe_summaries(const Run& run, const std::string& field) {
  Result<std::vector<SummaryRow>> rows = rows_of(run, {field});
  if (!rows) return fail(rows.error());
  if (std::erase_if(*rows, [](const SummaryRow& row) { return row.fields.empty(); }) > 0 && rows->empty())
    return fail(absent_from_steps(run, field, {}));
  Json json{{"step", Json::array()}, {"time", Json::array()}, {"kept", Json::array()}};
  for (const char* name : kFigureNames) json[name] = Json::array();
  json["plugins"] = Json::object();
  for (size_t at = 0; at < rows->size(); ++at) {
    const SummaryRow& row = (*rows)[at];
    const FieldFigures& figures = row.fields.begin()->second;
    json["step"].push_back(row.number);
    json["time"].push_back(json_number(row.label.time.value_or(NAN)));
    json["kept"].push_back(row.is_kept);
    for (size_t figure = 0; figure < kFigureNames.size(); ++figure)
      json[kFigureNames[figure]].push_back(json_number(figures.numbers[figure]));
    for (const auto& [name, result] : figures.plugins.items())
      json["plugins"].emplace(name, Json::array_t(rows->size())).first.value()[at] = result;
  }
  return json;
}

Result<Dataset> dataset_of_summaries(const Reader& reader, const SeriesChoice& choice,
                                     const std::vector<std::string>& fields) {
  const Result<std::vector<Tenure>> tenures = chosen_tenures(reader, choice);
  if (!tenures) return fail(tenures.error());
  std::vector<SummaryRow> rows;
  std::vector<DatasetStep> steps;
  std::set<std::string> found;
  for (const Tenure& tenure : *tenures) {
    Result<std::vector<SummaryRow>> own = rows_of(tenure.run, fields);
    if (!own) return fail(own.error());
    for (SummaryRow& row : *own) {
      if (tenure.is_superseded(row.number) || row.number < choice.from || row.number > choice.to) continue;
      steps.push_back(
          {tenure.run, row.number, row.label, time_scale_of(tenure.run.declaration().attributes)});
      for (const auto& [name, figures] : row.fields) found.insert(name);
      rows.push_back(std::move(row));
    }
  }
  const Run& newest = tenures->back().run;
  for (const std::string& field : fields) {
    if (!found.contains(field)) return fail(absent_from_steps(newest, field, {}));
  }
  Dataset dataset = make_dataset_of_tracks(newest, std::move(steps), tracks_of(rows, found));
  note_changed_units(rows, dataset);
  return note_restart(reader, choice, newest, dataset).map([&] { return std::move(dataset); });
}

}  // namespace tp
