#include "helper/stage/arrival.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "format/sample_part.hpp"
#include "format/samples.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using Verdict = std::optional<Code>;
constexpr Verdict kSound;

class Arriving : public testing::Test {
 protected:
  // In parts that end anywhere.
  std::vector<Verdict> deliver(const Buffers& piece) {
    Arrival arrival = Arrival::begin(run, offer).value();
    const Buffer bytes = join(piece);
    for (size_t at = 0; at < bytes.size(); at += 7)
      arrival.add(bytes.slice(at, std::min<size_t>(7, bytes.size() - at)));
    EXPECT_TRUE(arrival.is_complete());
    std::vector<Verdict> verdicts;
    for (const Result<Record>& record : arrival.take_records())
      verdicts.push_back(record ? kSound : record.error().code);
    return verdicts;
  }
  // The verdict on a record between two sound ones.
  Verdict between_sound_ones(const Buffer& record) {
    const Buffers piece{join(encode_record(records[0])), record, join(encode_record(records[4]))};
    offer.records = {piece[0].size(), piece[1].size(), piece[2].size()};
    const std::vector<Verdict> verdicts = deliver(piece);
    EXPECT_THAT(verdicts, ElementsAre(kSound, testing::_, kSound));
    return verdicts.at(1);
  }
  Verdict with_change(const std::function<void(Record&)>& change) {
    Record record = records[1];
    change(record);
    return between_sound_ones(join(encode_record(record)));
  }
  RawBlock raw(Slot slot) { return {slot, records[slot].header.digest, records[slot].header.box}; }

  std::shared_ptr<const Declaration> run = std::make_shared<Declaration>(sample_declaration());
  std::vector<Record> records = sample_records();
  OfferPiece offer{.step = {run->id, 0}};
};

TEST_F(Arriving, OneBadRecordFailsAlone) {
  EXPECT_EQ(with_change([](Record& /*record*/) {}), kSound);
  EXPECT_EQ(with_change([](Record& record) { record.run.run = "8"; }), Code::kInvalid);
  EXPECT_EQ(with_change([](Record& record) { record.header.step = 1; }), Code::kInvalid);
  EXPECT_EQ(with_change([](Record& record) { record.header.slot = 99; }), Code::kInvalid);
  EXPECT_EQ(with_change([](Record& record) { record.header.error = 1; }), Code::kInvalid);
  EXPECT_EQ(with_change([](Record& record) {
              record.body = {Buffer(std::string("no codec's output"))};
              record.header.chunks = {
                  {static_cast<uint32_t>(record.body[0].size()), checksum(record.body[0].span())}};
            }),
            Code::kInvalid);
}

TEST_F(Arriving, DamageOnTheWayIsWorthARetry) {
  EXPECT_EQ(with_change([](Record& record) { ++record.header.chunks[0].checksum; }), Code::kUnavailable);
  EXPECT_EQ(between_sound_ones({}), Code::kUnavailable);
}

TEST_F(Arriving, ARawBlockThatIsNotItsDigestsFailsAlone) {
  offer.raw = {raw(0), raw(2), raw(4)};  // The last is empty.
  const std::vector<float> zeros(offer.raw[0].box.cells() + offer.raw[1].box.cells());
  EXPECT_THAT(deliver({Buffer::borrow(std::as_bytes(std::span(zeros)))}),
              ElementsAre(kSound, Code::kUnavailable, kSound));
}

TEST_F(Arriving, AnOfferThatCannotBeAPieceIsRefusedAtOnce) {
  RawBlock outside = raw(0);
  outside.box.extent[0] = 5;
  for (OfferPiece bad : std::vector<OfferPiece>{{},
                                                {.records = {1}, .raw = {raw(0)}},
                                                {.records = std::vector<uint64_t>(kMaxBatchBlocks + 1)},
                                                {.records = {UINT64_MAX, 2}},
                                                {.raw = {outside}}}) {
    bad.step = offer.step;
    EXPECT_FALSE(Arrival::begin(run, bad));
  }
}

TEST(RecordBuilder, EncodesEachChunkAndHoldsThemToTheDigest) {
  const Declaration run =
      normalize({.id = {"jet", "7"}, .fields = {{.name = "a", .shape = {3, 256, 384}}}}).value();
  const Box box{{}, run.fields[0].shape};
  std::vector<float> values(box.cells());
  std::iota(values.begin(), values.end(), 0.0F);
  const ByteSpan bytes = std::as_bytes(std::span(values));
  const Record expected = encode_block(run.fields[0], 0, box, bytes);
  ASSERT_GT(expected.header.chunks.size(), 1);
  const auto build = [&] {
    RecordBuilder builder(run, 0, {0, expected.header.digest, box});
    while (const Chunk* chunk = builder.next_chunk()) builder.add(bytes.subspan(chunk->offset, chunk->size));
    return builder.finish();
  };
  EXPECT_TRUE(join(encode_record(build().value())).text() == join(encode_record(expected)).text());
  values.back() = 0;
  EXPECT_EQ(build().error().code, Code::kUnavailable);
}

TEST_F(Arriving, ARunTakesEitherBlocksOrParts) {
  SamplePart sample;
  sample.place.step = 0;
  Record ending = sample.build().value();
  make_ending(ending, {}, {});
  const Buffers piece{join(encode_record(ending)), join(encode_record(records[0]))};
  EXPECT_EQ(between_sound_ones(piece[0]), Code::kInvalid);
  run = std::make_shared<Declaration>(Declaration{.id = run->id, .writers = 3});
  offer.records = {piece[0].size(), piece[1].size()};
  EXPECT_THAT(deliver(piece), ElementsAre(kSound, Code::kInvalid));
  EXPECT_FALSE(Arrival::begin(run, {.step = offer.step, .raw = {raw(0)}}));
}

}  // namespace
}  // namespace tp
