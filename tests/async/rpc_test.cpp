#include "common/async/rpc.hpp"

#include "net/linked.hpp"

namespace tp {
namespace {

struct Text {
  std::string text;
  MSGPACK_DEFINE(text)
};

template <uint16_t Type>
struct Ask {
  static constexpr uint16_t kType = Type;
  using Reply = Text;
  std::string text;
  MSGPACK_DEFINE(text)
};
using Echo = Ask<1>;
using Slow = Ask<2>;
using Admin = Ask<3>;
using Unknown = Ask<4>;

struct MalformedEcho {
  static constexpr uint16_t kType = Echo::kType;
  using Reply = Text;
  int number = 0;
  MSGPACK_DEFINE(number)
};

class RpcTest : public LinkedTest {
 protected:
  RpcTest() {
    service->serve<Echo>(Access::kAnyKey, [](const Echo& echo, const Caller& from, const Buffer& payload) {
      from.reply(Text{from.principal().user + echo.text + std::string(payload.text())});
    });
    service->serve<Slow>(Access::kAnyKey,
                         [this](const Slow& /*slow*/, const Caller& from) { kept.push_back(from); });
    service->serve<Admin>(Access::kPoolKey,
                          [](const Admin& /*admin*/, const Caller& from) { from.reply(Text{}); });
  }

  template <class Request>
  Result<Text> call(const Request& request, const CallOptions& options = {.patience = 1min}) {
    return await<Result<Text>>([&](auto done) { caller->call(link, request, options, done); });
  }

  void start_slow_call(const CallOptions& options = {.patience = 1min}) {
    caller->call(link, Slow{}, options, [this](const Result<Text>& answer) { answers.push_back(answer); });
    ASSERT_TRUE(run_until([&] { return !kept.empty(); }));
  }

  std::optional<Rpc> service{std::in_place, *loop, *server};
  std::optional<Rpc> caller{std::in_place, *loop, *client};
  LinkId link = caller->open(address);
  std::vector<Caller> kept;
  std::vector<Result<Text>> answers;
};

TEST_F(RpcTest, CarriesRequestPayloadAndPrincipal) {
  EXPECT_EQ(call(Echo{" says "}, {1min, {Buffer("hel"), Buffer("lo")}}).value().text, "ada says hello");
}

TEST_F(RpcTest, ASecondHandlerForOneTypeStopsTheProcess) {
  const auto ignore = [](const MalformedEcho& /*echo*/, const Caller& /*from*/) {};
  EXPECT_DEATH(service->serve<MalformedEcho>(Access::kAnyKey, ignore), "one handler");
}

TEST_F(RpcTest, RefusesBadRequestsAndKeepsTheLink) {
  EXPECT_EQ(call(Admin{}).error().code, Code::kDenied);
  EXPECT_EQ(call(Unknown{}).error().code, Code::kUnsupported);
  EXPECT_EQ(call(MalformedEcho{}).error().code, Code::kInvalid);
  EXPECT_TRUE(call(Echo{}));
}

TEST_F(RpcTest, ThePoolsKeyMayCallAnything) {
  const LinkId own = service->open(address);
  EXPECT_TRUE(await<Result<Text>>([&](auto done) { service->call(own, Admin{}, {.patience = 1min}, done); }));
}

TEST_F(RpcTest, OnlyTheFirstAnswerCounts) {
  start_slow_call();
  kept[0].refuse({Code::kConflict, "first"});
  kept[0].reply(Text{"second"});
  ASSERT_TRUE(call(Echo{}));
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].error().code, Code::kConflict);
  EXPECT_EQ(answers[0].error().message, "first");
}

TEST_F(RpcTest, TimesOutAndIgnoresALateAnswer) {
  start_slow_call({.patience = 5ms});
  ASSERT_TRUE(run_until([&] { return !answers.empty(); }));
  kept[0].reply(Text{"late"});
  ASSERT_TRUE(call(Echo{}));
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].error().code, Code::kTimeout);
}

TEST_F(RpcTest, ProgressRestartsThePatience) {
  ASSERT_TRUE(call(Echo{}));
  uint64_t progress = 0;
  start_slow_call({.patience = 300ms, .on_progress = [&](uint64_t reported) { progress = reported; }});
  for (const Instant until = loop->now() + 700ms; loop->now() < until; run_for(5ms))
    kept[0].report_progress(9);
  EXPECT_TRUE(answers.empty());
  EXPECT_EQ(progress, 9);
}

TEST_F(RpcTest, ALostLinkFailsItsCallsAndIsReported) {
  std::vector<LinkId> lost;
  caller->on_link_lost([&](LinkId gone) { lost.push_back(gone); });
  start_slow_call();
  service->close(kept[0].link());
  ASSERT_TRUE(run_until([&] { return !answers.empty(); }));
  EXPECT_EQ(answers[0].error().code, Code::kUnavailable);
  EXPECT_THAT(lost, testing::ElementsAre(link));
  EXPECT_FALSE(caller->is_open(link));
  EXPECT_EQ(call(Echo{}).error().code, Code::kUnavailable);
}

TEST_F(RpcTest, CloseFailsCallsOnALaterTurn) {
  start_slow_call();
  caller->close(link);
  EXPECT_TRUE(answers.empty());
  ASSERT_TRUE(run_until([&] { return !answers.empty(); }));
  EXPECT_EQ(answers[0].error().code, Code::kUnavailable);
}

TEST_F(RpcTest, DestructionClosesLinksAndCallsNothingBack) {
  bool lost = false;
  service->on_link_lost([&](LinkId /*link*/) { lost = true; });
  start_slow_call();
  caller.reset();
  ASSERT_TRUE(run_until([&] { return lost; }));
  EXPECT_TRUE(answers.empty());
}

TEST_F(RpcTest, ACallPastTheLinksLimitIsRefusedUntilOthersEnd) {
  constexpr size_t kLimit = 32'768;
  for (size_t i = 0; i < kLimit - 1; ++i) caller->tell(link, Slow{});
  ASSERT_TRUE(call(Echo{}));
  for (int i = 0; i < 5; ++i) caller->tell(link, Slow{});
  const Result<Text> refused = call(Echo{});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, Code::kUnavailable);
  EXPECT_EQ(kept.size(), kLimit);

  const LinkId full = std::exchange(link, caller->open(address));
  EXPECT_TRUE(call(Echo{})) << "on another link";
  link = full;
  kept.pop_back();
  EXPECT_TRUE(call(Echo{}));
}

TEST(CallsInProgress, LargeCallsCountAsManyAndClosedLinksStillCountAgainstRanks) {
  CallsInProgress calls;
  std::vector<CallsInProgress::Place> places;
  for (LinkId link = 1; link <= 4; ++link) {
    for (int i = 0; i < 128; ++i) places.push_back(calls.admit(link, (size_t{1} << 20) - 1, true).value());
    EXPECT_FALSE(calls.admit(link, 0, false));
    calls.forget(link);
  }
  EXPECT_EQ(calls.admit(5, 0, true).error().code, Code::kUnavailable);
  EXPECT_TRUE(calls.admit(5, 0, false)) << "helpers and operators still get through";
  places.pop_back();
  EXPECT_TRUE(calls.admit(5, 0, true));
}

TEST_F(RpcTest, ATellIsDeliveredAndNeverAnswered) {
  caller->tell(link, Slow{});
  ASSERT_TRUE(run_until([&] { return !kept.empty(); }));
  client->set_handler(&at_client);
  kept[0].reply(Text{});
  service->tell(kept[0].link(), Echo{});
  ASSERT_TRUE(run_until([&] { return !at_client.frames.empty(); }));
  EXPECT_EQ(at_client.frames[0].frame.kind, static_cast<uint8_t>(FrameKind::kRequest));
}

}  // namespace
}  // namespace tp
