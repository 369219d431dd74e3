#include "rank/launch/job.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <iterator>
#include <sstream>

#include "common/base/digest.hpp"
#include "common/format/layout.hpp"

namespace tp {
namespace {

// Slurm, PBS and Grid Engine set it to "BATCH" in each job that is submitted, but not in one that srun or
// salloc makes. `tidepool run` clears that, so that it shows a submission since.
constexpr const char* kBatchVariable = "ENVIRONMENT";

// Empty outside a batch job.
std::string batch_job(const Surroundings& surroundings) {
  std::string job = surroundings.text("LSB_JOBID");
  if (job.empty()) job = surroundings.text("SLURM_JOB_ID") + surroundings.text("PBS_JOBID");
  if (job.empty() && surroundings.has_any({"SGE_ROOT"})) job = surroundings.text("JOB_ID");
  return job.empty() ? "" : fmt::format("{:x}", checksum(bytes_of(job)));
}

// Whether this process is in a batch job that the command of `tidepool run` has submitted.
bool is_submitted(const std::string& commands_batch, const Surroundings& surroundings) {
  const std::string own_batch = batch_job(surroundings);
  if (!own_batch.empty() && own_batch == commands_batch) return false;
  const std::string mark = surroundings.text(kBatchVariable);
  // A script may have put the variable to its own use, or unset it.
  const bool is_as_left = mark.empty() && surroundings.variable(kBatchVariable) != nullptr;
  return mark == "BATCH" || surroundings.has_any({"PBS_JOBID", "LSB_JOBID"}) ||
         (!is_as_left && !own_batch.empty() && !commands_batch.empty());
}

// It changes with each launcher on the way to a process.
std::string launchers_mark(const Surroundings& surroundings) {
  std::string text;
  for (const char* name : {"SLURM_JOB_ID", "SLURM_STEP_ID", "PMIX_NAMESPACE", "OMPI_COMM_WORLD_RANK",
                           "PMI_RANK", "PMI_ID", "PMI_SIZE", "FLUX_JOB_ID", "PALS_APID"})
    text += surroundings.text(name) + ' ';
  return fmt::format("{:x}", checksum(bytes_of(text)));
}

std::string name_of_note(const OpenedRun& opened) {
  return fmt::format("{:016x}", checksum(bytes_of(serialize(opened))));
}

}  // namespace

std::map<std::string, std::string> job_variables(const Job& job, const std::filesystem::path& notes,
                                                 const Surroundings& surroundings) {
  const std::string mark = surroundings.text(kBatchVariable);
  return {{kRunVariable, job.name},
          {kJobVariable, fmt::format("{}@{:d}@{:x}@{}@{}@{}", static_cast<char>(job.runs), job.has_judge,
                                     surroundings.process, batch_job(surroundings),
                                     launchers_mark(surroundings), layout::escape(job.name))},
          {kNotesVariable, notes},
          {kBatchVariable, mark == "BATCH" ? "" : mark}};
}

std::optional<Job> inherited_job(const Surroundings& surroundings) {
  std::istringstream text(surroundings.text(kJobVariable));
  std::array<std::string, 6> words;
  for (std::string& word : words) std::getline(text, word, '@');
  const auto& [runs, has_judge, token, batch, launchers, escaped] = words;
  const std::string name = layout::unescape(escaped).value_or("");
  if (name.empty() || runs.size() != 1) return std::nullopt;
  return Job{name,  static_cast<Job::Runs>(runs.front()), has_judge == "1",
             token, is_submitted(batch, surroundings),    launchers != launchers_mark(surroundings)};
}

// A note appears whole, since other ranks go on once it is there.
bool note_opened_run(const OpenedRun& opened, const Surroundings& surroundings) {
  const std::filesystem::path notes = surroundings.text(kNotesVariable);
  const std::string bytes = serialize(opened);
  const std::filesystem::path note = notes / name_of_note(opened);
  std::error_code ignored;
  if (!notes.empty() && std::filesystem::exists(note, ignored)) return true;
  const std::filesystem::path draft = notes / fmt::format("{:x}-{}.draft", surroundings.process, gettid());
  const bool is_noted = !notes.empty() && std::ofstream(draft) << bytes << std::flush &&
                        std::rename(draft.c_str(), note.c_str()) == 0;
  const std::optional<Job> job = inherited_job(surroundings);
  return is_noted || (job && opened.run.run.starts_with(job->name));
}

std::vector<OpenedRun> read_opened_runs(const std::filesystem::path& notes) {
  std::vector<OpenedRun> runs;
  std::error_code gone;
  for (const auto& note : std::filesystem::directory_iterator(notes, gone)) {
    if (note.is_directory(gone)) continue;
    std::ifstream file(note.path());
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    if (Result<OpenedRun> opened = deserialize<OpenedRun>(bytes_of(bytes)))
      runs.push_back(std::move(*opened));
  }
  return runs;
}

}  // namespace tp
