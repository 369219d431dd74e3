// A store is unmounted, or another takes its place, at a random point of a random sequence of calls.

#include <random>

#include "common/store/forwarding_store.hpp"
#include "common/store/identity.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

// As a server does, it takes each request to whatever is at the path by then.
class ByAddress final : public ForwardingStore {
 public:
  ByAddress(fs::path path, std::function<void()> before_request)
      : path_(std::move(path)), before_request_(std::move(before_request)) {}

 private:
  [[nodiscard]] Result<Store*> target() const override {
    const std::lock_guard lock(mutex_);
    before_request_();
    return opened_.emplace_back(must(open_store(path_))).get();
  }

  fs::path path_;
  std::function<void()> before_request_;
  mutable std::mutex mutex_;
  mutable std::vector<std::unique_ptr<Store>> opened_;
};

enum class Guard : uint8_t { kNone, kOfAFolder, kOfABucket };

// Counts the answers on which a helper would let a copy go, though they are not true of the real store.
int false_answers(uint64_t seed, Guard guard) {
  std::mt19937_64 random(seed);
  const ScratchFolder scratch;
  const fs::path place = scratch.path / "store";
  const fs::path other = scratch.path / "other";
  const std::string folder = "jet/0/steps/0";
  fs::path real = place;
  must(must(open_store(place))->put(folder + "/first", text("pack")));
  fs::create_directory(other);
  if (random() % 2 == 0) must(must(open_store(other))->put(folder + "/foreign", text("pack")));
  auto requests_left = static_cast<int>(3 + random() % 6);
  const auto before_request = [&] {
    if (requests_left-- != 0) return;
    fs::rename(place, real = scratch.path / "away");
    fs::rename(other, place);
  };
  std::unique_ptr<Store> store = std::make_unique<ByAddress>(place, before_request);
  if (guard == Guard::kOfABucket) store = keeping_identity(std::move(store));
  if (guard == Guard::kOfAFolder) store = must(open_store(place, StoreAge::kMustExist));

  // A bucket's other writes rest on witnesses, which test_lost_volume.py tries.
  const Buffers contents = guard == Guard::kOfABucket ? Buffers() : text("pack");
  int answers = 0;
  int wrong = 0;
  const auto judge = [&](bool is_true) {
    ++answers;
    wrong += is_true ? 0 : 1;
  };
  for (int call = 0; call < 12; ++call) {
    if (guard == Guard::kOfAFolder) before_request();
    const std::string key = fmt::format("{}/{}", folder, call);
    const uint64_t kind = random() % 4;
    if (kind == 0 && store->put(key, contents)) judge(fs::exists(real / key));
    if (kind == 1 && store->create(key, contents)) judge(fs::exists(real / key));
    if (kind == 2) {
      if (const auto listed = store->list(folder))
        judge(std::ranges::count(*listed, "first", &StoreEntry::name) == 1);
    }
    if (kind == 3) {
      const Result<Buffer> found = store->read_all(folder + "/first");
      if (found || found.error().code == Code::kNotFound) judge(found.has_value());
    }
  }
  EXPECT_LT(requests_left, 0);
  EXPECT_GT(answers, 0);
  return wrong;
}

// With no guard, which is the planted bug, each seed must do harm.
TEST(SwappedStore, NoAnswerComesFromTheWrongOne) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_GT(false_answers(seed, Guard::kNone), 0);
    EXPECT_EQ(false_answers(seed, Guard::kOfAFolder), 0);
    EXPECT_EQ(false_answers(seed, Guard::kOfABucket), 0);
  }
}

}  // namespace
}  // namespace tp
