#include "helper/node/tidy.hpp"

#include <gtest/gtest.h>

#include "fake/files.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {
namespace {

struct Doubting : ForwardingStore {
  [[nodiscard]] Result<Store*> target() const override { return &files; }
  Result<bool> confirm(const std::string& /*key*/) override { return confirms; }
  mutable sim::Files files;
  bool confirms = false;
};

TEST(Tidy, NothingGoesForAManifestThatTheStoreDoesNotConfirm) {
  Doubting store;
  RunWriter writer(store, {{"sim", "0"}, 0, 1, {{.name = "f", .shape = {3, 5, 10}, .blocks = 1}}});
  writer.publish(0, 1);
  writer.pack("other.pack", {writer.record(0, 0, 1)});
  const std::string other = layout::step_file(writer.id(), 0, "other.pack");

  EXPECT_FALSE(tidy_if_published(store, {writer.id(), 0}).has_value());
  EXPECT_TRUE(store.files.has(other));
  store.confirms = true;
  EXPECT_EQ(tidy_if_published(store, {writer.id(), 0}), true);
  EXPECT_FALSE(store.files.has(other));
}

}  // namespace
}  // namespace tp::testing
