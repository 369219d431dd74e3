#include "operator/load/watcher.hpp"

#include "load/forged_run.hpp"

namespace tp::load {
namespace {

// A store in which nothing is published.
class EmptyStore final : public Store {
 public:
  Result<> put(const std::string& /*key*/, const Buffers& /*contents*/) override { return {}; }
  Result<bool> create(const std::string& /*key*/, const Buffers& /*contents*/) override { return true; }
  Result<Buffer> read(const std::string& key, uint64_t /*offset*/, uint64_t /*size*/) override {
    ++reads;
    return fail(Code::kNotFound, "no {}", key);
  }
  Result<std::vector<StoreEntry>> list(const std::string& /*folder*/) override { return {}; }
  Result<> remove(const std::string& /*key*/) override { return {}; }
  Result<> sync(const std::string& /*folder*/) override { return {}; }

  std::atomic<int> reads = 0;
};

class Watching : public verify::ForgedRun {
 protected:
  void SetUp() override {
    workload.simulations = 1;
    run_cleanly();
    board->start = kStart;
    board->saved[0] = workload.ranks * workload.steps;
    ASSERT_TRUE(file->append(header_line(workload, {})));
  }

  static void await_steps(const Watcher& watcher, uint64_t count) {
    while (watcher.steps_seen() < count) std::this_thread::sleep_for(1ms);
  }

  void take_sightings() {
    ASSERT_TRUE(file->append(end_line(0)));
    record.sightings = read_records({&path, 1})->sightings;
    ASSERT_EQ(record.sightings.size(), workload.steps);
  }

  std::filesystem::path path = folder / "record";
  std::unique_ptr<RecordFile> file = RecordFile::create(path).value();
  std::shared_ptr<Scoreboard> board = shared_scoreboard().value();
  RecordClock clock;
};

TEST_F(Watching, StepsFoundTogetherAreInOrder) {
  await_steps(Watcher(workload, {}, *store, *board, *file, clock), 3);
  take_sightings();
  EXPECT_EQ(broken(), "");
}

TEST_F(Watching, AStepThatOvertakesAnotherIsCaught) {
  const std::string key = layout::manifest(workload.run_of(0), 1);
  const Buffer manifest = store->read_all(key).value();
  ASSERT_TRUE(store->remove(key));
  const Watcher watcher(workload, {}, *store, *board, *file, clock);
  await_steps(watcher, 2);
  ASSERT_TRUE(store->put(key, {manifest}));
  await_steps(watcher, 3);
  take_sightings();
  EXPECT_EQ(broken(), "P3");
}

TEST_F(Watching, AStepIsPolledSlowlyUntilAnotherPartsStragglerIsDue) {
  workload.stragglers = 1;
  workload.straggler_delay_s = 3600;
  board->start = clock.now();
  EmptyStore empty;
  {
    const Watcher watcher(workload, {}, empty, *board, *file, clock);
    while (empty.reads == 0) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(200ms);
  }
  const double slow_polls = std::floor(seconds_in(clock.now() - board->start)) + 1;
  EXPECT_LE(empty.reads, 2 * slow_polls);  // Each reads two steps.
}

}  // namespace
}  // namespace tp::load
