// Whom an assembler asks for its steps' blocks, and how long it waits, if a holder is slow or fails.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/async/heartbeat.hpp"
#include "helper/hold/written_packs.hpp"
#include "helper/publish/collector.hpp"
#include "publish/fake_node.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {
namespace {

constexpr size_t kHelpers = 3;
constexpr Duration kSlow = 4500ms;

// Block `n` of each step has helper `n` for its packer, and the next for its second holder.
class AskingHolders : public ::testing::Test {
 protected:
  AskingHolders() {
    KvUpdate update{.reset = true, .revision = 1};
    for (size_t number = 0; number < kHelpers; ++number) {
      Node& node = helpers.emplace_back(world, number).node;
      node.rpc.serve<Flush>(Access::kPoolKey, [this, number](const Flush& request, const Caller& caller) {
        scope.spawn(write_pack(number, request, caller));
      });
      const HelperEntry entry{
          .identity = node.self, .state = HelperState::kActive, .wire_version = kWireVersion};
      update.changes.push_back({keys::helper(node.self.id), serialize(entry)});
      update.changes.push_back({keys::alive(node.self.incarnation), node.self.id});
    }
    assembler.node.directory.apply(update);
  }
  ~AskingHolders() override { world.scheduler.stop(); }

  Task<> write_pack(size_t number, Flush request, Caller caller) {
    Loop& loop = helpers[number].node.loop;
    const Heartbeat heartbeat(loop, caller, kWritingHeartbeat);
    if (number == failing) co_return caller.refuse({Code::kUnavailable, "the store has failed"});
    if (number == relieved) co_return caller.reply(Flush::Reply());
    co_await sleep(loop, pace.at(number));
    std::vector<Record> records;
    records.reserve(request.slots.size());
    for (const Slot slot : request.slots) records.push_back(writer.record(request.step.step, slot, 1));
    const std::string name = fmt::format("{}.pack", written);
    writer.pack(name, records);
    written += records.size();
    caller.reply(Flush::Reply{{word_for(name, encode_pack(records))}});
  }

  Task<> collect(StepIndex step) {
    std::vector<Vote> votes;
    for (Slot slot = 0; slot < packers; ++slot) {
      Holders holders{helpers[slot].node.self.incarnation};
      const Incarnation next = helpers[(slot + 1) % kHelpers].node.self.incarnation;
      holders.push_back(second_holders_have_left ? Incarnation{99} : next);
      votes.push_back({step, slot, kDecided, writer.record(step, slot, 1).header.digest, holders});
    }
    Collector collector(assembler.node, flusher, declaration, step, votes);
    const Result<Collection> collection = co_await collector.collect();
    EXPECT_TRUE(collection && collection->missing.empty());
    ++collected;
  }

  void begin(size_t steps) {
    for (; steps > 0; --steps) scope.spawn(collect(next_step++));
  }
  void wait(Duration time) { world.scheduler.run_for(time); }

  Surroundings world;
  Declaration declaration =
      normalize({{"sim", "0", RunUid{7}}, 0, 100, {{.name = "f", .shape = {3, 5, 10}, .blocks = kHelpers}}})
          .value();
  RunWriter writer{world.files, declaration};
  std::deque<FakeNode> helpers;
  FakeNode assembler{world, kHelpers};
  Flusher flusher{assembler.node, 1000};
  std::array<Duration, kHelpers> pace{kSlow, 5ms, 5ms};
  size_t packers = kHelpers;
  bool second_holders_have_left = false;
  std::optional<size_t> failing;
  std::optional<size_t> relieved;  // It has left its copies to other helpers.
  StepIndex next_step = 0;
  size_t collected = 0;
  size_t written = 0;
  Scope scope;
};

TEST_F(AskingHolders, StepsThatHaveAlreadyAskedALaggardLeaveIt) {
  begin(24);
  wait(kSlow / 2);
  EXPECT_EQ(collected, 24);
}

TEST_F(AskingHolders, StepsLeaveALaggardOfWhichTheyHearFromElsewhere) {
  begin(1);
  wait(1s);
  flusher.pass_over(helpers[0].node.self.id);
  wait(1s);
  EXPECT_EQ(collected, 1);
}

TEST_F(AskingHolders, ExpectedFailureSoDoStepsThatHaveNoOtherPacker) {
  packers = 1;
  begin(24);
  wait(2 * kSlow);
  ASSERT_EQ(collected, 24);
  begin(24);
  wait(kSlow / 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(collected, 48), "collected");
}

TEST_F(AskingHolders, ALaggardIsAwaitedForBlocksThatNoOtherHas) {
  second_holders_have_left = true;
  begin(24);
  wait(2 * kSlow);
  EXPECT_EQ(collected, 24);
}

TEST_F(AskingHolders, OneLargePackIsNotWrittenTwice) {
  begin(1);
  wait(3 * kSlow);
  EXPECT_EQ(collected, 1);
  EXPECT_EQ(written, kHelpers);
}

TEST_F(AskingHolders, ABacklogIsNotWrittenTwiceIfOthersWereLatelyAsSlow) {
  pace.fill(kSlow);
  begin(1);
  wait(kSlow + 1s);
  pace = {kSlow, 5ms, 5ms};  // As if they had written ahead.
  begin(24);
  wait(3 * kSlow);
  EXPECT_EQ(collected, 25);
  EXPECT_EQ(written, 25 * kHelpers);
}

TEST_F(AskingHolders, TheHeirsOfAHolderAreFoundIfItsPartnerCannotWrite) {
  failing = 0;
  second_holders_have_left = true;
  begin(1);
  wait(1s);
  EXPECT_EQ(collected, 1);
}

TEST_F(AskingHolders, TheHeirsOfAHolderThatStaysAreFoundIfItsPartnerCannotWrite) {
  packers = 1;
  failing = 0;
  relieved = 1;
  begin(1);
  wait(1s);
  EXPECT_EQ(collected, 1);
  EXPECT_EQ(written, 1);
}

}  // namespace
}  // namespace tp::testing
