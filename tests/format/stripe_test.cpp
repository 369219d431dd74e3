#include <filesystem>
#include <fstream>

#include "format/expect.hpp"
#include "format/sample_stripe.hpp"

namespace tp {
namespace {

Stripe stripe_of(const std::vector<Record>& records, uint32_t row) {
  Stripe stripe{.run = records.front().run, .row = row};
  uint64_t longest = 0;
  for (const Record& record : records) longest = std::max(longest, record.header.body_size());
  Parities parities(longest, row + 1);
  for (const Record& record : records) {
    parities.add(stripe.members.size(), record.body);
    stripe.members.push_back({record.header, record.header.slot, record.header.slot});
  }
  stripe.parity = parities.row(row);
  return stripe;
}

bool is_rebuilt(const std::vector<Record>& records, size_t lost, size_t also_lost,
                const std::vector<Stripe>& parities) {
  Rebuilding rebuilding(parities.front(), lost);
  for (const Stripe& stripe : parities) rebuilding.add_parity(stripe);
  for (size_t i = 0; i < records.size(); ++i) {
    if (i != lost && i != also_lost) rebuilding.add(i, records[i].body);
  }
  const Result<Record> record = rebuilding.finish();
  return record && join(record->body).text() == join(records[lost].body).text();
}

// The sizes lie around those of the processor's vectors.
TEST(Stripe, TwoParitiesMakeUpForAnyTwoLosses) {
  std::vector<Record> records{record_for_a_stripe(0, 65)};
  for (const size_t size : {1, 3001, 15, 192, 1024}) {
    records.push_back(record_for_a_stripe(static_cast<Slot>(records.size()), size));
    const Stripe first = stripe_of(records, 0);
    const Stripe second = must(decode_stripe(join(encode_stripe(stripe_of(records, 1)))));
    for (size_t lost = 0; lost < records.size(); ++lost) {
      for (size_t also = 0; also < records.size(); ++also) {
        SCOPED_TRACE(fmt::format("{} and {} of {}", lost, also, records.size()));
        EXPECT_TRUE(is_rebuilt(records, lost, also, {first, second}));
        EXPECT_TRUE(is_rebuilt(records, lost, also, {second, first}));
        EXPECT_EQ(is_rebuilt(records, lost, also, {first, first}), lost == also);
        EXPECT_EQ(is_rebuilt(records, lost, also, {second}), lost == also);
      }
    }
  }
}

TEST(Stripe, AParityOfOtherRecordsDoesNotCount) {
  std::vector<Record> records = records_of_the_stored_stripe(false);
  Rebuilding rebuilding(stripe_of(records, 0), 0);
  rebuilding.add(2, records[2].body);
  std::swap(records[0], records[1]);
  rebuilding.add_parity(stripe_of(records, 1));
  EXPECT_FALSE(rebuilding.has_enough());
}

TEST(Stripe, AThirdRowIsRefused) {
  Stripe stripe = stripe_of(records_of_the_stored_stripe(false), 1);
  stripe.row = 2;
  EXPECT_EQ(decode_stripe(join(encode_stripe(stripe))).error().code, Code::kCorrupt);
}

Stripe stored_stripe(int version) {
  std::ifstream file(std::filesystem::path(STORED_FILES) / fmt::format("sample-{}.stripe", version));
  const Buffer bytes{std::string(std::istreambuf_iterator<char>(file), {})};
  EXPECT_EQ(bytes.text().at(6), version);
  return must(decode_stripe(bytes));
}

// The first two were written before there was a second parity.
TEST(Stripe, StoredOnesStillRebuildTheirRecords) {
  for (size_t lost = 0; lost < 3; ++lost) {
    EXPECT_TRUE(is_rebuilt(records_of_the_stored_stripe(false), lost, lost, {stored_stripe(1)}));
    EXPECT_TRUE(is_rebuilt(records_of_the_stored_stripe(true), lost, lost, {stored_stripe(2)}));
    EXPECT_TRUE(is_rebuilt(records_of_the_stored_stripe(false), lost, (lost + 1) % 3,
                           {stored_stripe(1), stored_stripe(3)}));
  }
}

}  // namespace
}  // namespace tp
