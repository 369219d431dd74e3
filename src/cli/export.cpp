#include "cli/results_options.hpp"
#include "export/vtk.hpp"
#include "export/zarr.hpp"
#include "reader/series.hpp"

namespace tp::cli::export_command {
namespace {

struct Options : RunOptions {
  std::string zarr;
  std::string vtk;
  bool compress = false;
  bool timeline = false;
  std::vector<std::string> fields;
  int64_t from = INT64_MIN;
  int64_t to = INT64_MAX;
  uint32_t wait_s = 30;
};

Result<Series> choose(const Options& options) {
  const Result<Reader> reader = Reader::open(options.store);
  if (!reader) return fail(reader.error());
  const SeriesChoice choice{options.name, options.run, options.timeline, options.from, options.to};
  const auto waiting = [told = false](int64_t step) mutable {
    if (!std::exchange(told, true))
      fmt::print(stderr, "Waiting for the pool, which has just published step {}; --wait 0 does not\n", step);
  };
  return await_publishing(*reader, choice, std::chrono::seconds(options.wait_s), waiting).and_then([&] {
    return read_series(*reader, choice);
  });
}

Result<> write(const Options& options, const std::vector<TimelinePart>& parts) {
  if (parts.front().steps.empty())
    return fail(Code::kNotFound, "'{}' has no published step to export", options.name);
  const Result<Dataset> dataset = make_dataset(parts, options.fields);
  if (!dataset) return fail(dataset.error());
  const std::string& folder = options.zarr.empty() ? options.vtk : options.zarr;
  const ZarrChunks chunks = options.compress ? ZarrChunks::kZstd : ZarrChunks::kPlain;
  const Result<> written = options.zarr.empty() ? export_vtk(*dataset, folder, step_progress())
                                                : export_zarr(*dataset, folder, chunks, step_progress());
  return written.map([&] {
    fmt::print("Wrote {} steps of {} fields to {}\n", dataset->steps.size(), dataset->variables.size(),
               folder);
    for (const TimelinePart& part : parts)
      fmt::print("  steps {} of run {}\n", steps_text(part.steps), part.run.id().run);
    for (const std::string& remark : options.zarr.empty() ? vtk_remarks(*dataset) : dataset->remarks)
      fmt::print(stderr, "{}.\n", remark);
    if (!options.compress) return;
    fmt::print(stderr,
               "A netCDF library without the zstd filter, such as Debian's, misreads compressed chunks.\n");
  });
}

Result<> export_steps(const Options& options) {
  if (options.zarr.empty() == options.vtk.empty()) {
    return fail(Code::kInvalid, "give one of --zarr FOLDER and --vtk FOLDER");
  }
  if (options.compress && options.zarr.empty()) return fail(Code::kInvalid, "--compress needs --zarr");
  return choose(options).and_then([&](const Series& series) {
    Result<> done = write(options, series.parts);
    std::fflush(stdout);
    for (const std::string& note : series.left_out) fmt::print(stderr, "{}.\n", note);
    return done;
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_to(app);
  app.add_option("--zarr", options->zarr, "Write a Zarr v2 group to this new folder");
  app.add_option("--vtk", options->vtk, "Write a ParaView time series (.pvd and .vti) to this new folder");
  app.add_flag("--compress", options->compress, "Compress Zarr's chunks with zstd, which ncdump may misread");
  app.add_flag("--timeline", options->timeline, "One sequence of steps across the runs of a restarted job");
  app.add_option("--field", options->fields, "Only this field; may be repeated")->allow_extra_args(false);
  app.add_option("--from", options->from, "The first step to export");
  app.add_option("--to", options->to, "The last step to export");
  app.add_option("--wait", options->wait_s, "Most seconds to wait while an open run goes on publishing")
      ->capture_default_str();
  return [options] { return export_steps(*options); };
}

const Command kCommand("export", "Write published steps as Zarr, or as a time series for ParaView", define);

}  // namespace
}  // namespace tp::cli::export_command
