#include "operator/admin/admin_client.hpp"

#include <gmock/gmock.h>

#include <future>
#include <list>
#include <thread>

#include "net/plain_socket.hpp"

namespace tp {
namespace {

// Scripted helpers on real sockets, served by a thread of their own.
class AdminClientTest : public testing::Test {
 protected:
  ~AdminClientTest() override {
    loop_->post([this] { loop_->stop(); });
    if (thread_.joinable()) thread_.join();
  }

  Rpc& add_helper(const Key& key) {
    EventLoop::Listening listening = loop_->listen("127.0.0.1:0", key).value();
    pool.seeds.push_back(fmt::format("127.0.0.1:{}", listening.port));
    networks_.push_back(std::move(listening.network));
    return *helpers_.emplace_back(std::make_unique<Rpc>(*loop_, *networks_.back()));
  }
  Rpc& add_helper() { return add_helper(pool.credentials.key); }

  // Its port stays reserved, or another test's server could take it.
  void add_dead_helper() {
    pool.seeds.push_back(fmt::format("127.0.0.1:{}", dead_.emplace_back().reserve()));
  }

  // Its machine accepts connections, and nothing more.
  void add_paused_helper() {
    EventLoop::Listening listening = paused_loop_->listen("127.0.0.1:0", pool.credentials.key).value();
    pool.seeds.push_back(fmt::format("127.0.0.1:{}", listening.port));
    networks_.push_back(std::move(listening.network));
  }

  template <class... Request>
  static void answer_plainly(Rpc& helper) {
    const auto answer = []<class One>(const One&, const Caller& caller) {
      caller.reply(typename One::Reply());
    };
    (helper.serve<Request>(Access::kPoolKey, answer), ...);
  }

  static void answer_with_view(Rpc& helper, int64_t view, const std::string& doubt = "") {
    helper.serve<GetPoolStatus>(Access::kPoolKey, [view, doubt](GetPoolStatus, const Caller& caller) {
      caller.reply(PoolStatus{.view = view, .doubt = doubt});
    });
  }

  AdminClient start() {
    thread_ = std::thread([this] { loop_->run(); });
    return AdminClient(pool);
  }

  PoolFile pool{.credentials = {.key = random_key()}};

 private:
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<EventLoop> paused_loop_ = EventLoop::create();
  std::vector<std::unique_ptr<Network>> networks_;
  std::vector<std::unique_ptr<Rpc>> helpers_;
  std::list<PlainSocket> dead_;
  std::thread thread_;
};

TEST_F(AdminClientTest, PassesOverForeignSilentAndDeadHelpers) {
  answer_with_view(add_helper(random_key()), 1);
  add_helper().serve<GetPoolStatus>(Access::kPoolKey, [](GetPoolStatus, const Caller&) {});
  answer_with_view(add_helper(), 7);
  add_dead_helper();
  std::swap(pool.seeds[2], pool.seeds[3]);
  AdminClient client = start();
  EXPECT_EQ(client.pool_status().value().view, 7);
  EXPECT_EQ(client.pool_status().value().view, 7);
}

TEST_F(AdminClientTest, EveryKindOfRequestReachesTheOneHelperThatIsAwake) {
  for (int i = 0; i < 127; ++i) add_paused_helper();
  Rpc& awake = add_helper();
  answer_with_view(awake, 7);
  answer_plainly<ListLeftRuns, GetRunStatus, CheckServices, CloseRun, ForgetHelper>(awake);
  const AdminClient client = start();
  const std::vector<std::function<bool(AdminClient&)>> requests{
      [](AdminClient& one) { return one.pool_status().has_value(); },
      [](AdminClient& one) {
        std::vector<RunSummary> runs;
        return one.add_left_runs(runs, "").has_value();
      },
      [](AdminClient& one) {
        return one.run_statuses({{"jet", "0"}}).front().has_value();
      },
      [](AdminClient& one) { return one.check_services().has_value(); },
      [](AdminClient& one) {
        return one.close_run({"jet", "0"}).has_value();
      },
      [](AdminClient& one) { return one.forget_helper("h1").has_value(); }};
  std::vector<std::future<bool>> answered;
  answered.reserve(requests.size());
  for (const auto& request : requests)
    answered.push_back(std::async(std::launch::async, [&] { return request(*client.copy()); }));
  for (size_t i = 0; i < answered.size(); ++i) EXPECT_TRUE(answered[i].get()) << i;
}

TEST_F(AdminClientTest, AHelpersOwnWordsAreReportedRatherThanADeadSeed) {
  add_helper().serve<GetRunStatus>(Access::kPoolKey, [](const GetRunStatus&, const Caller& caller) {
    caller.refuse({Code::kUnavailable, "the store does not answer"});
  });
  add_dead_helper();
  EXPECT_EQ(start().run_statuses({{"jet", "0"}}).front().error().message,
            pool.seeds[0] + ": the store does not answer");
}

TEST_F(AdminClientTest, PassesOverHelpersThatHaveLostEtcd) {
  answer_with_view(add_helper(), 9, "no etcd");
  answer_with_view(add_helper(), 8, "no etcd");
  answer_with_view(add_helper(), 7);
  EXPECT_EQ(start().pool_status().value().view, 7);
}

TEST_F(AdminClientTest, IfAllHaveLostEtcdTheNewestViewComesWithItsDoubt) {
  for (const int view : {3, 5, 4}) answer_with_view(add_helper(), view, "no etcd");
  const PoolStatus status = start().pool_status().value();
  EXPECT_EQ(status.view, 5);
  EXPECT_EQ(status.doubt, "no etcd");
}

TEST_F(AdminClientTest, AWrongKeyIsReportedRatherThanADeadSeed) {
  answer_with_view(add_helper(random_key()), 1);
  add_dead_helper();
  EXPECT_EQ(start().pool_status().error().code, Code::kDenied);
}

TEST_F(AdminClientTest, ARefusalIsFinal) {
  add_helper().serve<ForgetHelper>(Access::kPoolKey, [](const ForgetHelper&, const Caller& caller) {
    caller.refuse({Code::kInvalid, "it is alive"});
  });
  EXPECT_EQ(start().forget_helper("h1").error().message, "it is alive");
}

TEST_F(AdminClientTest, ManyRunsAreAnsweredInOrder) {
  add_helper().serve<GetRunStatus>(Access::kPoolKey, [](const GetRunStatus& request, const Caller& caller) {
    if (request.run.run == "5") return caller.refuse({Code::kNotFound, "no such run"});
    caller.reply(RunStatus{.published = std::stoul(request.run.run)});
  });
  std::vector<RunId> runs(300);
  for (size_t i = 0; i < runs.size(); ++i) runs[i] = {"jet", std::to_string(i)};
  const std::vector<Result<RunStatus>> statuses = start().run_statuses(runs);
  ASSERT_EQ(statuses.size(), runs.size());
  for (size_t i = 0; i < runs.size(); ++i) {
    EXPECT_EQ(statuses[i] ? statuses[i]->published : 0, i == 5 ? 0 : i);
  }
}

TEST_F(AdminClientTest, ClosingReportsProgress) {
  add_helper().serve<CloseRun>(Access::kPoolKey, [](const CloseRun&, const Caller& caller) {
    caller.report_progress(1);
    caller.report_progress(2);
    caller.reply(NoReply{});
  });
  int reports = 0;
  EXPECT_TRUE(start().close_run({"jet", "0"}, [&] { ++reports; }));
  EXPECT_EQ(reports, 2);
}

TEST_F(AdminClientTest, ASilentHelperLosesOnlyItsOwnReport) {
  add_helper().serve<GetHelperReport>(Access::kPoolKey, [](GetHelperReport, const Caller&) {});
  add_helper().serve<GetHelperReport>(Access::kPoolKey, [](GetHelperReport, const Caller& caller) {
    caller.reply(HelperReport{.counters = {{"blocks", 3}}});
  });
  const std::vector<Result<HelperReport>> reports = start().helper_reports(pool.seeds);
  EXPECT_EQ(reports[0].error().code, Code::kTimeout);
  EXPECT_EQ(reports[1].value().counters.at("blocks"), 3);
}

}  // namespace
}  // namespace tp
