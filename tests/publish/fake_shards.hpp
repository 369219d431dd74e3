// A store of several shards and a catalog apart, with a limited number of threads. Work runs at once, and
// keeps its thread for as long as its requests would have taken.
#pragma once

#include <deque>

#include "common/store/shards.hpp"
#include "fake/files.hpp"

namespace tp::testing {

class FakeShards final : public Workers, public Store, private Shards {
 public:
  struct Shard {
    Duration latency = 5ms;
    bool is_silent = false;
    bool fails = false;
    bool is_full = false;
    size_t requests = 0;
  };
  static constexpr size_t kThreads = 48;
  static constexpr Duration kTimeout = 60s;

  FakeShards(sim::Files& files, Loop& loop, size_t count) : all(count), files_(files), loop_(loop) {}

  void run(Lane /*lane*/, std::function<void()> work, std::function<void()> done) override {
    queue_.emplace_back(std::move(work), std::move(done));
    loop_.post([this] { start_next(); });
  }

  Result<> put(const std::string& key, const Buffers& contents) override {
    return ask(home_of(key)).and_then([&] {
      return at(home_of(key)).is_full ? fail(Code::kNoSpace, "it is full") : files_.put(key, contents);
    });
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return ask(home_of(key)).and_then([&] { return files_.create(key, contents); });
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    if (key.ends_with(".pack")) ++pack_reads;
    if (key.ends_with(".pack")) pack_bytes_asked_for += size;
    return ask(home_of(key)).and_then([&] { return files_.read(key, offset, size); });
  }
  Result<> remove(const std::string& key) override {
    return ask(home_of(key)).and_then([&] { return files_.remove(key); });
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    return ask_all(folder).and_then([&] { return files_.list(folder); });
  }
  Result<> sync(const std::string& folder) override { return ask_all(folder); }
  Result<bool> confirm(const std::string& key) override {
    return ask(home_of(key)).map([&] { return !unconfirmed.contains(key); });
  }
  bool agrees_first() override { return is_like_a_bucket; }
  Result<Shards*> shards() override { return static_cast<Shards*>(this); }

  [[nodiscard]] size_t requests() const {
    size_t total = catalog.requests;
    for (const Shard& shard : all) total += shard.requests;
    return total;
  }

  std::vector<Shard> all;
  Shard catalog;
  std::set<std::string> unconfirmed;
  size_t pack_reads = 0;
  uint64_t pack_bytes_asked_for = 0;
  bool is_like_a_bucket = false;  // Several manifests can then be under way.

 private:
  [[nodiscard]] std::vector<ShardInfo> known() const override {
    std::vector<ShardInfo> table;
    for (ShardId id = 0; id < all.size(); ++id) table.push_back({id});
    return table;
  }
  Result<> refresh() override { return ask(kCatalog); }
  [[nodiscard]] ShardId home_of(const std::string& key) const override {
    return shard_in_name(key).value_or(key.find("/steps/") == std::string::npos ? kCatalog : 0);
  }
  Result<ShardProbe> probe(ShardId shard) override {
    return ask(shard).map([] { return ShardProbe(); });
  }
  Result<std::vector<StoreEntry>> list_on(ShardId shard, const std::string& folder) override {
    return ask(shard).and_then([&] { return files_.list(folder); }).map([&](std::vector<StoreEntry> files) {
      std::erase_if(files,
                    [&](const StoreEntry& file) { return home_of(folder + '/' + file.name) != shard; });
      return files;
    });
  }
  Result<> sync_on(ShardId shard, const std::string& /*folder*/) override { return ask(shard); }

  Shard& at(ShardId id) { return id == kCatalog ? catalog : all.at(id); }
  Result<> ask(ShardId id) {
    Shard& shard = at(id);
    ++shard.requests;
    took_ += shard.is_silent ? kTimeout : shard.latency;
    if (shard.is_silent) return fail(Code::kTimeout, "no answer");
    return shard.fails ? fail(Code::kUnavailable, "an internal error") : Result<>();
  }
  Result<> ask_all(const std::string& folder) {
    Result<> asked = ask(kCatalog);
    for (ShardId id = 0; asked && id < all.size() && folder.find("/steps/") != std::string::npos; ++id)
      asked = ask(id);
    return asked;
  }
  void start_next() {
    if (queue_.empty() || busy_ == kThreads) return;
    const auto [work, done] = std::move(queue_.front());
    queue_.pop_front();
    ++busy_;
    took_ = 100us;
    work();
    loop_.at(loop_.now() + took_, [this, then = done] {
      --busy_;
      then();
      start_next();
    });
  }

  sim::Files& files_;
  Loop& loop_;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> queue_;
  size_t busy_ = 0;
  Duration took_{0};
};

}  // namespace tp::testing
