#include "common/store/shard_set.hpp"

#include "common/base/fork_lock.hpp"
#include "common/store/keys.hpp"

namespace tp {
namespace {

using enum ShardView::Stage;
using Clock = std::chrono::steady_clock;

tl::unexpected<Error> unmarked(const std::string& location) {
  return fail(Code::kInvalid, "the list of shards has changed: {} is not part of this store, or was emptied",
              location);
}

bool is_outage(const Error& error) {
  return error.code == Code::kUnavailable || error.code == Code::kTimeout;
}

}  // namespace

Error ungathered_error() {
  return {Code::kInvalid,
          "these shards are an earlier release's, and can only be read: stop their pools, and run `tidepool "
          "upgrade`"};
}

std::vector<ShardId> ShardView::with_files() const {
  std::vector<ShardId> ids;
  for (ShardId id = 0; id < table.shards.size(); ++id) {
    if (table.shards[id].has_files()) ids.push_back(id);
  }
  return ids;
}

Result<std::unique_ptr<ShardSet>> ShardSet::open(ShardList list, OpenShard open, bool bears_absence) {
  std::unique_ptr<ShardSet> set(new ShardSet(std::move(list), std::move(open)));
  return set->find_catalog()
      .and_then([&] { return set->refresh(); })
      .and_then([&] { return set->check_moved_shards(bears_absence); })
      .map([&] { return std::move(set); });
}

Result<std::optional<ShardMarker>> ShardSet::glance_at(const std::string& location) const {
  return open_(location, ShardUse::kGlance).and_then([](const std::unique_ptr<Store>& shard) {
    return read_shard_marker(*shard);
  });
}

// Any shard's marker tells. If all are slow, one of them gets the usual patience.
Result<> ShardSet::find_catalog() {
  std::optional<ShardMarker> marker;
  std::optional<std::string> unanswered;
  for (size_t at = 0; list_.catalog.empty() && !marker && at < list_.shards.size(); ++at) {
    const Result<std::optional<ShardMarker>> found = glance_at(list_.shards[at]);
    if (!found && !unanswered) unanswered = list_.shards[at];
    marker = found.value_or(std::nullopt);
  }
  if (!marker && unanswered) {
    ShardLink link(*unanswered, open_, ShardUse::kShard);
    const Result<std::optional<ShardMarker>> found = read_shard_marker(link);
    if (!found) return fail(found.error());
    marker = *found;
  }
  const std::string apart = marker ? marker->catalog : list_.catalog;
  catalog_link_ =
      std::make_shared<ShardLink>(apart.empty() ? list_.shards.front() : apart, open_, ShardUse::kCatalog);
  ShardTable table{.first_count = static_cast<uint32_t>(list_.shards.size()), .catalog = apart};
  for (const std::string& location : list_.shards) table.shards.push_back({location});
  adopt(kUnused, 0, std::move(table));
  return catalog_link_->target().map([&](Store* store) { catalog_ = store; });
}

std::shared_ptr<const ShardView> ShardSet::view() const {
  const std::scoped_lock lock(fork_lock());
  return view_;
}

void ShardSet::adopt(ShardView::Stage stage, uint64_t tables, ShardTable table) {
  auto next = std::make_shared<ShardView>(ShardView{stage, tables, std::move(table)});
  const std::scoped_lock lock(fork_lock());
  if (view_ && std::tie(view_->stage, view_->tables) >= std::tie(stage, tables)) return;
  if (view_) next->links = view_->links;
  for (auto id = static_cast<ShardId>(next->links.size()); id < next->table.shards.size(); ++id) {
    const std::string& location =
        id < list_.shards.size() ? list_.shards[id] : next->table.shards[id].location;
    next->links.push_back(next->is_catalog(id)
                              ? catalog_link_
                              : std::make_shared<ShardLink>(location, open_, ShardUse::kShard));
  }
  view_ = std::move(next);
}

Result<> ShardSet::read_tables() {
  const std::shared_ptr<const ShardView> before = view();
  std::optional<ShardTable> newest;
  uint64_t tables = before->tables;
  for (;; ++tables) {
    Result<std::optional<ShardTable>> next = read_shard_table(*catalog_, tables);
    if (!next) return fail(next.error());
    if (!*next) break;
    newest = std::move(*next);
  }
  if (!newest) return {};
  const size_t listed = list_.shards.size();
  if (listed < newest->first_count || listed > newest->shards.size()) {
    return fail(Code::kInvalid,
                "the list of shards has changed: it has {}, but the store began with {} and has had {}",
                listed, newest->first_count, newest->shards.size());
  }
  if (newest->catalog.empty() != before->table.catalog.empty()) {
    return fail(Code::kInvalid, "the list of shards has changed: {} is {}", catalog_link_->location(),
                newest->catalog.empty() ? "a store's first shard" : "a store's catalog, and no shard");
  }
  adopt(kTabled, tables, std::move(*newest));
  return {};
}

Result<> ShardSet::refresh() {
  if (Result<> read = read_tables(); !read || view()->stage != kUnused) return read;
  const Result<> inspected = inspect_untabled();
  // It may have been marked or gathered meanwhile, and have got files since.
  if (inspected || !read_tables() || view()->stage != kTabled) return inspected;
  return {};
}

// A location that the table has is checked when it is first used.
Result<> ShardSet::check_moved_shards(bool bears_absence) {
  const std::shared_ptr<const ShardView> now = view();
  if (now->stage != kTabled) return {};
  std::vector<ShardId> moved = now->with_files();
  std::erase_if(moved,
                [&](ShardId id) { return now->links[id]->location() == now->table.shards[id].location; });
  return for_each_in_parallel(moved.size(), moved.size(), [&](size_t at) -> Result<> {
    ShardLink& link = *now->links[moved[at]];
    const Result<std::optional<ShardMarker>> found = glance_at(link.location());
    if (!found) return found.error().code == Code::kInvalid ? fail(found.error()) : Result<>();
    const std::optional<ShardMarker>& marker = *found;
    if (!marker) return bears_absence ? Result<>() : unmarked(link.location());
    return check_shard_marker(link.location(), *marker, now->marker_of(moved[at])).map([&] {
      link.has_shown_marker = true;
    });
  });
}

// Markers are written first shard first, and then the table. Files are written only after that. So reading in
// the opposite order tells a set that is being marked from one that has lost a shard.
Result<> ShardSet::inspect_untabled() {
  const std::shared_ptr<const ShardView> now = view();
  const Result<std::optional<ShardMarker>> earlier =
      read_shard_marker(*now->links.front(), kEarlierSetMarker);
  if (!earlier) return fail(earlier.error());
  std::optional<ShardMarker> later =
      *earlier;  // Any marker that was written after that of the shard at hand.
  const auto inspect = [&](ShardLink& link, ShardId id) -> Result<> {
    const Result<bool> is_in_use = *earlier ? false : has_visible_files(link);
    if (!is_in_use) return fail(is_in_use.error());
    const Result<std::optional<ShardMarker>> found = read_shard_marker(link);
    if (!found) return fail(found.error());
    const std::optional<ShardMarker>& marker = *found;
    if (!marker && later) return unmarked(link.location());
    if (!marker && *is_in_use)
      return fail(Code::kInvalid, "{} already has files, so it cannot become a shard", link.location());
    if (!marker) return {};
    ShardMarker expected = now->marker_of(id);
    expected.set = later.value_or(*marker).set;
    later = marker;
    if (Result<> fits = check_shard_marker(link.location(), *marker, expected); !fits) return fits;
    if (marker->catalog.empty() != now->table.catalog.empty()) {
      return fail(Code::kInvalid, "a store keeps the catalog that it was made with, and that of {} is {}",
                  link.location(), marker->catalog.empty() ? "its first shard" : marker->catalog);
    }
    if (!*is_in_use) return {};
    return fail(Code::kInvalid,
                "the list of shards has changed: {} has files, but the catalog {} lacks .shards/. "
                "It is not part of this store, or was emptied",
                link.location(), catalog_link_->location());
  };
  Result<> fits = now->table.catalog.empty() ? Result<>() : inspect(*catalog_link_, kCatalog);
  for (auto id = static_cast<ShardId>(now->links.size()); fits && id-- > 0;)
    fits = inspect(*now->links[id], id);
  if (!fits || !*earlier) return fits;
  ShardTable table = now->table;
  table.set = later.value_or(ShardMarker()).set;
  for (const std::shared_ptr<ShardLink>& link : now->links) link->has_shown_marker = true;
  adopt(kEarlier, 0, std::move(table));
  return {};
}

Result<> ShardSet::mark() {
  const std::shared_ptr<const ShardView> now = view();
  if (now->links.size() > kMostShards)
    return fail(Code::kInvalid, "shards:// needs 2 to {} stores, but has {}", kMostShards, now->links.size());
  ShardView made = *now;
  made.table.set = random_name();
  const auto claim = [&](ShardLink& link, ShardId id) {
    return claim_shard(link, made.marker_of(id)).and_then([&](const ShardMarker& found) -> Result<> {
      if (id == 0) made.table.set = found.set;
      if (found.catalog != made.table.catalog)
        return fail(Code::kInvalid, "{} has been given another catalog", link.location());
      return check_shard_marker(link.location(), found, made.marker_of(id));
    });
  };
  Result<> done;
  for (ShardId id = 0; done && id < now->links.size(); ++id) done = claim(*now->links[id], id);
  if (done && !made.table.catalog.empty()) done = claim(*catalog_link_, kCatalog);
  return done.and_then([&] { return create_shard_table(*catalog_, 0, made.table); })
      .and_then([&](bool /*is_first*/) { return read_tables(); });
}

Result<> ShardSet::ready_to_read() { return view()->stage == kUnused ? refresh() : Result<>(); }

Result<> ShardSet::ready_to_write() {
  if (view()->stage != kTabled) {
    const std::scoped_lock lock(marking_);  // Or this process's threads would be rivals.
    if (Result<> read = view()->stage == kTabled ? Result<>() : refresh(); !read) return read;
    if (Result<> marked = view()->stage == kUnused ? mark() : Result<>(); !marked) return marked;
  }
  const std::shared_ptr<const ShardView> now = view();
  if (now->stage == kTabled) return check_is_own(*now, kCatalog);
  return fail(ungathered_error());
}

Result<> ShardSet::check_is_own(const ShardView& view, ShardId shard) const {
  const ShardTable& table = view.table;
  const auto has_moved = [&](ShardId id) {
    return id < list_.shards.size() && list_.shards[id] != table.shards[id].location;
  };
  const bool is_borrowed = view.is_catalog(shard)
                               ? !table.catalog.empty() && list_.catalog.empty() &&
                                     std::ranges::any_of(view.with_files(), has_moved)
                               : shard >= list_.shards.size() &&
                                     catalog_link_->location() !=
                                         (table.catalog.empty() ? table.shards[0].location : table.catalog);
  if (!is_borrowed) return {};
  return fail(
      Code::kInvalid,
      "this store is not where it was, so it may be a copy, and {0} the original's. To change anything "
      "there, name it in the store's location: append '|{1}{0}'",
      view.is_catalog(shard) ? catalog_link_->location() : view.links[shard]->location(),
      view.is_catalog(shard) ? kCatalogPrefix : "");
}

// Callers take kInvalid, kCorrupt and kNotFound for what they have asked, so a wrong shard is one that is
// away.
Result<bool> ShardSet::shows_marker(const ShardView& view, ShardId shard) {
  ShardLink& link = *view.links[shard];
  const Result<bool> is_sealed =
      read_shard_marker(link).and_then([&](const std::optional<ShardMarker>& marker) -> Result<bool> {
        if (!marker)
          return fail(Code::kUnavailable, "{} lacks its marker: it was emptied, or is not mounted",
                      link.location());
        return check_shard_marker(link.location(), *marker, view.marker_of(shard)).map([&] {
          return marker->is_sealed;
        });
      });
  if (is_sealed || is_outage(is_sealed.error())) return is_sealed;
  return fail(Code::kUnavailable, "{}", is_sealed.error().message);
}

// In a bucket the two requests go side by side.
Result<bool> ShardSet::check_marker(const ShardView& view, ShardId shard) {
  if (view.stage == kUnused) return false;
  ShardLink& link = *view.links[shard];
  std::future<Result<>> age =
      std::async(check_age_ && link.is_bucket() ? kOnAThreadIfAny : std::launch::deferred,
                 [&] { return check_age_ ? check_age_(shard, link) : Result<>(); });
  Result<bool> is_sealed =
      shows_marker(view, shard).and_then([&](bool is) { return age.get().map([is] { return is; }); });
  link.has_shown_marker = is_sealed.has_value();
  return is_sealed;
}

Result<> ShardSet::ask(const ShardView& view, ShardId shard, const std::function<Result<>(Store&)>& call) {
  if (view.is_catalog(shard)) return call(*catalog_);
  ShardLink& link = *view.links[shard];
  const Clock::time_point began = Clock::now();
  Result<> done =
      (link.has_shown_marker ? false : check_marker(view, shard)).and_then([&](bool /*is_sealed*/) {
        return call(link);
      });
  const bool is_away = !done && is_outage(done.error());
  link.note_outcome(began, !is_away);
  if (is_away) done.error().message = fmt::format("shard {}: {}", shard, done.error().message);
  return done;
}

Result<bool> ShardSet::is_sealed(const ShardView& view, ShardId shard) {
  if (view.is_catalog(shard)) return false;
  const Clock::time_point began = Clock::now();
  Result<bool> sealed = check_marker(view, shard);
  view.links[shard]->note_outcome(began, sealed.has_value());
  if (!sealed) sealed.error().message = fmt::format("shard {}: {}", shard, sealed.error().message);
  return sealed;
}

Result<> ShardSet::check_gateways(const ShardView& view, ShardId shard, bool must_be_sealed) {
  constexpr int64_t kGatewaysBehindAnAddress = 16;
  const ShardLink& link = *view.links[shard];
  const int64_t looks =
      link.is_bucket() ? kGatewaysBehindAnAddress + std::ranges::count(link.location(), ',') : 1;
  for (int64_t look = 0; look < looks; ++look) {
    const Result<bool> sealed = check_marker(view, shard);
    if (!sealed) return fail(sealed.error().code, "shard {}: {}", shard, sealed.error().message);
    if (must_be_sealed && !*sealed) return fail(Code::kUnavailable, "shard {} does not show its seal", shard);
  }
  return {};
}

// An emptied bucket has nothing to list, so only an empty answer needs the marker.
Result<std::vector<StoreEntry>> ShardSet::list(const ShardView& view, ShardId shard,
                                               const std::string& folder) {
  std::vector<StoreEntry> entries;
  return ask(view, shard,
             [&](Store& store) {
               return store.list(folder).map(
                   [&](std::vector<StoreEntry>&& found) { entries = std::move(found); });
             })
      .and_then([&] { return entries.empty() ? is_sealed(view, shard) : false; })
      .map([&](bool /*is_sealed*/) {
        if (depth_in_steps(folder) != StepsDepth::kStep) return std::move(entries);
        for (StoreEntry& entry : entries) {
          if (!entry.is_folder) entry.name = alias_on_shard(entry.name, shard);
        }
        tidy_listing(entries);
        return std::move(entries);
      });
}

Result<std::shared_ptr<const ShardView>> ShardSet::view_with(ShardId shard) {
  const auto has_it = [&] { return shard == kCatalog || shard < view()->links.size(); };
  if (const Result<> read = has_it() ? ready_to_read() : refresh(); !read) return fail(read.error());
  if (!has_it()) return fail(Code::kNotFound, "the store has no shard {}", shard);
  return view();
}

std::vector<ShardInfo> ShardSet::known() const {
  const std::shared_ptr<const ShardView> now = view();
  std::vector<ShardInfo> shards;
  shards.reserve(now->links.size());
  for (ShardId id = 0; id < now->links.size(); ++id)
    shards.push_back({id, now->table.shards[id].state, now->is_catalog(id), now->links[id]->is_silent()});
  return shards;
}

// A forgotten shard stays the home of its files, so that a probe tells of their loss.
ShardId ShardSet::home_of(const std::string& key) const {
  const std::shared_ptr<const ShardView> now = view();
  const ShardTable& table = now->table;
  ShardId shard = depth_in_steps(key) == StepsDepth::kFile ? table.named_by(key) : kCatalog;
  while (shard < table.shards.size() && table.shards[shard].state == ShardState::kRetired)
    shard = table.successor_of(shard, key);
  return shard == kCatalog && now->is_catalog(0) ? 0 : shard;
}

Result<ShardProbe> ShardSet::probe(ShardId shard) {
  return view_with(shard).and_then([&](const std::shared_ptr<const ShardView>& now) -> Result<ShardProbe> {
    if (now->is_catalog(shard)) {
      const Result<std::optional<ShardMarker>> marker = read_shard_marker(*catalog_);
      if (marker && (*marker || now->stage == kUnused)) return ShardProbe{.space = catalog_->space()};
      return fail(Code::kUnavailable, "the catalog: {}",
                  marker ? "it lacks its marker" : marker.error().message);
    }
    const ShardState state = now->table.shards[shard].state;
    if (state == ShardState::kForgotten) return fail(Code::kNotFound, "shard {} has been given up", shard);
    if (state == ShardState::kRetired) return ShardProbe{.is_sealed = true};
    return is_sealed(*now, shard).map([&](bool sealed) {
      return ShardProbe{sealed, now->links[shard]->space()};
    });
  });
}

Result<std::vector<StoreEntry>> ShardSet::list_on(ShardId shard, const std::string& folder) {
  return view_with(shard).and_then([&](const std::shared_ptr<const ShardView>& now) {
    const ShardId there =
        depth_in_steps(folder) == StepsDepth::kStep ? now->table.stand_in_for(shard, folder) : shard;
    if (there != kCatalog && !now->table.shards[there].has_files()) return Result<std::vector<StoreEntry>>();
    return list(*now, there, folder);
  });
}

Result<> ShardSet::sync_on(ShardId shard, const std::string& folder) {
  return view_with(shard).and_then([&](const std::shared_ptr<const ShardView>& now) {
    const ShardId there =
        depth_in_steps(folder) == StepsDepth::kStep ? now->table.stand_in_for(shard, folder) : shard;
    if (there != kCatalog && !now->table.shards[there].has_files()) return Result<>();
    return ask(*now, there, [&](Store& store) { return store.sync(folder); });
  });
}

}  // namespace tp
