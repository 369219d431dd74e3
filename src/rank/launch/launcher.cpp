#include "rank/launch/launcher.hpp"

#include <algorithm>
#include <cctype>

#include "common/base/digest.hpp"
#include "rank/launch/launchers.hpp"

namespace tp {
namespace {

uint64_t key_of(const std::string& text) { return checksum(bytes_of(text)) | 1U; }

std::string label(std::string_view kind, uint64_t key) { return fmt::format("{}{:012x}", kind, key >> 16U); }

// With the batch system's job, if there is one.
std::string in_batch_job(const Surroundings& surroundings, const std::string& launch) {
  if (const std::string job = surroundings.text("SLURM_JOB_ID"); !job.empty())
    return fmt::format("{}.{}.{}", job, launch, surroundings.text("SLURM_RESTART_COUNT", "0"));
  if (std::string job = surroundings.text("PBS_JOBID");
      !job.empty()) {  // Such as "123[4].server.example.org".
    job = job.substr(0, job.find_first_of("]."));
    std::ranges::replace_if(
        job, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '.');
    return fmt::format("{}.{}", job, launch);
  }
  if (const std::string job = surroundings.text("LSB_JOBID"); !job.empty())
    return fmt::format("{}.{}.{}", job, surroundings.text("LSB_JOBINDEX", "0"), launch);
  return launch;
}

class RunChooser {
 public:
  explicit RunChooser(const Surroundings& surroundings)
      : surroundings_(surroundings),
        ancestry_(surroundings),
        launcher_(find_launcher(surroundings, ancestry_)),
        job_(inherited_job(surroundings)),
        named_(surroundings.text(kRunVariable)) {
    if (job_ && named_ == job_->name) named_.clear();
    // Ranks that lack the batch system's variables cannot tell that their job was submitted, so none goes by
    // that.
    if (job_ && job_->is_submitted && !(launcher_ && launcher_->drops_variables)) job_.reset();
    if (job_ && !job_->has_launcher) launcher_.reset();
    // A single task is often a shell or a script, which starts one program after another.
    if (!job_ && launcher_ && launcher_->ranks == 1) launcher_.reset();
  }

  [[nodiscard]] Result<Launch> choose(const char* given) const {
    Launch launch = launcher_ ? Launch{"", launcher_->rank, launcher_->ranks} : Launch();
    launch.is_worker = launch.ranks != 1 && ancestry_.program() > 0;
    launch.has_judge = job_ && job_->has_judge && !job_->is_submitted;
    const Result<Identity> own = identify();
    if (own) launch.key = own->key;
    launch.has_peers = own && (launcher_ || job_);
    if (const std::optional<uint64_t> batch = key_of_batch_job(surroundings_)) launch.jobs.push_back(*batch);
    if (given != nullptr || !named_.empty()) {
      if (job_ && !job_->is_submitted) launch.jobs.push_back(key_of_job(*job_));
      launch.run = given != nullptr ? given : named_;
      if (launch.run != named_ || !launcher_ || !launcher_->may_drop_run_variable) return launch;
      return fail(
          Code::kInvalid,
          "Open MPI may give TIDEPOOL_RUN to only some ranks of this launch, which would then write to "
          "different runs. Pass it to all by `mpirun -x TIDEPOOL_RUN`, or give the name by `tidepool run "
          "--name NAME -- COMMAND`");
    }
    if (!own) return fail(own.error());
    launch.run = own->run;
    launch.has_own_run = !job_ || job_->runs != Job::Runs::kNamed;
    if (is_shared()) return launch;
    if (!job_ && launcher_ && !launcher_->is_direct) {
      return fail(
          Code::kInvalid,
          "a script or wrapper has started this rank, and could start another simulation in its place: {}",
          kRemedy);
    }
    launch.is_logged = job_ && !launcher_;
    if (!launch.is_logged) launch.seat = seat();
    return launch;
  }

  struct Identity {
    uint64_t key = 0;
    std::string run;
  };

  [[nodiscard]] Result<Identity> identify() const {
    if (is_shared() && job_->is_submitted) {
      return fail(
          Code::kInvalid,
          "this batch job has inherited the shared run of the job that submitted it: start its launcher "
          "with a `tidepool run` of its own");
    }
    if (job_ && (is_shared() || !launcher_)) return Identity{key_of(job_->token + job_->name), job_->name};
    if (!launcher_)
      return Identity{surroundings_.process, in_batch_job(surroundings_, label("p", surroundings_.process))};
    if (job_) {
      // A script's second attempt must not complete a step of its peers' first.
      const uint32_t failed = launcher_->is_direct ? 0 : surroundings_.failed_starts;
      const uint64_t key = key_of(fmt::format("{} {} {}", job_->name, launcher_->id, failed));
      return Identity{key,
                      job_->name + '-' + label(launcher_->drops_variables ? "ompi" : launcher_->kind, key)};
    }
    if (launcher_->is_in_doubt) {
      return fail(
          Code::kInvalid,
          "this process has the variables of a rank, but cannot tell which launch it belongs to, as in a "
          "container or after MPI_Comm_spawn: {}",
          kRemedy);
    }
    const std::string token = launcher_->is_unique ? "" : slurm_token(surroundings_);
    if (!launcher_->is_unique && token.empty()) {
      return fail(Code::kInvalid,
                  "this launcher gives its ranks nothing that tells their launch from an earlier one, so two "
                  "could mix a step: {}",
                  kRemedy);
    }
    const uint64_t key = key_of(token + ' ' + launcher_->id);
    if (launcher_->kind == "srun")
      return Identity{key,
                      in_batch_job(surroundings_, surroundings_.text("SLURM_STEP_ID")) + label("-", key)};
    const std::string name = label(launcher_->kind, key);
    const bool all_know_the_job = launcher_->is_on_one_machine || !token.empty();
    return Identity{key, all_know_the_job ? in_batch_job(surroundings_, name) : name};
  }

  [[nodiscard]] Result<uint64_t> own_key() const {
    return identify().map([this](const Identity& identity) {
      return is_shared() && launcher_ ? key_of(fmt::format("{:x} {}", identity.key, launcher_->id))
                                      : identity.key;
    });
  }

  [[nodiscard]] std::optional<uint64_t> scripted_rank() const {
    if (!job_ || is_shared() || !launcher_ || launcher_->is_direct) return std::nullopt;
    return key_of(fmt::format("{} {} {}", job_->token, launcher_->id, launcher_->rank));
  }

  [[nodiscard]] std::string ended_together() const {
    if (launcher_ && launcher_->ranks != 1 && !launcher_->is_in_doubt) return launcher_->id;
    return in_batch_job(surroundings_, ancestry_.step().value_or(surroundings_.text("SLURM_STEP_ID")));
  }

 private:
  [[nodiscard]] bool is_shared() const { return job_ && job_->runs != Job::Runs::kOneForEachLaunch; }

  [[nodiscard]] Seat seat() const {
    if (!launcher_) return {0, 1, surroundings_.process};
    // The workers of a launch's only rank share its run, so no process has that to itself.
    Seat seat{launcher_->rank, launcher_->ranks == 1 ? 0 : launcher_->ranks, surroundings_.process};
    if (ancestry_.processes().empty()) return seat;
    const ProcessInfo& first = ancestry_.processes()[ancestry_.program()];
    seat.holder = mix(first.identity, first.stack);
    if (ancestry_.program() == 0 && launcher_->is_direct) seat.earlier_programs = first.earlier_programs;
    return seat;
  }

  const Surroundings& surroundings_;
  Ancestry ancestry_;
  std::optional<LauncherFacts> launcher_;
  std::optional<Job> job_;
  std::string named_;  // By the user's own variable.
};

}  // namespace

Result<Launch> choose_run(const char* given, const Surroundings& surroundings) {
  return RunChooser(surroundings).choose(given);
}

Result<uint64_t> launch_key(const Surroundings& surroundings) { return RunChooser(surroundings).own_key(); }

std::optional<uint64_t> key_of_scripted_rank(const Surroundings& surroundings) {
  return RunChooser(surroundings).scripted_rank();
}

std::string launch_in_name(std::string_view job, std::string_view run) {
  run.remove_prefix(std::min(job.size(), run.size()));
  for (const char* kind : {"-mpi", "-ompi", "-srun", "-flux", "-pals"}) {
    if (run.starts_with(kind)) return std::string(run.substr(0, label(kind, 0).size()));
  }
  return "";
}

bool may_be_of_a_submitted_job(std::string_view job, std::string_view run) {
  return launch_in_name(job, run).starts_with("-ompi");
}

std::string find_job(const Surroundings& surroundings) { return RunChooser(surroundings).ended_together(); }

uint64_t key_of_job(const Job& job) { return key_of(job.token); }

std::optional<uint64_t> key_of_batch_job(const Surroundings& surroundings) {
  const std::string job = in_batch_job(surroundings, "");
  return job.empty() ? std::nullopt : std::optional(key_of(job + ' ' + slurm_token(surroundings)));
}

std::string fresh_run(const Surroundings& surroundings) {
  return in_batch_job(surroundings, label("run", surroundings.process));
}

}  // namespace tp
