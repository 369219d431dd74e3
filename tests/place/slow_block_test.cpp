// Blocks that take long to send.
#include <gtest/gtest-spi.h>

#include "place/scripted_pool.hpp"

namespace tp {
namespace {

class SlowBlock : public test::ScriptedPool {
 protected:
  uint64_t bytes_in_a_ms = 8 << 10;  // On each helper's link.

  SlowBlock() { start_domains(3); }

  // The first helper stops when it has nine tenths of the block.
  Duration added_by_a_pause(Duration on_a_link) {
    const Duration calm = time_to_place(on_a_link, Duration::max());
    return time_to_place(on_a_link, on_a_link * 9 / 10) - calm;
  }

  Duration time_to_place(Duration on_a_link, Duration first_pauses_after) {
    const uint64_t size = to_ms(on_a_link) * bytes_in_a_ms;
    const Instant began = loop.now();
    offers.clear();
    const Piece piece{.run = {{"jet", "0"}, 8},
                      .keys = {{}},
                      .records = {size},
                      .bytes = {Buffer(std::string(size, 'x'))},
                      .since = began};
    bool is_placed = false;
    const Placer::Ticket ticket =
        placer.place(piece, [&](const PieceReceipts& /*receipts*/) { is_placed = true; });
    std::map<size_t, uint64_t> arrived;  // By offer.
    for (; !is_placed && loop.now() < began + kLongestRest; loop.run_for(1ms)) {
      for (size_t i = loop.now() - began < first_pauses_after ? 0 : 1; i < offers.size(); ++i) {
        if (arrived[i] < size) offers[i].caller.report_progress(arrived[i]);
        if (arrived[i] == size) sync(offers[i]);
        arrived[i] += bytes_in_a_ms;
      }
    }
    EXPECT_TRUE(is_placed);
    return loop.now() - began;
  }

 private:
  static void sync(const Offer& offer) {
    const auto domain = static_cast<uint32_t>(std::stoi(offer.to));
    offer.caller.reply(PieceAnswer{2, 0, {PerBlock<Receipts>::of(Receipts{{.disk = domain}})}, domain});
  }
};

TEST_F(SlowBlock, APauseAddsUnderTwoSecondsIfTheLinkNeedsOne) {
  EXPECT_LT(to_ms(added_by_a_pause(1s)), 2000);
}

// A known issue, so this fails once it is mended: journal/bugs/large-block-held-by-one-helper.md.
TEST_F(SlowBlock, ExpectedFailureAPauseAddsUnderTwoSecondsIfTheLinkNeedsThree) {
  const int64_t added_ms = to_ms(added_by_a_pause(3s));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(added_ms, 2000), "added_ms");
  EXPECT_LE(added_ms, to_ms(3s + kMostLate));
}

// Also a known issue: journal/copies-for-two-failures.md. This is a private uplink's share of a full link.
TEST_F(SlowBlock, ExpectedFailureCopiesThatAreAllEquallySlowAreSentOnce) {
  bytes_in_a_ms = 160;
  time_to_place(5s, Duration::max());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(offers.size(), 2), "offers.size()");
}

// Disks that need 3 s for a block, as the sender knows from earlier ones.
class SlowSync : public test::ScriptedPool {
 protected:
  static constexpr uint64_t kBytes = 2 * kLongSyncBytes;
  static constexpr Duration kSync = 3s;

  SlowSync() {
    start_domains(3);
    for (const ViewEntry& helper : routes.view().helpers) {
      for (const auto wait : {Routes::Wait::kBytes, Routes::Wait::kReceipt, Routes::Wait::kLongReceipt})
        routes.note_wait(wait, helper.address, kSync / 3,
                         loop.now());  // For each kLongSyncBytes, and once more.
    }
  }

  Duration time_to_place(bool first_is_paused) {
    const Instant began = loop.now();
    offers.clear();
    arrivals_.clear();
    first_is_paused_ = first_is_paused;
    bool is_placed = false;
    const Piece piece{
        .run = {{"jet", "0"}, 8}, .keys = {{}}, .records = {kBytes}, .bytes = {bytes_}, .since = began};
    const Placer::Ticket ticket =
        placer.place(piece, [&](const PieceReceipts& /*receipts*/) { is_placed = true; });
    for (; !is_placed && loop.now() < began + kLongestRest; loop.run_for(1ms)) {
      for (size_t i = 0; i < offers.size(); ++i) serve(i);
    }
    EXPECT_TRUE(is_placed);
    return loop.now() - began;
  }

 private:
  void serve(size_t number) {
    const Offer& offer = offers[number];
    const Duration age = loop.now() - arrivals_.try_emplace(number, loop.now()).first->second;
    if (age < 300ms) offer.caller.report_progress(kBytes);  // Of that, what has been sent counts.
    if (age != kSync || (first_is_paused_ && number == 0)) return;
    const auto domain = static_cast<uint32_t>(std::stoi(offer.to));
    offer.caller.reply(PieceAnswer{2, 0, {PerBlock<Receipts>::of(Receipts{{.disk = domain}})}, domain});
  }

  void on_frame(const Address& to, const Frame& frame, const Caller& caller) override {
    if (frame.type == Ping::kType && !(first_is_paused_ && to == offers.front().to))
      loop.post([caller] { caller.reply(NoReply{}); });
  }

  Buffer bytes_{std::string(kBytes, 'x')};
  std::map<size_t, Instant> arrivals_;
  bool first_is_paused_ = false;
};

TEST_F(SlowSync, SoundHelpersGetTheBlockOnce) {
  time_to_place(false);
  EXPECT_EQ(offers.size(), 2);
}

TEST_F(SlowSync, APauseAsTheSyncBeginsAddsUnderASecond) {
  EXPECT_LT(to_ms(time_to_place(true) - kSync), 1000);
}

}  // namespace
}  // namespace tp
