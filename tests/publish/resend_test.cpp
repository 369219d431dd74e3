// A sender has a turn at replacing what its stripe has lost, but only a successor's own word ends the repair.
#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;

// A stripe has its records on helpers 0 to 2, and its parity on 3. Helper 5 shares a domain with 1.
class SendersTurnTest : public ::testing::Test {
 protected:
  SendersTurnTest() {
    pool.hang_store();
    sender.node.rpc.serve<Resend>(Access::kAnyKey, [this](const Resend& request, const Caller& caller) {
      for (const Loss& loss : request.losses) {
        ++asked;
        if (successor) sender.node.rpc.tell(caller.link(), Resent{request.step, loss, *successor});
      }
    });
    for (Holder& holder : pool.holders) {
      holder.node.rpc.serve<GetView>(Access::kAnyKey, [&](GetView /*request*/, const Caller& caller) {
        pool.senders[holder.node.self.incarnation] = caller.link();
      });
      sender.node.rpc.tell(sender.node.peers.link(holder.node.self.address), GetView{});
    }
    pool.wait(10ms);
  }

  void save_stripe(bool is_pressed = true) {
    for (Holder& holder : pool.holders) holder.intake_is_busy = is_pressed;
    pool.save_stripe({0, 1, 2}, 3);
    pool.wait(200ms);
  }

  void resend_first_record(size_t to, bool is_encoded_anew = false) {
    Record record = pool.record(0);
    if (is_encoded_anew) {
      record.body = {Buffer(std::string(record.body.front().size(), 'y'))};
      record.header.chunks.front().checksum = checksum(record.body.front().span());
    }
    pool.holders[to].depot.hold({record}, [](const Result<>& synced) { EXPECT_TRUE(synced); });
    successor = pool.incarnation(to);
  }

  uint64_t rebuilt_after_a_loss(Duration time) {
    pool.destroy(0);
    pool.wait(time);
    return pool.count("record_rebuilt");
  }

  HolderPool pool{"abcdebg"};
  FakeNode sender{pool.world, 100};
  std::optional<Incarnation> successor;  // That the sender names.
  int asked = 0;
};

TEST_F(SendersTurnTest, AResentRecordIsNotRebuiltAndItsStripeBearsTheNextLoss) {
  save_stripe();
  resend_first_record(4);
  EXPECT_EQ(rebuilt_after_a_loss(10s), 0);
  EXPECT_EQ(pool.holders[3].depot.exposure().bytes, 0);
  pool.destroy(1);
  pool.wait(1s);
  EXPECT_EQ(pool.domains_with(1).size(), 2);
  EXPECT_THAT(pool.lost(), IsEmpty());
}

TEST_F(SendersTurnTest, AnAssemblersRequestGoesOnToTheSuccessor) {
  save_stripe();
  resend_first_record(4);
  rebuilt_after_a_loss(1s);
  pool.outage.clear();
  pool.flush(3, {0});
  pool.wait(1s);
  EXPECT_THAT(pool.unstored(), ::testing::ElementsAre(1, 2));
  EXPECT_EQ(pool.count("record_rebuilt"), 0);
}

TEST_F(SendersTurnTest, ASuccessorThatLacksTheRecordDoesNotCount) {
  save_stripe();
  successor = pool.incarnation(4);
  EXPECT_EQ(rebuilt_after_a_loss(500ms), 1);
  EXPECT_EQ(asked, 1);
}

TEST_F(SendersTurnTest, ASuccessorWithOtherBytesOfTheBlockDoesNotCount) {
  save_stripe();
  resend_first_record(4, true);
  EXPECT_EQ(rebuilt_after_a_loss(500ms), 1);
  EXPECT_EQ(asked, 1);
}

TEST_F(SendersTurnTest, ASuccessorInTheDomainOfAnotherRecordDoesNotCount) {
  save_stripe();
  resend_first_record(5);
  EXPECT_EQ(rebuilt_after_a_loss(500ms), 1);
  EXPECT_EQ(asked, 1);
}

TEST_F(SendersTurnTest, ASilentSenderLeavesRepairWithinTwoSeconds) {
  save_stripe();
  EXPECT_EQ(rebuilt_after_a_loss(1s), 0);
  pool.wait(900ms);
  EXPECT_EQ(pool.domains_with(0).size(), 2);
}

TEST_F(SendersTurnTest, ASenderThatDiesInItsTurnIsNotWaitedFor) {
  save_stripe();
  EXPECT_EQ(rebuilt_after_a_loss(200ms), 0);
  sender.network.close_all();
  pool.wait(200ms);
  EXPECT_EQ(pool.domains_with(0).size(), 2);
}

TEST_F(SendersTurnTest, ASenderWhoseOwnLinkWasTheLimitIsNotAsked) {
  save_stripe(false);
  EXPECT_EQ(rebuilt_after_a_loss(500ms), 1);
  EXPECT_EQ(asked, 0);
}

TEST_F(SendersTurnTest, ASuccessorThatLacksTheParityDoesNotCount) {
  save_stripe();
  successor = pool.incarnation(4);
  pool.destroy(3);
  pool.wait(1900ms);
  EXPECT_EQ(asked, 3);
  for (const Slot slot : {0, 1, 2}) EXPECT_EQ(pool.domains_with(slot).size(), 2);
}

// A stripe that cannot be rebuilt is copied to any helper, also to the holder of one of its records.
TEST(Repair, ARecordDoesNotCountOnAParityOnItsOwnDisk) {
  HolderPool pool("abcde");
  pool.hang_store();
  pool.save_stripe({0, 1}, 2);
  Stripe stripe = decode_stripe(pool.holders[2].disk.image().begin()->second.bytes).value();
  pool.holders[0].depot.hold(stripe, [](const Result<>& synced) { EXPECT_TRUE(synced); },
                             {pool.incarnation(2)});
  pool.wait(5s);
  pool.destroy(2);
  pool.wait(2s);
  EXPECT_EQ(pool.domains_with(0).size(), 2);
}

TEST(Repair, InABurstARecordThatLosesItsPartnerIsWrittenOnlyIfItGetsNoCopy) {
  for (const bool has_room : {true, false}) {
    HolderPool pool("abc");
    for (Holder& holder : pool.holders) holder.intake_is_busy = true;
    pool.save(0, 1);
    std::optional<sim::Undo> full;
    if (!has_room) full.emplace(pool.holders[2].site.full_disk.impose());
    pool.destroy(0);
    pool.wait(has_room ? 1s : 3s);
    EXPECT_EQ(pool.domains_with(0), has_room ? "bc" : "");
    EXPECT_EQ(pool.unstored().empty(), !has_room);
  }
}

}  // namespace
}  // namespace tp::testing
