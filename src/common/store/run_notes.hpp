// Empty files in a run's folder, by which a later program finds its place. No deletion removes them. Every
// call blocks.
//
//   jobs/KEY            a process of this job has opened the run
//   paths/INDEX_HASH    the ADIOS2 file with this path begins at that step
#pragma once

#include <set>

#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

Result<> note_job(Store& store, const RunId& run, uint64_t job);
Result<bool> has_job(Store& store, const RunId& run, uint64_t job);

// The field and the attribute in which the ADIOS2 engine gives a step's path.
constexpr const char* kFieldOfPath = "adios2";
constexpr const char* kAttributeOfPath = "file";

// Before the manifest of each step whose path is not that of the step before.
Result<> note_path(Store& store, const RunId& run, StepIndex step, std::string_view path);

struct PathNotes {
  std::set<StepIndex> steps;  // At which the path begins. The last may be unpublished.
  bool has_any = false;       // Of any path.
};
Result<PathNotes> read_path_notes(Store& store, const RunId& run, std::string_view path);

}  // namespace tp
