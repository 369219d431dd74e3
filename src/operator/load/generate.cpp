#include "operator/load/generate.hpp"

#include <numeric>

#include "common/base/machine.hpp"
#include "common/store/open.hpp"
#include "operator/load/children.hpp"
#include "operator/load/rank_process.hpp"
#include "operator/load/step_plan.hpp"
#include "operator/load/watcher.hpp"

namespace tp::load {
namespace {

constexpr uint64_t kMaxDescriptors = 20'000;
constexpr uint64_t kSpareDescriptors = 64;
constexpr uint64_t kDescriptorsPerRank = 4;     // One, and room for some ranks that fall back.
constexpr uint64_t kDescriptorsPerUplink = 12;  // With a private uplink: two for each helper that it uses.
constexpr size_t kRanksOnAMachine = 128;
constexpr Duration kUplinksEndWithin = 2s;
constexpr Duration kPoll = 10ms;
constexpr Duration kProgressInterval = 2s;
constexpr Micros kStartMargin = 100'000;  // For every process to learn the start time.

Result<uint32_t> process_count(uint64_t ranks, uint32_t wanted, UplinkChoice uplink) {
  const uint64_t descriptors = std::min(raise_descriptor_limit(), kMaxDescriptors);
  const uint64_t most = (std::max(descriptors, 2 * kSpareDescriptors) - kSpareDescriptors) /
                        (uplink == UplinkChoice::kShared ? kDescriptorsPerRank : kDescriptorsPerUplink);
  const uint64_t needed = (ranks + most - 1) / most;
  if (wanted != 0 && wanted < needed) {
    return fail(Code::kInvalid, "{} ranks need at least {} processes of {} descriptors", ranks, needed,
                descriptors);
  }
  return std::min(ranks, std::max<uint64_t>(needed, wanted != 0 ? wanted : usable_cores()));
}

// A simulation's ranks share uplinks evenly, and no more of them than a real machine has.
std::vector<PlacedRank> place_ranks(std::span<const RankId> ids) {
  std::vector<PlacedRank> placed;
  while (!ids.empty()) {
    const auto ranks =
        static_cast<size_t>(std::ranges::count(ids, ids.front().simulation, &RankId::simulation));
    const size_t uplinks = (ranks + kRanksOnAMachine - 1) / kRanksOnAMachine;
    const size_t each = (ranks + uplinks - 1) / uplinks;
    for (size_t i = 0; i < ranks; ++i) placed.push_back({ids[i], ids[i / each * each]});
    ids = ids.subspan(ranks);
  }
  return placed;
}

// A rank holds two blocks at most: the one that it sends, and the next. Compressed, most take under a
// quarter.
bool blocks_fit(const Workload& workload, std::span<const RankId> ids, const GenerateOptions& options) {
  const double budget =
      options.memory_mb ? *options.memory_mb * 1e6 : static_cast<double>(physical_memory_bytes()) / 4;
  const bool shrinks =
      !workload.is_sent_raw() && workload.kind != FieldKind::kNoise && workload.bound != BoundKind::kLossless;
  double bytes = 0;
  for (const RankId& id : ids) bytes += static_cast<double>(planned_size(workload, id, 0).raw_bytes);
  return std::min(workload.steps, 2U) * bytes <= (shrinks ? 4 : 1) * budget;
}

// The parent process's side of a run.
class Generator {
 public:
  Generator(const Job& job, const GenerateOptions& options, std::vector<RankId> ids)
      : job_(job), options_(options), ids_(std::move(ids)) {}

  Result<Generated> run() {
    return job_.record.append(header_line(job_.workload, options_.part))
        .and_then([&] { return start_processes(); })
        .and_then([&] { return open_store_to_watch(); })
        .and_then([&] { return agree_on_start(); })
        .and_then([&] { return wait_for_ranks(); })
        .and_then([&] { return finish(); });
  }

 private:
  Result<> start_processes() {
    const Result<uint32_t> count = process_count(ids_.size(), options_.processes, options_.uplink);
    if (!count) return fail(count.error());
    fmt::print(stderr, "Run {}: {} ranks in {} processes, {}\n", job_.workload.run, ids_.size(), *count,
               job_.hold_blocks ? "with blocks made ahead" : "with chunks made as they are sent");
    const std::vector<PlacedRank> placed = place_ranks(ids_);
    for (size_t process = 0; process < *count; ++process) {
      const size_t first = process * placed.size() / *count;
      const std::span share =
          std::span(placed).subspan(first, (process + 1) * placed.size() / *count - first);
      if (auto started = children_.start([&] { return run_ranks(job_, share); }); !started) return started;
    }
    return {};
  }

  Result<> open_store_to_watch() {
    if (!options_.watch) return {};
    return open_store(job_.pool.store).map([&](std::unique_ptr<Store> store) { store_ = std::move(store); });
  }

  Result<> agree_on_start() {
    while (job_.board.ready_ranks < ids_.size()) {
      if (auto ticked = tick(); !ticked) return ticked;
    }
    const Micros now = job_.clock.now();
    const Micros start =
        options_.start_at ? static_cast<Micros>(*options_.start_at * 1e6) : now + kStartMargin;
    if (start < now) {
      fmt::print(stderr, "The ranks were ready {:.1f} s after the start time, which counts as stall\n",
                 seconds_in(now - start));
    }
    job_.board.start = start;
    if (store_) watcher_.emplace(job_.workload, options_.part, *store_, job_.board, job_.record, job_.clock);
    return job_.record.append(start_line(start));
  }

  Result<> wait_for_ranks() {
    while (children_.running()) {
      if (auto ticked = tick(); !ticked) return ticked;
    }
    return {};
  }

  Result<Generated> finish() {
    Generated generated{.unsaved_blocks = blocks() - saved()};
    if (watcher_) {
      if (generated.unsaved_blocks == 0) wait_for_steps(*watcher_);
      generated.unseen_steps = watcher_->steps_expected() - watcher_->steps_seen();
      generated.watch_problem = watcher_->last_problem();
      watcher_.reset();
    }
    const double uplinks_cpu_s = collect_orphans(kUplinksEndWithin);
    return job_.record
        .append(spent_line(uplinks_cpu_s, seconds_in(job_.board.compressing)) +
                end_line(children_.cpu_seconds()))
        .map([&] { return generated; });
  }

  void wait_for_steps(const Watcher& watcher) {
    const Duration patience = from_seconds(options_.publish_wait_s);
    Instant deadline = Instant::clock::now() + patience;
    for (uint64_t seen = 0; seen < watcher.steps_expected() && Instant::clock::now() < deadline;) {
      pause();
      const uint64_t before = std::exchange(seen, watcher.steps_seen());
      if (seen > before) deadline = Instant::clock::now() + patience;
    }
  }

  Result<> tick() {
    pause();
    return children_.collect();
  }

  void pause() {
    std::this_thread::sleep_for(kPoll);
    if (Instant::clock::now() < next_progress_) return;
    next_progress_ = Instant::clock::now() + kProgressInterval;
    if (job_.board.start == 0) {
      fmt::print(stderr, "{} of {} ranks ready\n", job_.board.ready_ranks.load(), ids_.size());
      return;
    }
    const std::string visible =
        watcher_ ? fmt::format(", {} of {} steps visible", watcher_->steps_seen(), watcher_->steps_expected())
                 : "";
    fmt::print(stderr, "{:6.1f} s: {} of {} {} saved, {} retries{}\n",
               seconds_in(job_.clock.now() - job_.board.start), saved(), blocks(), job_.workload.units(),
               job_.board.retries.load(), visible);
  }

  [[nodiscard]] uint64_t blocks() const { return ids_.size() * job_.workload.steps; }
  [[nodiscard]] uint64_t saved() const {
    return std::accumulate(job_.board.saved.begin(), job_.board.saved.end(), uint64_t{0});
  }

  const Job& job_;
  const GenerateOptions& options_;
  std::vector<RankId> ids_;
  Children children_;
  std::unique_ptr<Store> store_;
  std::optional<Watcher> watcher_;
  Instant next_progress_ = Instant::clock::now() + kProgressInterval;
};

}  // namespace

Result<Generated> generate(Workload workload, const std::filesystem::path& given_path,
                           const std::filesystem::path& record, const GenerateOptions& options) {
  if (auto valid = check_workload(workload); !valid) return fail(valid.error());
  std::vector<RankId> ids = workload.ranks_in(options.part);
  const bool fits = blocks_fit(workload, ids, options);
  if (!fits && workload.has_whole_steps()) {
    return fail(Code::kInvalid,
                "whole steps are made ahead, and two of these do not fit in memory: raise --memory-mb, or "
                "use several machines");
  }
  const std::filesystem::path pool_path = std::filesystem::absolute(given_path);
  const Result<PoolFile> pool = read_pool_file(given_path);
  if (!pool) return fail(pool.error());
  const auto field = open_field(workload);
  if (!field) return fail(field.error());
  const auto board = shared_scoreboard();
  if (!board) return fail(board.error());
  const auto file = RecordFile::create(record);
  if (!file) return fail(file.error());

  const Job job{.workload = workload,
                .field = **field,
                .pool_path = pool_path,
                .pool = *pool,
                .record = **file,
                .board = **board,
                .timeout = from_seconds(options.timeout_s),
                .hold_blocks = fits,
                .uplink = options.uplink};
  return Generator(job, options, std::move(ids)).run();
}

}  // namespace tp::load
