#include <gtest/gtest.h>

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/base/serial.hpp"
#include "support/manual_loop.hpp"

namespace tp {
namespace {

struct WorkersOnTheSpot final : Workers {
  void run(Lane /*lane*/, std::function<void()> work, std::function<void()> done) override {
    work();
    done();
  }
};

Task<> take_outcome(Inbox<Result<int>> results, Result<int>& outcome) { outcome = co_await results; }

TEST(Offload, AFailedAllocationIsTheJobsError) {
  test::ManualLoop loop;
  WorkersOnTheSpot workers;
  const Inbox<Result<int>> results(loop);
  offload(
      workers, Lane::kBulk, []() -> Result<int> { throw std::bad_alloc(); }, results);
  Result<int> outcome;
  Scope().spawn(take_outcome(results, outcome));
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.error().code, Code::kUnavailable);
}

struct TooLargeToDecode {
  static void msgpack_unpack(const msgpack::object& /*object*/) { throw std::bad_alloc(); }
};

TEST(Offload, AFailedAllocationDoesNotMakeAFileDamaged) {
  EXPECT_EQ(deserialize<TooLargeToDecode>(bytes_of(serialize(1))).error().code, Code::kUnavailable);
}

}  // namespace
}  // namespace tp
