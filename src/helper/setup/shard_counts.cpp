#include "helper/setup/shard_counts.hpp"

#include <fmt/ranges.h>

#include "common/base/digest.hpp"
#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "common/store/store_root.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/folder_notes.hpp"
#include "helper/setup/store_counter.hpp"

namespace tp {
namespace {

constexpr const char* kShardCounts = ".pools/shard-counts";
constexpr std::chrono::seconds kPatienceWithARaise(1);

std::string key_of_counts(const std::string& era) { return fmt::format("{}/{}", kShardCounts, era); }

std::string key_of_count(const std::string& era, uint64_t count) {
  return fmt::format("{}-{:012}", key_of_counts(era), count);
}

Result<std::set<uint64_t>> list_counts(Store& shard, const std::string& era) {
  return list_suffixes(shard, kShardCounts, era).map([](const std::set<std::string>& suffixes) {
    std::set<uint64_t> counts;
    for (const std::string& suffix : suffixes) counts.insert(layout::number_in(suffix).value_or(0));
    return counts;
  });
}

uint64_t highest_of(const std::set<uint64_t>& counts) { return counts.empty() ? 0 : *counts.rbegin(); }

}  // namespace

ShardCounts::ShardCounts(std::filesystem::path folder, PoolFile pool, ShardSet& shards)
    : folder_(std::move(folder)), pool_(std::move(pool)), shards_(shards) {
  if (!serves_a_store(folder_)) std::ignore = remove_note(folder_ / Stamps::kFile);
  stamps_ = read_note<Stamps>(folder_).value_or(std::nullopt).value_or(Stamps());
  shards_.check_age_by([this](ShardId id, Store& shard) { return check(id, shard).map([](const auto&) {}); });
}

std::string ShardCounts::era() {
  const std::scoped_lock lock(mutex_);
  return stamps_.era;
}

Result<> ShardCounts::learn() {
  const Result<std::set<std::string>> take_overs = list_take_overs(shards_.catalog(), pool_);
  if (!take_overs) return fail(take_overs.error());
  const std::string origin = fmt::format("{} {}", id_of_pool(pool_), fmt::join(*take_overs, " "));
  const std::string now = fmt::format("{:016x}", checksum(bytes_of(origin)));
  const Result<Counts> noted =
      shards_.catalog().read_all(key_of_counts(now)).and_then([](const Buffer& file) {
        return unwrap<Counts>(FileKind::kStoreCount, file.span());
      });
  if (!noted && !is_damage(noted.error())) return fail(noted.error());
  std::unique_lock lock(mutex_);
  if (stamps_.era != now) {
    stamps_ = {now};
    counts_.clear();
  }
  // A note that lands late may be lower than the last.
  for (const auto& [id, count] : noted.value_or(Counts())) counts_[id] = std::max(counts_[id], count);
  const Stamps stamps = stamps_;
  lock.unlock();
  if (!stamps.of_shards.empty()) std::ignore = write_note(folder_, stamps);  // Its disk may be full.
  return {};
}

Result<std::set<uint64_t>> ShardCounts::check(ShardId id, Store& shard) {
  std::unique_lock lock(mutex_);
  const std::string then = stamps_.era;
  const uint64_t least = counts_[id];
  lock.unlock();
  Result<std::set<uint64_t>> counts = list_counts(shard, then);
  if (!counts) return counts;
  const Result<FileStamp> stamp = stamp_in(shard, kStoreMarker);
  if (!stamp) return fail(Code::kUnavailable, "{}", stamp.error().message);
  lock.lock();
  if (then != stamps_.era) return fail(Code::kUnavailable, "the store has just been taken over");
  if (highest_of(*counts) >= least && stamps_.of_shards.try_emplace(id, *stamp).first->second.may_be(*stamp))
    return counts;
  has_refused_ = true;
  return fail(
      Code::kUnavailable,
      "it is an older copy of that shard, or is not mounted. Put the real one back, or go on with this "
      "one by `tidepool take-over`");
}

// A bucket's server may lack its volume for one request. So a count is given out only once one listing has
// shown it beside the one before.
Result<uint64_t> ShardCounts::raise_on(ShardId id, const std::string& era) {
  const std::shared_ptr<const ShardView> view = shards_.view();
  Store& shard = *view->links[id];
  const Result<std::set<uint64_t>> before =
      shards_.check_is_own(*view, id)
          .and_then([&] { return shards_.shows_marker(*view, id); })
          .and_then([&](bool /*is_sealed*/) { return check(id, shard); });
  if (!before) return fail(before.error());
  const uint64_t last = highest_of(*before);
  const Result<std::set<uint64_t>> after =
      (before->empty() ? shard.put(key_of_count(era, last), {}) : Result<>())
          .and_then([&] { return shard.put(key_of_count(era, last + 1), {}); })
          .and_then([&] { return check(id, shard); });
  if (!after) return fail(after.error());
  if (!after->contains(last) || !after->contains(last + 1))
    return fail(Code::kUnavailable, "it is not shown");
  for (const uint64_t count : *after) {
    if (count < last) std::ignore = shard.remove(key_of_count(era, count));
  }
  return last + 1;
}

Result<> ShardCounts::raise() {
  if (Result<> read = shards_.refresh(); !read) return read;
  const std::string now = era();
  for (const ShardInfo& shard : shards_.known()) {
    if (shard.has_catalog || shard.state != ShardState::kActive || raising_.contains(shard.id)) continue;
    raising_[shard.id] = {now, std::async(kOnAThreadIfAny, &ShardCounts::raise_on, this, shard.id, now)};
  }
  const auto deadline = std::chrono::steady_clock::now() + kPatienceWithARaise;
  for (auto one = raising_.begin(); one != raising_.end();) {
    auto& [then, outcome] = one->second;
    if (outcome.wait_until(deadline) == std::future_status::timeout) {
      ++one;
      continue;
    }
    if (const Result<uint64_t> count = outcome.get(); count && then == now) {
      const std::scoped_lock lock(mutex_);
      counts_[one->first] = std::max(counts_[one->first], *count);
    }
    one = raising_.erase(one);
  }
  std::unique_lock lock(mutex_);
  const Buffer note = wrap(FileKind::kStoreCount, counts_);
  lock.unlock();
  return shards_.catalog().put(key_of_counts(now), {note});
}

}  // namespace tp
