#include "common/place/flight.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

constexpr Instant kStart = Instant() + 1h;

Buffer counting(size_t size) {
  std::string bytes(size, 0);
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<char>(i % 251);
  return Buffer(std::move(bytes));
}

class LargeFlight : public testing::Test {
 protected:
  void arrive(Instant now) {
    flight.note_arrived(0, now);
    while (!flight.next_part(UINT64_MAX, now).empty()) flight.note_arrived(flight.sent(), now);
  }

  Buffers bytes{counting(1000), counting(2 * kPieceBytes), counting(77)};
  Flight flight{bytes, kStart};
};

TEST(Flight, ASmallPieceGoesWithItsOfferUnlessItAsksFirst) {
  const Buffers bytes{counting(kChunkBytes)};
  EXPECT_EQ(Flight(bytes, kStart).on_wire(), kChunkBytes);
  Flight asking(bytes, kStart, true);
  EXPECT_TRUE(asking.next_part(UINT64_MAX, kStart).empty());
  asking.note_arrived(0, kStart);
  EXPECT_EQ(total_size(asking.next_part(0, kStart)), kChunkBytes);
  EXPECT_TRUE(Flight({}, kStart, true).goes_with_offer());
}

TEST_F(LargeFlight, WaitsForCreditAndThenMayAlwaysHaveOneChunkOut) {
  EXPECT_TRUE(flight.next_part(UINT64_MAX, kStart).empty());
  flight.note_arrived(0, kStart);
  EXPECT_EQ(total_size(flight.next_part(0, kStart)), kChunkBytes);
  EXPECT_TRUE(flight.next_part(kChunkBytes - 1, kStart).empty());
}

TEST_F(LargeFlight, ItsPartsMakeUpThePieceAndAreEachDeliveredOnce) {
  flight.note_arrived(0, kStart);
  Buffers sent;
  uint64_t delivered = 0;
  for (uint64_t room = 1; !flight.has_arrived(); room *= 100) {
    sent.push_back(join(flight.next_part(room, kStart)));
    EXPECT_LE(sent.back().size(), kPieceBytes + kChunkBytes);
    delivered += flight.note_arrived(UINT64_MAX, kStart + 3ms).value().bytes;
    EXPECT_FALSE(flight.note_arrived(flight.sent(), kStart + 3ms));
  }
  EXPECT_TRUE(join(sent).text() == join(bytes).text());
  EXPECT_EQ(delivered, flight.size() + kMessageBytes);
  EXPECT_EQ(flight.owed(), 0);
}

TEST_F(LargeFlight, IsDueFromTheOldestPartOnTheWire) {
  EXPECT_EQ(flight.due(1s), kStart + 1s);
  flight.note_arrived(0, kStart + 1s);
  flight.next_part(kChunkBytes, kStart + 2s);
  flight.next_part(kChunkBytes, kStart + 3s);
  flight.note_arrived(0, kStart + 4s);  // A repeated report.
  EXPECT_EQ(flight.due(1s), kStart + 3s);
  flight.note_arrived(kChunkBytes, kStart + 4s);
  EXPECT_EQ(flight.due(1s), kStart + 4s);
}

TEST_F(LargeFlight, CrawlsOnlyIfOthersAreFaster) {
  flight.note_arrived(0, kStart);
  flight.next_part(0, kStart);
  flight.note_arrived(kChunkBytes, kStart + 200ms);  // The rest will take 3 s.
  EXPECT_TRUE(flight.crawls(150ms, 10ms, kStart + 200ms));
  EXPECT_FALSE(flight.crawls(150ms, 2s, kStart + 200ms));
}

TEST_F(LargeFlight, HeadwayDoesNotPutOffTheReceiptForEver) {
  arrive(kStart);
  EXPECT_FALSE(flight.lingers(150ms, 10ms, 10ms, 0ms, kStart + kMostLate));
  const Instant later = kStart + 1s;
  flight.note_arrived(flight.size(), later);
  EXPECT_GT(flight.due(150ms), later);
  EXPECT_TRUE(flight.lingers(150ms, 10ms, 10ms, 0ms, later));
  EXPECT_FALSE(flight.lingers(150ms, 10ms, 1s, 0ms, later));
}

TEST(Flight, TheLargestPieceIsLateInASecondUnlessOthersTakeLongerForIt) {
  const Buffers bytes(128, counting(kPieceBytes));
  Flight flight(bytes, kStart);
  flight.note_arrived(0, kStart);
  while (!flight.next_part(UINT64_MAX, kStart).empty()) flight.note_arrived(flight.sent(), kStart);
  EXPECT_EQ(flight.due(kMostLate, 10ms), kStart + 1s);
  EXPECT_TRUE(flight.lingers(kMostLate, 0ms, 10ms, 0ms, kStart + 1100ms));
  EXPECT_TRUE(flight.lingers(kMostLate, 0ms, 250ms, 0ms, kStart + 1600ms));  // Small pieces' syncs are slow.

  const Duration others = flight.wait_for_receipt(kStart + 3s).value();
  EXPECT_GT(flight.due(kMostLate, others), kStart + 3s);
  EXPECT_FALSE(flight.lingers(kMostLate, 0ms, others, others, kStart + 3s));
}

}  // namespace
}  // namespace tp
