#include "helper/node/tidy.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "common/store/open.hpp"
#include "reader/run_writer.hpp"
#include "support/scratch_folder.hpp"

namespace tp::testing {
namespace {

namespace fs = std::filesystem;

TEST(Tidy, APackWhoseSyncFailedIsWrittenAgainBeforeItsCopiesGo) {
  const ScratchFolder scratch;
  const std::unique_ptr<Store> store = open_store(scratch.path).value();
  RunWriter writer(*store, {{"sim", "0"}, 0, 1, {{.name = "f", .shape = {3, 5, 10}, .blocks = 1}}});
  writer.publish(0, 1);
  // Its writer notes the failure only now.
  const fs::path folder = scratch.path / layout::step_folder(writer.id(), 0);
  fs::create_directory(folder / ".unsynced");
  std::ofstream(folder / ".unsynced" / "all.pack").close();
  fs::create_hard_link(folder / "all.pack", scratch.path / "original");

  EXPECT_EQ(tidy_if_published(*store, {writer.id(), 0}), true);
  EXPECT_FALSE(fs::equivalent(folder / "all.pack", scratch.path / "original"));
  EXPECT_EQ(tidy_if_published(*store, {writer.id(), 0}), true);
}

}  // namespace
}  // namespace tp::testing
