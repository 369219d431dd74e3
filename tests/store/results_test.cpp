#include "common/store/results.hpp"

#include <numeric>
#include <random>

#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/store/run_order.hpp"
#include "format/samples.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

using testing::ElementsAre;

// Counts reads, and lets a test change each listing as a racing writer would.
class WatchedStore final : public Store {
 public:
  Result<> put(const std::string& key, const Buffers& contents) override {
    return inner_->put(key, contents);
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return inner_->create(key, contents);
  }
  Result<> remove(const std::string& key) override { return inner_->remove(key); }
  Result<> sync(const std::string& folder) override { return inner_->sync(folder); }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    reads.push_back(size);
    return inner_->read(key, offset, size);
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    auto entries = must(inner_->list(folder));
    if (after_listing) std::exchange(after_listing, nullptr)(entries);
    return entries;
  }

  std::vector<uint64_t> reads;
  std::function<void(std::vector<StoreEntry>&)> after_listing;

 private:
  ScratchFolder scratch_;
  std::unique_ptr<Store> inner_ = must(open_store(scratch_.path));
};

class Results : public testing::Test {
 protected:
  // Stores a lossless block in which every cell holds its own position.
  StoredBlock store_block(const Box& box) {
    std::vector<double> values(box.cells());
    std::iota(values.begin(), values.end(), 0);
    const Record record = encode_block({.dtype = Dtype::kFloat64}, 0, box, std::as_bytes(std::span(values)));
    const Buffers pack = encode_pack({&record, 1});
    must(store_.put("pack", pack));
    return {.box = box, .offset = pack.front().size(), .chunks = record.header.chunks};
  }

  Result<std::vector<double>> read_box(const StoredBlock& block, const Box& target) {
    std::vector<double> values(target.cells(), -1);
    return read_block(store_, "pack", block, Dtype::kFloat64, target,
                      std::as_writable_bytes(std::span(values)))
        .map([&] { return values; });
  }

  WatchedStore store_;
  const Declaration jet_ = sample_declaration();
};

std::vector<double> expected_cells(const Box& block, const Box& target) {
  std::vector<double> values;
  for (uint64_t cell = 0; cell < target.cells(); ++cell) {
    const Extent at{target.start[0] + cell / (target.extent[1] * target.extent[2]) - block.start[0],
                    target.start[1] + cell / target.extent[2] % target.extent[1] - block.start[1],
                    target.start[2] + cell % target.extent[2] - block.start[2]};
    const bool inside = at[0] < block.extent[0] && at[1] < block.extent[1] && at[2] < block.extent[2];
    values.push_back(inside ? static_cast<double>((at[0] * block.extent[1] + at[1]) * block.extent[2] + at[2])
                            : -1);
  }
  return values;
}

TEST_F(Results, ListsRunsOldestFirstAndSkipsStrays) {
  uint64_t sequence = 0;
  for (const char* run : {"9", "10", "a/b"}) {
    RunInfo info{.declaration = jet_, .sequence = ++sequence};
    info.declaration.id.run = run;
    must(store_.put(layout::declaration(info.declaration.id), {wrap(FileKind::kRunInfo, info)}));
  }
  for (const char* stray : {"jet/.owner", "jet/notes", "jet/other/file"}) must(store_.put(stray, {}));
  std::vector<std::string> runs;
  for (const RunInfo& info : must(list_runs(store_, "jet"))) runs.push_back(info.declaration.id.run);
  EXPECT_THAT(runs, ElementsAre("9", "10", "a/b"));
  EXPECT_TRUE(must(list_runs(store_, std::string(300, 'x'))).empty());
  EXPECT_TRUE(fails_with(read_run_info(store_, {"jet", std::string(300, 'x')}), Code::kNotFound));
}

TEST_F(Results, ALostDeclarationIsNeitherAnAbsentRunNorDeclaredAnew) {
  Declaration jet = jet_;
  jet.id.uid = RunUid{7};
  must(store_.put(layout::intact(jet.id), {}));  // Its first opener died.
  EXPECT_TRUE(fails_with(read_run_info(store_, jet.id), Code::kNotFound));
  EXPECT_EQ(must(declare_run(store_, {jet, "ada"})).owner, "ada");
  EXPECT_EQ(must(declare_run(store_, {jet, "bo"})).owner, "ada");
  must(store_.put(layout::manifest(jet.id, 0), text("m")));
  must(store_.remove(layout::declaration(jet.id)));
  EXPECT_TRUE(fails_with(list_runs(store_, jet.id.name), Code::kCorrupt, "declaration: it is missing"));
  EXPECT_TRUE(fails_with(declare_run(store_, {jet}), Code::kCorrupt, "declaration: it is missing"));
}

TEST_F(Results, ANewRunIsTheNewestWhicheverFoldersCameAndWent) {
  const auto declare = [&](int run, std::optional<uint64_t> sequence = {}) {
    RunInfo info{jet_};
    info.declaration.id.run = std::to_string(run);
    store_.reads.clear();
    info.sequence = sequence ? *sequence : must(next_sequence(store_, info.declaration.id));
    EXPECT_LE(store_.reads.size(), 20);
    must(store_.put(layout::declaration(info.declaration.id), {wrap(FileKind::kRunInfo, info)}));
    EXPECT_EQ(must(list_runs(store_, "jet")).back().declaration.id.run, std::to_string(run));
  };
  for (int run = 99; run > 60; --run) declare(run);
  for (int run = 99; run > 70; --run) must(store_.remove(layout::declaration({"jet", std::to_string(run)})));
  declare(99);
  declare(1);
  declare(50, 1000);  // Copied from another store.
  declare(0);
}

TEST_F(Results, ANewRunComesAfterOneWhoseDeclarationReadsDamaged) {
  must(store_.put(layout::declaration(jet_.id), text("damaged")));
  EXPECT_GT(must(next_sequence(store_, {jet_.id.name, "next"})), 0);
}

TEST_F(Results, TellsPublishedDeletedAbsentAndMisplacedApart) {
  for (const StepIndex step : {0, 2})
    must(store_.put(layout::manifest(jet_.id, step), {encode_manifest(sample_manifest())}));
  must(store_.put(layout::manifest(jet_.id, 1), {}));
  EXPECT_TRUE(must(read_manifest(store_, jet_, 0)).has_value());
  EXPECT_FALSE(must(read_manifest(store_, jet_, 1)).has_value());
  EXPECT_TRUE(fails_with(read_manifest(store_, jet_, 2), Code::kCorrupt, "another step"));
  EXPECT_TRUE(fails_with(read_manifest(store_, jet_, 3), Code::kNotFound));
}

TEST_F(Results, APackIndexTakesOneReadUnlessItIsHuge) {
  for (const auto& [records, reads] : {std::pair(100, 1), std::pair(10'000, 2)}) {
    must(store_.put("pack", encode_pack(std::vector(records, sample_records()[0]))));
    store_.reads.clear();
    EXPECT_EQ(must(read_pack_index(store_, "pack")).size(), records);
    EXPECT_EQ(store_.reads.size(), reads);
  }
}

TEST_F(Results, FindsASnapshotThatIsReplacedWhileItLooks) {
  EXPECT_EQ(must(read_newest_snapshot(store_, jet_.id)).generation, 0);
  const auto put = [&](uint64_t generation) {
    must(store_.put(layout::ledger(jet_.id, generation),
                    {wrap(FileKind::kLedgerSnapshot, LedgerSnapshot{generation * 10})}));
  };
  put(1);
  store_.after_listing = [&](auto&) {
    put(2);
    must(store_.remove(layout::ledger(jet_.id, 1)));
  };
  EXPECT_EQ(must(read_newest_snapshot(store_, jet_.id)).snapshot.published, 20);
}

TEST_F(Results, ReadsAnyBoxOfABlockHoweverItIsChunked) {
  std::mt19937_64 random(1);
  for (const Extent& extent : {Extent{70, 65, 66}, Extent{3, 400, 401}, Extent{2, 2, 140'000}}) {
    const StoredBlock block = store_block({{2, 2, 2}, extent});
    for (int round = 0; round < 30; ++round) {
      Box target = block.box;
      for (size_t axis = 0; axis < 3; ++axis) {
        if (random() % 2 == 0) continue;
        target.start[axis] = random() % (extent[axis] + 3);
        target.extent[axis] = random() % (extent[axis] + 3);
      }
      ASSERT_TRUE(must(read_box(block, target)) == expected_cells(block.box, target)) << round;
    }
  }
}

TEST_F(Results, ReadsOnlyTheChunksItNeedsAndAllAtOnce) {
  const StoredBlock block = store_block({.extent = {32, 128, 128}});
  must(read_box(block, {{9, 0, 0}, {10, 1, 1}}));
  must(read_box(block, {{32, 0, 0}, {1, 1, 1}}));
  EXPECT_THAT(store_.reads, ElementsAre(block.chunks[1].size + block.chunks[2].size));
}

TEST_F(Results, ADamagedPackIsNeverRead) {
  const StoredBlock block = store_block({.extent = {8, 8, 8}});
  std::string bytes = text_at(store_, "pack");
  bytes.back() ^= 1;
  must(store_.put("pack", text(bytes)));
  EXPECT_TRUE(fails_with(read_box(block, block.box), Code::kCorrupt, "checksum"));
  bytes.pop_back();
  must(store_.put("pack", text(bytes)));
  EXPECT_TRUE(fails_with(read_box(block, block.box), Code::kCorrupt, "cut short"));
}

}  // namespace
}  // namespace tp
