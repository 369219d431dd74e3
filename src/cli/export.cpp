#include "cli/results_options.hpp"
#include "export/vtk.hpp"
#include "export/zarr.hpp"

namespace tp::cli {
namespace {

struct Options : RunOptions {
  std::string zarr;
  std::string vtk;
  bool timeline = false;
  std::vector<std::string> fields;
  int64_t from = INT64_MIN;
  int64_t to = INT64_MAX;
};

Result<Dataset> choose(const Options& options) {
  Result<std::vector<TimelinePart>> parts = Reader::open(options.store).and_then([&](const Reader& reader) {
    return reader.series(options.name, options.run, options.timeline);
  });
  if (!parts) return fail(parts.error());
  for (TimelinePart& part : *parts) {
    std::erase_if(part.steps, [&](int64_t step) { return step < options.from || step > options.to; });
  }
  std::erase_if(*parts, [](const TimelinePart& part) { return part.steps.empty(); });
  if (parts->empty()) return fail(Code::kNotFound, "'{}' has no published step to export", options.name);
  return make_dataset(*parts, options.fields);
}

Result<> export_steps(const Options& options) {
  if (options.zarr.empty() == options.vtk.empty()) {
    return fail(Code::kInvalid, "give one of --zarr FOLDER and --vtk FOLDER");
  }
  const Result<Dataset> dataset = choose(options);
  if (!dataset) return fail(dataset.error());
  const std::string& folder = options.zarr.empty() ? options.vtk : options.zarr;
  const auto write = options.zarr.empty() ? export_vtk : export_zarr;
  return write(*dataset, folder, step_progress()).map([&] {
    fmt::print("Wrote {} steps of {} fields to {}\n", dataset->steps.size(), dataset->variables.size(),
               folder);
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_to(app);
  app.add_option("--zarr", options->zarr, "Write a Zarr v2 group to this new folder");
  app.add_option("--vtk", options->vtk, "Write a ParaView time series (.pvd and .vti) to this new folder");
  app.add_flag("--timeline", options->timeline, "One sequence of steps across the runs of a restarted job");
  app.add_option("--field", options->fields, "Only this field; may be repeated")->allow_extra_args(false);
  app.add_option("--from", options->from, "The first step to export");
  app.add_option("--to", options->to, "The last step to export");
  return [options] { return export_steps(*options); };
}

const Command kCommand("export", "Write published steps as Zarr, or as a time series for ParaView", define);

}  // namespace
}  // namespace tp::cli
