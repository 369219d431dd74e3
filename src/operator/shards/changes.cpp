#include "operator/shards/changes.hpp"

#include "common/store/ballast.hpp"
#include "common/store/open_shards.hpp"
#include "operator/shards/evacuation.hpp"

namespace tp::shards {
namespace {

using enum ShardState;
using SetRef = std::shared_ptr<ShardSet>;
// False if the table needs no change.
using Change = std::function<Result<bool>(ShardTable&)>;

Result<SetRef> open_to_change(const std::string& store, ShardUse use) {
  return open_shard_set(store, StoreAge::kMustExist, std::chrono::minutes(2), use)
      .and_then([](const SetRef& set) { return set->ready_to_write().map([&] { return set; }); });
}

// `change` sees the newest table, again if another is created first. The new one has the places as they are
// now.
Result<> change_table(ShardSet& set, const Change& change) {
  while (true) {
    if (Result<> read = set.refresh(); !read) return read;
    const std::shared_ptr<const ShardView> view = set.view();
    ShardTable table = view->table;
    for (const ShardId id : view->with_files()) {
      if (Result<> own = set.check_is_own(*view, id); !own) return own;
      table.shards[id].location = view->links[id]->location();
    }
    if (!table.catalog.empty()) table.catalog = set.catalog_location();
    const Result<bool> changed = change(table);
    if (changed != true)
      return changed.and_then([&](bool /*no*/) { return set.catalog().sync(kShardTables); });
    const Result<bool> created = create_shard_table(set.catalog(), view->tables, table);
    if (created != false) return created.and_then([&](bool /*yes*/) { return set.refresh(); });
  }
}

std::vector<ShardReport> probe_all(ShardSet& set) {
  const std::vector<ShardInfo> known = set.known();
  const std::shared_ptr<const ShardView> view = set.view();
  std::vector<ShardReport> reports(known.size());
  std::ignore = for_each_in_parallel(known.size(), kMostShards, [&](size_t id) {
    ShardReport& report = reports[id] = {known[id], view->links[id]->location()};
    if (!view->table.shards[id].has_files()) return Result<>();
    const auto began = std::chrono::steady_clock::now();
    report.probe = set.probe(known[id].id);
    report.answer_s = std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
    return Result<>();
  });
  return reports;
}

bool answers(const ShardReport& report) { return report.probe && report.probe->has_value(); }

Result<> check_may_go(const ShardView& view, ShardId shard) {
  if (shard >= view.links.size()) return fail(Code::kInvalid, "the store has no shard {}", shard);
  if (view.is_catalog(shard))
    return fail(Code::kInvalid, "shard {} has the store's catalog, without which nothing can be read", shard);
  return {};
}

// Gives an active shard its successors: the other active ones that have answered.
Result<> deactivate(ShardTable& table, ShardId shard, const std::vector<ShardReport>& reports) {
  std::vector<ShardId>& successors = table.shards[shard].successors;
  if (!successors.empty()) return {};
  for (const ShardReport& other : reports) {
    const ShardId id = other.info.id;
    if (id != shard && table.shards[id].state == kActive && answers(other)) successors.push_back(id);
  }
  if (!successors.empty()) return {};
  return fail(Code::kInvalid, "no other active shard answers, to take the place of shard {}: add one first",
              shard);
}

Result<> seal(ShardSet& set, ShardId shard) {
  const std::shared_ptr<const ShardView> view = set.view();
  ShardMarker marker = view->marker_of(shard);
  marker.is_sealed = true;
  // Or an empty volume might get the marker, and pass for the shard.
  return set.check_gateways(*view, shard).and_then([&] {
    return set.ask(*view, shard, [&](Store& store) { return put_shard_marker(store, marker); });
  });
}

// By their text. A bucket's location has its endpoint and options after the '?'.
bool lies_inside(std::string_view inner, std::string_view outer) {
  const size_t end = outer.starts_with('/') ? outer.size() : std::min(outer.find('?'), outer.size());
  std::string folder(outer.substr(0, end));
  if (!folder.ends_with('/')) folder += '/';
  return inner != outer && inner.starts_with(folder) && inner.ends_with(outer.substr(end));
}

// A shard that has been retired may be emptied, and any other has folders that users name.
Result<> check_lies_apart(const ShardSet& set, const std::string& location) {
  const std::shared_ptr<const ShardView> view = set.view();
  std::vector<std::string> others{set.catalog_location()};
  for (const ShardId id : view->with_files()) others.push_back(view->links[id]->location());
  for (const std::string& other : others) {
    if (lies_inside(location, other))
      return fail(Code::kInvalid, "{} lies inside {}, which is part of the store already", location, other);
  }
  return {};
}

// A marker that names this place and an id that it did not get is from an attempt that was overtaken.
Result<> mark_as_next(Store& shard, const std::string& location, const ShardTable& table) {
  const ShardMarker mine{table.set, table.shards.size(), table.first_count, table.catalog, false, location};
  return claim_shard(shard, mine).and_then([&](const ShardMarker& found) -> Result<> {
    const bool was_added = found.id < table.shards.size() && table.shards[found.id].location == location;
    if (found.set != mine.set || found.added_at != location || was_added)
      return fail(Code::kInvalid, "{} is or was a shard, so it cannot be added unless it is emptied wholly",
                  location);
    return found.id == mine.id ? Result<>() : put_shard_marker(shard, mine);
  });
}

}  // namespace

Result<StoreReport> survey(const std::string& store) {
  if (store.starts_with(kShardsScheme)) {
    return open_shard_set(store, StoreAge::kMustExist, {}, ShardUse::kGlance).map([](const SetRef& set) {
      return StoreReport{set->catalog_location(), probe_all(*set)};
    });
  }
  const auto began = std::chrono::steady_clock::now();
  return open_store(store, StoreAge::kMustExist).map([&](const std::unique_ptr<Store>& opened) {
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    return StoreReport{store, {{{.has_catalog = true}, store, probe_shard(*opened, 0), took.count()}}};
  });
}

Result<ShardId> add(const std::string& store, const std::string& location) {
  const Result<std::string> place = normal_location(location);
  const Result<SetRef> set =
      place.and_then([&](const auto& /*sound*/) { return open_to_change(store, ShardUse::kShard); });
  if (!set) return fail(set.error());
  if (const Result<> apart = check_lies_apart(**set, *place); !apart) return fail(apart.error());
  const Result<std::unique_ptr<Store>> shard = open_new_shard(*place);
  if (!shard) return fail(shard.error());
  ShardId id = 0;
  const Change append = [&](ShardTable& table) -> Result<bool> {
    const auto is_it = [&](const ShardEntry& entry) {
      return entry.state == kActive && entry.location == *place;
    };
    id = static_cast<ShardId>(std::ranges::find_if(table.shards, is_it) - table.shards.begin());
    if (id < table.shards.size()) return false;
    if (std::cmp_greater_equal(std::ranges::count_if(table.shards, &ShardEntry::has_files), kMostShards) ||
        table.shards.size() >= kMostShardIds)
      return fail(Code::kInvalid, "a store has at most {} shards at a time, and {} in its life", kMostShards,
                  kMostShardIds);
    const Result<bool> is_in_use = has_visible_files(**shard);
    if (!is_in_use) return is_in_use;
    if (*is_in_use) return fail(Code::kInvalid, "{} already has files, so it cannot become a shard", *place);
    return mark_as_next(**shard, *place, table).map([&] {
      std::ignore = restore_control_ballast(**shard);
      table.shards.push_back({*place});
      return true;
    });
  };
  return change_table(**set, append).map([&] { return id; });
}

Result<> forget(const std::string& store, ShardId shard, bool is_forced) {
  const Result<SetRef> set = open_to_change(store, ShardUse::kLastCall);
  if (Result<> may = set.and_then([&](const SetRef& opened) { return check_may_go(*opened->view(), shard); });
      !may)
    return may;
  const std::vector<ShardReport> reports = probe_all(**set);
  if (answers(reports[shard]) && !is_forced) {
    return fail(Code::kInvalid,
                "shard {} answers, so `retire` takes it out with no loss. To give its files up all the same, "
                "add --force",
                shard);
  }
  const Change give_up = [&](ShardTable& table) -> Result<bool> {
    if (!table.shards[shard].has_files()) return false;
    return deactivate(table, shard, reports).map([&] {
      table.shards[shard].state = kForgotten;
      return true;
    });
  };
  // The seal sends writers who have an old table to the new one.
  return change_table(**set, give_up).map([&] {
    if (answers(reports[shard])) std::ignore = seal(**set, shard);
  });
}

// The table names the successors, the marker is sealed, and only then is the shard listed. So a write is
// either in that listing, or finds the seal afterwards and goes to the successor too.
Result<Moved> retire(const std::string& store, ShardId shard,
                     const std::function<void(const Moved&)>& progress) {
  const Result<SetRef> opened = open_to_change(store, ShardUse::kShard);
  if (!opened) return fail(opened.error());
  ShardSet& set = **opened;
  if (const Result<> may = check_may_go(*set.view(), shard); !may) return fail(may.error());
  const Result<StoreReport> report = survey(store);
  if (!report) return fail(report.error());
  std::vector<ShardReport> reports = report->shards;
  reports.resize(set.view()->links.size());
  Moved moved;
  // A successor that is given up meanwhile takes its copies with it.
  const auto forgotten_in = [](const ShardTable& table) {
    return std::ranges::count(table.shards, kForgotten, &ShardEntry::state);
  };
  std::optional<int64_t> forgotten_before_copying;
  const Change advance = [&](ShardTable& table) -> Result<bool> {
    ShardState& state = table.shards[shard].state;
    if (state == kForgotten) return fail(Code::kInvalid, "shard {} has been given up", shard);
    if (state == kRetired || (state == kRetiring && forgotten_before_copying != forgotten_in(table)))
      return false;
    const Result<> ready = set.is_sealed(*set.view(), shard).and_then([&](bool /*is_the_right_one*/) {
      return deactivate(table, shard, reports);
    });
    state = state == kActive ? kRetiring : kRetired;
    return ready.map([] { return true; });
  };
  while (true) {
    if (const Result<> changed = change_table(set, advance); !changed) return fail(changed.error());
    if (set.view()->table.shards[shard].state == kRetired) return moved;
    forgotten_before_copying = forgotten_in(set.view()->table);
    const Result<Moved> copied = seal(set, shard).and_then([&] { return evacuate(set, shard, progress); });
    if (!copied) return copied;
    moved = *copied;
  }
}

}  // namespace tp::shards
