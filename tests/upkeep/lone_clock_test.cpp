#include "helper/upkeep/lone_clock.hpp"

#include <gtest/gtest.h>

namespace tp::upkeep {
namespace {

constexpr int64_t kHourMs = 3'600'000;
constexpr int64_t kYearMs = kHourMs * 24 * 365;

class LoneClockTest : public ::testing::Test {
 protected:
  LoneClockTest() { look(); }

  void look() { clock_ = after_reading(clock_, now_); }
  void run_for(int64_t ms) {
    now_.uptime_ms += ms;
    now_.unix_ms += ms;
    look();
  }
  void reboot(int64_t advance_ms) {
    now_.boot += '+';
    now_.uptime_ms = 0;
    now_.unix_ms += advance_ms;
  }
  [[nodiscard]] int64_t age_of(int64_t date) const {
    return now_.unix_ms - TimeOfDay{.gaps = clock_.value_or(LoneClock()).gaps}.past_gaps(date);
  }

  ClockReading now_{"host", "boot", 5 * kHourMs, 50 * kYearMs};
  const int64_t first_date_ = now_.unix_ms;
  std::optional<LoneClock> clock_;
};

TEST_F(LoneClockTest, AJumpAddsNoAgeAndDelaysNoLaterStep) {
  run_for(kHourMs);
  now_.unix_ms += kYearMs;
  look();
  const int64_t later_date = now_.unix_ms;
  run_for(kHourMs);
  EXPECT_EQ(age_of(first_date_), 2 * kHourMs);
  EXPECT_EQ(age_of(later_date), kHourMs);
}

TEST_F(LoneClockTest, AJumpThatIsUndoneKeepsNoStep) {
  run_for(kHourMs);
  now_.unix_ms += kYearMs;
  look();
  now_.unix_ms -= kYearMs;
  run_for(kHourMs);
  EXPECT_GE(age_of(first_date_), kHourMs);
  EXPECT_LE(age_of(first_date_), 2 * kHourMs);
}

TEST_F(LoneClockTest, AcrossARebootOnlyUptimeCounts) {
  run_for(kHourMs);
  reboot(kYearMs);
  run_for(2 * kHourMs);
  EXPECT_EQ(age_of(first_date_), 3 * kHourMs);
}

TEST_F(LoneClockTest, TheTimeInBetweenCountsOnceATimeServerBearsOutBothSides) {
  now_.is_synchronised = true;
  look();
  reboot(kYearMs);
  now_.is_synchronised = false;
  run_for(kHourMs);
  EXPECT_EQ(age_of(first_date_), kHourMs);
  now_.is_synchronised = true;
  look();
  EXPECT_EQ(age_of(first_date_), kYearMs + kHourMs);
}

TEST_F(LoneClockTest, TheTimeInBetweenDoesNotCountIfTheClockMayHaveBeenBehindBefore) {
  reboot(kYearMs);
  now_.is_synchronised = true;
  run_for(kHourMs);
  EXPECT_EQ(age_of(first_date_), kHourMs);
}

TEST_F(LoneClockTest, AnotherMachinesUptimeDoesNotCount) {
  now_ = {"other", "its boot", kYearMs, now_.unix_ms + kYearMs};
  look();
  EXPECT_EQ(age_of(first_date_), 0);
}

TEST_F(LoneClockTest, AStepFromBeforeTheFirstReadingAgesFromThen) {
  run_for(kHourMs);
  EXPECT_EQ(age_of(first_date_ - kYearMs), kHourMs);
}

TEST_F(LoneClockTest, ManyRebootsMakeNoStepOlderAndTheFileNoLarger) {
  for (int i = 0; i < 200; ++i) {
    reboot(kHourMs);
    run_for(kHourMs);
  }
  EXPECT_LE(age_of(first_date_), 200 * kHourMs);
  EXPECT_GE(age_of(first_date_), 60 * kHourMs);
  EXPECT_LE(clock_.value_or(LoneClock()).gaps.size(), 64);
}

}  // namespace
}  // namespace tp::upkeep
