// Runs a range of seeds on several threads. docs/simulation.md tells how to use it.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "common/protocol/failures.hpp"
#include "rare_paths.hpp"
#include "run_seed.hpp"

// A sanitizer's report ends in abort(), and so names its seed.
extern "C" [[gnu::visibility("default")]] const char* __asan_default_options() { return "abort_on_error=1"; }
extern "C" [[gnu::visibility("default")]] const char* __ubsan_default_options() {
  return "abort_on_error=1:print_stacktrace=1";
}

namespace tp::sim {
namespace {

constexpr size_t kStallsShown = 5;

struct PlotFlag {
  Plot plot;
  const char* name;
  const char* help;
};

constexpr auto kPlotFlags = std::to_array<PlotFlag>({
    {Plot::kIdle, "--idle", "One job sends seldom and another dies, and then its run is needed again"},
    {Plot::kHerd, "--herd", "One machine opens 1,000 runs at once"},
    {Plot::kRestored, "--restored", "etcd is restored from a backup, after ledgers have moved and closed"},
    {Plot::kRestores, "--restores", "etcd is emptied or restored several times, under running jobs"},
    {Plot::kHistories, "--histories", "Requests are held up until their run is renamed or restored"},
    {Plot::kTakeOvers, "--take-overs", "A copy of a pool's folders is started, and later takes over"},
    {Plot::kFullStore, "--full-store", "A late rank finds the store and the staging space full"},
    {Plot::kSwings, "--swings", "Helpers join and drain again and again, while the store takes nothing"},
    {Plot::kHungDomain, "--hung-domain", "The disks of one of three large failure domains hang"},
    {Plot::kEtcdOutage, "--etcd-outage", "etcd fails during a handover, and stays down while ranks send"},
    {Plot::kBlackout, "--blackout", "etcd and the store are both down, while members drain and ranks send"},
    {Plot::kRivals, "--rivals", "Chaos, in which ledgers keep moving and their handovers are disturbed"},
    {Plot::kRefill, "--refill", "A run opens while two of four helpers are replaced, and a member dies"},
    {Plot::kCrowded, "--crowded", "The same faults, with dozens of ranks that send at once, and a large run"},
    {Plot::kWhole, "--whole",
     "The same faults, with writers of whole steps, and second programs on their seats"},
    {Plot::kStriped, "--striped", "The same faults, with crowds whose records get parity instead of a copy"},
    {Plot::kLostStripe, "--lost-stripe", "A record with parity loses its disk, and a sibling may be down"},
    {Plot::kBurst, "--burst", "A burst of 3,000 small blocks, with one helper on a narrow link"},
    {Plot::kMoved, "--moved", "A helper that is cut off, and restarts at another address that ranks know"},
    {Plot::kLongQueue, "--long-queue", "A burst that queues for seconds, with and without a slow helper"},
    {Plot::kShrink, "--shrink", "Most of a saturated pool drains, with and without a helper that is cut off"},
    {Plot::kHog, "--hog", "Small runs beside one that overloads the pool, with and without a slow helper"},
    {Plot::kLostUplink, "--lost-uplink", "A burst that queues, with and without a killed or paused uplink"},
    {Plot::kWide, "--wide", "320 ranks behind one narrow link, and a pool of 100 to 200"},
    {Plot::kWidePrivate, "--wide-private", "The same with private uplinks"},
    {Plot::kJam, "--jam", "Those all begin at once, while other ranks of their machine commit"},
    {Plot::kDenseJam, "--dense-jam", "The same bytes from 1,066 ranks, which send both copies"},
    {Plot::kSlowDomain, "--slow-domain", "Two failure domains, one of which has slower disks"},
    {Plot::kDuels, "--duels", "Rival votes and successors, while the ledger's messages are lost"},
    {Plot::kForgotten, "--forgotten", "The operator forgets two or all three members of a ledger"},
    {Plot::kNoQuorum, "--no-quorum", "One run's ledger loses two members, while another run sends"},
    {Plot::kDark, "--dark", "The pool moves or shrinks, and the machines that ranks know are switched off"},
    {Plot::kSlowMount, "--slow-mount", "Steps queue behind an assembler whose mount of the store is slow"},
    {Plot::kIllShards, "--ill-shards",
     "A shard is slow, silent, full, failing or lost, or the catalog is silent"},
    {Plot::kLongTail, "--long-tail", "A long queue of ranks that change their bytes after each BUSY"},
    {Plot::kFullLink, "--full-link", "Private uplinks fill their link, with and without a slow helper"},
    {Plot::kStarvedRanks, "--starved-ranks", "A burst from ranks that share one slow core"},
    {Plot::kStarvedPool, "--starved-pool", "A burst from private uplinks to helpers with slow cores"},
    {Plot::kLostDomain, "--lost-domain", "A failure domain goes in a burst that the helpers' links limit"},
    {Plot::kPeak, "--peak",
     "The same in a burst of 9 s, and in a pool that lacks that domain from the start"},
    {Plot::kPeakUnkept, "--peak-unkept", "The same with senders that keep no stripes"},
    {Plot::kResends, "--resends", "Senders replace what helpers lose in a burst, or fail to, and more go"},
    {Plot::kMendedDisk, "--mended-disk", "A helper fails just after another's disk has recovered"},
});

struct Options {
  uint64_t first = 1;
  uint64_t seeds = 1;
  unsigned jobs = std::thread::hardware_concurrency();
  uint64_t most_failures = 10;
  bool trace = false;
  Plot plot = Plot::kPlain;
  uint32_t failures = 1;
  bool twice = false;
  bool coverage = false;
};

std::span<const char* const> required_paths(const Options& options) {
  if (options.plot == Plot::kLostStripe) return kRarePathsOfALostStripe;
  if (options.plot == Plot::kSlowMount) return kRarePathsOfASlowMount;
  if (options.plot == Plot::kResends) return kRarePathsOfResends;
  if (options.failures > 1) return kRarePathsOfTwo;
  return kRarePaths;
}

thread_local std::array<char, 64> last_words{};

void say_last_words(int /*signal*/) {
  const std::string_view words(last_words.data());
  _exit(write(STDOUT_FILENO, words.data(), words.size()) < 0 ? 2 : 1);
}

class Sweep {
 public:
  explicit Sweep(const Options& options) : options_(options) {}

  void work() {
    for (uint64_t index = next_++; index < options_.seeds && failures_ < options_.most_failures;
         index = next_++) {
      const uint64_t seed = options_.first + index;
      *fmt::format_to(last_words.data(), "seed {} FAILED nothing_crashes\n", seed) = '\0';
      SeedReport report = run_seed(seed, options_.plot, options_.failures, options_.trace);
      if (options_.twice && !report.breach) {
        const SeedReport again = run_seed(seed, options_.plot, options_.failures, false);
        if (again.fingerprint != report.fingerprint || again.counters != report.counters)
          report.breach = {"seed_replays_exactly", "the second run differs"};
      }
      add(seed, report);
    }
  }

  // True if all is well.
  bool summarize(Duration took) {
    bool covered = true;
    if (options_.coverage) {
      const std::span<const char* const> required = required_paths(options_);
      for (const char* path : required) counters_.try_emplace(path, 0);
      for (const auto& [event, count] : counters_) {
        const bool is_missed = count == 0 && std::count(required.begin(), required.end(), event) > 0;
        fmt::print("{:>12} in {:>5} seeds {}{}\n", count, seeds_with_[event], event,
                   is_missed ? " was NEVER REACHED" : "");
        covered = covered && !is_missed;
      }
    }
    fmt::print("{} seeds from {}: {} failed; {:.0f} simulated s in {:.1f} s\n", done_, options_.first,
               failures_.load(), to_seconds(simulated_), to_seconds(took));
    for (const auto& [stall, seed] : longest_stalls_)
      fmt::print("With one fault, seed {} stalled for {} ms\n", seed, to_ms(stall));
    const auto* flag = std::ranges::find(kPlotFlags, options_.plot, &PlotFlag::plot);
    if (failures_ > 0) {
      fmt::print("Replay one with: simulate --first SEED --trace --failures {} {}\n", options_.failures,
                 flag == kPlotFlags.end() ? "" : flag->name);
    }
    return covered && failures_ == 0;
  }

 private:
  void add(uint64_t seed, const SeedReport& report) {
    const std::scoped_lock lock(mutex_);
    ++done_;
    simulated_ += report.simulated;
    for (const auto& [event, count] : report.counters) {
      counters_[event] += count;
      seeds_with_[event] += count > 0 ? 1 : 0;
    }
    if (report.longest_stall > 0ms) longest_stalls_.emplace(report.longest_stall, seed);
    if (longest_stalls_.size() > kStallsShown) longest_stalls_.erase(longest_stalls_.begin());
    if (!report.breach) return;
    ++failures_;
    fmt::print("seed {} FAILED {}: {}\n", seed, report.breach->check, report.breach->message);
  }

  Options options_;
  std::atomic<uint64_t> next_ = 0;
  std::atomic<uint64_t> failures_ = 0;
  std::mutex mutex_;
  uint64_t done_ = 0;
  Duration simulated_{0};
  Counters counters_;
  Counters seeds_with_;
  std::set<std::pair<Duration, uint64_t>> longest_stalls_;  // With their seeds.
};

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Runs real helpers and ranks in a seeded simulation, and checks every promise.");
  app.add_option("--first", options.first, "The first seed")->capture_default_str();
  app.add_option("--seeds", options.seeds, "How many")->capture_default_str();
  app.add_option("--jobs", options.jobs, "Threads")->check(CLI::PositiveNumber);
  app.add_option("--most-failures", options.most_failures, "Stop after this many")->capture_default_str();
  app.add_option("--failures", options.failures, "That the pool bears, and meets")
      ->check(CLI::Range(1U, kMostFailures))
      ->capture_default_str();
  app.add_flag("--trace", options.trace, "Print every fault, frame, write and answer");
  CLI::Option_group* plots = app.add_option_group("Plots");
  plots->require_option(0, 1);
  for (const PlotFlag& flag : kPlotFlags) {
    const auto choose = [&options, plot = flag.plot] { options.plot = plot; };
    plots->add_flag_callback(flag.name, choose, flag.help);
  }
  app.add_flag("--twice", options.twice, "Run each seed twice, and compare");
  app.add_flag("--coverage", options.coverage, "Count the rare paths, and fail if one was never reached");
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(options.trace ? spdlog::level::info : spdlog::level::off);
  spdlog::set_pattern("            %l: %v");
  setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, say_last_words);
  const Instant began = std::chrono::steady_clock::now();
  Sweep sweep(options);
  {
    std::vector<std::jthread> threads(options.trace ? 1 : std::min<uint64_t>(options.jobs, options.seeds));
    for (std::jthread& thread : threads) thread = std::jthread([&sweep] { sweep.work(); });
  }
  return sweep.summarize(std::chrono::steady_clock::now() - began) ? 0 : 1;
}

}  // namespace
}  // namespace tp::sim

int main(int argc, char** argv) { return tp::sim::run(argc, argv); }
