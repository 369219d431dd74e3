// A catalog and its shards: which there are, whether each is the right one, and calls on one of them. Opening
// it asks the catalog, and no shard unless the location differs from what the table has. Thread-safe.
#pragma once

#include <mutex>

#include "common/store/shard_link.hpp"
#include "common/store/shard_list.hpp"
#include "common/store/shard_markers.hpp"
#include "common/store/shard_table.hpp"

namespace tp {

// What was last read. It never changes.
struct ShardView {
  enum class Stage : uint8_t {
    kUnused,   // The first write marks it. Someone else may yet do so in another order.
    kEarlier,  // An earlier release's, with every file placed by its hash. It is only read: see gather.hpp.
    kTabled,
  };
  Stage stage = Stage::kUnused;
  uint64_t tables = 0;  // How many the catalog has.
  ShardTable table;     // Without one, that which it would get.
  std::vector<std::shared_ptr<ShardLink>> links;

  [[nodiscard]] ShardMarker marker_of(ShardId shard) const {
    return {table.set, shard, table.first_count, table.catalog};
  }
  [[nodiscard]] bool is_catalog(ShardId shard) const {
    return shard == kCatalog || (shard == 0 && table.catalog.empty());
  }
  [[nodiscard]] std::vector<ShardId> with_files() const;
};

// For whoever would change a store whose stage is kEarlier.
Error ungathered_error();

class ShardSet final : public Shards {
 public:
  // kInvalid if these are not the store's shards, in that order. It writes nothing. A helper `bears_absence`
  // of a shard's marker, since it must start while a shard is lost.
  static Result<std::unique_ptr<ShardSet>> open(ShardList list, OpenShard open, bool bears_absence);

  [[nodiscard]] std::shared_ptr<const ShardView> view() const;
  [[nodiscard]] Store& catalog() const { return *catalog_; }
  [[nodiscard]] const std::string& catalog_location() const { return catalog_link_->location(); }
  // Looks again at a set that was unused.
  Result<> ready_to_read();
  // Marks a set that is unused. Any number of processes may do so at once, or finish what a dead one began.
  Result<> ready_to_write();
  // kInvalid if only a copy's records lead there, so that it may be the original's.
  [[nodiscard]] Result<> check_is_own(const ShardView& view, ShardId shard) const;

  // A copy of a shard has its marker. From now on a shard shows that only if `check` passes too. Call it
  // before the set is shared.
  void check_age_by(std::function<Result<>(ShardId, Store&)> check) { check_age_ = std::move(check); }
  // Without that check. True if it is sealed.
  Result<bool> shows_marker(const ShardView& view, ShardId shard);

  // Calls `call` with the store of a shard that has shown its marker. An error names the shard.
  Result<> ask(const ShardView& view, ShardId shard, const std::function<Result<>(Store&)>& call);
  // Reads its marker now. True if it is sealed. The catalog's is not read, since it is never sealed, and the
  // store as a whole is known by it.
  Result<bool> is_sealed(const ShardView& view, ShardId shard);
  // Fails unless each of a bucket's gateways shows the marker. One that lacks its volume would list nothing,
  // while the next answers the usual look. They are asked in turn, so no other call may be under way.
  Result<> check_gateways(const ShardView& view, ShardId shard, bool must_be_sealed = false);
  // A listing that the shard's marker has followed.
  Result<std::vector<StoreEntry>> list(const ShardView& view, ShardId shard, const std::string& folder);

  [[nodiscard]] std::vector<ShardInfo> known() const override;
  Result<> refresh() override;
  [[nodiscard]] ShardId home_of(const std::string& key) const override;
  Result<ShardProbe> probe(ShardId shard) override;
  Result<std::vector<StoreEntry>> list_on(ShardId shard, const std::string& folder) override;
  Result<> sync_on(ShardId shard, const std::string& folder) override;

  // The view, after a new look at the table if it lacks that shard. kNotFound if the store has none such.
  Result<std::shared_ptr<const ShardView>> view_with(ShardId shard);

 private:
  ShardSet(ShardList list, OpenShard open) : list_(std::move(list)), open_(std::move(open)) {}

  Result<std::optional<ShardMarker>> glance_at(const std::string& location) const;
  Result<> find_catalog();
  void adopt(ShardView::Stage stage, uint64_t tables, ShardTable table);
  Result<> read_tables();
  Result<> check_moved_shards(bool bears_absence);
  Result<> inspect_untabled();
  Result<> mark();
  Result<bool> check_marker(const ShardView& view, ShardId shard);

  const ShardList list_;
  const OpenShard open_;
  std::function<Result<>(ShardId, Store&)> check_age_;
  std::shared_ptr<ShardLink> catalog_link_;
  Store* catalog_ = nullptr;
  std::shared_ptr<const ShardView> view_;  // Under fork_lock().
  std::mutex marking_;
};

}  // namespace tp
