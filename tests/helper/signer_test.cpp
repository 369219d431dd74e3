#include "common/protocol/signer.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

class Signing : public ::testing::Test {
 protected:
  [[nodiscard]] Receipt receipt(uint64_t disk) const {
    return signer.receipt(step, key, Incarnation{disk}, disk);
  }

  Signer signer{SigningKey{1}};
  StepName step{{"jet", "0"}, 4};
  RecordKey key{7, {1, 2}};
};

TEST_F(Signing, ReceiptsCountOnlyForTheirOwnBlockAndPool) {
  const Receipts both{receipt(1), receipt(2)};
  EXPECT_EQ(signer.holders_of(step, key, both, 1), (Holders{Incarnation{1}, Incarnation{2}}));
  EXPECT_FALSE(signer.holders_of(step, {7, {1, 3}}, both, 1));
  EXPECT_FALSE(signer.holders_of(step, {8, key.digest}, both, 1));
  EXPECT_FALSE(signer.holders_of({step.run, 5}, key, both, 1));
  EXPECT_FALSE(signer.holders_of({{"jet", "1"}, 4}, key, both, 1));
  EXPECT_FALSE(Signer(SigningKey{2}).holders_of(step, key, both, 1));
}

TEST_F(Signing, OneDiskIsNotTwoCopies) {
  EXPECT_FALSE(signer.holders_of(step, key, {receipt(1)}, 1));
  EXPECT_FALSE(signer.holders_of(step, key, {receipt(1), signer.receipt(step, key, Incarnation{9}, 1)}, 1));
  Receipt renamed = receipt(1);
  renamed.disk = 2;
  EXPECT_FALSE(signer.holders_of(step, key, {receipt(1), renamed}, 1));
}

TEST_F(Signing, OneHelperThatKnowsOfTwoFailuresMakesItThreeCopies) {
  Receipt knows = signer.receipt(step, key, Incarnation{3}, 3, 2);
  EXPECT_EQ(signer.holders_of(step, key, {receipt(1), receipt(2)}, 2).error().code, Code::kNotFound);
  EXPECT_EQ(signer.holders_of(step, key, {receipt(1), knows}, 1).error().code, Code::kNotFound);
  EXPECT_TRUE(signer.holders_of(step, key, {receipt(1), receipt(2), knows}, 2));
  knows.failures = 1;
  EXPECT_EQ(signer.holders_of(step, key, {receipt(1), knows}, 1).error().code, Code::kInvalid);
}

TEST_F(Signing, ABallotCannotBeUsedWithAnotherDigestOrSlot) {
  Staged staged =
      signer.staged(step, key.slot, {ConfigId{3}, {1, Incarnation{1}, 1}, key.digest}, {Incarnation{1}});
  EXPECT_TRUE(signer.is_genuine(step, key, staged));
  EXPECT_FALSE(signer.is_genuine(step, {8, key.digest}, staged));
  const RecordKey other{key.slot, {5, 6}};
  EXPECT_FALSE(signer.is_genuine(step, other, staged));
  staged.binding->digest = other.digest;
  EXPECT_FALSE(signer.is_genuine(step, other, staged));
}

TEST_F(Signing, AnEndingCanNameOnlyPartsThatWereStaged) {
  const Staged staged =
      signer.staged(step, part_slot(7, 0), Signer::binding_of_part(key.digest), {Incarnation{1}});
  const auto check = [&](Slot seat, const EarlierPart& part) {
    return signer
        .check_earlier_parts(
            {step.run, {.step = step.step, .slot = seat, .part = PartHead{.earlier = {part}}}})
        .has_value();
  };
  EXPECT_TRUE(check(7, {key.digest, {1}, staged.signature}));
  EXPECT_FALSE(check(8, {key.digest, {1}, staged.signature}));
  EXPECT_FALSE(check(7, {{5, 6}, {1}, staged.signature}));
  EXPECT_FALSE(check(7, {key.digest, {2}, staged.signature}));
}

}  // namespace
}  // namespace tp
