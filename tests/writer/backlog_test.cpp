#include "rank/writer/backlog.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class BacklogTest : public testing::Test {
 protected:
  Backlog::Ticket put(uint32_t step, uint32_t block, uint64_t cells = 1) {
    const auto ticket =
        backlog.add({.step = step, .position = {0, block}, .values = {.extent = {1, 1, cells}}});
    backlog.prepared(ticket, OutgoingBlock{.step = step, .slot = block});
    return ticket;
  }
  std::vector<Backlog::Ticket> started() {
    std::vector<Backlog::Ticket> tickets;
    for (const auto& attempt : backlog.start_attempts()) tickets.push_back(attempt.ticket);
    return tickets;
  }

  const Declaration declaration{.id = {"jet", "0"}, .fields = {{.name = "rho"}}};
  Backlog backlog{declaration};
};

TEST_F(BacklogTest, RetriesUntilSaved) {
  const auto ticket = put(5, 3);
  for (const Outcome outcome : {Outcome::kBusy, Outcome::kInDoubt}) {
    EXPECT_THAT(started(), ElementsAre(ticket));
    backlog.answered(ticket, SendReport{outcome, "disk full"});
    EXPECT_FALSE(backlog.settled_before(backlog.next_ticket()));
    EXPECT_THAT(backlog.describe_unsaved(),
                AllOf(HasSubstr("step 5, field 'rho', block 3"), HasSubstr("disk full")));
  }
  EXPECT_THAT(started(), ElementsAre(ticket));
  backlog.answered(ticket, SendReport{Outcome::kSaved});
  EXPECT_TRUE(backlog.settled_before(backlog.next_ticket()));
  EXPECT_EQ(backlog.held_bytes(), 0U);
}

TEST(Backlog, APartGivesBackAllItsRoomHoweverItEnds) {
  const Declaration declaration{.writers = 1};
  Backlog backlog(declaration);
  for (uint32_t n = 0; n < 4; ++n) backlog.add_part({}, 1 << 20, 0);
  for (uint32_t n = 0; n < 3; ++n)
    backlog.prepared(n,
                     OutgoingBlock{.slot = part_slot(0, n), .record = {Buffer(std::string(1 << 16, 'x'))}});
  EXPECT_EQ(backlog.held_bytes(), (1U << 20) + (3U << 16));
  ASSERT_EQ(backlog.start_attempts().size(), 3U);
  backlog.answered(0, SendReport{Outcome::kSaved});
  backlog.answered(1, fail(Code::kInvalid, "refused"));
  for (const Backlog::Ticket ticket : {2, 3}) backlog.withdraw(ticket, std::nullopt);
  backlog.answered(2, SendReport{Outcome::kBusy});
  EXPECT_THAT(backlog.start_attempts(), IsEmpty());
  EXPECT_EQ(backlog.held_bytes(), 0U);
}

TEST_F(BacklogTest, RefusedLaterStepsDoNotStarveAnEarlierOne) {
  for (uint32_t block = 0; block < 2 * Backlog::kMaxAttempts; ++block) put(900, block);
  EXPECT_EQ(started().size(), Backlog::kMaxAttempts);
  const auto early = put(1, 0);
  EXPECT_THAT(started(), IsEmpty());
  backlog.answered(0, SendReport{Outcome::kBusy});
  EXPECT_THAT(started(), ElementsAre(early));
  backlog.answered(early, SendReport{Outcome::kSaved});
  EXPECT_THAT(started(), ElementsAre(0));
}

TEST_F(BacklogTest, LargeBlocksGoOneAtATime) {
  const auto first = put(0, 0, Backlog::kMaxAttemptBytes);
  put(0, 1, Backlog::kMaxAttemptBytes);
  EXPECT_THAT(started(), ElementsAre(first));
}

TEST_F(BacklogTest, TwoPutsUnderOneIdentifierDoNotRace) {
  const auto first = put(0, 0);
  const auto second = put(0, 0);
  EXPECT_THAT(started(), ElementsAre(first));
  backlog.answered(first, SendReport{Outcome::kBusy});
  EXPECT_THAT(started(), ElementsAre(first));
  backlog.answered(first, SendReport{Outcome::kSaved});
  EXPECT_THAT(started(), ElementsAre(second));
}

TEST_F(BacklogTest, AFailureWarnsOnceAndStillReachesTheFlush) {
  put(0, 7);
  backlog.answered(started().at(0), fail(Code::kConflict, "other values"));
  EXPECT_FALSE(backlog.take_warning());
  EXPECT_TRUE(backlog.take_warning());
  const Result<> failure = backlog.take_failure();
  ASSERT_FALSE(failure);
  EXPECT_EQ(failure.error().code, Code::kConflict);
  EXPECT_THAT(failure.error().message, AllOf(HasSubstr("block 7"), HasSubstr("other values")));
  EXPECT_TRUE(backlog.take_failure());
}

}  // namespace
}  // namespace tp
