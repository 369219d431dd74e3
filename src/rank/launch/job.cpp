#include "rank/launch/job.hpp"

#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <iterator>

#include "common/base/digest.hpp"

namespace tp {
namespace {

// RUN@BATCH. Open MPI passes a variable to other machines unasked only if its name begins so.
constexpr const char* kJobVariable = "OMPI_MCA_tidepool_job";
constexpr const char* kNotesVariable = "TIDEPOOL_JOB_NOTES";

// Empty outside a batch job.
std::string batch_job(const Surroundings& surroundings) {
  const std::string job =
      surroundings.text("SLURM_JOB_ID") + surroundings.text("PBS_JOBID") + surroundings.text("LSB_JOBID");
  return job.empty() ? "" : fmt::format("{:x}", checksum(bytes_of(job)));
}

// Rather than made by srun or salloc, which stay with the command that called them.
bool is_submitted(const Surroundings& surroundings) {
  return surroundings.text("ENVIRONMENT") == "BATCH" || surroundings.has_any({"PBS_JOBID", "LSB_JOBID"});
}

}  // namespace

std::map<std::string, std::string> job_variables(const std::string& run, const std::filesystem::path& notes,
                                                 const Surroundings& surroundings) {
  return {{kRunVariable, run}, {kJobVariable, run + '@' + batch_job(surroundings)}, {kNotesVariable, notes}};
}

GivenRun given_run(const Surroundings& surroundings) {
  const std::string named = surroundings.text(kRunVariable);
  const std::string job = surroundings.text(kJobVariable);
  const size_t at = job.rfind('@');
  if (at == std::string::npos) return {named};
  const std::string run = job.substr(0, at);
  const std::string its_batch = job.substr(at + 1);
  const std::string own_batch = batch_job(surroundings);
  const bool is_in_another = !own_batch.empty() && its_batch != own_batch;
  if (is_in_another && (!its_batch.empty() || is_submitted(surroundings))) return {named == run ? "" : named};
  return {named.empty() ? run : named, true};
}

// A note appears whole, since other ranks go on once it is there.
bool note_opened_run(const OpenedRun& opened, const Surroundings& surroundings) {
  const std::filesystem::path notes = surroundings.text(kNotesVariable);
  const std::string bytes = serialize(opened);
  const std::filesystem::path note = notes / fmt::format("{:016x}", checksum(bytes_of(bytes)));
  std::error_code ignored;
  if (!notes.empty() && std::filesystem::exists(note, ignored)) return true;
  const std::filesystem::path draft = notes / fmt::format("{:x}-{}.draft", surroundings.process, gettid());
  const bool is_noted = !notes.empty() && std::ofstream(draft) << bytes << std::flush &&
                        std::rename(draft.c_str(), note.c_str()) == 0;
  return is_noted || surroundings.text(kJobVariable).starts_with(opened.run.run + '@');
}

std::vector<OpenedRun> read_opened_runs(const std::filesystem::path& notes) {
  std::vector<OpenedRun> runs;
  std::error_code gone;
  for (const auto& note : std::filesystem::directory_iterator(notes, gone)) {
    std::ifstream file(note.path());
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    if (Result<OpenedRun> opened = deserialize<OpenedRun>(bytes_of(bytes)))
      runs.push_back(std::move(*opened));
  }
  return runs;
}

}  // namespace tp
