#include "common/store/run_folder.hpp"

#include <random>
#include <thread>

#include "common/format/layout.hpp"
#include "common/format/pack.hpp"
#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "fixtures.hpp"

namespace tp {
namespace {

// Calls `before_change` when a write or removal has been decided on and has yet to take effect.
class PausedStore final : public ForwardingStore {
 public:
  PausedStore(Store& store, bool is_bucket) : store_(store), is_bucket_(is_bucket) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return paused().put(key, contents);
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return paused().create(key, contents);
  }
  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override {
    return create(key, contents);
  }
  Result<> remove(const std::string& key) override { return paused().remove(key); }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return store_.read(key, offset, size).map([&](const Buffer& bytes) {
      std::string text(bytes.text());
      if (key.starts_with(".removed") && damaged_reads-- > 0) text.back() ^= 1;
      return Buffer(std::move(text));
    });
  }
  Result<StoreRoot*> root() override { return is_bucket_ ? nullptr : store_.root(); }

  std::function<void()> before_change = [] {};
  int damaged_reads = 0;

 private:
  [[nodiscard]] Result<Store*> target() const override { return &store_; }
  Store& paused() {
    before_change();
    return store_;
  }

  Store& store_;
  bool is_bucket_;
};

// The parameter says whether the store has no folders to hold, as a bucket.
class Namesakes : public ::testing::TestWithParam<bool> {
 protected:
  using Files = std::map<std::string, std::string>;

  RunId declare(const std::string& run) {
    const RunInfo mine{must(
        normalize({.id = {"jet", run, RunUid{++uids_}}, .fields = {{.name = "u", .shape = {1, 1, 1}}}}))};
    const RunId id = must(declare_run(calm_, mine)).declaration.id;
    for (const std::string& key : keys_of(id)) must(calm_.put(key, {signature(id)}));
    return id;
  }
  static std::vector<std::string> keys_of(const RunId& run) {
    return {layout::manifest(run, 0), layout::epoch(run, 3), layout::ledger(run, 3), layout::finished(run)};
  }
  static Buffer signature(const RunId& run) { return Buffer(std::to_string(static_cast<uint64_t>(run.uid))); }
  [[nodiscard]] Files files_of(const RunId& run) const {
    Files files;
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(scratch_.path / layout::run_folder(run))) {
      const std::string key = entry.path().lexically_relative(scratch_.path);
      if (entry.is_regular_file()) files[key] = must(real_->read_all(key)).text();
    }
    return files;
  }
  // On another thread, as by another process.
  RunId replace(const RunId& run, uint64_t way) {
    RunId next;
    std::jthread([&] {
      const std::filesystem::path home = scratch_.path / layout::home_folder(run);
      if (way % 3 == 0) std::filesystem::rename(home, archive_.path / std::to_string(uids_));
      if (way % 3 == 1) std::filesystem::remove_all(home);
      while (way % 3 == 2 && !std::filesystem::is_empty(home))
        std::filesystem::remove_all(*std::filesystem::directory_iterator(home));
      next = declare(run.run);
    }).join();
    return next;
  }

  ScratchFolder scratch_;
  ScratchFolder archive_;
  std::unique_ptr<Store> real_ = must(open_store(scratch_.path));
  PausedStore calm_{*real_, GetParam()};
  PausedStore store_{*real_, GetParam()};
  uint64_t uids_ = 0;
};

Result<> change_at_random(Store& store, const RunId& run, const std::string& key, std::mt19937_64& random) {
  const Buffers late{Buffer(std::string("late"))};
  const auto any = [](bool /*outcome*/) {};
  switch (random() % 4) {
    case 0:
      return store.put(key, late);
    case 1:
      return store.remove(key);
    case 2:
      return store.create(layout::epoch(run, 4), late).map(any);
    default:
      return store.create_agreed(layout::manifest(run, 1), late).map(any);
  }
}

// Each seed is also played with a look and then a call by name, to show that its pause is one that does harm.
TEST_P(Namesakes, NoPausedChangeReachesTheNextRunOfTheName) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    for (const bool by_name : {false, true}) {
      std::mt19937_64 random(seed);
      RunId run = declare(fmt::format("r{}{}", seed, by_name));
      for (int life = 0; life < 3; ++life) {
        RunId next;
        Files before;
        store_.before_change = [&, way = random()] {
          if (!before.empty()) return;
          next = replace(run, way);
          std::jthread([&] { before = files_of(next); }).join();
        };
        RunFolder folder(store_, run);
        const size_t which = random() % keys_of(run).size();
        if (by_name) store_.before_change();
        const RunId& aim = by_name ? next : run;
        std::ignore = change_at_random(by_name ? static_cast<Store&>(store_) : folder, aim,
                                       keys_of(aim)[which], random);
        ASSERT_EQ(files_of(next) == before, !by_name);
        EXPECT_TRUE(fails_with(folder.list(layout::manifest_folder(run)), Code::kClosed));
        EXPECT_TRUE(fails_with(folder.put(layout::closed(run), {}), Code::kClosed));
        EXPECT_NE(folder.read_all(layout::ledger(run, 3)).value_or(Buffer()).text(), signature(next).text());
        run = next;
      }
    }
  }
}

TEST_P(Namesakes, ALateFirstManifestDoesNotBlockTheName) {
  const RunId run = declare("r");
  store_.before_change = [&] { std::filesystem::remove_all(scratch_.path / "jet/r"); };
  EXPECT_TRUE(fails_with(RunFolder(store_, run).put(layout::manifest(run, 0), {}), Code::kClosed));
  EXPECT_NE(declare("r").uid, run.uid);
}

TEST_P(Namesakes, TheSecondRunCanBeRenamedAndOutlivesItsDeclaration) {
  const RunId second = replace(declare("r"), 0);
  std::filesystem::rename(scratch_.path / "jet/r", scratch_.path / "jet/final");
  const RunId renamed = must(identify_run(calm_, {"jet", "final"}));
  EXPECT_EQ(must(RunFolder(calm_, renamed).read_all(layout::manifest(renamed, 0))).text(),
            signature(second).text());
  must(real_->remove(layout::declaration(renamed)));
  EXPECT_TRUE(fails_with(read_run_info(calm_, renamed.by_name()), Code::kCorrupt));
  EXPECT_TRUE(must(is_in_store(calm_, renamed)));
}

TEST_P(Namesakes, AFileThatIsReadWronglyIsNotBroughtBackSo) {
  const RunId run = declare("r");
  const std::string key = layout::step_file(run, 1, "a.pack");
  const Buffer pack = join(encode_pack({}));
  must(real_->put(aside(run, key), {pack}));
  store_.damaged_reads = 1000;
  must(bring_back(store_, run));
  EXPECT_FALSE(must(has_file(*real_, key)));
  store_.damaged_reads = 1;
  must(bring_back(store_, run));
  EXPECT_EQ(must(real_->read_all(key)).text(), pack.text());
}

INSTANTIATE_TEST_SUITE_P(InAFolderOrABucket, Namesakes, ::testing::Bool());

}  // namespace
}  // namespace tp
