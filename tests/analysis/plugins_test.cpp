#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "analysis/stored_field.hpp"

namespace tp::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;

// Larger than a socket's buffer, so that a plug-in that stops reading is felt.
constexpr Extent kShape{6, 200, 200};

struct PluginField : StoredField {
  PluginField(const std::string& name, const std::vector<std::string>& plugins)
      : StoredField(field_of(kShape), std::vector<double>(cells_in(kShape), 1), {{{}, kShape}}) {
    whole.field.name = name;
    whole.field.features_above = 0;
    whole.field.plugins = plugins;
    options = {.plugin_dir = PLUGIN_DIR, .plugin_memory_bytes = 256 << 20};
  }
};

void expect_failure(const PluginField& field, const std::string& cause) {
  const json result = field.analyse(1);
  const json& plugin = result["plugins"][field.whole.field.plugins[0]];
  ASSERT_EQ(plugin["status"], "failed") << field.whole.field.name;
  EXPECT_THAT(plugin["error"], HasSubstr(cause)) << field.whole.field.name;
  EXPECT_EQ(result["features"]["count"], 1);
  EXPECT_EQ(waitpid(-1, nullptr, WNOHANG), -1) << "a child process is left";
}

// What this helper answers to the field's one share, or to the merge of these partial results.
ShareOutcome outcome_of(const PluginField& field, const std::string& build = {},
                        std::optional<std::vector<std::string>> partials = {}) {
  AnalysisShare share = field.whole;
  share.field = passes_over(share.field).back();
  share.build = build;
  share.partials = std::move(partials);
  return map_share(*field.store, share, field.options).value();
}

void expect_absence(const PluginField& field, const std::string& cause) {
  const ShareOutcome outcome = outcome_of(field);
  EXPECT_EQ(outcome.kind, ShareOutcome::kAbsent);
  EXPECT_THAT(outcome.bytes, HasSubstr(cause));
}

TEST(Plugins, TheExampleGivesLayerMeansForAnySharing) {
  std::mt19937_64 random(1);
  FieldSpec field = field_of({12, 30, 40});
  field.fill_value = kFill;
  field.plugins = {"profile", "profile"};
  std::vector<double> values = speckled(field.shape, random);
  std::fill_n(values.begin(), 1200, kFill);
  StoredField stored(field, values, uneven_boxes(field.shape, 20, random));
  stored.options.plugin_dir = EXAMPLE_DIR;
  const json result = stored.analyse(1);
  const json& means = result["plugins"]["profile"]["result"]["mean"];
  ASSERT_EQ(means.size(), 12) << result;
  EXPECT_TRUE(means[0].is_null());
  for (size_t z = 1; z < 12; ++z) {
    std::vector<double> layer;
    std::ranges::copy_if(std::span(values).subspan(z * 1200, 1200), std::back_inserter(layer), is_valid);
    EXPECT_NEAR(means[z], std::reduce(layer.begin(), layer.end()) / layer.size(), 1e-12);
  }
  EXPECT_EQ(stored.analyse(6), result);
}

TEST(Plugins, AFaultInAnyFunctionIsRecordedWithItsCause) {
  for (const std::string function : {"create", "map", "save", "merge", "report"}) {
    expect_failure({"crash in " + function, {"faulty"}}, "crashed with signal 11");
    expect_failure({"exit in " + function, {"faulty"}}, "exited with status 7");
    expect_failure({"throw in " + function, {"faulty"}}, "thrown by the plug-in");
    expect_failure({"refuse in " + function, {"faulty"}}, "no, thanks");
    expect_failure({"hoard in " + function, {"faulty"}}, "ran out of memory");
  }
}

TEST(Plugins, BadOutputIsRecordedWithItsCause) {
  expect_failure({"flood in save", {"faulty"}}, "wrote more than 1048576 bytes");
  expect_failure({"flood in report", {"faulty"}}, "wrote more than 65536 bytes");
  expect_failure({"scribble in report", {"faulty"}}, "a descriptor that is not its own");
  expect_failure({"garble in report", {"faulty"}}, "bad JSON");
  expect_failure({"says nothing", {"faulty"}}, "bad JSON");
  expect_failure({"nest in report", {"faulty"}}, "levels deep");
}

TEST(Plugins, AReportHasAtMost32Levels) {
  for (const std::string filling : {"", " filled"}) {
    const json result = PluginField("levels 32" + filling, {"faulty"}).analyse(1);
    EXPECT_TRUE(result["plugins"]["faulty"].contains("result")) << result;
    expect_failure({"levels 33" + filling, {"faulty"}}, "levels deep");
  }
}

TEST(Plugins, OneThatNeverEndsIsStopped) {
  for (const std::string fault : {"hang in create", "print in map", "hang in report"}) {
    PluginField field(fault, {"faulty"});
    field.options.plugin_seconds = 1;
    expect_failure(field, "time limit of 1 s");
  }
}

TEST(Plugins, OnlyInstalledOnesRun) {
  expect_absence({"healthy", {"absent"}}, "the plug-in folder has no absent.so");
  expect_failure({"healthy", {"../plugins/profile"}}, "name has only letters");
  expect_failure({"healthy", {EXAMPLE_DIR "/profile"}}, "name has only letters");
  PluginField field("healthy", {"text"});
  field.options.plugin_dir = "";
  expect_absence(field, "the pool has no plug-in folder");
  field.options.plugin_dir = field.folder;
  std::ofstream(field.folder + "/text.so") << "not a shared object";
  expect_absence(field, "cannot be loaded");
}

TEST(Plugins, OneThatThisMachineCannotReadIsLeftToAnother) {
  PluginField field("healthy", {"profile"});
  field.options.plugin_dir = EXAMPLE_DIR;
  const ShareOutcome mapped = outcome_of(field);
  const auto expect_interruption = [&] {
    EXPECT_EQ(outcome_of(field).kind, ShareOutcome::kUnreadable);
    EXPECT_EQ(outcome_of(field, mapped.build, {{mapped.bytes}}).kind, ShareOutcome::kUnreadable);
  };
  field.options.plugin_dir = field.folder + "/mount";
  expect_interruption();
  std::filesystem::create_directory(field.options.plugin_dir);
  expect_interruption();
  // Reading its start gives EIO.
  std::filesystem::create_symlink("/proc/self/mem", field.options.plugin_dir + "/profile.so");
  expect_interruption();
  // Opening a pipe hangs, as a dead mount does.
  std::filesystem::remove(field.options.plugin_dir + "/profile.so");
  ASSERT_EQ(mkfifo((field.options.plugin_dir + "/profile.so").c_str(), S_IRUSR), 0);
  field.options.plugin_seconds = 1;
  expect_interruption();
}

TEST(Plugins, AnotherBuildNeitherMapsNorMerges) {
  PluginField field("healthy", {"profile"});
  field.options.plugin_dir = field.folder;
  std::filesystem::copy(EXAMPLE_DIR "/profile.so", field.folder);
  const ShareOutcome first = outcome_of(field);
  EXPECT_EQ(json::parse(outcome_of(field, first.build, {{first.bytes}}).bytes)["plugins"]["profile"]["build"],
            first.build);
  std::ofstream(field.folder + "/profile.so", std::ios::app) << "another build";
  EXPECT_NE(outcome_of(field).build, first.build);
  EXPECT_EQ(outcome_of(field, first.build).kind, ShareOutcome::kAbsent);
  EXPECT_EQ(outcome_of(field, first.build, {{first.bytes}}).kind, ShareOutcome::kAbsent);
}

TEST(Plugins, OneThatIsOverwrittenWhileItRunsIsInterrupted) {
  for (const std::string fault : {"extend in map", "truncate in map"}) {
    PluginField field(fault, {"faulty"});
    field.whole.field.features_above.reset();
    field.options.plugin_dir = field.folder;
    std::filesystem::copy(PLUGIN_DIR "/faulty.so", field.folder);
    const Result<ShareOutcome> outcome = map_share(*field.store, field.whole, field.options);
    ASSERT_FALSE(outcome) << fault;
    EXPECT_EQ(outcome.error().code, Code::kUnavailable);
    EXPECT_THAT(outcome.error().message, HasSubstr("was replaced"));
  }
}

TEST(Plugins, InheritNoDescriptorsOrSecrets) {
  const int inheritable = fcntl(STDERR_FILENO, F_DUPFD, 100);
  setenv("TEST_SECRET", "hush", 1);
  EXPECT_EQ(PluginField("healthy", {"faulty"}).analyse()["plugins"]["faulty"]["result"],
            json::parse(R"({"descriptors": 4, "sees_secret": false})"));
  close(inheritable);
}

TEST(Plugins, DieWithTheirHelper) {
  PluginField field("", {"faulty"});
  const std::string pid_file = field.whole.field.name = field.folder + "/pid";
  field.options.plugin_seconds = 300;
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const pid_t helper = fork();
  if (helper == 0) _exit(field.map(1).empty() ? 1 : 0);
  pid_t host = 0;
  while (!(std::ifstream(pid_file) >> host)) {
    ASSERT_EQ(waitpid(helper, nullptr, WNOHANG), 0);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  kill(helper, SIGKILL);
  int status = 0;
  ASSERT_EQ(waitpid(helper, &status, 0), helper);
  ASSERT_EQ(waitpid(host, &status, 0), host);
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

}  // namespace
}  // namespace tp::test
