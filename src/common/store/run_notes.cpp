#include "common/store/run_notes.hpp"

#include "common/base/digest.hpp"
#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "common/store/step_numbers.hpp"

namespace tp {
namespace {

std::string key_of_job(const RunId& run, uint64_t job) {
  return fmt::format("{}/jobs/{:016x}", layout::run_folder(run), job);
}

std::string folder_of_paths(const RunId& run) { return layout::run_folder(run) + "/paths"; }

std::string ending_of_path(std::string_view path) {
  return fmt::format("_{:016x}", checksum(bytes_of(path)));
}

}  // namespace

// Each helper that the job's ranks ask comes here, so most find it done.
Result<> note_job(Store& store, const RunId& run, uint64_t job) {
  return has_job(store, run, job).and_then([&](bool has) {
    return has ? Result<>() : create_lasting_file(store, run, key_of_job(run, job), {});
  });
}

Result<bool> has_job(Store& store, const RunId& run, uint64_t job) {
  return has_file(store, key_of_job(run, job));
}

Result<> note_path(Store& store, const RunId& run, StepIndex step, std::string_view path) {
  return create_lasting_file(
      store, run, fmt::format("{}/{:012}{}", folder_of_paths(run), step, ending_of_path(path)), {});
}

Result<PathNotes> read_path_notes(Store& store, const RunId& run, std::string_view path) {
  const std::string ending = ending_of_path(path);
  return store.list(folder_of_paths(run)).map([&](const std::vector<StoreEntry>& files) {
    PathNotes notes;
    for (const StoreEntry& file : files) {
      const std::optional<StepIndex> step = layout::number_in(file.name.substr(0, file.name.find('_')));
      notes.has_any |= step.has_value();
      if (step && file.is_file_ending(ending)) notes.steps.insert(*step);
    }
    return notes;
  });
}

}  // namespace tp
