#include "helper/publish/pack_search.hpp"

#include "common/format/layout.hpp"
#include "common/store/results.hpp"

namespace tp {
namespace {

constexpr size_t kIndexesAtOnce = 16;  // Of each shard.

enum class Proof : uint8_t { kTold, kToAskFor, kNotNeeded };

// An index is a small part of its pack. A guess that fetched small packs whole would load the shards most
// when steps have waited, and their writers have left.
uint64_t guess_index_bytes(uint64_t pack_bytes) {
  return std::clamp<uint64_t>(pack_bytes / 16, uint64_t{16} << 10, uint64_t{256} << 10);
}

Result<FoundPack> read_pack(Store& store, const StepName& step, const PackWord& pack, Proof proof) {
  const std::string key = layout::step_file(step.run, step.step, pack.name);
  Result<std::vector<PackEntry>> entries = pack.index.empty()
                                               ? read_pack_index(store, key, guess_index_bytes(pack.size))
                                               : decode_pack_envelopes(bytes_of(pack.index));
  if (!entries && entries.error().code == Code::kCorrupt) return FoundPack{pack.name, {}, true};
  if (!entries) return fail(entries.error());
  std::erase_if(*entries, [&](const PackEntry& entry) { return !entry.fits_in(pack.size); });
  return (proof == Proof::kToAskFor ? store.confirm(key) : true).map([&](bool is_vouched_for) {
    const bool has_parts = !entries->empty() && entries->front().spread;
    return FoundPack{pack.name, std::move(*entries), is_vouched_for,
                     has_parts ? Buffer(pack.index) : Buffer()};
  });
}

// A shard that has lost its volume shows an empty folder too.
Result<> check_shard(Store& store, ShardId shard) {
  return probe_shard(store, shard).map([](const ShardProbe& /*probe*/) {});
}

}  // namespace

void PackSearch::begin(ShardCalls::Patience patience) {
  calls_.emplace();
  news_ = Inbox<News>(node_.loop);
  work_.clear();
  doubt_.reset();
  patience_ = patience;
}

Task<Result<std::vector<std::string>>> PackSearch::look_at(std::vector<PackWord> told) {
  begin(ShardCalls::Patience::kUntilLate);
  std::erase_if(told, [&](const PackWord& pack) { return given_.contains(pack.name); });
  std::vector<std::string> names(told.size());
  if (told.empty()) co_return names;
  std::ranges::transform(told, names.begin(), &PackWord::name);
  const Result<ShardCalls::Shown> shown = co_await shards_.show(step_, std::exchange(names, {}), patience_);
  if (!shown) co_return fail(shown.error());
  shown_ = std::min(shown_, shown->since);
  for (PackWord& pack : told) {
    const auto file = shown->files.find(pack.name);
    if (file == shown->files.end() || file->second.size != pack.size) {
      names.push_back(std::move(pack.name));
    } else {
      work_[file->second.shard].unread.push_back({std::move(pack), true});
    }
  }
  co_return names;
}

Task<Result<>> PackSearch::look_everywhere(ShardCalls::Patience patience, std::set<Incarnation> likely) {
  begin(patience);
  likely_prefixes_.clear();
  std::ranges::transform(likely, std::back_inserter(likely_prefixes_), prefix_of);
  const Result<std::vector<ShardId>> shards = co_await shards_.with_files(true);
  if (!shards) co_return fail(shards.error());
  for (const ShardId shard : *shards) {
    ++work_[shard].calls;
    calls_->spawn(list(shard, news_));
  }
  co_return Result<>();
}

Task<> PackSearch::list(ShardId shard, Inbox<News> news) {
  // Nothing is decided on a report, so it spares the look at the run's declaration.
  Task<Result<Listing>> listing =
      purpose_ == Purpose::kToReport
          ? shards_.call(shard, list_on_shard, shard, layout::step_folder(step_.run, step_.step))
          : shards_.list(shard, step_);
  Result<Listing> files = co_await std::move(listing);
  if (files && files->empty() && shards_.has_several()) {
    const Result<> is_sound = co_await shards_.call(shard, check_shard, shard);
    if (!is_sound) files = fail(is_sound.error());
  }
  news.push({shard, std::move(files)});
}

// An index that came with the word takes no request, and so no turn at its shard.
Task<> PackSearch::read(ShardId shard, Unread unread, Inbox<News> news) {
  const Proof untold = purpose_ == Purpose::kToRelyOn ? Proof::kToAskFor : Proof::kNotNeeded;
  const Proof proof = unread.is_told ? Proof::kTold : untold;
  Result<FoundPack> pack;
  if (unread.pack.index.empty()) {
    node_.count("pack_index_read");
    pack = co_await shards_.call(shard, read_pack, step_, std::move(unread.pack), proof);
  } else {
    pack = co_await node_.in_store(Lane::kPublish, read_pack, step_, std::move(unread.pack), proof);
  }
  news.push({shard, std::move(pack)});
}

void PackSearch::start_reads() {
  // A report has a budget of calls, and so reads nothing ahead.
  const size_t most = purpose_ == Purpose::kToReport ? 1 : kIndexesAtOnce;
  for (auto& [shard, work] : work_) {
    for (; !work.unread.empty() && work.calls < most; work.unread.pop_front()) {
      ++work.calls;
      calls_->spawn(read(shard, std::move(work.unread.front()), news_));
    }
  }
  std::erase_if(work_, [](const auto& shard) { return shard.second.calls == 0; });
}

Task<std::optional<FoundPack>> PackSearch::next() {
  for (start_reads(); !work_.empty(); start_reads()) {
    std::optional<News> news =
        co_await news_.until(shards_.has_several() ? node_.loop.now() + ShardCalls::kPoll : Instant::max());
    if (!news) {
      const auto is_overdue = [this](const auto& shard) { return shards_.is_past(patience_, shard.first); };
      if (!std::ranges::all_of(work_, is_overdue)) continue;
      doubt_ = silence_of(work_.begin()->first);
      break;
    }
    --work_.at(news->shard).calls;
    if (const auto* files = std::get_if<Result<Listing>>(&news->outcome)) {
      *files ? note_listing(news->shard, **files) : note_failure(news->shard, files->error());
      continue;
    }
    auto& pack = std::get<Result<FoundPack>>(news->outcome);
    if (!pack) note_failure(news->shard, pack.error());
    if (pack && (!pack->is_vouched_for || given_.insert(pack->name).second)) co_return std::move(*pack);
  }
  work_.clear();
  co_return std::nullopt;
}

void PackSearch::note_listing(ShardId shard, const Listing& files) {
  shown_ = std::min(shown_, node_.loop.now());
  std::deque<Unread>& unread = work_.at(shard).unread;
  for (const StoreEntry& file : files) {
    if (file.is_file_ending(layout::kStripeSuffix)) stripes_.insert(file.name);
    if (file.is_file_ending(layout::kPackSuffix) && !given_.contains(file.name))
      unread.push_back({{file.name, file.size}});
  }
  std::ranges::stable_partition(unread, [this](const Unread& one) {
    return std::ranges::any_of(likely_prefixes_,
                               [&](const std::string& prefix) { return one.pack.name.starts_with(prefix); });
  });
}

void PackSearch::note_failure(ShardId shard, const Error& error) {
  doubt_ = shards_.has_several() ? failure_of(shard, error) : error;
  work_.at(shard).unread.clear();
}

std::string PackSearch::new_name() const {
  return fmt::format("{}{:016x}{}", prefix_of(node_.self.incarnation), node_.loop.random(),
                     layout::kPackSuffix);
}

Task<Result<std::optional<std::string>>> PackSearch::vouch_for(std::string name) {
  const std::string copy = name_on_shard(new_name(), shards_.for_new_files().front());
  const Result<std::string> vouched = co_await node_.in_store(Lane::kBulk, vouched_pack, step_, name, copy);
  if (!vouched && !is_damage(vouched.error())) co_return fail(vouched.error());
  given_.insert(name);
  if (!vouched) co_return std::nullopt;
  node_.count("pack_vouched_for_by_its_finder");
  given_.insert(*vouched);
  co_return *vouched;
}

Task<Result<bool>> PackSearch::rebuild(std::set<RecordKey> missing) {
  bool has_made_any = false;
  for (const std::string& stripe : stripes_) {
    const std::string pack = name_on_shard(new_name(), shards_.for_new_files().front());
    const Result<bool> rebuilt =
        co_await node_.in_store(Lane::kBulk, rebuild_in_store, step_, stripe, missing, pack);
    if (!rebuilt) co_return rebuilt;
    if (*rebuilt) node_.count("record_rebuilt_in_store");
    has_made_any |= *rebuilt;
  }
  co_return has_made_any;
}

}  // namespace tp
