// Shares and partial results come from peers.
#include <gmock/gmock.h>

#include "analysis/stored_field.hpp"
#include "common/analysis/packed.hpp"
#include "common/analysis/partial.hpp"

namespace tp::test {
namespace {

using nlohmann::json;

class Partials : public testing::Test {
 protected:
  static FieldSpec field() {
    FieldSpec field = field_of({8, 9, 10});
    field.features_above = 0.6;
    field.pictures = true;
    return field;
  }

  void expect_all_failed(const std::vector<std::string>& bad) const {
    const FieldAnalysis result = stored.merge(bad);
    EXPECT_EQ(json::parse(result.json)["features"]["status"], "failed");
    EXPECT_EQ(json::parse(result.json)["pictures"]["status"], "failed");
    EXPECT_TRUE(result.attachments.empty());
  }

  // Changes bytes inside one of a part's packed arrays and packs it again, so that no checksum catches it.
  std::string tampered(const std::string& part) {
    std::vector<msgpack::object> items;
    const msgpack::object_handle parsed = parse_msgpack(bytes_of(part));
    parsed.get().convert(items);
    msgpack::object& item = items[random() % items.size()];
    if (item.type != msgpack::type::STR) return part;
    auto bytes = analysis::unpack_array<uint8_t>(item.as<std::string>(), SIZE_MAX).value();
    for (size_t changes = random() % 4; changes > 0 && !bytes.empty(); --changes) {
      bytes[random() % bytes.size()] = random() % 2 == 0 ? 0 : random();
    }
    if (random() % 8 == 0) bytes.resize(random() % (bytes.size() + 1));
    const std::string packed = analysis::pack_array(bytes);
    item = msgpack::object(packed.c_str());
    item.via.str.size = packed.size();
    return serialize(items);
  }

  std::mt19937_64 random{1};
  std::vector<double> values = speckled(field().shape, random);
  StoredField stored{field(), values, uneven_boxes(field().shape, 12, random)};
  std::vector<std::string> partials = stored.map(2);
};

TEST_F(Partials, AMissingRepeatedOrUnreadableOneFailsTheAnalyses) {
  expect_all_failed({});
  expect_all_failed({partials[0]});
  expect_all_failed({partials[0], partials[1], partials[1]});
  expect_all_failed({partials[0], partials[1], ""});
  expect_all_failed({partials[0], partials[1].substr(0, partials[1].size() / 2)});
  auto newer = deserialize<analysis::Partial>(bytes_of(partials[1])).value();
  ++newer.version;
  expect_all_failed({partials[0], serialize(newer)});
}

TEST_F(Partials, NoChangeToOneCrashesTheMerger) {
  std::map<std::string, int> outcomes;
  for (int round = 0; round < 2000; ++round) {
    auto partial = deserialize<analysis::Partial>(bytes_of(partials[0])).value();
    for (analysis::Part& part : partial.parts) part.bytes = tampered(part.bytes);
    std::vector<std::string> changed{serialize(partial), partials[1]};
    if (round % 4 == 0) changed[0][random() % changed[0].size()] = static_cast<char>(random());
    std::ranges::shuffle(changed, random);
    ++outcomes[json::parse(stored.merge(changed).json)["features"]["status"]];
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(testing::Key("failed"), testing::Key("ok")));
}

TEST_F(Partials, ABadShareOrStoreIsAnErrorThatCanBeRetried) {
  const auto code_after = [&](const auto& change) {
    AnalysisShare share = stored.whole;
    change(share);
    const Result<ShareOutcome> partial = map_share(*stored.store, share, {});
    return partial ? Code{} : partial.error().code;
  };
  EXPECT_EQ(code_after([](AnalysisShare& share) { share.keys.clear(); }), Code::kInvalid);
  EXPECT_EQ(code_after([](AnalysisShare& share) { share.field.dimensions = 9; }), Code::kInvalid);
  EXPECT_EQ(code_after([](AnalysisShare& share) {
              share.blocks[0].box = {{8, 0, 0}, {1, 1, 1}};
            }),
            Code::kInvalid);
  EXPECT_EQ(code_after([](AnalysisShare& share) { share.keys = {"gone"}; }), Code::kNotFound);
}

}  // namespace
}  // namespace tp::test
