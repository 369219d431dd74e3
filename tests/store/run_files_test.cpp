#include "common/store/run_files.hpp"

#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "fixtures.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

class RunFiles : public ::testing::Test {
 protected:
  RunFiles() { declare(run_); }

  void declare(const RunId& id) {
    must(declare_run(*store_, {must(normalize({.id = id, .fields = {{.name = "u", .shape = {1, 1, 1}}}}))}));
  }
  void archive() const { fs::rename(folder_, archive_.path / "r"); }
  void put_back() const { fs::rename(archive_.path / "r", folder_); }
  // `meanwhile` happens between the first look at the declaration and the write.
  bool write(std::function<void()> meanwhile = nullptr) {
    return must(write_run_file(*store_, run_, key_, [&](const std::string& key) {
      if (meanwhile) std::exchange(meanwhile, nullptr)();
      return store_->put(key, {pack_});
    }));
  }
  bool has(const std::string& key) { return must(has_file(*store_, key)); }

  const RunId run_{"jet", "r", RunUid{7}};
  const RunId namesake_{"jet", "r", RunUid{8}};
  const std::string key_ = layout::step_file(run_, 3, "a.pack");
  const Buffer pack_ = join(encode_pack({}));
  ScratchFolder scratch_;
  ScratchFolder archive_;
  const fs::path folder_ = scratch_.path / "jet/r";
  std::unique_ptr<Store> store_ = must(open_store(scratch_.path));
};

TEST_F(RunFiles, AFileWaitsAsideUntilItsFolderIsBack) {
  archive();
  EXPECT_FALSE(write());
  EXPECT_FALSE(must(bring_back(*store_, run_)));
  EXPECT_FALSE(fs::exists(folder_));
  put_back();
  EXPECT_TRUE(must(bring_back(*store_, run_)));
  EXPECT_EQ(must(store_->read_all(key_)).text(), pack_.text());
  EXPECT_FALSE(fs::exists(scratch_.path / ".removed"));
}

TEST_F(RunFiles, AFolderThatLeavesDuringTheWriteIsNotMadeAgain) {
  EXPECT_FALSE(write([this] { archive(); }));
  EXPECT_FALSE(fs::exists(folder_));
  EXPECT_TRUE(has(aside(run_, key_)));
}

TEST_F(RunFiles, AFolderThatReturnsDuringTheWriteGetsTheFile) {
  archive();
  write([this] { put_back(); });
  EXPECT_TRUE(has(key_));
}

TEST_F(RunFiles, ANamesakeGetsNothing) {
  archive();
  declare(namesake_);
  EXPECT_FALSE(write());
  EXPECT_FALSE(must(bring_back(*store_, run_)));
  EXPECT_FALSE(must(bring_back(*store_, namesake_)));
  EXPECT_FALSE(has(key_));
  EXPECT_TRUE(has(aside(run_, key_)));
}

TEST_F(RunFiles, AFileThatLandsInANamesakeIsAlsoPutAside) {
  EXPECT_FALSE(write([this] {
    archive();
    declare(namesake_);
  }));
  EXPECT_TRUE(has(aside(run_, key_)));
}

TEST_F(RunFiles, AManifestThatLandsInANamesakeIsWithdrawn) {
  const std::string key = layout::manifest(run_, 0);
  const Buffer own(std::string("own"));
  must(store_->put(key, {own}));
  RunFolder folder(*store_, run_);
  must(withdraw_if_removed(folder, key, own));
  EXPECT_TRUE(has(key));
  archive();
  declare(namesake_);
  must(store_->put(key, {own}));
  EXPECT_FALSE(withdraw_if_removed(folder, key, Buffer(std::string("another"))));
  EXPECT_TRUE(has(key));
  EXPECT_FALSE(withdraw_if_removed(folder, key, own));
  EXPECT_FALSE(has(key));
}

TEST_F(RunFiles, ARunWithADamagedDeclarationKeepsItsFiles) {
  must(store_->put(layout::declaration(run_), {Buffer(std::string("damaged"))}));
  EXPECT_TRUE(write());
  EXPECT_TRUE(has(key_));
}

TEST(RunUids, AnIdOfAnEarlierReleaseGetsOneFromItsName) {
  const auto stored = [](const std::string& name, const std::string& run) {
    return must(deserialize<RunId>(bytes_of(serialize(std::pair(name, run)))));
  };
  EXPECT_NE(stored("jet", "r").uid, RunUid::kUnknown);
  EXPECT_NE(stored("jet", "r").uid, stored("je", "tr").uid);
  const RunId name{"jet", "r"};
  EXPECT_EQ(must(deserialize<RunId>(bytes_of(serialize(name)))), name);
}

}  // namespace
}  // namespace tp
