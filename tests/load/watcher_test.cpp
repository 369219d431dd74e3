#include "load/watcher.hpp"

#include "load/forged_run.hpp"

namespace tp::load {
namespace {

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

}  // namespace
}  // namespace tp::load
