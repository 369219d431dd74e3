#include "operator/load/rank_process.hpp"

#include <malloc.h>
#include <unistd.h>

#include "common/base/spawn.hpp"
#include "common/net/event_loop.hpp"
#include "operator/load/rank.hpp"

namespace tp::load {
namespace {

constexpr Duration kStartPoll = 10ms;
constexpr Duration kWriteInterval = 100ms;
constexpr Duration kSeedsLifetime = 500ms;

std::optional<Sharing> sharing_of(const Job& job, const RankId& first) {
  if (job.uplink == UplinkChoice::kPrivate) return std::nullopt;
  const std::string delay = fmt::format("--view-delay={}", to_seconds(job.workload.view_delay_of(first)));
  return Sharing{fmt::format("generate {} {} {}", ::getppid(), first.simulation, first.rank),
                 {own_program(), "uplink", delay}};
}

class RankProcess {
 public:
  RankProcess(const Job& job, std::span<const PlacedRank> ranks)
      : job_(job),
        placed_(ranks),
        maker_(job.workload, job.field, *workers_, job.hold_blocks, job.board),
        context_{job.workload, job.clock, job.board, *loop_, maker_, job.timeout} {
    for (const auto& [id, first] : ranks) {
      Seeds seeds{seeds_, [this](const auto& done) { done(newest_seeds()); }, job.workload.view_delay_of(id)};
      RankLinks links(*loop_, *workers_, job.pool_path, job.pool, sharing_of(job, first));
      ranks_.push_back(std::make_unique<Rank>(context_, id, std::move(links), std::move(seeds)));
    }
  }
  RankProcess(const RankProcess&) = delete;
  RankProcess& operator=(const RankProcess&) = delete;
  ~RankProcess() { workers_.reset(); }  // Their work uses the maker.

  Result<> run() {
    loop_->post([this] { scope_.spawn(supervise()); });
    loop_->run();
    return result_;
  }

 private:
  Task<> supervise() {
    for (size_t i = 0; i < ranks_.size(); ++i) scope_.spawn(get_ready(i));
    while (job_.board.start == 0) co_await sleep(*loop_, kStartPoll);
    running_ = ranks_.size();
    for (size_t i = 0; i < ranks_.size(); ++i) scope_.spawn(run_rank(i));
    while (running_ > 0) {
      co_await sleep(*loop_, kWriteInterval);
      if (context_.sending == 0) burst_ended_.notify();
      if (context_.lines.empty()) continue;
      if (const Result<> written = job_.record.append(context_.lines); !written) stop(written.error());
      context_.lines.clear();
    }
    loop_->stop();
  }

  Task<> get_ready(size_t i) {
    const Result<> ready = co_await ranks_[i]->get_ready();
    if (ready) {
      ++job_.board.ready_ranks;
    } else {
      stop({ready.error().code, describe(i, ready.error())});
    }
  }

  Task<> run_rank(size_t i) {
    const Result<> done = co_await ranks_[i]->run(job_.clock.instant(job_.board.start));
    if (!done && !std::exchange(complained_, true)) fmt::print(stderr, "{}\n", describe(i, done.error()));
    // It hangs up, as a rank that exits does. But a real one takes no time from its fellows' burst for that.
    while (done && context_.sending > 0) co_await burst_ended_.until(Instant::max());
    ranks_[i].reset();
    --running_;
  }

  [[nodiscard]] std::string describe(size_t i, const Error& error) const {
    return fmt::format("{} rank {}: {}", to_string(job_.workload.run_of(placed_[i].id.simulation)),
                       placed_[i].id.rank, error.message);
  }

  // Thousands of ranks may ask at once, so one reading of the pool file serves them all.
  std::vector<Address> newest_seeds() {
    if (loop_->now() - seeds_read_ < kSeedsLifetime) return seeds_;
    seeds_read_ = loop_->now();
    if (const Result<PoolFile> pool = read_pool_file(job_.pool_path)) seeds_ = pool->seeds;
    return seeds_;
  }

  void stop(Error error) {
    if (result_) result_ = fail(std::move(error));
    loop_->stop();
  }

  const Job& job_;
  std::span<const PlacedRank> placed_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<Workers> workers_ = loop_->workers();
  BlockMaker maker_;
  RankContext context_;
  std::vector<std::unique_ptr<Rank>> ranks_;
  std::vector<Address> seeds_ = job_.pool.seeds;
  Instant seeds_read_;
  size_t running_ = 0;
  Signal burst_ended_{*loop_};
  bool complained_ = false;
  Result<> result_;
  Scope scope_;
};

}  // namespace

Result<> run_ranks(const Job& job, std::span<const PlacedRank> ranks) {
  // Chunks come and go by the thousand. Keep their memory, instead of faulting it in again each time.
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 512 << 20);
  return RankProcess(job, ranks).run();
}

}  // namespace tp::load
