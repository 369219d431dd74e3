#include "stage/record_builder.hpp"

#include <gtest/gtest.h>

#include "format/samples.hpp"

namespace tp {
namespace {

class LeadTest : public testing::Test {
 protected:
  static constexpr size_t kBytes = 2 * 4 * 4 * sizeof(float);

  static Buffer some_values() {
    std::string bytes(kBytes, 0);
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<char>(i % 61);
    return Buffer(std::move(bytes));
  }
  Result<> add_after(size_t lead) {
    return builder.add({.lead_bytes = lead}, values.slice(lead, kBytes - lead));
  }

  Declaration declaration = sample_declaration();
  Buffer values = some_values();
  Box box{{}, {2, 4, 4}};
  Offer offer{.block = {declaration.id, 0, 0},
              .digest = block_digest(box, std::array{digest_of(values.span())}),
              .box = box};
  RecordBuilder builder{declaration, offer};
};

TEST_F(LeadTest, ItsPartsAndTheRestMakeTheChunk) {
  builder.add_lead(values.slice(0, 3));
  builder.add_lead(values.slice(3, 13));
  ASSERT_TRUE(add_after(16));
  ASSERT_TRUE(builder.complete());
  EXPECT_TRUE(builder.finish());
}

TEST_F(LeadTest, AChunkWhoseLeadIsGoneIsIgnoredAndMayComeAgain) {
  builder.add_lead(values.slice(0, 16));
  builder.drop_lead();
  ASSERT_TRUE(add_after(16));
  ASSERT_FALSE(builder.complete());
  ASSERT_TRUE(add_after(0));
  EXPECT_TRUE(builder.finish());
}

TEST_F(LeadTest, ItHoldsNoMoreThanAChunkCan) {
  const Buffer half(std::string(kMaxChunkBytes / 2, 'x'));
  for (int i = 0; i < 100; ++i) builder.add_lead(half);
  EXPECT_GE(builder.held_bytes(), kMaxChunkBytes);
  EXPECT_LE(builder.held_bytes(), max_encoded_size(kMaxChunkBytes));
}

}  // namespace
}  // namespace tp
