#include "writer/launcher.hpp"

#include <gmock/gmock.h>

#include <map>

namespace tp {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;
using Variables = std::map<std::string, const char*>;

Surroundings with(Variables variables, uint64_t process = 1, const std::vector<ProcessInfo>& above = {}) {
  return {[variables = std::move(variables)](const char* name) mutable { return variables[name]; },
          [above] { return above; }, process << 16U};
}

std::string run_in(Variables variables, uint64_t process = 1, const std::vector<ProcessInfo>& above = {}) {
  return find_launch(with(std::move(variables), process, above)).run;
}

Variables operator+(Variables variables, const Variables& changes) {
  for (const auto& [name, value] : changes) variables[name] = value;
  return variables;
}

const Variables kJob{{"SLURM_JOB_ID", "77"}};
const Variables kStep = kJob + Variables{{"SLURM_STEP_ID", "3"}, {"SLURM_STEP_NUM_TASKS", "8"}};

TEST(Launcher, SrunNamesTheRunAfterTheJobStep) {
  const Launch launch =
      find_launch(with(kStep + Variables{{"SLURM_RESTART_COUNT", "2"}, {"SLURM_PROCID", "5"}}));
  EXPECT_EQ(std::tie(launch.run, launch.rank, launch.ranks), std::tuple("77.3.2", 5, 8));
}

TEST(Launcher, AProcessThatWasNotLaunchedWithOthersHasItsOwnRun) {
  EXPECT_EQ(run_in({}), "p000000000001");
  EXPECT_EQ(run_in({{"SLURM_JOB_ID", ""}}, 2), "p000000000002");
  EXPECT_EQ(run_in({{"PBS_JOBID", "123[4].head.example.org"}}), "123.4.p000000000001");
  EXPECT_EQ(run_in({{"LSB_JOBID", "9"}, {"LSB_JOBINDEX", "5"}}), "9.5.p000000000001");
  for (const Variables& script_or_shell :
       {kJob, kStep + Variables{{"SLURM_STEP_NUM_TASKS", "1"}}, kStep + Variables{{"SLURM_PTY_PORT", "4000"}},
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
    const std::string beside_mpirun = run_in(kJob + launcher + Variables{{mark, "first"}});
    EXPECT_THAT(beside_mpirun, MatchesRegex(R"(77\.mpi[0-9a-f]{12}\.0)"));
    EXPECT_EQ(run_in(kStep + launcher + Variables{{mark, "first"}}, 2), beside_mpirun);
    EXPECT_NE(run_in(kJob + launcher + Variables{{mark, "second"}}), beside_mpirun);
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
  EXPECT_EQ(under("4", "head:4000", 2).starter.value_or(Starter()).identity, 2);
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
  const auto machine = [&](const char* server) {
    return under("4", server, 1).starter.value_or(Starter()).machine;
  };
  EXPECT_EQ(machine("prterun-head-5@0.1;tcp4://127.0.0.1:1"),
            machine("prterun-head-5@0.1;tcp4://127.0.0.1:2"));
  EXPECT_NE(machine("prterun-head-5@0.1;tcp4://127.0.0.1:1"),
            machine("prterun-head-5@0.2;tcp4://127.0.0.1:1"));
  EXPECT_NE(under("8", "a", 1).run, under("8", "a", 2).run);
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
  EXPECT_FALSE(choose_run(nullptr, named)->owns_run);
  EXPECT_TRUE(choose_run(nullptr, with(kStep))->owns_run);
}

TEST(Launcher, ARankThatCannotSeeItsLauncherMustNameTheRun) {
  const Surroundings contained = with({{"MPI_LOCALNRANKS", "4"}, {"PMI_SIZE", "8"}});
  EXPECT_THAT(choose_run(nullptr, contained).error().message, HasSubstr("TIDEPOOL_RUN"));
  EXPECT_EQ(choose_run("given", contained)->ranks, 8);
}

}  // namespace
}  // namespace tp
