#include "common/store/agreeing_store.hpp"

#include <mutex>
#include <random>
#include <thread>

#include "store/fixtures.hpp"

namespace tp {
namespace {

using namespace std::chrono_literals;

struct Versions {
  std::mutex mutex;
  std::map<std::string, std::set<std::string>> by_key;
};

// Every create tests and writes far apart. From its call number `last` on, it does nothing, as if it had
// died.
class SlippingStore final : public Store {
 public:
  SlippingStore(Store& store, Versions& versions, int last, std::chrono::milliseconds delay = 0ms)
      : store_(store), versions_(versions), left_(last), delay_(delay) {}

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    if (const Result<> alive = step(); !alive) return fail(alive.error());
    if (store_.read_all(key)) return false;
    std::this_thread::sleep_for(20ms);
    must(store_.put(key, contents));
    const std::lock_guard lock(versions_.mutex);
    versions_.by_key[key].emplace(join(contents).text());
    return true;
  }
  Result<> put(const std::string& key, const Buffers& contents) override {
    return step().and_then([&] { return store_.put(key, contents); });
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return step().and_then([&] { return store_.read(key, offset, size); });
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    return step().and_then([&] { return store_.list(folder); });
  }
  Result<> remove(const std::string& key) override {
    return step().and_then([&] { return store_.remove(key); });
  }
  Result<> sync(const std::string& folder) override { return store_.sync(folder); }

 private:
  Result<> step() {
    std::this_thread::sleep_for(delay_ + 1us * (std::random_device()() % 3000));
    return left_-- > 0 ? Result<>() : fail(Code::kUnavailable, "dead");
  }

  Store& store_;
  Versions& versions_;
  std::atomic<int> left_;
  std::chrono::milliseconds delay_;
};

// Takes files of up to `most` bytes, and no create.
class CrampedStore final : public Store {
 public:
  CrampedStore(Store& store, size_t most) : store_(store), most_(most) {}

  Result<bool> create(const std::string& /*key*/, const Buffers& /*contents*/) override { return full(); }
  Result<> put(const std::string& key, const Buffers& contents) override {
    return total_size(contents) > most_ ? full() : store_.put(key, contents);
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return store_.read(key, offset, size);
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override { return store_.list(folder); }
  Result<> remove(const std::string& key) override { return store_.remove(key); }
  Result<> sync(const std::string& folder) override { return store_.sync(folder); }

 private:
  static tl::unexpected<Error> full() { return fail(Code::kUnavailable, "full"); }

  Store& store_;
  size_t most_;
};

// A rival casts a higher ballot before each of the first listings. The last one may also create the file.
class ContestedStore final : public Store {
 public:
  struct Counts {
    int ballots = 0;
    std::atomic<int> removals = 0;
  };

  ContestedStore(Store& store, Counts& counts, int rivals, std::string won = "")
      : store_(store), counts_(counts), left_(rivals), won_(std::move(won)) {}

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return store_.create(key, contents);
  }
  Result<> put(const std::string& key, const Buffers& contents) override {
    if (contents.empty()) ++counts_.ballots;
    return store_.put(key, contents);
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return store_.read(key, offset, size);
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    if (left_-- > 0) must(store_.put(fmt::format("{}/{:012}-rival", folder, round_ += 10), {}));
    if (left_ == 0 && !won_.empty()) must(store_.put(won_, text("rival")));
    return store_.list(folder);
  }
  Result<> remove(const std::string& key) override {
    ++counts_.removals;
    return store_.remove(key);
  }
  Result<> sync(const std::string& folder) override { return store_.sync(folder); }

 private:
  Store& store_;
  Counts& counts_;
  int left_;
  std::string won_;
  int round_ = 0;
};

class AgreeingStore : public testing::Test {
 protected:
  Result<bool> create(const std::string& key, int caller, int calls = INT32_MAX) {
    return make_agreeing_store(std::make_unique<SlippingStore>(*store, versions, calls))
        ->create(key, text(std::to_string(caller)));
  }

  void fail_to_create(const std::string& key, int caller, size_t most) {
    EXPECT_FALSE(make_agreeing_store(std::make_unique<CrampedStore>(*store, most))
                     ->create(key, text(std::to_string(caller))));
  }
  ptrdiff_t files() {
    const auto is_file = [](const auto& entry) { return entry.is_regular_file(); };
    return std::ranges::count_if(std::filesystem::recursive_directory_iterator(scratch / "jet"), is_file);
  }

  ScratchFolder scratch;
  std::unique_ptr<Store> store = must(open_store(scratch.path));
  Versions versions;
};

TEST_F(AgreeingStore, RacingCreatesWriteOneVersionAndItsAuthorWins) {
  for (int race = 0; race < 30; ++race) {
    const std::string key = fmt::format("jet/r/manifests/{}", race);
    std::array<bool, 4> won{};
    at_once(won.size(), [&](int caller) { won.at(caller) = must(create(key, caller)); });
    ASSERT_EQ(versions.by_key[key].size(), 1);
    for (int caller = 0; caller < std::ssize(won); ++caller)
      EXPECT_EQ(won.at(caller), text_at(*store, key) == std::to_string(caller));
  }
}

TEST_F(AgreeingStore, ExpectedCreatesRaceWithOthersAndWriteOneVersion) {
  for (int race = 0; race < 20; ++race) {
    const std::string key = fmt::format("jet/r/epochs/{}", race);
    std::array<bool, 4> won{};
    at_once(won.size(), [&](int caller) {
      const auto own = make_agreeing_store(std::make_unique<SlippingStore>(*store, versions, INT32_MAX));
      if (caller > 0) own->expect_create(key);
      std::this_thread::sleep_for(race * 1ms);
      if (caller < 3) won.at(caller) = must(own->create(key, text(std::to_string(caller))));
    });
    ASSERT_EQ(versions.by_key[key].size(), 1);
    for (int caller = 0; caller < std::ssize(won); ++caller)
      EXPECT_EQ(won.at(caller), text_at(*store, key) == std::to_string(caller));
  }
}

TEST_F(AgreeingStore, AnExpectedCreateThatComesTooLateChangesNothingAndLeavesNoBallot) {
  const std::string key = "jet/r/declaration";
  {
    const auto late = make_agreeing_store(std::make_unique<SlippingStore>(*store, versions, INT32_MAX));
    late->expect_create(key);
    EXPECT_TRUE(must(create(key, 1)));
    EXPECT_FALSE(must(late->create(key, text("2"))));
  }
  EXPECT_EQ(text_at(*store, key), "1");
  EXPECT_EQ(files(), 1);
}

TEST_F(AgreeingStore, RacersInASlowStoreLetTheLeaderFinish) {
  constexpr int kCalls = 24;  // For each, of which one that is alone needs 8.
  at_once(4, [&](int race) {
    at_once(4, [&](int caller) {
      std::this_thread::sleep_for(caller * 200ms);
      const auto slow = make_agreeing_store(std::make_unique<SlippingStore>(*store, versions, kCalls, 300ms));
      EXPECT_TRUE(
          slow->create(fmt::format("jet/r/members/{}", race), text(std::to_string(caller))).has_value());
    });
  });
}

TEST_F(AgreeingStore, ACallerThatWasOutbidCastsNoBallotWhileOthersGetFurther) {
  ContestedStore::Counts counts;
  const auto own = make_agreeing_store(std::make_unique<ContestedStore>(*store, counts, 4));
  EXPECT_TRUE(must(own->create("jet/r/declaration", text("1"))));
  EXPECT_EQ(counts.ballots, 2);
}

TEST_F(AgreeingStore, ACallerThatOnlyWaitedRemovesOnlyItsOwnBallot) {
  const std::string key = "jet/r/declaration";
  ContestedStore::Counts counts;
  const auto own = make_agreeing_store(std::make_unique<ContestedStore>(*store, counts, 4, key));
  EXPECT_FALSE(must(own->create(key, text("1"))));
  EXPECT_EQ(counts.removals, 1);
}

TEST_F(AgreeingStore, CallersThatDieAtAnyPointNeitherBlockTheFileNorChangeIt) {
  constexpr int kCalls = 8;
  for (int deaths = 0; deaths < kCalls * kCalls; ++deaths) {
    const std::string key = fmt::format("jet/r/manifests/{}", deaths);
    at_once(2,
            [&](int caller) { (void)create(key, caller, caller == 0 ? deaths % kCalls : deaths / kCalls); });
    must(create(key, 9));
    ASSERT_EQ(versions.by_key[key].size(), 1);
  }
}

TEST_F(AgreeingStore, ALoneCreateWinsAndLeavesOnlyItsFile) {
  EXPECT_TRUE(must(create("jet/r/declaration", 1)));
  EXPECT_FALSE(must(create("jet/r/declaration", 2)));
  EXPECT_EQ(files(), 1);
}

TEST_F(AgreeingStore, CreatesThatFailLeaveOneBallotAndTheVoteThatCounts) {
  const std::string key = "jet/r/manifests/0";
  for (int caller = 0; caller < 20; ++caller) {
    fail_to_create(key, caller, caller % 10 < 5 ? 0 : 100);
    ASSERT_LE(files(), 2) << caller;
  }
  fail_to_create(key, 20, 0);
  EXPECT_FALSE(must(create(key, 21)));
  EXPECT_EQ(text_at(*store, key), "5");
  EXPECT_EQ(files(), 1);
}

TEST_F(AgreeingStore, AVoteThatIsReadWronglyIsNotAdopted) {
  const std::string key = "jet/r/manifests/0";
  fail_to_create(key, 5, 100);
  const std::string ballots = "jet/r/" + must(store->list("jet/r")).at(0).name;
  const std::string vote = ballots + '/' + must(store->list(ballots)).back().name;
  must(store->put(vote, text("4")));
  EXPECT_FALSE(create(key, 6));
  must(store->put(vote, text("5")));
  EXPECT_FALSE(must(create(key, 6)));
  EXPECT_EQ(text_at(*store, key), "5");
}

TEST_F(AgreeingStore, CallersThatFailDoNotLetOthersWriteTwoVersions) {
  for (int race = 0; race < 30; ++race) {
    const std::string key = fmt::format("jet/r/manifests/{}", race);
    at_once(5, [&](int caller) {
      if (caller < 3) return void(create(key, caller));
      const auto cramped = make_agreeing_store(std::make_unique<CrampedStore>(*store, caller == 3 ? 0 : 100));
      for (int tries = 0; tries < 3; ++tries) (void)cramped->create(key, text(std::to_string(caller)));
    });
    ASSERT_EQ(versions.by_key[key].size(), 1);
  }
}

}  // namespace
}  // namespace tp
