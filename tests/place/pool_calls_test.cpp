#include <gmock/gmock.h>

#include "rank/uplink/batches.hpp"
#include "support/manual_loop.hpp"

namespace tp {
namespace {

// Helpers that say only what a test has them say.
class Calling : public testing::Test, private Network {
 protected:
  struct Request {
    Address to;
    LinkId link = 0;
    Frame frame;
  };

  Calling() {
    calls.on_view = [] {};
  }

  void answer(const Request& request, std::string reply) {
    handler_->on_frame(
        request.link, {},
        {static_cast<uint8_t>(FrameKind::kReply), 0, request.frame.call, Buffer(std::move(reply)), {}});
    loop.run_for(1ms);
  }

  static View view_of(int64_t version, uint32_t first, uint32_t count) {
    View view{version, {}};
    for (uint32_t i = first; i < first + count; ++i) view.helpers.push_back({std::to_string(i), i});
    return view;
  }

 private:
  void set_handler(Handler* handler) override { handler_ = handler; }
  LinkId connect(const Address& address) override {
    links_.push_back(address);
    return links_.size();
  }
  bool is_connecting(LinkId link) override { return dark.contains(links_.at(link - 1)); }
  void send(LinkId link, Frame frame) override {
    if (!is_connecting(link)) requests.push_back({links_.at(link - 1), link, std::move(frame)});
  }
  void close(LinkId /*link*/) override {}

  Handler* handler_ = nullptr;
  std::vector<Address> links_;

 protected:
  std::set<Address> dark;
  std::deque<Request> requests;
  test::ManualLoop loop;
  Rpc rpc{loop, *this};
  Peers peers{rpc};
  Routes routes{1};
  PoolCalls calls{loop, rpc, peers, routes, {}};
};

TEST_F(Calling, TheLastMachineOfManyIsFoundWithinASecondAndAskedOnce) {
  calls.adopt(view_of(1, 0, 80));
  for (int i = 1; i < 80; ++i) dark.insert(std::to_string(i));
  calls.doubt_view();
  loop.run_for(900ms);
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests.front().to, "0");
}

TEST_F(Calling, AHelperThatHadNoNewerViewIsNotAskedNext) {
  calls.adopt(view_of(1, 0, 8));
  calls.doubt_view();
  loop.run_for(10ms);
  answer(requests.at(0), serialize(view_of(1, 0, 8)));
  calls.doubt_view();
  loop.run_for(2 * kLeastLate + 10ms);
  EXPECT_NE(requests.at(1).to, requests.at(0).to);
}

// Versions go back when etcd is restored.
TEST_F(Calling, AnyViewIsBetterThanOneWithASingleHelperLeft) {
  calls.adopt(view_of(100, 0, 4));
  for (const char* gone : {"1", "2", "3"}) routes.note_failed(gone, loop.now());
  calls.adopt(view_of(5, 10, 4), "10");
  EXPECT_EQ(routes.view().version, 5);
}

TEST_F(Calling, ACommitGoesToTheHelperThatPreparedItThoughThatRests) {
  calls.adopt(view_of(1, 0, 8));
  Batches<PrepareBlocks> prepares(loop, calls);
  Batches<CommitBlocks> commits(loop, calls);
  prepares.ask({{"jet", "0"}, 8}, 0, {});
  loop.run_for(10ms);
  routes.note_failed(requests.at(0).to, loop.now());
  answer(requests.at(0), serialize(PrepareBlocks::Reply{1, 1, {PerBlock<Staged>::of(Staged())}}));
  commits.ask({{"jet", "0"}, 8}, 0, {});
  loop.run_for(10ms);
  EXPECT_EQ(requests.at(1).to, requests.at(0).to);
}

TEST_F(Calling, OneSlowHelperDoesNotPutOffTheHedgeOfAVote) {
  calls.adopt(view_of(1, 0, 8));
  routes.note_wait(Routes::Wait::kVotes, "0", 1s, loop.now());
  Batches<PrepareBlocks> prepares(loop, calls);
  prepares.ask({{"jet", "0"}, 8}, 0, {});
  loop.run_for(kMostLate + 10ms);
  EXPECT_GE(requests.size(), 2);
}

TEST_F(Calling, CommitsThatAreStuckDoNotHoldUpTheNext) {
  calls.adopt(view_of(1, 0, 8));
  Batches<CommitBlocks> commits(loop, calls);
  for (const Slot slot : {0, 1, 2}) {
    commits.ask({{"jet", "0"}, 8}, 0, {.key = {.slot = slot}});
    loop.run_for(10ms);
  }
  loop.run_for(kMostLate);
  EXPECT_TRUE(std::ranges::any_of(requests, [](const Request& request) {
    return deserialize<CommitBlocks>(request.frame.head.span()).value().blocks.front().key.slot == 2;
  }));
}

TEST_F(Calling, ACommitBehindStuckOnesStillGetsPastTheirHelperInTime) {
  calls.adopt(view_of(1, 0, 8));
  for (const ViewEntry& helper : routes.view().helpers)
    routes.note_wait(Routes::Wait::kVotes, helper.address, 200ms, loop.now());
  Batches<CommitBlocks> commits(loop, calls);
  for (const Slot slot : {0, 1, 2}) {
    commits.ask({{"jet", "0"}, 8}, 0, {.key = {.slot = slot}});
    loop.run_for(1ms);
  }
  loop.run_for(kAnswerBy - kCommitBy - 200ms);
  EXPECT_TRUE(std::ranges::any_of(requests, [this](const Request& request) {
    return request.to != requests.front().to &&
           deserialize<CommitBlocks>(request.frame.head.span()).value().blocks.front().key.slot == 2;
  }));
}

}  // namespace
}  // namespace tp
