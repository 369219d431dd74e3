#include "common/usage/account.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

constexpr Instant kThen = Instant() + 1h;

TEST(Account, CountsBytesOnceOnTheirWayToTheStore) {
  Account account;
  account.note_stored({100}, kThen);
  account.answer(1, {30, 60}, kThen);
  EXPECT_EQ(account.used_bytes(), 130U);
  account.note_stored({110}, kThen);
  EXPECT_EQ(account.used_bytes(), 130U);
  account.note_stored({150}, kThen);  // With 20 that are yet to be reported.
  account.answer(2, {20, 0}, kThen);
  EXPECT_EQ(account.used_bytes(), 150U);
}

TEST(Account, ForgetsWhatIsNeitherStoredNorHeld) {
  Account account;
  account.note_stored({100}, kThen);
  account.answer(1, {30, 30}, kThen);
  account.note_stored({40}, kThen);
  EXPECT_EQ(account.used_bytes(), 70U);
  account.note_stored({40}, kThen + 1min);
  EXPECT_EQ(account.used_bytes(), 40U);
}

TEST(Account, ANewOneCountsWhatWaitsToBePacked) {
  Account account;
  account.note_stored({100}, kThen);
  for (const uint64_t helper : {1, 2, 2}) account.answer(helper, {0, 60, {{RunUid{7}, {30, 4}}}}, kThen);
  EXPECT_EQ(account.used_bytes(), 160U);
  account.note_stored({130}, kThen);
  account.answer(1, {0, 60, {{RunUid{7}, {30, 4}}}}, kThen);
  EXPECT_EQ(account.used_bytes(), 160U);
}

TEST(Account, AStepThatWasLetPastTheQuotaKeepsItsTurnUpToTwiceThat) {
  constexpr RunUid kRun{7};
  Account account;
  account.quota_bytes = 100;
  account.note_stored({.all = 100, .waiting = {{kRun, {100, 4}}}}, kThen);
  const auto lets_in_before = [&](uint64_t taken) {
    return account.answer(1, {taken, 0}, kThen).lets_in_before.at(kRun);
  };
  EXPECT_EQ(lets_in_before(0), 5U);
  EXPECT_EQ(lets_in_before(30), 5U);  // Packed, and not yet measured.
  EXPECT_EQ(lets_in_before(70), 4U);
}

TEST(Account, ItsTurnEndsOnceTheUserIsUnderTheQuota) {
  constexpr RunUid kRun{7};
  Account account;
  account.quota_bytes = 100;
  account.note_stored({.all = 100, .waiting = {{kRun, {100, 4}}}}, kThen);
  EXPECT_EQ(account.answer(1, {}, kThen).lets_in_before.at(kRun), 5U);
  account.quota_bytes = 1000;
  account.answer(1, {}, kThen);
  account.note_stored({.all = 1000, .waiting = {{kRun, {100, 4}}}}, kThen);
  EXPECT_EQ(account.answer(1, {}, kThen).lets_in_before.at(kRun), 4U);
}

TEST(Account, OneThatHasLookedAtTheStoreStillTakesOverTheCountOnce) {
  Account account;
  account.looked = kThen;
  account.note_stored({100}, kThen);
  const UserReport report{.held_bytes = 60, .heard = HeardOfQuota{500, 100, 500, 900, true}};
  const auto used_at = [&](Instant now) {
    account.note_stored({100}, now);
    account.looked = now;
    account.catch_up(*report.heard, now);
    return account.answer(1, report, now).used_bytes;
  };
  EXPECT_EQ(used_at(kThen), 500U);
  EXPECT_EQ(used_at(kThen + kReportPeriod), 500U);
  EXPECT_EQ(used_at(kThen + kFreshFor), 160U);
}

TEST(Account, OneWithoutTheStoreGoesByWhatHelpersHaveHeard) {
  Account account;
  account.catch_up({.quota_bytes = 500, .stored_bytes = 100, .used_bytes = 400, .age_ms = 9000}, kThen);
  account.catch_up({.quota_bytes = 900, .age_ms = 60'000}, kThen);
  const Allowance told = account.answer(1, {100, 200}, kThen);
  EXPECT_EQ(told.quota_bytes, 500U);
  EXPECT_EQ(told.used_bytes, 500U);
  EXPECT_EQ(told.age_ms, 9000);
}

TEST(Account, WhatAUserMustLeaveDoesNotDependOnHowFarTheyHaveGot) {
  Account large;
  large.space = {.total_bytes = 10'000, .free_bytes = 10'000};
  EXPECT_EQ(large.answer(1, {}, kThen).leaves_free_bytes, 1000U);
  Account small;
  for (const uint64_t stored : {0, 500, 800}) {
    small.space = {.total_bytes = 10'000, .free_bytes = 1000 - stored};
    small.note_stored({stored}, kThen);
    EXPECT_EQ(small.answer(1, {3000, 3000}, kThen).leaves_free_bytes, 200U);
  }
}

TEST(Allowances, ManyHelpersTogetherStopAtTheQuotaWithoutAMeasurement) {
  constexpr uint64_t kQuota = 10'000'000;
  constexpr uint64_t kPiece = 100;
  std::vector<Allowances> helpers(1024);
  Account account;
  account.quota_bytes = kQuota;
  account.helpers = helpers.size();
  uint64_t taken = 0;
  size_t reports = 0;
  const auto report = [&](size_t helper) {
    const UserReport figures = helpers[helper].reports({}, kThen).at("ann");
    helpers[helper].note_answer("ann", figures, account.answer(helper, figures, kThen), kThen);
    ++reports;
  };
  for (size_t offer = 0; offer < 2 * kQuota / kPiece; ++offer) {
    const size_t helper = offer % helpers.size();
    if (helpers[helper].note_active("ann", kThen)) report(helper);
    if (!helpers[helper].check_quota("ann")) continue;
    taken += kPiece;
    if (helpers[helper].note_taken("ann", kPiece)) report(helper);
  }
  EXPECT_GE(taken, kQuota);
  EXPECT_LE(taken, kQuota + 2 * kPiece * helpers.size());
  EXPECT_LE(reports, 2 * std::bit_width(kQuota / kPiece / helpers.size()) * helpers.size());
}

TEST(Allowances, HelpersTogetherStopAtTheQuotaWhileTheAccountantIsSilent) {
  constexpr uint64_t kQuota = 3000;
  constexpr uint64_t kPiece = 100;
  Account account;
  account.quota_bytes = kQuota;
  account.helpers = 5;
  uint64_t taken = 0;
  for (size_t i = 1; i < account.helpers; ++i) {
    Allowances helper;
    helper.note_answer("ann", {}, account.answer(i, {}, kThen), kThen);
    for (uint64_t offered = 0; offered < 2 * kQuota && helper.check_quota("ann"); offered += kPiece) {
      helper.note_taken("ann", kPiece);
      taken += kPiece;
    }
  }
  EXPECT_LE(taken, kQuota + 2 * kPiece * account.helpers);
  EXPECT_GE(taken, kQuota / 2);
}

TEST(Allowances, AHelperGoesBeyondItsPartOnlyWhileTheStoreTellsNothing) {
  Allowances helper;
  helper.note_answer("ann", {}, {.quota_bytes = 3000, .part_bytes = 600}, kThen);
  helper.note_taken("ann", 700);
  EXPECT_FALSE(helper.check_quota("ann"));
  helper.note_uncounted("ann");
  EXPECT_TRUE(helper.check_quota("ann"));
  helper.note_taken("ann", 2300);
  EXPECT_FALSE(helper.check_quota("ann"));
}

}  // namespace
}  // namespace tp
