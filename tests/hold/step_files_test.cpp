#include "helper/hold/step_files.hpp"

#include <condition_variable>
#include <mutex>

#include "common/format/layout.hpp"
#include "format/samples.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

constexpr size_t kPacks = 4;

// A read fails unless one for each pack begins while it waits.
class GatheringStore final : public Store {
 public:
  Result<> put(const std::string& key, const Buffers& contents) override {
    return inner_->put(key, contents);
  }
  Result<bool> create(const std::string& /*key*/, const Buffers& /*contents*/) override { return false; }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override { return inner_->list(folder); }
  Result<> remove(const std::string& key) override { return inner_->remove(key); }
  Result<> sync(const std::string& folder) override { return inner_->sync(folder); }
  [[nodiscard]] size_t calls_at_once() const override { return kPacks; }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    std::unique_lock lock(mutex_);
    if (++reads_ == kPacks) gathered_.notify_all();
    if (!gathered_.wait_for(lock, 30s, [this] { return reads_ >= kPacks; }))
      return fail(Code::kTimeout, "the reads take turns");
    return inner_->read(key, offset, size);
  }

 private:
  ScratchFolder scratch_;
  std::unique_ptr<Store> inner_ = must(open_store(scratch_.path));
  std::mutex mutex_;
  std::condition_variable gathered_;
  size_t reads_ = 0;
};

TEST(FindPacked, ReadsTheIndexesSideBySideAndPassesOverADamagedOne) {
  GatheringStore store;
  Record record = sample_records()[0];
  const StepName step{record.run, record.header.step};
  std::set<RecordVersion> wanted;
  for (Slot slot = 0; slot < kPacks; ++slot) {
    record.header.slot = slot;
    if (slot != 1) wanted.insert(version_of(record.header));
    const Buffers pack = slot == 0 ? Buffers{Buffer(std::string(100, 'x'))} : encode_pack({&record, 1});
    must(store.put(layout::step_file(step.run, step.step, fmt::format("{}{}", slot, layout::kPackSuffix)),
                   pack));
  }
  std::vector<Slot> found;
  for (const auto& [version, body] : must(find_packed(store, step, wanted, {""}))) {
    found.push_back(version.key.slot);
    EXPECT_EQ(must(read_body(store, body)).text(), join(record.body).text());
  }
  EXPECT_EQ(found, (std::vector<Slot>{2, 3}));
}

// As a writer leaves it whose sync of the folder has failed.
TEST(UnconfirmedPack, LetsNoCopyGoAndIsWrittenAgainForAnAssembler) {
  const ScratchFolder scratch;
  const std::unique_ptr<Store> store = must(open_store(scratch.path));
  const Record record = sample_records()[0];
  const StepName step{{"sim", "0"}, 0};
  const std::set<RecordVersion> wanted{version_of(record.header)};
  const std::filesystem::path folder = scratch.path / layout::step_folder(step.run, 0);
  must(store->put(layout::step_file(step.run, 0, "a.pack"), encode_pack({&record, 1})));
  EXPECT_EQ(vouched_pack(*store, step, "a.pack", "b.pack"), "a.pack");
  std::filesystem::create_hard_link(folder / "a.pack", folder / ".tmp-pack-1");

  EXPECT_TRUE(must(find_safe(*store, step, wanted, "")).empty());
  EXPECT_FALSE(must(find_packed(*store, step, wanted, {""})).at(*wanted.begin()).is_safe);
  EXPECT_EQ(vouched_pack(*store, step, "a.pack", "b.pack"), "b.pack");
  EXPECT_EQ(must(find_safe(*store, step, wanted, "")), wanted);

  std::filesystem::resize_file(folder / "a.pack", std::filesystem::file_size(folder / "a.pack") - 1);
  EXPECT_EQ(vouched_pack(*store, step, "a.pack", "c.pack").error().code, Code::kCorrupt);
}

}  // namespace
}  // namespace tp
