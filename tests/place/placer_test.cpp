#include "place/scripted_pool.hpp"

namespace tp {
namespace {

class Placing : public test::ScriptedPool {
 protected:
  Placing() {
    start_helpers({"a", "b", "c"});
    const Piece piece{.run = {{"jet", "0"}, 8},
                      .keys = {{}},
                      .records = {4},
                      .bytes = {Buffer(std::string("four"))},
                      .since = loop.now(),
                      .copies = 1};
    ticket = placer.place(piece, [](const PieceReceipts& /*receipts*/) {});
  }
  // How long the sender waits for the newest offer's helper.
  Duration patience() {
    const Instant began = loop.now();
    for (const size_t before = offers.size(); offers.size() == before;) loop.run_for(1ms);
    return loop.now() - began;
  }

  Placer::Ticket ticket;
};

TEST_F(Placing, APieceThatNobodyAnswersGetsEverMoreTime) {
  for (int hedge = 0; hedge < 5; ++hedge) patience();
  EXPECT_GT(patience(), 8 * kMostLate);
}

TEST_F(Placing, AnOldViewOfHelpersThatHaveLeftCostsLittle) {
  std::vector<Address> helpers(100);
  for (size_t i = 0; i < helpers.size(); ++i) helpers[i] = std::to_string(i);
  start_helpers(helpers);
  const Instant began = loop.now();
  for (size_t refused = 0; refused < helpers.size(); ++refused) {
    offers.back().caller.refuse({Code::kUnavailable, "the helper is draining"});
    patience();
  }
  EXPECT_LT(loop.now() - began, kMostLate);
}

TEST_F(Placing, SlowHelpersEarnADeadOneNoTime) {
  patience();
  Duration slow{0};
  for (int hedge = 0; hedge < 5; ++hedge) {
    offers.back().caller.report_progress(0);
    slow = patience();
  }
  EXPECT_GT(slow, 8 * kMostLate);
  EXPECT_LE(patience(), 2 * kMostLate + kQueueSlack);
}

TEST_F(Placing, LateDisksEarnASlowLinkNoTime) {
  start_helpers({"a", "b", "c", "d", "e", "f", "g", "h"});
  patience();
  for (int hedge = 0; hedge < 5; ++hedge) {
    offers.back().caller.report_progress(0);
    offers.back().caller.report_progress(4);
    patience();
  }
  offers.back().caller.report_progress(0);
  EXPECT_LE(patience(), kMostLate + kQueueSlack);
}

TEST_F(Placing, AnOverloadDoesNotExcuseAMachineThatTakesNoConnection) {
  machines_are_dark = true;
  for (const Address helper : {"a", "b", "c"}) {
    routes.note_wait(Routes::Wait::kBytes, helper, 800ms, loop.now());
    routes.note_answer(helper, 1ms, loop.now());
  }
  EXPECT_LE(patience(), kMostLate + kQueueSlack);
}

using Hedging = test::ScriptedPool;

TEST_F(Hedging, ASilentDomainCostsOneHedge) {
  View view{1, {}, true};
  for (uint32_t i = 0; i < 24; ++i) view.helpers.push_back({std::to_string(i), i % 3});
  const auto domain_of = [](const Address& helper) { return static_cast<uint32_t>(std::stoi(helper) % 3); };
  for (int run = 0; run < 50; ++run) {
    routes = Routes(run);
    routes.adopt(view);
    const Piece piece{.run = {{"jet", std::to_string(run)}, 8},
                      .keys = {{}},
                      .records = {4},
                      .bytes = {Buffer(std::string("four"))},
                      .since = loop.now()};
    bool is_placed = false;
    const Placer::Ticket ticket =
        placer.place(piece, [&](const PieceReceipts& /*receipts*/) { is_placed = true; });
    for (const Instant end = loop.now() + kMostLate; !is_placed && loop.now() < end; loop.run_for(1ms)) {
      for (; !offers.empty(); offers.pop_front()) {
        const Address to = offers.front().to;
        const auto receipts = PerBlock<Receipts>::of(Receipts{{.disk = checksum(bytes_of(to))}});
        if (domain_of(to) != 0)
          offers.front().caller.reply(PieceAnswer{1, 0, {receipts}, domain_of(to), true});
      }
    }
    EXPECT_TRUE(is_placed) << run;
    routes = Routes(run);
    routes.adopt(view);
    const Address first = routes.for_call(piece.run, 0, {}, loop.now());
    EXPECT_NE(domain_of(routes.for_call(piece.run, 0, {first}, loop.now())), domain_of(first));
  }
}

TEST_F(Hedging, ADeadHelperDoesNotKeepOneThatHasHealedFromBeingTried) {
  start_helpers({"dead", "healed"});
  peers.link("healed");  // TCP has yet to notice that the cut is over.
  loop.run_for(kMemory);
  routes.note_begun("healed", 0);
  routes.note_ended("healed", 0, kMostLate);
  routes.note_failed("healed", loop.now());
  const Piece piece{.run = {{"jet", "0"}, 8}, .keys = {{}}, .since = loop.now(), .copies = 1};
  const Placer::Ticket ticket = placer.place(piece, [](const PieceReceipts& /*receipts*/) {});
  ASSERT_EQ(offers.back().to, "dead");
  offers.back().caller.refuse({Code::kUnavailable, "Connection refused"});
  loop.run_for(kQueueSlack);
  EXPECT_EQ(offers.back().to, "healed");
  const LinkId stale = offers.back().caller.link();
  loop.run_for(kMostLate);
  EXPECT_EQ(offers.back().to, "healed");
  EXPECT_NE(offers.back().caller.link(), stale);
}

TEST_F(Hedging, ACopyWhosePartsAreLostWithTheirLinkStartsAgainAtOnce) {
  start_helpers({"a", "b", "c"});
  const Piece piece{.run = {{"jet", "0"}, 8},
                    .keys = {{}},
                    .records = {kPieceBytes},
                    .bytes = {Buffer(std::string(kPieceBytes, 'x'))},
                    .since = loop.now(),
                    .copies = 1};
  const Placer::Ticket ticket = placer.place(piece, [](const PieceReceipts& /*receipts*/) {});
  while (offers.size() < 7) loop.run_for(1ms);  // An outage, which earns it seconds of patience.
  offers.back().caller.report_progress(0);
  peers.reset(peers.link(offers.back().to, Traffic::kBulk));
  loop.run_for(kLeastLate + 10ms);
  EXPECT_EQ(offers.size(), 8);
}

// A small raw piece, in a pool whose disks have been slow.
class AfterAQueue : public test::ScriptedPool {
 protected:
  AfterAQueue() {
    start_helpers({"a", "b", "c"});
    for (const char* helper : {"a", "b", "c"})
      routes.note_wait(Routes::Wait::kBytes, helper, kMostLate, loop.now());
    const Piece piece{.run = {{"jet", "0"}, 8},
                      .keys = {{}},
                      .raw = {{}},
                      .bytes = {Buffer(std::string("four"))},
                      .since = loop.now(),
                      .copies = 1};
    ticket = placer.place(piece, [](const PieceReceipts& /*receipts*/) {});
  }
  void put_off_at_once() {
    offers.back().caller.reply(PieceAnswer{1, 100, {}});
    ASSERT_EQ(offers.size(), 2);
  }

  Placer::Ticket ticket;
};

TEST_F(AfterAQueue, ASmallRawPieceIsHedgedInTimeForItsAttempt) {
  put_off_at_once();
  loop.run_for(kMostLate + kQueueSlack);
  EXPECT_EQ(offers.size(), 3);
}

TEST_F(AfterAQueue, ASenderWhoseOwnLinkMayBeSlowKeepsItsPatience) {
  loop.run_for(2 * kMostLate);
  EXPECT_EQ(offers.size(), 1);
}

TEST_F(AfterAQueue, OneHelperThatIsSlowToFailEarnsNoLongPause) {
  const auto refuse_newest = [this] {
    const size_t before = offers.size();
    offers.back().caller.refuse({Code::kUnavailable, "the helper is draining"});
    loop.run_for(kQueueSlack);
    ASSERT_EQ(offers.size(), before + 1);
  };
  for (int i = 0; i < 3; ++i) refuse_newest();
  const size_t cut_off = offers.size() - 1;
  size_t answered = offers.size();
  const auto put_others_off_for = [&](Duration time) {
    for (const Instant end = loop.now() + time; loop.now() < end; loop.run_for(1ms)) {
      while (answered < offers.size()) offers[answered++].caller.reply(PieceAnswer{1, 10, {}});
    }
  };
  put_others_off_for(kMemory);
  const size_t before = offers.size();
  offers[cut_off].caller.refuse({Code::kUnavailable, "the connection was closed"});
  put_others_off_for(kLeastLate + kQueueSlack);
  EXPECT_GT(offers.size(), before);
}

class Unacknowledged : public AfterAQueue {
  bool is_stuck(LinkId /*link*/, Duration /*time*/) override { return true; }
};

TEST_F(Unacknowledged, SlowDisksElsewhereEarnASmallRawPieceNoTimeOnItsWay) {
  routes.note_wait(Routes::Wait::kVotes, "a", 1ms, loop.now());
  loop.run_for(kLeastLate + kQueueSlack);
  EXPECT_EQ(offers.size(), 2);
}

TEST_F(Unacknowledged, ARefusalShowsThatTheSendersLinkIsQuick) {
  put_off_at_once();
  loop.run_for(kLeastLate + kQueueSlack);
  EXPECT_EQ(offers.size(), 3);
}

// Two copies, from a sender whose view has helpers "a1" and "a2" in domain 0, and "b" in domain 1.
class Spreading : public test::ScriptedPool {
 protected:
  void place(bool keeps_apart) {
    routes.adopt({1, {{"a1", 0}, {"a2", 0}, {"b", 1}}, keeps_apart});
    routes.note_failed("b", loop.now());
    const Piece piece{.run = {{"jet", "0"}, 8},
                      .keys = {{}},
                      .records = {4},
                      .bytes = {Buffer(std::string("four"))},
                      .since = loop.now()};
    ticket = placer.place(piece, [this](const PieceReceipts& /*receipts*/) { is_placed = true; });
  }
  // The helpers that are named answer every offer for some seconds, from these domains.
  void answer(const std::map<Address, uint32_t>& domains, int64_t view, bool keeps_apart) {
    for (const Instant end = loop.now() + 2 * kMemory; loop.now() < end; loop.run_for(1ms)) {
      for (; !offers.empty(); offers.pop_front()) {
        const Address to = offers.front().to;
        if (!domains.contains(to)) continue;
        const auto receipts = PerBlock<Receipts>::of(Receipts{{.disk = checksum(bytes_of(to))}});
        offers.front().caller.reply(PieceAnswer{view, 0, {receipts}, domains.at(to), keeps_apart});
      }
    }
  }

  Placer::Ticket ticket;
  bool is_placed = false;
};

TEST_F(Spreading, WithTwoDomainsOneWillDo) {
  place(false);
  answer({{"a1", 0}, {"a2", 0}}, 1, false);
  EXPECT_TRUE(is_placed);
}

TEST_F(Spreading, ASendersOwnPauseDoesNotMakeHelpersLookSlow) {
  place(false);
  loop.skip(2s);
  for (const Offer& offer : offers) {
    const auto receipts = PerBlock<Receipts>::of(Receipts{{.disk = checksum(bytes_of(offer.to))}});
    offer.caller.reply(PieceAnswer{1, 0, {receipts}});
  }
  loop.run_for(1ms);
  ASSERT_TRUE(is_placed);
  EXPECT_LE(routes.late_after(Routes::Wait::kBytes, "b", loop.now()), kMostLate);
}

TEST_F(Spreading, WithThreeDomainsAPieceWaitsForASecond) {
  place(true);
  answer({{"a1", 0}, {"a2", 0}}, 1, true);
  EXPECT_FALSE(is_placed);
  answer({{"a1", 0}, {"a2", 0}, {"b", 1}}, 1, true);
  EXPECT_TRUE(is_placed);
}

TEST_F(Spreading, AViewFromBeforeTheThirdDomainMakesNoDifference) {
  place(false);
  answer({{"a1", 0}, {"a2", 0}}, 2, true);
  EXPECT_FALSE(is_placed);
}

TEST_F(Spreading, AnAddressThatHasMovedToTheFirstCopysDomainDoesNotCount) {
  place(true);
  answer({{"a1", 0}, {"a2", 0}, {"b", 0}}, 2, true);
  EXPECT_FALSE(is_placed);
}

}  // namespace
}  // namespace tp
