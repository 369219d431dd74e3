#include "writer/launcher.hpp"

#include <gtest/gtest.h>

#include <map>

namespace tp {
namespace {

using Variables = std::map<std::string, const char*>;

std::string run_in(Variables variables) {
  return default_run([&](const char* name) { return variables[name]; });
}

TEST(Launcher, NamesTheRunAfterTheJob) {
  EXPECT_EQ(run_in({}), "0");
  EXPECT_EQ(run_in({{"SLURM_JOB_ID", ""}}), "0");
  EXPECT_EQ(run_in({{"SLURM_JOB_ID", "77"}}), "77.batch.0");
  EXPECT_EQ(run_in({{"SLURM_JOB_ID", "77"}, {"SLURM_STEP_ID", "3"}, {"SLURM_RESTART_COUNT", "2"}}), "77.3.2");
  EXPECT_EQ(run_in({{"PBS_JOBID", "123.head.example.org"}}), "123");
  EXPECT_EQ(run_in({{"PBS_JOBID", "123[4].head"}}), "123.4");
  EXPECT_EQ(run_in({{"LSB_JOBID", "9"}, {"LSB_JOBINDEX", "5"}}), "9.5");
}

TEST(Launcher, OpenMpiRanksAgreeInsideAndOutsideAJobStep) {
  Variables rank{{"SLURM_JOB_ID", "77"}, {"OMPI_COMM_WORLD_SIZE", "8"}, {"PMIX_NAMESPACE", "one@1"}};
  const std::string beside_mpirun = run_in(rank);
  rank["SLURM_STEP_ID"] = "0";
  EXPECT_EQ(run_in(rank), beside_mpirun);
  rank["PMIX_NAMESPACE"] = "two@1";
  EXPECT_NE(run_in(rank), beside_mpirun);
}

}  // namespace
}  // namespace tp
