#include "rank/client/outgoing_part.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "../format/sample_part.hpp"

namespace tp {
namespace {

constexpr Extent kWaveExtent{8, 32, 32};

// Of the field that sorts last.
std::vector<float> last_box_of(const Record& part) {
  const Buffer body = join(part.body);
  std::vector<float> values(cells_in(kWaveExtent));
  EXPECT_TRUE(decode_chunk(Dtype::kFloat32, kWaveExtent, body.span().last(part.header.chunks.back().size),
                           std::as_writable_bytes(std::span(values))));
  return values;
}

TEST(OutgoingPart, ShrinksToTheSameValuesWhetherItsChunksAreLooseOrJoined) {
  for (const uint64_t boxes : {3, 100}) {
    SamplePart sample;
    for (uint64_t box = 0; box < boxes; ++box) {
      sample.add_ramp({.name = "waves", .shape = {800, 32, 32}, .bound = BoundKind::kAbsolute, .error = 0.01},
                      ArrayKind::kBoxes, 0, {{8 * box, 0, 0}, kWaveExtent}, static_cast<float>(box));
      for (float& value : sample.values.back()) value = std::sin(0.2F * value);
    }
    const Record built = sample.build().value();
    const OutgoingBlock part = outgoing_part(built);
    Buffers record = part.record;
    for (size_t piece = 0; piece + 1 < record.size(); ++piece) record = part.shrink(record, piece);

    EXPECT_LT(total_size(record), total_size(part.record));
    const Record shrunk = decode_record(join(record)).value();
    EXPECT_TRUE(check_part(shrunk));
    EXPECT_EQ(shrunk.header.digest, built.header.digest);
    EXPECT_EQ(last_box_of(shrunk), last_box_of(built));
  }
}

}  // namespace
}  // namespace tp
