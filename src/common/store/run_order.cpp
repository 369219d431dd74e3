#include "common/store/run_order.hpp"

#include <mutex>
#include <set>

#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "common/store/window_receipts.hpp"

namespace tp {
namespace {

constexpr size_t kReadsWorthSparing = 16;

// Only a shortcut: if it is absent, damaged or old, more declarations are read.
struct RunOrder {
  uint64_t next = 0;        // Above the sequence of each of `runs`.
  std::set<uint64_t> runs;  // The checksums of their folders' names.
  MSGPACK_DEFINE(next, runs)
};

std::string beside_folder(const RunId& run) { return layout::run_folder(run) + '/' + kBesideFolder; }

// How many places a run stands before the newest of its sequence. Windows go by their source.
Result<uint64_t> places_before(Store& store, const RunInfo& info) {
  const RunId& id = info.declaration.id;
  Result<std::optional<RunId>> source;
  if (is_name_of_windows(id.name) && info.declaration.attributes.contains(kFirstWindowAttribute))
    source = find_origin_of_windows(store, id);
  if (!source && source.error().code != Code::kDenied) return fail(source.error());
  return list_numbered(store, beside_folder(source.value_or(std::nullopt).value_or(id)))
      .map([](const auto& notes) { return notes.empty() ? 0 : notes.rbegin()->first; });
}

}  // namespace

Result<> sort_by_age(Store& store, std::vector<RunInfo>& runs) {
  std::map<uint64_t, size_t> counts;
  for (const RunInfo& run : runs) ++counts[run.sequence];
  std::map<RunId, std::pair<bool, uint64_t>> ranks;
  for (const RunInfo& run : runs) {
    if (counts[run.sequence] == 1) continue;
    const Result<bool> deleted = is_run_deleted(store, run.declaration.id);
    const Result<uint64_t> places = deleted.and_then([&](bool /*is*/) { return places_before(store, run); });
    if (!places) return fail(places.error());
    ranks[run.declaration.id] = {!*deleted, UINT64_MAX - *places};
  }
  std::ranges::stable_sort(
      runs, {}, [&](const RunInfo& run) { return std::pair(run.sequence, ranks[run.declaration.id]); });
  return {};
}

Result<> note_age_of_copy(Store& store, const RunInfo& copy) {
  const RunId& id = copy.declaration.id;
  const Result<std::vector<StoreEntry>> entries = store.list(layout::name_folder(id.name));
  if (!entries) return fail(entries.error());
  std::vector<Result<RunInfo>> others(entries->size());
  const Result<> read = store.overlap(others.size(), [&](size_t at) -> Result<> {
    const std::optional<std::string> run = layout::unescape((*entries)[at].name);
    others[at] = run ? read_run_info(store, {id.name, *run}) : fail(Code::kNotFound, "it is no run");
    return others[at] || is_damage(others[at].error()) ? Result<>() : fail(others[at].error());
  });
  if (!read) return read;
  uint64_t own = 0;
  for (const Result<RunInfo>& other : others) {
    if (!other || other->sequence != copy.sequence) continue;
    const Result<uint64_t> places = places_before(store, *other);
    if (!places) return fail(places.error());
    const bool is_replaced = other->declaration.id.run == id.run;
    own = is_replaced ? *places : std::max(own, *places + 1);
    if (is_replaced) break;
  }
  return own == 0 ? Result<>() : store.put(fmt::format("{}/{:012}", beside_folder(id), own), {});
}

Result<uint64_t> next_sequence(Store& store, const RunId& run) {
  return store.list(layout::name_folder(run.name)).and_then([&](const std::vector<StoreEntry>& entries) {
    return next_sequence(store, run, entries);
  });
}

Result<uint64_t> next_sequence(Store& store, const RunId& run, std::span<const StoreEntry> entries) {
  const std::string key = layout::run_order(run.name);
  Result<RunOrder> stored = RunOrder();
  if (std::ranges::count(entries, key.substr(key.rfind('/') + 1), &StoreEntry::name) > 0) {
    stored = store.read_all(key).and_then(
        [](const Buffer& bytes) { return unwrap<RunOrder>(FileKind::kRunOrder, bytes.span()); });
  }
  if (!stored && !is_damage(stored.error())) return fail(stored.error());
  const RunOrder known = std::move(stored).value_or(RunOrder());

  RunOrder order{known.next};
  std::vector<std::pair<uint64_t, std::string>> unknown;
  for (const StoreEntry& entry : entries) {
    const std::optional<std::string> other = layout::unescape(entry.name);
    if (!entry.is_folder || !other || *other == run.run) continue;
    const uint64_t name = checksum(bytes_of(entry.name));
    if (known.runs.contains(name)) {
      order.runs.insert(name);
    } else {
      unknown.emplace_back(name, *other);
    }
  }
  size_t reads = 0;
  uint64_t unreadable = 0;
  std::mutex mutex;
  const Result<> read = store.overlap(unknown.size(), [&](size_t index) -> Result<> {
    const RunId other{run.name, unknown[index].second};
    Result<RunInfo> info = read_run_info(store, other);
    if (!info && info.error().code == Code::kCorrupt) info = read_run_info(store, other);
    const std::lock_guard lock(mutex);
    if (!info && info.error().code == Code::kCorrupt) ++unreadable;
    if (!info) return is_damage(info.error()) ? Result<>() : fail(info.error());
    order.next = std::max(order.next, info->sequence + 1);
    order.runs.insert(unknown[index].first);
    ++reads;
    return {};
  });
  if (!read) return fail(read.error());
  order.next += unreadable;  // They may be the newest, and be mended.
  const bool reuses_name = known.runs.contains(checksum(bytes_of(layout::escape(run.run))));
  if (reads < kReadsWorthSparing && !reuses_name) return order.next;
  return store.put(key, {wrap(FileKind::kRunOrder, order)}).map([&] { return order.next; });
}

}  // namespace tp
