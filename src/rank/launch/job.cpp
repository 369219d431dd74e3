#include "rank/launch/job.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <iterator>

#include "common/base/digest.hpp"
#include "rank/launch/open_mpi.hpp"

namespace tp {
namespace {

// RUN@BATCH. Open MPI passes a variable to other machines unasked only if its name begins so.
constexpr const char* kJobVariable = "OMPI_MCA_tidepool_job";
constexpr const char* kNotesVariable = "TIDEPOOL_JOB_NOTES";

// Slurm, PBS and Grid Engine set it to "BATCH" in each job that is submitted, but not in one that srun or
// salloc makes. `tidepool run` clears that, so that it shows a submission since.
constexpr const char* kBatchVariable = "ENVIRONMENT";
// LSF sets it in each job. Unlike the job's id, it misleads no launcher if it is there but empty.
constexpr const char* kQueueVariable = "LSB_QUEUE";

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
  if (commands_batch.empty() && surroundings.has_any({kQueueVariable})) return true;
  const std::string mark = surroundings.text(kBatchVariable);
  // A script may have put the variable to its own use, or unset it.
  const bool is_as_left = mark.empty() && surroundings.variable(kBatchVariable) != nullptr;
  return mark == "BATCH" || surroundings.has_any({"PBS_JOBID", "LSB_JOBID"}) ||
         (!is_as_left && !own_batch.empty() && !commands_batch.empty());
}

// Has Open MPI give its ranks behind ssh all that given_run() goes by, with the values that mpirun has.
void add_forwarding(std::map<std::string, std::string>& variables, const Surroundings& surroundings,
                    const std::vector<std::string>& command) {
  constexpr const char* kOfVersion5 = "PMIX_MCA_pmdl_ompi_include_envars";
  const bool is_under_lsf = surroundings.has_any({"LSB_JOBID"});
  if (!is_under_lsf) variables[kQueueVariable] = "";  // Version 4 warns of a variable that is not set.
  variables.merge(open_mpi_4_forwarding(
      {kBatchVariable, is_under_lsf ? "LSB_JOBID" : kQueueVariable, kRunVariable}, surroundings, command));
  variables[kOfVersion5] = fmt::format("{},{},{},LSB_JOBID", surroundings.text(kOfVersion5, "OMPI_*,OPAL_*"),
                                       kBatchVariable, kRunVariable);
}

std::string name_of_note(const OpenedRun& opened) {
  return fmt::format("{:016x}", checksum(bytes_of(serialize(opened))));
}

}  // namespace

std::map<std::string, std::string> job_variables(const std::string& run, const std::filesystem::path& notes,
                                                 const Surroundings& surroundings,
                                                 const std::vector<std::string>& command) {
  const std::string mark = surroundings.text(kBatchVariable);
  std::map<std::string, std::string> variables{{kRunVariable, run},
                                               {kJobVariable, run + '@' + batch_job(surroundings)},
                                               {kNotesVariable, notes},
                                               {kBatchVariable, mark == "BATCH" ? "" : mark}};
  add_forwarding(variables, surroundings, command);
  return variables;
}

GivenRun given_run(const Surroundings& surroundings) {
  const std::string named = surroundings.text(kRunVariable);
  const std::string job = surroundings.text(kJobVariable);
  const size_t at = job.rfind('@');
  if (at == std::string::npos) return {named};
  const std::string run = job.substr(0, at);
  if (is_submitted(job.substr(at + 1), surroundings)) return {named == run ? "" : named};
  return {named.empty() ? run : named, true};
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
  return is_noted || surroundings.text(kJobVariable).starts_with(opened.run.run + '@');
}

void forget_opened_run(const OpenedRun& opened, const Surroundings& surroundings) {
  const std::filesystem::path notes = surroundings.text(kNotesVariable);
  if (std::error_code ignored; !notes.empty()) std::filesystem::remove(notes / name_of_note(opened), ignored);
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
