#include "helper/publish/shares.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "common/format/layout.hpp"

namespace tp {
namespace {

TEST(Shares, BlocksNumberedAtRandomFormSlabs) {
  constexpr uint32_t kBlocks = 32 * 32 * 32;  // Of 8^3 cells.
  const Declaration declaration{
      {"jet", "0"}, 0, 1, {{.name = "u", .shape = {256, 256, 256}, .blocks = kBlocks}}};
  const Manifest manifest{.files = {"a", "b", "c"}};
  std::vector<uint64_t> places(kBlocks);
  std::iota(places.begin(), places.end(), 0);
  std::ranges::shuffle(places, std::mt19937(1));
  FieldResult field;
  for (uint32_t block = 0; block < kBlocks; ++block) {
    const uint64_t place = places[block];
    const Box box{{place / 1024 * 8, place / 32 % 32 * 8, place % 32 * 8}, {8, 8, 8}};
    field.blocks.push_back({.block = block, .box = box, .file = block % 3});
  }

  const std::vector<AnalysisShare> shares = share_out(declaration, manifest, field);
  ASSERT_EQ(shares.size(), 32);
  for (size_t i = 0; i < shares.size(); ++i) {
    EXPECT_EQ(shares[i].blocks.size(), kBlocks / 32);
    EXPECT_EQ(shares[i].keys.size(), 3);
    for (const StoredBlock& block : shares[i].blocks) {
      ASSERT_EQ(block.box.start[0] / 8, i);
      ASSERT_EQ(shares[i].keys[block.file],
                layout::step_file(declaration.id, 0, manifest.files[block.block % 3]));
    }
  }
}

}  // namespace
}  // namespace tp
