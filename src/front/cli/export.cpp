#include "front/cli/netcdf_program.hpp"
#include "front/cli/results_options.hpp"
#include "results/export/vtk.hpp"
#include "results/export/zarr.hpp"
#include "results/reader/summary_table.hpp"

namespace tp::cli::export_command {
namespace {

struct Options : RunOptions {
  std::string zarr;
  std::string vtk;
  std::string netcdf;
  std::string time_units;
  bool compress = false;
  bool timeline = false;
  bool summaries = false;
  std::vector<std::string> fields;
  int64_t from = INT64_MIN;
  int64_t to = INT64_MAX;
  uint32_t wait_s = 30;
};

Result<> with_chosen(const Options& options,
                     const std::function<Result<>(const Reader&, const SeriesChoice&)>& use) {
  const Result<Reader> reader = Reader::open(options.store);
  if (!reader) return fail(reader.error());
  const SeriesChoice choice{options.name, options.run, options.timeline, options.from, options.to};
  const auto waiting = [told = false](int64_t step) mutable {
    if (!std::exchange(told, true))
      fmt::print(stderr, "Waiting for the pool, which has just published step {}; --wait 0 does not\n", step);
  };
  return await_publishing(*reader, choice, std::chrono::seconds(options.wait_s), waiting).and_then([&] {
    return use(*reader, choice);
  });
}

Result<> write_format(const Options& options, const Dataset& dataset, NetcdfWriter write_netcdf) {
  if (!options.netcdf.empty()) return write_netcdf(dataset, options.netcdf, step_progress());
  if (!options.vtk.empty()) return export_vtk(dataset, options.vtk, step_progress());
  const ZarrChunks chunks = options.compress ? ZarrChunks::kZstd : ZarrChunks::kPlain;
  return export_zarr(dataset, options.zarr, chunks, step_progress());
}

void set_time_units(const Options& options, Dataset& dataset) {
  if (options.time_units.empty()) return;
  dataset.attributes["time_units"] = {.text = options.time_units};
  dataset.time_scale.units = options.time_units;
}

Result<> write_summaries(const Options& options, Dataset dataset, NetcdfWriter write_netcdf) {
  if (dataset.steps.empty()) return fail(Code::kNotFound, "'{}' has no summary to export", options.name);
  set_time_units(options, dataset);
  return write_format(options, dataset, write_netcdf).map([&] {
    fmt::print("Wrote the summaries of {} steps to {}\n", dataset.steps.size(),
               options.zarr + options.netcdf);
    for (const std::string& note : dataset.left_out) fmt::print(stderr, "{}.\n", note);
    for (const std::string& remark : dataset.remarks) fmt::print(stderr, "{}.\n", remark);
  });
}

Result<> write(const Options& options, const std::vector<TimelinePart>& parts, NetcdfWriter write_netcdf) {
  if (parts.front().steps.empty())
    return fail(Code::kNotFound, "'{}' has no published step to export", options.name);
  Result<Dataset> dataset = make_dataset(parts, options.fields);
  if (!dataset) return fail(dataset.error());
  set_time_units(options, *dataset);
  if (!options.netcdf.empty() && !dataset->time_name.empty() && dataset->time_scale.units.empty())
    dataset->remarks.emplace_back("The times have no units, so CDO takes them all for 0: give --time-units");
  return write_format(options, *dataset, write_netcdf).map([&] {
    fmt::print("Wrote {} steps of {} fields to {}\n", dataset->steps.size(), dataset->variables.size(),
               options.zarr + options.vtk + options.netcdf);
    for (const TimelinePart& part : parts)
      fmt::print("  steps {} of run {}\n", steps_text(part.steps), part.run.id().run);
    for (const std::string& note : dataset->left_out) fmt::print(stderr, "{}.\n", note);
    for (const std::string& remark : options.vtk.empty() ? dataset->remarks : vtk_remarks(*dataset))
      fmt::print(stderr, "{}.\n", remark);
    if (!options.compress) return;
    fmt::print(
        stderr,
        "A netCDF library without the zstd filter, such as Debian's, cannot read compressed chunks.\n");
  });
}

Result<> export_steps(const Options& options) {
  if (std::ranges::count(std::array{options.zarr, options.vtk, options.netcdf}, "") != 2)
    return fail(Code::kInvalid, "give one of --zarr FOLDER, --vtk FOLDER and --netcdf FILE");
  if (!options.time_units.empty() && !options.vtk.empty())
    return fail(Code::kInvalid, "--time-units needs --netcdf or --zarr");
  if (options.summaries && !options.vtk.empty())
    return fail(Code::kInvalid, "--summaries needs --netcdf or --zarr");
  if (options.compress && options.zarr.empty()) return fail(Code::kInvalid, "--compress needs --zarr");
  const Result<NetcdfWriter> write_netcdf = options.netcdf.empty() ? nullptr : netcdf_writer();
  if (!write_netcdf) return fail(write_netcdf.error());
  std::vector<std::string> left_out;
  Result<> done = with_chosen(options, [&](const Reader& reader, const SeriesChoice& choice) {
    if (options.summaries) {
      return dataset_of_summaries(reader, choice, options.fields).and_then([&](Dataset&& dataset) {
        return write_summaries(options, std::move(dataset), *write_netcdf);
      });
    }
    return with_series(reader, choice, [&](const Series& series) {
      left_out = series.left_out;
      return write(options, series.parts, *write_netcdf);
    });
  });
  std::fflush(stdout);
  for (const std::string& note : left_out) fmt::print(stderr, "{}.\n", note);
  return done;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_to(app);
  app.add_option("--zarr", options->zarr, "Write a Zarr v2 group to this new folder");
  app.add_option("--vtk", options->vtk, "Write a ParaView time series (.pvd) to this new folder");
  app.add_option("--netcdf", options->netcdf, "Write this new CF netCDF-4 file");
  app.add_option("--time-units", options->time_units, "For netCDF and Zarr, such as 'days since 2000-01-01'");
  app.add_flag("--compress", options->compress,
               "Compress Zarr's chunks with zstd, which an old ncdump cannot read");
  app.add_flag("--timeline", options->timeline, "One sequence of steps across the runs of a restarted job");
  app.add_flag("--summaries", options->summaries,
               "The statistics of every step, dropped ones too, in place of values");
  app.add_option("--field", options->fields, "Only this field or table; may be repeated")
      ->allow_extra_args(false);
  app.add_option("--from", options->from, "The first step to export");
  app.add_option("--to", options->to, "The last step to export");
  app.add_option("--wait", options->wait_s, "Most seconds to wait while an open run goes on publishing")
      ->capture_default_str();
  return [options] { return export_steps(*options); };
}

const Command kCommand(Audience::kUsers, "export",
                       "Write published steps as netCDF, Zarr or a time series for ParaView", define);

}  // namespace
}  // namespace tp::cli::export_command
