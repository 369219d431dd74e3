// Usage: journal_bench FOLDER ENTRY_BYTES IN_FLIGHT KEPT SECONDS
// Keeps IN_FLIGHT appends going, and releases all but the newest KEPT entries.
#include <algorithm>
#include <ctime>
#include <deque>

#include "common/net/event_loop.hpp"
#include "helper/disk/segment_journal.hpp"

namespace tp {
namespace {

constexpr uint64_t kSegmentBytes = uint64_t{32} << 20;

void bench(const std::string& folder, size_t entry_bytes, size_t in_flight, size_t kept, double seconds) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Journal> journal = open_segment_journal(*loop, folder, kSegmentBytes).value();
  const Buffer entry(std::string(entry_bytes, 'x'));
  std::deque<Journal::EntryId> live;
  std::vector<double> latencies_ms;
  const Instant end = loop->now() + from_seconds(seconds);

  const std::function<void()> append = [&] {
    journal->append({entry}, [&, began = loop->now()](const Result<Journal::EntryId>& id) {
      latencies_ms.push_back(1e3 * to_seconds(loop->now() - began));
      live.push_back(id.value());
      for (; live.size() > kept; live.pop_front()) journal->release(live.front());
      if (loop->now() < end) return append();
      if (--in_flight == 0) loop->stop();
    });
  };
  for (size_t i = 0; i < in_flight; ++i) append();
  loop->run();
  const double cpu = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  for (const Journal::EntryId id : live) journal->release(id);

  std::ranges::sort(latencies_ms);
  const size_t count = latencies_ms.size();
  const double gigabytes = 1e-9 * static_cast<double>(count * entry_bytes);
  fmt::print(
      "{:.0f} appends/s, {:.2f} GB/s, {:.3f} CPU-s/GB, {:.0f} CPU-us each, median {:.2f} ms, p99 {:.2f} ms\n",
      count / seconds, gigabytes / seconds, cpu / gigabytes, 1e6 * cpu / count, latencies_ms[count / 2],
      latencies_ms[count * 99 / 100]);
}

}  // namespace
}  // namespace tp

int main(int argc, char** argv) {
  tp::invariant(argc == 6, "the arguments are FOLDER ENTRY_BYTES IN_FLIGHT KEPT SECONDS");
  tp::bench(argv[1], std::stoul(argv[2]), std::stoul(argv[3]), std::stoul(argv[4]), std::stod(argv[5]));
}
