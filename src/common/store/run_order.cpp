#include "common/store/run_order.hpp"

#include <mutex>
#include <set>

#include "common/format/layout.hpp"
#include "common/store/results.hpp"

namespace tp {
namespace {

constexpr size_t kReadsWorthSparing = 16;

// Only a shortcut: if it is absent, damaged or old, more declarations are read.
struct RunOrder {
  uint64_t next = 0;        // Above the sequence of each of `runs`.
  std::set<uint64_t> runs;  // The checksums of their folders' names.
  MSGPACK_DEFINE(next, runs)
};

}  // namespace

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
