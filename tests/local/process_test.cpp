#include "operator/local/process.hpp"

#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "helper/setup/helper_folder.hpp"
#include "net/real_loop.hpp"
#include "operator/local/launcher.hpp"
#include "operator/local/waiting.hpp"

namespace tp::local {
namespace {

class ProcessTest : public testing::Test {
 protected:
  ~ProcessTest() override { kill_holders({folder.path}); }
  Result<> launch(std::vector<std::string> command) {
    return Launcher().launch({std::move(command), folder.path, folder.path, log});
  }
  ScratchFolder folder;
  std::filesystem::path log = folder.path / "log";
};

TEST_F(ProcessTest, TheLockNamesTheProcessOnlyWhileItLives) {
  ASSERT_TRUE(launch({"/bin/sleep", "600"}));
  const pid_t pid = folder_holder(folder.path).value();
  EXPECT_NE(getsid(pid), getsid(0));
  EXPECT_FALSE(launch({"/bin/sleep", "600"}));
  EXPECT_EQ(folder_holder(folder.path), pid);

  EXPECT_FALSE(is_paused(pid));
  signal_holder(folder.path, SIGSTOP);
  EXPECT_TRUE(poll_until(30s, [&] { return is_paused(pid); }));
  kill_holders({folder.path});
  EXPECT_EQ(folder_holder(folder.path), std::nullopt);
}

TEST_F(ProcessTest, AStoppedProcessIsResumed) {
  ASSERT_TRUE(launch({"/bin/sleep", "600"}));
  const pid_t pid = folder_holder(folder.path).value();
  signal_holder(folder.path, SIGSTOP);
  ASSERT_TRUE(poll_until(30s, [&] { return is_paused(pid); }));
  resume_holder(folder.path);
  EXPECT_FALSE(is_paused(pid));
}

// The signal that a traced holder gets from resume_holder(), or 0.
int signal_for_traced_holder(const std::filesystem::path& folder, HelperPhase phase) {
  const pid_t pid = fork();
  if (pid == 0) {
    if (!take_lock((folder / kLockName).c_str())) _exit(1);
    announce_phase(folder, phase);
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0) raise(SIGSTOP);
    _exit(0);
  }
  int status = 0;
  waitpid(pid, &status, 0);
  EXPECT_TRUE(is_paused(pid));

  resume_holder(folder);
  ptrace(PTRACE_CONT, pid, nullptr, nullptr);
  waitpid(pid, &status, 0);
  if (!WIFSTOPPED(status)) return 0;
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  return WSTOPSIG(status);
}

TEST_F(ProcessTest, ATracedHelperIsResumedOnlyUntilItHasDrained) {
  EXPECT_EQ(signal_for_traced_holder(folder.path, HelperPhase::kDraining), SIGCONT);
  EXPECT_EQ(signal_for_traced_holder(folder.path, HelperPhase::kDrained), 0);
}

TEST_F(ProcessTest, AKilledProcessIsGoneAtOnce) {
  ASSERT_TRUE(launch({"/bin/sleep", "600"}));
  ASSERT_EQ(kill(folder_holder(folder.path).value(), SIGKILL), 0);
  EXPECT_EQ(folder_holder(folder.path), std::nullopt);
}

TEST_F(ProcessTest, ItInheritsNoPipe) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  ASSERT_TRUE(launch({"/bin/sleep", "600"}));
  close(ends[1]);
  char byte = 0;
  EXPECT_EQ(read(ends[0], &byte, 1), 0);
  close(ends[0]);
}

TEST_F(ProcessTest, FailuresSayWhy) {
  EXPECT_THAT(launch({"/no/such/program"}).error().message, testing::HasSubstr("No such file"));
  ASSERT_TRUE(launch({"/bin/sh", "-c", "echo first; echo last words >&2"}));
  ASSERT_TRUE(poll_until(30s, [&] { return !folder_holder(folder.path); }));
  EXPECT_THAT(last_line(log), testing::StartsWith("last words"));
}

}  // namespace
}  // namespace tp::local
