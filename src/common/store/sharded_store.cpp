#include "common/store/sharded_store.hpp"

#include "common/store/exclusive.hpp"
#include "common/store/keys.hpp"
#include "common/store/owners.hpp"

namespace tp {
namespace {

using enum ShardView::Stage;
using Entries = std::vector<StoreEntry>;
using View = std::shared_ptr<const ShardView>;
using Write = std::function<Result<>(Store&)>;

bool is_bulk(const std::string& key) { return depth_in_steps(key) == StepsDepth::kFile; }

Result<> write_on_shard(ShardSet& set, ShardId shard, const std::string& key, const Write& write) {
  const Result<View> found = set.view_with(shard);
  if (!found && found.error().code == Code::kNotFound)
    return fail(Code::kInvalid, "{}: {}", key, found.error().message);
  if (!found) return fail(found.error());
  const ShardView& view = **found;
  const ShardId there = view.table.stand_in_for(shard, key);
  if (Result<> own = set.check_is_own(view, there); !own) return own;
  const Result<bool> is_sealed =
      set.ask(
             view, there,
             [&](Store& store) {
               return (view.is_catalog(there) ? Result<>() : follow_owner_on_shard(set.catalog(), store, key))
                   .and_then([&] { return write(store); });
             })
          .and_then([&] { return set.is_sealed(view, there); });
  if (is_sealed != true) return is_sealed.map([](bool /*it_is*/) {});
  return set.refresh().and_then([&]() -> Result<> {
    const View now = set.view();
    // A catalog that was restored may be older than the seal.
    if (now->table.shards[there].state == ShardState::kActive) return {};
    return write_on_shard(set, now->table.successor_of(there, key), key, write);
  });
}

// In a store of an earlier release. Builds before the table kept a new run's small files on the first shard.
Result<Buffer> read_ungathered(const ShardView& view, const std::string& key, uint64_t offset,
                               uint64_t size) {
  const ShardId home = hashed_shard(key, view.table.first_count);
  Result<Buffer> bytes = view.links[home]->read(key, offset, size);
  if (bytes || bytes.error().code != Code::kNotFound || home == 0) return bytes;
  return view.links.front()->read(key, offset, size);
}

class ShardedStore final : public Store {
 public:
  explicit ShardedStore(std::shared_ptr<ShardSet> set) : set_(std::move(set)) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return write(key, [&](Store& store) { return store.put(key, contents); });
  }

  Result<> put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) override {
    return write(key, [&](Store& store) { return store.put_leaving(key, contents, free_bytes); });
  }

  Result<> send_ahead(const std::string& key, const Buffers& start,
                      std::unique_ptr<Upload>& upload) override {
    return write(key, [&](Store& store) { return store.send_ahead(key, start, upload); });
  }

  // The mean of the shards that take files and tell, since writers choose those with room.
  std::optional<StoreSpace> space() override {
    const View view = set_->view();
    StoreSpace sum;
    uint64_t count = 0;
    for (const ShardInfo& shard : set_->known()) {
      if (shard.state != ShardState::kActive || shard.is_silent || shard.id >= view->links.size()) continue;
      if (const std::optional<StoreSpace> space = view->links[shard.id]->space()) {
        sum = {sum.total_bytes + space->total_bytes, sum.free_bytes + space->free_bytes};
        ++count;
      }
    }
    if (count == 0) return std::nullopt;
    return StoreSpace{sum.total_bytes / count, sum.free_bytes / count};
  }

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return ready_to_create(key).and_then([&] { return catalog().create(key, contents); });
  }

  Result<std::optional<Buffer>> agree(const std::string& key, const Buffer& mine) override {
    return ready_to_create(key).and_then([&] { return catalog().agree(key, mine); });
  }

  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override {
    return ready_to_create(key).and_then([&] { return catalog().create_agreed(key, contents); });
  }

  Result<> end_agreement(const std::string& key) override { return catalog().end_agreement(key); }
  bool agrees_first() override { return catalog().agrees_first(); }

  void expect_create(const std::string& key) override {
    if (creates_exclusively_) catalog().expect_create(key);
  }

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    if (is_bulk(key))
      return by_newest_table(false,
                             [&](const ShardView& view) { return read_bulk(view, key, offset, size); });
    if (set_->view()->stage == kTabled) return catalog().read(key, offset, size);
    return by_newest_table(true, [&](const ShardView& view) {
      return view.stage == kEarlier ? read_ungathered(view, key, offset, size)
                                    : catalog().read(key, offset, size);
    });
  }

  Result<> remove(const std::string& key) override {
    if (const Result<> ready = set_->ready_to_read(); !ready || set_->view()->stage == kUnused)
      return ready.and_then([&] { return catalog().remove(key); });
    if (Result<> ready = set_->ready_to_write(); !ready) return ready;
    if (!is_bulk(key)) return catalog().remove(key);
    return by_newest_table(false, [&](const ShardView& view) { return remove_bulk(view, key); });
  }

  Result<Entries> list(const std::string& folder) override {
    const bool is_spread = depth_in_steps(folder) != StepsDepth::kElsewhere;
    if (!is_spread && set_->view()->stage == kTabled) return catalog().list(folder);
    return by_newest_table(true, [&](const ShardView& view) {
      return is_spread || view.stage == kEarlier ? list_all(view, folder) : catalog().list(folder);
    });
  }

  Result<> sync(const std::string& folder) override {
    if (depth_in_steps(folder) == StepsDepth::kElsewhere) return catalog().sync(folder);
    return by_newest_table(false, [&](const ShardView& view) {
      const std::vector<ShardId> ids = all_places(view);
      return overlap(ids.size(), [&](size_t at) {
        return set_->ask(view, ids[at], [&](Store& store) { return store.sync(folder); });
      });
    });
  }

  // A file that nobody vouches for may have come to a sealed shard after its listing.
  Result<bool> confirm(const std::string& key) override {
    if (!is_bulk(key)) return catalog().confirm(key);
    return set_->view_with(set_->view()->table.named_by(key)).and_then([&](const View& view) {
      const ShardId there = view->table.stand_in_for(view->table.named_by(key), key);
      bool is_durable = false;
      return set_
          ->ask(*view, there,
                [&](Store& store) { return store.confirm(key).map([&](bool is) { is_durable = is; }); })
          .and_then([&] { return set_->is_sealed(*view, there); })
          .map([&](bool is_sealed) { return is_durable && !is_sealed; });
    });
  }

  Result<Shards*> shards() override { return set_.get(); }

  std::vector<Store*> parts() override {
    const View view = set_->view();
    std::vector<Store*> stores{&catalog()};
    for (const ShardId id : view->with_files()) {
      if (!view->is_catalog(id)) stores.push_back(view->links[id].get());
    }
    return stores;
  }

  // A store in front of this one gives itself as its only part while it is down.
  Result<StoreRoot*> root() override { return fail(Code::kUnavailable, "the store was down a moment ago"); }

  [[nodiscard]] size_t calls_at_once() const override {
    const View view = set_->view();
    size_t most = catalog().calls_at_once();
    for (const std::shared_ptr<ShardLink>& link : view->links) {
      if (link->is_bucket()) most = std::max(most, link->calls_at_once());
    }
    return most;
  }

 private:
  [[nodiscard]] Store& catalog() const { return set_->catalog(); }

  // Repeats a call whose answer may rest on an old table: one that failed, or with `always` any.
  template <class Call>
  std::invoke_result_t<Call, const ShardView&> by_newest_table(bool always, const Call& call) {
    if (const Result<> ready = set_->ready_to_read(); !ready) return fail(ready.error());
    while (true) {
      const View view = set_->view();
      auto answer = call(*view);
      if ((answer && !always) || view->stage == kUnused) return answer;
      const bool is_an_answer = answer || answer.error().code == Code::kNotFound;
      if (const Result<> read = set_->refresh(); !read && is_an_answer) return fail(read.error());
      if (set_->view() == view) return answer;
    }
  }

  Result<> write(const std::string& key, const Write& write) {
    return set_->ready_to_write().and_then([&] {
      return is_bulk(key) ? write_on_shard(*set_, set_->view()->table.named_by(key), key, write)
                          : write(catalog());
    });
  }

  // Checked only when it matters, since hundreds of helpers may start at once, and most never create a file.
  Result<> ready_to_create(const std::string& key) {
    if (is_bulk(key))
      return fail(Code::kInvalid, "{} is a step's file, which shards cannot create exclusively", key);
    if (Result<> ready = set_->ready_to_write(); !ready || creates_exclusively_) return ready;
    return check_exclusive_create(catalog()).map([&] { creates_exclusively_ = true; });
  }

  Result<Buffer> read_bulk(const ShardView& view, const std::string& key, uint64_t offset, uint64_t size) {
    const ShardId home = set_->home_of(key);
    const ShardId there = view.table.stand_in_for(view.table.named_by(key), key);
    if (there != kCatalog && there >= view.links.size())
      return fail(Code::kNotFound, "{} names a shard that the store does not have", key);
    Buffer bytes;
    const Result<> read = set_->ask(view, there, [&](Store& store) {
      return store.read(key, offset, size).map([&](Buffer&& found) { bytes = std::move(found); });
    });
    if (read) return bytes;
    if (read.error().code != Code::kNotFound) return fail(read.error());
    if (const Result<bool> marked = set_->is_sealed(view, there); !marked) return fail(marked.error());
    if (home < view.links.size() && view.table.shards[home].state == ShardState::kForgotten)
      return fail(Code::kNotFound, "{} was on shard {}, which has been given up", key, home);
    return fail(read.error());
  }

  // A shard that is being retired may have passed a copy on already.
  Result<> remove_bulk(const ShardView& view, const std::string& key) {
    const ShardTable& table = view.table;
    for (ShardId shard = table.named_by(key);; shard = table.successor_of(shard, key)) {
      shard = table.stand_in_for(shard, key);
      if (shard != kCatalog && shard >= view.links.size()) return {};
      const Result<> removed = set_->check_is_own(view, shard).and_then([&] {
        return set_->ask(view, shard, [&](Store& store) { return store.remove(without_alias(key)); });
      });
      if (!removed || shard == kCatalog || table.shards[shard].state == ShardState::kActive) return removed;
    }
  }

  static std::vector<ShardId> all_places(const ShardView& view) {
    std::vector<ShardId> ids = view.with_files();
    if (!view.is_catalog(0)) ids.push_back(kCatalog);
    return ids;
  }

  // A partial listing would pass for one with files missing, so any failure is that of all.
  Result<Entries> list_all(const ShardView& view, const std::string& folder) {
    const std::vector<ShardId> ids = all_places(view);
    std::vector<Entries> listings(ids.size());
    const Result<> listed =
        for_each_in_parallel(ids.size(), calls_at_once() > 1 ? ids.size() : 1, [&](size_t at) {
          return set_->list(view, ids[at], folder).map([&](Entries&& entries) {
            listings[at] = std::move(entries);
          });
        });
    return listed.map([&] {
      Entries merged;
      for (Entries& entries : listings) std::ranges::move(entries, std::back_inserter(merged));
      tidy_listing(merged);
      return merged;
    });
  }

  const std::shared_ptr<ShardSet> set_;
  std::atomic<bool> creates_exclusively_ = false;
};

}  // namespace

std::unique_ptr<Store> make_sharded_store(std::shared_ptr<ShardSet> shards) {
  return std::make_unique<ShardedStore>(std::move(shards));
}

Result<> put_on_shard(ShardSet& shards, ShardId shard, const std::string& key, const Buffers& contents) {
  return write_on_shard(shards, shard, key, [&](Store& store) { return store.put(key, contents); });
}

}  // namespace tp
