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

Branch branch_of(const Launch& launch) {
  return launch.starter.value_or(Starter()).branch.value_or(Branch());
}
std::string mark_of(const Launch& launch) { return launch.starter.value_or(Starter()).mark; }

std::string run_in(Variables variables, uint64_t process = 1, const std::vector<ProcessInfo>& above = {}) {
  return find_launch(with(std::move(variables), process, above)).run;
}

Variables operator+(Variables variables, const Variables& changes) {
  for (const auto& [name, value] : changes) variables[name] = value;
  return variables;
}

const Variables kJob{{"SLURM_JOB_ID", "77"}};
const Variables kStep = kJob + Variables{{"SLURM_STEP_ID", "3"}, {"SLURM_STEP_NUM_TASKS", "8"}};
const ProcessInfo kStepDaemon{.arguments = {"slurmstepd: [77.3]"}};

TEST(Launcher, SrunNamesTheRunAfterTheJobStep) {
  const Launch launch =
      find_launch(with(kStep + Variables{{"SLURM_RESTART_COUNT", "2"}, {"SLURM_PROCID", "5"}}));
  EXPECT_EQ(std::tie(launch.run, launch.rank, launch.ranks), std::tuple("77.3.2", 5, 8));
}

TEST(Launcher, AWorkerOfAnyPythonIsPartOfItsProgram) {
  const auto open_as = [](const char* text, bool is_fork = false) {
    const ProcessInfo self{.arguments = {"python", "-c", text}, .identity = 9, .is_fork = is_fork};
    return choose_run(nullptr, with(kStep, 1, {self, process("solver", kStep, 5), kStepDaemon}));
  };
  Seat own = choose_run(nullptr, with(kStep, 2, {process("solver", kStep, 5), kStepDaemon}))->seat.value();
  own.forerunners.reset();  // Only the program itself knows them.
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

TEST(Launcher, TheRanksOfOneMpirunAgreeAndThoseOfAnotherDoNot) {
  const Variables open_mpi{{"OMPI_COMM_WORLD_SIZE", "8"}, {"PMIX_NAMESPACE", "one@1"}};
  const Variables intel{{"MPI_LOCALNRANKS", "4"}, {"PMI_SIZE", "8"}};
  for (const auto& [launcher, mark] :
       {std::pair(open_mpi, "PMIX_NAMESPACE"), std::pair(open_mpi, "OMPI_MCA_orte_precondition_transports"),
        std::pair(intel, "I_MPI_HYDRA_UUID")}) {
    const std::vector above{process("solver", {}), process("mpirun", kJob)};
    const Variables first = launcher + Variables{{mark, "first"}};
    const std::string beside_mpirun = run_in(kJob + first, 1, above);
    EXPECT_THAT(beside_mpirun, MatchesRegex(R"(77\.mpi[0-9a-f]{12}\.0)"));
    EXPECT_EQ(run_in(kStep + first, 2, above), beside_mpirun);
    const Launch through_ssh = find_launch(with(first, 3, above));
    EXPECT_EQ(mark_of(through_ssh), mark_of(find_launch(with(kJob + first, 1, above))));
    EXPECT_NE(mark_of(through_ssh), "");
    EXPECT_NE(run_in(kJob + launcher + Variables{{mark, "second"}}, 1, above), beside_mpirun);
  }
}

TEST(Launcher, MpichRanksKnowTheirLaunchByTheirProxy) {
  const auto under = [](const char* ranks_here, const char* port, uint64_t proxy) {
    return find_launch(with({{"MPI_LOCALNRANKS", ranks_here}, {"PMI_SIZE", "8"}}, proxy,
                            {{{"solver", "--control-port", "80"}, 9},
                             {{"hydra_pmi_proxy", "--control-port", port, "--proxy-id", "0"}, proxy}}));
  };
  EXPECT_EQ(under("4", "head:4000", 1).run, under("4", "head:4000", 2).run);
  EXPECT_NE(under("4", "head:4000", 1).run, under("4", "head:4002", 1).run);
  EXPECT_NE(under("8", "head:4000", 1).run, under("8", "head:4000", 2).run);
  EXPECT_EQ(branch_of(under("4", "head:4000", 2)).identity, 2);
  EXPECT_FALSE(under("8", "head:4000", 2).starter);
}

TEST(Launcher, OpenMpi5RanksKnowTheirDaemon) {
  const auto under = [](const char* ranks_here, const char* server, uint64_t daemon) {
    return find_launch(with({{"OMPI_COMM_WORLD_SIZE", "8"},
                             {"OMPI_COMM_WORLD_LOCAL_SIZE", ranks_here},
                             {"PMIX_NAMESPACE", "prterun-head-5@1"},
                             {"PMIX_SERVER_URI2", server}},
                            1, {{{"solver"}, 9}, {{"/opt/bin/prted"}, daemon}}));
  };
  const auto machine = [&](const char* server) { return branch_of(under("4", server, 1)).machine; };
  EXPECT_EQ(machine("prterun-head-5@0.1;tcp4://127.0.0.1:1"),
            machine("prterun-head-5@0.1;tcp4://127.0.0.1:2"));
  EXPECT_NE(machine("prterun-head-5@0.1;tcp4://127.0.0.1:1"),
            machine("prterun-head-5@0.2;tcp4://127.0.0.1:1"));
  EXPECT_NE(under("8", "a", 1).run, under("8", "a", 2).run);
}

TEST(Launcher, WhereTheStepDaemonIsHiddenOtherEvidenceTellsATaskFromABatchScript) {
  const auto run = [](const char* tasks_here, const char* control_groups) {
    const Variables variables = kStep + Variables{{"SLURM_GTIDS", tasks_here}};
    return find_launch(with(variables, 1, {process("solver", variables)}, control_groups)).run;
  };
  EXPECT_EQ(run("0", "0::/system.slice/slurmstepd.scope/job_77/step_3/user/task_0\n"), "77.3.0");
  EXPECT_EQ(run("0", "5:pids:/\n4:freezer:/slurm/uid_9/job_77/step_batch\n"), "77.p000000000001.0");
  EXPECT_EQ(run("0,1", "0::/\n"), "77.3.0");
  EXPECT_EQ(run("1", "0::/\n"), "77.3.0");
  EXPECT_EQ(run("0", "0::/\n"), "");
}

TEST(Launcher, TheVariablesOfAnMpirunCountOnlyIfTheJobsTaskLacksThem) {
  const Variables job = kJob + Variables{{"SLURM_TASK_PID", "50"}};
  for (const Variables& rank :
       {Variables{{"OMPI_COMM_WORLD_SIZE", "8"}, {"PMIX_NAMESPACE", "one@1"}},
        Variables{{"MPI_LOCALNRANKS", "4"}, {"PMI_SIZE", "8"}, {"I_MPI_HYDRA_UUID", "a"}}}) {
    const ProcessInfo self = process("solver", job + rank, 51);
    EXPECT_THAT(run_in(job + rank, 1, {self, process("mpirun", job, 50)}), HasSubstr("mpi"));
    EXPECT_EQ(run_in(job + rank, 1, {self, process("sh", job + rank, 50)}), "77.p000000000001.0");
    EXPECT_EQ(run_in(job + rank, 1, {self}), "");
    EXPECT_THAT(run_in(rank, 1, {self}), HasSubstr("mpi"));
  }
}

TEST(Launcher, ATerminalTellsAShellOfSrunFromALaunch) {
  const Variables variables = kStep + Variables{{"SLURM_PTY_PORT", "4000"}, {"SLURM_TASK_PID", "50"}};
  const auto run = [&](uint32_t pid, Terminal terminal) {
    ProcessInfo self = process("solver", variables, pid);
    self.terminal = terminal;
    return run_in(variables, 1, {self, process("sh", variables, pid - 1)});
  };
  EXPECT_EQ(run(51, Terminal::kNone), "77.3.0");
  EXPECT_EQ(run(50, Terminal::kOther), "77.3.0");
  EXPECT_EQ(run(51, Terminal::kShellsJob), "77.p000000000001.0");
  EXPECT_EQ(run(51, Terminal::kOther), "");
}

TEST(Launcher, ThePartsOfAHeterogeneousStepAreOneLaunch) {
  const auto mark = [](const Variables& step, const char* port) {
    return mark_of(find_launch(with(step + Variables{{"SLURM_STEP_LAUNCHER_PORT", port}})));
  };
  const Variables parts = kStep + Variables{{"SLURM_HET_SIZE", "2"}};
  EXPECT_EQ(mark(parts, "4000"), mark(parts, "4001"));
  EXPECT_NE(mark(kStep, "4000"), mark(kStep, "4001"));
}

TEST(Launcher, JobsOfOneNumberAndPortDifferInTheirStart) {
  const auto mark = [](const char* time) {
    return mark_of(find_launch(with(kStep + Variables{{"SLURM_JOB_START_TIME", time}})));
  };
  EXPECT_NE(mark("1800000000"), mark("1800086400"));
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
  const std::map<std::string, std::string> given = job_variables("fresh", "/notes", with(kJob));
  Variables passed;
  for (const auto& [name, value] : given) passed[name] = value.c_str();
  EXPECT_EQ(choose_run(nullptr, with(kStep + passed))->run, "fresh");
  EXPECT_EQ(choose_run(nullptr, with(passed + Variables{{"TIDEPOOL_RUN", ""}}))->run, "fresh");
  const Variables of_salloc = passed + Variables{{"SLURM_JOB_ID", "78"}};
  EXPECT_EQ(choose_run(nullptr, with(of_salloc))->run, "fresh");
  for (const char* mark : std::array<const char*, 3>{"BATCH", "set by the job's script", nullptr}) {
    const Launch next = choose_run(nullptr, with(of_salloc + Variables{{"ENVIRONMENT", mark}})).value();
    EXPECT_EQ(std::tuple(next.run, next.has_judge), std::tuple("78.p000000000001.0", false));
  }
}

TEST(Launcher, FromALoginNodeItsNameGoesToSrunButToNoBatchJob) {
  const std::map<std::string, std::string> given = job_variables("fresh", "/notes", with({}));
  Variables passed;
  for (const auto& [name, value] : given) passed[name] = value.c_str();
  EXPECT_EQ(choose_run(nullptr, with(kStep + passed))->run, "fresh");
  for (const Variables& job :
       {kJob + Variables{{"ENVIRONMENT", "BATCH"}}, Variables{{"PBS_JOBID", "5.head"}}})
    EXPECT_THAT(choose_run(nullptr, with(passed + job))->run, HasSubstr("p000000000001"));
}

TEST(Launcher, ARankThatCannotSeeItsLauncherMustNameTheRun) {
  const Surroundings contained = with({{"MPI_LOCALNRANKS", "4"}, {"PMI_SIZE", "8"}});
  EXPECT_THAT(choose_run(nullptr, contained).error().message, HasSubstr("TIDEPOOL_RUN"));
  EXPECT_EQ(choose_run("given", contained)->ranks, 8);
}

}  // namespace
}  // namespace tp
