#include "rank/launch/launcher.hpp"

#include <gmock/gmock.h>

#include <map>

namespace tp {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;
using Variables = std::map<std::string, const char*>;

Surroundings with(Variables variables, uint64_t process = 1, const std::vector<ProcessInfo>& above = {},
                  const char* control_groups = "") {
  return {[variables = std::move(variables)](const char* name) mutable { return variables[name]; },
          [above] { return above; }, process << 16U, [control_groups] { return control_groups; }};
}

ProcessInfo process(const char* program, const Variables& variables, uint32_t pid = 0) {
  ProcessInfo made{.arguments = {program}, .identity = pid, .pid = pid, .environment = {"HOME=/"}};
  for (const auto& [name, value] : variables) made.environment.push_back(fmt::format("{}={}", name, value));
  return made;
}

// Empty if the process has no key.
std::string run_of(const Surroundings& surroundings) {
  const Result<Launch> launch = choose_run(nullptr, surroundings);
  if (launch) return launch->run;
  return launch_key(surroundings) ? "wrapped" : "";
}

std::string run_in(Variables variables, uint64_t process = 1, const std::vector<ProcessInfo>& above = {}) {
  return run_of(with(std::move(variables), process, above));
}

Variables operator+(Variables variables, const Variables& changes) {
  for (const auto& [name, value] : changes) variables[name] = value;
  return variables;
}

const Variables kJob{{"SLURM_JOB_ID", "77"}};
const Variables kStep =
    kJob +
    Variables{{"SLURM_STEP_ID", "3"}, {"SLURM_STEP_NUM_TASKS", "8"}, {"SLURM_JOB_START_TIME", "1800000000"}};
const ProcessInfo kStepDaemon{.arguments = {"slurmstepd: [77.3]"}};

// What the command of a `tidepool run` inherits. It lives as long as this does.
struct InJob {
  explicit InJob(const Variables& outside, const Job& job = {"fresh"})
      : texts(job_variables(job, "/notes", with(outside))) {
    for (const auto& [name, value] : texts) variables[name] = value.c_str();
  }
  std::map<std::string, std::string> texts;
  Variables variables;
};

Surroundings task_with(const Variables& variables, ProcessInfo daemon = kStepDaemon) {
  return with(variables, 1, {process("solver", variables), std::move(daemon)});
}

TEST(Launcher, SrunNamesTheRunAfterTheJobStep) {
  const Launch launch =
      choose_run(nullptr, task_with(kStep + Variables{{"SLURM_RESTART_COUNT", "2"}, {"SLURM_PROCID", "5"}}))
          .value();
  EXPECT_THAT(launch.run, MatchesRegex(R"(77\.3\.2-[0-9a-f]{12})"));
  EXPECT_EQ(std::tie(launch.rank, launch.ranks), std::tuple(5, 8));
}

TEST(Launcher, AWorkerOfAnyPythonIsPartOfItsProgram) {
  const auto open_as = [](const char* text, bool is_fork = false) {
    const ProcessInfo self{.arguments = {"python", "-c", text}, .identity = 9, .is_fork = is_fork};
    return choose_run(nullptr, with(kStep, 1, {self, process("solver", kStep, 5), kStepDaemon}));
  };
  Seat own = choose_run(nullptr, with(kStep, 2, {process("solver", kStep, 5), kStepDaemon}))->seat.value();
  own.earlier_programs.reset();  // Only the program itself knows them.
  for (const char* text : {"from multiprocessing.spawn import spawn_main; spawn_main(pipe_handle=5)",
                           "from multiprocessing.forkserver import main; main(3, 4, [])",
                           "import sys; from multiprocessing.forkserver import main; main(3, 4, [])"}) {
    EXPECT_EQ(open_as(text)->seat, own);
  }
  EXPECT_EQ(open_as("simulate()", true)->seat, own);
  EXPECT_THAT(open_as("from multiprocessing.pool import Pool; simulate()").error().message,
              HasSubstr("tidepool run --"));
}

TEST(Launcher, AProcessThatWasNotLaunchedWithOthersHasItsOwnRun) {
  EXPECT_EQ(run_in({}), "p000000000001");
  EXPECT_EQ(run_in({{"SLURM_JOB_ID", ""}}, 2), "p000000000002");
  EXPECT_EQ(run_in({{"PBS_JOBID", "123[4].head.example.org"}}), "123.4.p000000000001");
  EXPECT_EQ(run_in({{"LSB_JOBID", "9"}, {"LSB_JOBINDEX", "5"}}), "9.5.p000000000001");
  for (const Variables& script_or_shell :
       {kJob, kStep + Variables{{"SLURM_STEP_NUM_TASKS", "1"}},
        kJob + Variables{{"SLURM_STEP_ID", "4294967290"}},
        kStep + Variables{{"OMPI_COMM_WORLD_SIZE", "1"}, {"PMIX_NAMESPACE", "one@1"}}}) {
    EXPECT_EQ(run_in(script_or_shell), "77.p000000000001.0");
  }
}

TEST(Launcher, TheRanksOfOneMpirunAgreeWithOrWithoutTheBatchJobsVariables) {
  const Variables open_mpi{{"OMPI_COMM_WORLD_SIZE", "8"}, {"PMIX_NAMESPACE", "one@1"}};
  const Variables intel{{"MPI_LOCALNRANKS", "4"}, {"PMI_SIZE", "8"}};
  for (const auto& [launcher, key] :
       {std::pair(open_mpi, "OMPI_MCA_orte_precondition_transports"), std::pair(intel, "I_MPI_HYDRA_UUID")}) {
    const std::vector above{process("solver", {}), process("mpirun", kJob)};
    const Variables first = launcher + Variables{{key, "first"}};
    const std::string beside_mpirun = run_in(kJob + first, 1, above);
    EXPECT_THAT(beside_mpirun, MatchesRegex("mpi[0-9a-f]{12}"));
    EXPECT_EQ(run_in(kStep + first, 2, above), beside_mpirun);
    EXPECT_EQ(run_in(first, 3, above), beside_mpirun);
    EXPECT_NE(run_in(kJob + launcher + Variables{{key, "second"}}, 1, above), beside_mpirun);
  }
}

// A launcher whose ids may recur. Its ranks have `variables`, and descend from `starter`.
struct Recurring {
  Variables variables;
  Variables of_one_machine;
  ProcessInfo starter;
  const char* id = "";  // The variable that has it, unless it is the starter's second argument.
};

TEST(Launcher, AnIdThatMayRecurNeedsATokenOrASingleMachine) {
  const InJob first({});
  const InJob second({}, {"other"});
  for (const Recurring& launcher : std::vector<Recurring>{
           {{{"MPI_LOCALNRANKS", "4"}, {"PMI_SIZE", "8"}},
            {{"MPI_LOCALNRANKS", "8"}},
            {{"hydra_pmi_proxy", "--control-port", "", "--proxy-id", "0"}}},
           {{{"OMPI_COMM_WORLD_SIZE", "8"}},
            {{"OMPI_COMM_WORLD_LOCAL_SIZE", "8"}},
            process("prted", {}),
            "PMIX_NAMESPACE"},
           {{{"FLUX_JOB_SIZE", "8"}},
            {{"FLUX_JOB_NNODES", "1"}},
            {{"/usr/libexec/flux/flux-shell"}},
            "FLUX_JOB_ID"},
           {{{"PMI_SIZE", "8"}}, {{"PALS_LOCAL_SIZE", "8"}}, {{"/usr/sbin/palsd"}}, "PALS_APID"}}) {
    SCOPED_TRACE(launcher.starter.arguments.front());
    const auto run = [&](const Variables& more, const char* id, uint64_t machine) {
      ProcessInfo starter = launcher.starter;
      starter.identity = machine;
      if (starter.arguments.size() > 2) starter.arguments[2] = id;
      return run_in(launcher.variables + more + Variables{{launcher.id, id}}, machine,
                    {{{"solver"}, 9}, starter});
    };
    EXPECT_EQ(run({}, "a", 1), "");
    EXPECT_NE(run(launcher.of_one_machine, "a", 1), run(launcher.of_one_machine, "a", 2));
    EXPECT_NE(run(first.variables, "a", 1), run(second.variables, "a", 1));
    for (const Variables& token : {first.variables, kStep}) {
      EXPECT_THAT(run(token, "a", 1), MatchesRegex(".*(mpi|flux|pals)[0-9a-f]{12}.*"));
      EXPECT_EQ(run(token, "a", 1), run(token, "a", 2));
      EXPECT_NE(run(token, "a", 1), run(token, "b", 1));
    }
  }
}

TEST(Launcher, SlurmsImitationOfPalsIsSrun) {
  EXPECT_EQ(run_of(task_with(kStep + Variables{{"PALS_APID", "77.3"}})), run_of(task_with(kStep)));
}

TEST(Launcher, WhereTheStepDaemonIsHiddenOtherEvidenceTellsATaskFromABatchScript) {
  const auto run = [](const char* tasks_here, const char* control_groups) {
    const Variables variables = kStep + Variables{{"SLURM_GTIDS", tasks_here}, {"SLURM_TASK_PID", "50"}};
    return run_of(with(variables, 1, {process("solver", variables, 50)}, control_groups)).substr(0, 6);
  };
  EXPECT_EQ(run("0", "0::/system.slice/slurmstepd.scope/job_77/step_3/user/task_0\n"), "77.3.0");
  EXPECT_EQ(run("0", "5:pids:/\n4:freezer:/slurm/uid_9/job_77/step_batch\n"), "77.p00");
  EXPECT_EQ(run("0,1", "0::/\n"), "77.3.0");
  EXPECT_EQ(run("1", "0::/\n"), "77.3.0");
  EXPECT_EQ(run("0", "0::/\n"), "");
}

TEST(Launcher, TheVariablesOfAnMpirunCountOnlyIfTheJobsTaskLacksThem) {
  const Variables job = kJob + Variables{{"SLURM_TASK_PID", "50"}};
  for (const Variables& rank :
       {Variables{{"OMPI_COMM_WORLD_SIZE", "8"}, {"OMPI_MCA_orte_precondition_transports", "a"}},
        Variables{{"MPI_LOCALNRANKS", "4"}, {"PMI_SIZE", "8"}, {"I_MPI_HYDRA_UUID", "a"}}}) {
    const ProcessInfo self = process("solver", job + rank, 51);
    EXPECT_THAT(run_in(job + rank, 1, {self, process("mpirun", job, 50)}), HasSubstr("mpi"));
    EXPECT_EQ(run_in(job + rank, 1, {self, process("sh", job + rank, 50)}), "77.p000000000001.0");
    EXPECT_EQ(run_in(job + rank, 1, {self}), "");
    EXPECT_EQ(run_in(rank, 1, {self}), "wrapped");
  }
}

TEST(Launcher, ATerminalTellsAShellOfSrunFromALaunch) {
  const Variables variables = kStep + Variables{{"SLURM_PTY_PORT", "4000"}, {"SLURM_TASK_PID", "50"}};
  const auto run = [&](uint32_t pid, Terminal terminal) {
    ProcessInfo self = process("solver", variables, pid);
    self.terminal = terminal;
    return run_in(variables, 1, {self, process("sh", variables, pid - 1)});
  };
  EXPECT_EQ(run(51, Terminal::kNone), "wrapped");
  EXPECT_THAT(run(50, Terminal::kOther), HasSubstr("77.3.0-"));
  EXPECT_EQ(run(51, Terminal::kShellsJob), "77.p000000000001.0");
  EXPECT_EQ(run(51, Terminal::kOther), "");
}

TEST(Launcher, ThePartsOfAHeterogeneousJobNeedTidepoolRunSinceEachHasItsOwnStart) {
  const Variables part = kStep + Variables{{"SLURM_HET_SIZE", "2"}, {"SLURM_STEP_NUM_NODES", "1"}};
  EXPECT_EQ(run_of(task_with(part)), "");
  const InJob job(kJob);
  EXPECT_EQ(run_of(task_with(part + job.variables)),
            run_of(task_with(part + job.variables + Variables{{"SLURM_JOB_START_TIME", "1"}})));
}

TEST(Launcher, JobsOfOneNumberDifferInTheirStartOrCluster) {
  for (const char* name : {"SLURM_JOB_START_TIME", "SLURM_CLUSTER_NAME"})
    EXPECT_NE(run_of(task_with(kStep)), run_of(task_with(kStep + Variables{{name, "1800086400"}})));
}

TEST(Launcher, ProcessesThatAreEndedTogetherAreOneJob) {
  EXPECT_EQ(find_job(with({})), "");
  EXPECT_EQ(find_job(with(kJob, 1)), find_job(with(kJob, 2)));
  EXPECT_NE(find_job(with(kJob)), find_job(with(kStep)));
  EXPECT_NE(find_job(with(kJob)), "");
}

TEST(Launcher, AGivenRunComesBeforeTheVariableAndThatBeforeTheLaunch) {
  const Surroundings named = with(kStep + Variables{{"TIDEPOOL_RUN", "set"}});
  EXPECT_EQ(choose_run("given", named)->run, "given");
  EXPECT_EQ(choose_run(nullptr, named)->run, "set");
  EXPECT_FALSE(choose_run(nullptr, named)->seat);
  EXPECT_TRUE(choose_run(nullptr, with(kStep, 1, {process("solver", kStep), kStepDaemon}))->seat);
}

TEST(Launcher, AJobOfTidepoolRunHasItsNameButOneThatItSubmitsDoesNot) {
  const InJob job(kJob, {"fresh", Job::Runs::kShared});
  const Variables& passed = job.variables;
  EXPECT_EQ(run_in(kStep + passed), "fresh");
  EXPECT_EQ(run_in(passed + Variables{{"TIDEPOOL_RUN", ""}}), "fresh");
  const Variables of_salloc = passed + Variables{{"SLURM_JOB_ID", "78"}};
  EXPECT_EQ(run_in(of_salloc), "fresh");
  for (const char* mark : std::array<const char*, 3>{"BATCH", "set by the job's script", nullptr}) {
    const Launch next = choose_run(nullptr, with(of_salloc + Variables{{"ENVIRONMENT", mark}})).value();
    EXPECT_EQ(std::tuple(next.run, next.has_judge), std::tuple("78.p000000000001.0", false));
  }
}

TEST(Launcher, FromALoginNodeItsNameGoesToSrunButToNoBatchJob) {
  const InJob job({});
  const std::string run = run_in(kStep + job.variables);
  EXPECT_THAT(run, MatchesRegex("fresh-srun[0-9a-f]{12}"));
  EXPECT_EQ("fresh" + launch_in_name("fresh", run + ".2"), run);
  for (const Variables& batch :
       {kJob + Variables{{"ENVIRONMENT", "BATCH"}}, Variables{{"PBS_JOBID", "5.head"}}})
    EXPECT_THAT(run_in(job.variables + batch), HasSubstr("p000000000001"));
}

TEST(Launcher, TheLaunchThatHasStartedTidepoolRunIsNoneOfItsJob) {
  const InJob job(kStep);
  EXPECT_EQ(run_in(kStep + job.variables), "fresh");
}

TEST(Launcher, JobsThatAreGivenOneNameDifferInTheirKeys) {
  const auto key = [](uint64_t command) {
    const auto texts = job_variables({"same", Job::Runs::kNamed}, "", with({}, command));
    return launch_key(with({{kJobVariable, texts.at(kJobVariable).c_str()}})).value();
  };
  EXPECT_NE(key(1), key(2));
}

TEST(Launcher, AVariableOfAnotherFormIsNoJob) {
  for (const char* text : {"run@batch", "@@@@", "l@1@@@@%", "ll@1@@@@fresh"})
    EXPECT_EQ(run_in({{kJobVariable, text}}), "p000000000001");
}

TEST(Launcher, ARankThatCannotSeeItsLauncherMustNameTheRun) {
  const Surroundings contained = with({{"MPI_LOCALNRANKS", "4"}, {"PMI_SIZE", "8"}});
  EXPECT_THAT(choose_run(nullptr, contained).error().message, HasSubstr("TIDEPOOL_RUN"));
  EXPECT_EQ(choose_run("given", contained)->ranks, 8);
}

}  // namespace
}  // namespace tp
