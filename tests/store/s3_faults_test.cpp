// The S3 store against servers that misbehave.
#include <sys/wait.h>

#include <thread>

#include "common/store/abandonment.hpp"
#include "common/store/gateways.hpp"
#include "common/store/keys.hpp"
#include "common/store/s3_store.hpp"
#include "common/store/sharded_store.hpp"
#include "store/fixtures.hpp"
#include "store/scripted_server.hpp"

namespace tp {
namespace {

using namespace std::chrono_literals;
using Replies = std::vector<HttpReply>;

HttpReply s3_error(int status, std::string_view code) {
  return {status, fmt::format("<Error><Code>{}</Code><Message>Scripted.</Message></Error>", code)};
}

S3Location location_of(std::vector<std::string> endpoints) {
  ::setenv("no_proxy", "127.0.0.1", 1);
  return {.bucket = "bucket",
          .endpoints = std::move(endpoints),
          .region = "here",
          .access_key = "id",
          .secret_key = "secret",
          .session_token = "token"};
}

std::unique_ptr<Store> store_at(const ScriptedServer& server) {
  return make_s3_store(location_of({server.endpoint()}));
}

// A bucket of one object.
ScriptedServer::Script one_object(bool honours_condition) {
  return [=, object = std::optional<std::string>()](const HttpRequest& request, size_t) mutable -> HttpReply {
    if (request.head.starts_with("GET")) return object ? HttpReply{200, *object} : s3_error(404, "NoSuchKey");
    if (request.head.starts_with("DELETE")) return {204};
    if (object && honours_condition && request.has("If-None-Match: *"))
      return s3_error(412, "PreconditionFailed");
    object = request.body;
    return {200};
  };
}

TEST(S3Faults, RetriesPassingFailuresWithTheWholeBody) {
  const ScriptedServer server(Replies{s3_error(503, "SlowDown"),
                                      s3_error(409, "ConditionalRequestConflict"),
                                      s3_error(400, "RequestTimeout"),
                                      {HttpReply::kHangUp},
                                      {200}});
  EXPECT_TRUE(must(store_at(server)->create("key", {Buffer(std::string("bo")), Buffer(std::string("dy"))})));
  ASSERT_EQ(server.requests().size(), 5);
  for (const HttpRequest& request : server.requests()) {
    EXPECT_EQ(request.body, "body");
    EXPECT_TRUE(request.has("x-amz-security-token: token") && request.has("Credential=id/"));
    EXPECT_FALSE(request.has("secret"));
  }
}

TEST(S3Faults, AsksCephForTheBucketOfAnotherTenant) {
  const ScriptedServer server(Replies{{200, "bytes"}});
  S3Location location = location_of({server.endpoint()});
  location.bucket =
      must(parse_s3_location("s3://project1:results", [](const char* /*name*/) { return ""; })).bucket;
  must(make_s3_store(location)->put("key", {}));
  EXPECT_TRUE(server.requests().at(0).has("PUT /project1%3Aresults/key "));
}

TEST(S3Faults, RepeatsADeniedWriteButNotAWronglySignedOne) {
  const ScriptedServer racing(Replies{s3_error(403, "AccessDenied"), {200}});
  must(store_at(racing)->put("key", {}));
  const ScriptedServer denying(Replies{s3_error(403, "AccessDenied")});
  EXPECT_TRUE(fails_with(store_at(denying)->put("key", {}), Code::kUnavailable, "HTTP 403 AccessDenied"));
  const ScriptedServer strict(Replies{s3_error(403, "SignatureDoesNotMatch")});
  EXPECT_TRUE(fails_with(store_at(strict)->put("key", {}), Code::kUnavailable, "SignatureDoesNotMatch"));
  EXPECT_EQ(strict.requests().size(), 1);
}

TEST(S3Faults, GivesUpAfterFiveAttempts) {
  const ScriptedServer server(Replies{s3_error(500, "InternalError")});
  EXPECT_TRUE(fails_with(store_at(server)->put("key", {}), Code::kUnavailable, "InternalError"));
  EXPECT_EQ(server.requests().size(), 5);
}

TEST(S3Faults, ACreateWhoseReplyIsLostFindsItsOwnFile) {
  const ScriptedServer server([bucket = one_object(true)](const HttpRequest& request, size_t number) {
    const HttpReply reply = bucket(request, number);
    return number == 0 ? HttpReply{HttpReply::kHangUp} : reply;
  });
  const auto store = store_at(server);
  EXPECT_FALSE(must(store->create("key", text("mine"))));
  EXPECT_EQ(text_at(*store, "key"), "mine");
}

TEST(S3Faults, SilenceIsATimeout) {
  const ScriptedServer server(Replies{{HttpReply::kSilence}});
  S3Location location = location_of({server.endpoint()});
  location.silence_limit = 100ms;
  EXPECT_TRUE(fails_with(make_s3_store(location)->create("key", text("x")), Code::kTimeout));
}

TEST(S3Faults, ABodyThatTheKernelIsStillSendingIsNoSilence) {
  ScriptedServer server(Replies{{200}});
  server.read_slowly(100ms);
  S3Location location = location_of({server.endpoint()});
  location.silence_limit = 3s;
  EXPECT_TRUE(make_s3_store(location)->put("key", text(std::string(900'000, 'x'))));
  // A test beside this one may take the server's port for one that nobody listens on.
  const auto is_ours = [](const HttpRequest& request) { return request.body.size() == 900'000; };
  EXPECT_EQ(std::ranges::count_if(server.requests(), is_ours), 1);
}

TEST(S3Faults, AServerThatFailsGetsAFileOnceIfItsWriterHasAnotherWay) {
  const ScriptedServer server(Replies{s3_error(500, "InternalError")});
  const Abandonment::Flag given_up(Abandonment::Why::kNot);
  const Abandonment abandonment(given_up, true);
  EXPECT_TRUE(fails_with(store_at(server)->put("key", text("x")), Code::kUnavailable));
  EXPECT_EQ(server.requests().size(), 1);
}

TEST(S3Faults, ADiskThatFillsUnderAWriteHasNoSpace) {
  const ScriptedServer server(Replies{
      {500, "<Error><Code>InternalError</Code><Message>cause(no space left on device)</Message></Error>"}});
  EXPECT_TRUE(fails_with(store_at(server)->put("key", text("x")), Code::kNoSpace));
  EXPECT_EQ(server.requests().size(), 1);
}

TEST(S3Faults, ACutBodyIsFetchedAgain) {
  const ScriptedServer server(Replies{{200, "wh", 3}, {200, "whole"}});
  EXPECT_EQ(text_at(*store_at(server), "key"), "whole");
}

TEST(S3Faults, AnAnswerThatIsCutAtAnyByteIsNotTakenForAFile) {
  for (const std::string_view whole :
       {"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 5\r\nServer: s\r\n\r\nwhole",
        "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nTransfer-Encoding: "
        "chunked\r\n\r\n2\r\nwh\r\n3\r\nole\r\n0\r\n\r\n",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 5\r\n\r\nwhole"}) {
    const ScriptedServer sound(Replies{{.raw = std::string(whole)}});
    for (size_t size = 0; size < whole.size(); ++size) {
      const ScriptedServer cutting(Replies{{.raw = std::string(whole.substr(0, size))}});
      const auto store = make_s3_store(location_of({cutting.endpoint(), sound.endpoint()}));
      for (int turn = 0; turn < 2; ++turn)
        EXPECT_EQ(text_at(*store, "key"), "whole") << whole.substr(0, size);
    }
  }
}

TEST(S3Faults, AReadNeedsTheServersWordForItsBytes) {
  const auto ranged = [](const char* body, const char* range) {
    return HttpReply{
        .status = 206, .body = body, .headers = fmt::format("Content-Range: bytes {}\r\n", range)};
  };
  for (const HttpReply& reply :
       {HttpReply{.raw = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\n\r\n012"}, HttpReply{.headers = ""},
        HttpReply{206, "23"}, ranged("23", "2-3/10"), ranged("012", "0-2/10")}) {
    const ScriptedServer server(Replies{reply, ranged("234", "2-4/10")});
    EXPECT_EQ(must(store_at(server)->read("key", 2, 3)).text(), "234") << reply.status << reply.headers;
  }
  const ScriptedServer vague(Replies{{416}});
  EXPECT_TRUE(fails_with(store_at(vague)->read("key", 0, 1), Code::kUnavailable, "HTTP 416"));
  const ScriptedServer ending(Replies{ranged("23", "2-3/4")});
  EXPECT_EQ(must(store_at(ending)->read("key", 2, 3)).text(), "23");
}

TEST(S3Faults, AWriteCountsOnlyOnceItIsConfirmed) {
  for (const HttpReply& reply :
       {s3_error(200, "InternalError"), HttpReply{.headers = ""}, HttpReply{204},
        HttpReply{.raw = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n"}}) {
    const ScriptedServer server(Replies{reply, {200}, reply, s3_error(412, "PreconditionFailed")});
    const auto store = store_at(server);
    must(store->put("key", text("x")));
    EXPECT_EQ(server.requests().size(), 2);
    EXPECT_EQ(store->create("key", text("x")), false);
  }
  const ScriptedServer server(Replies{s3_error(200, "InternalError"), {204}});
  must(store_at(server)->remove("key"));
  EXPECT_EQ(server.requests().size(), 2);
}

TEST(S3Faults, AGatewayThatRefusesIsAvoidedWhileAnotherWorks) {
  for (const HttpReply& reply : {s3_error(403, "RequestTimeTooSkewed"), s3_error(403, "AccessDenied"),
                                 HttpReply{404, "<html>proxy</html>"}, HttpReply{302}}) {
    const ScriptedServer refusing(Replies{reply});
    const ScriptedServer good(Replies{{200}});
    const auto store = make_s3_store(location_of({refusing.endpoint(), good.endpoint()}));
    for (int write = 0; write < 10; ++write) EXPECT_TRUE(store->put("key", text("x")));
    EXPECT_EQ(refusing.requests().size(), 1);
  }
}

TEST(S3Faults, ARefusalOfAllGatewaysRestsNone) {
  const ScriptedServer one(Replies{s3_error(400, "QuotaExceeded"), {200}});
  const ScriptedServer other(Replies{s3_error(400, "QuotaExceeded"), {200}});
  const auto store = make_s3_store(location_of({one.endpoint(), other.endpoint()}));
  EXPECT_TRUE(fails_with(store->put("key", {}), Code::kNoSpace, "QuotaExceeded"));
  for (int write = 0; write < 10; ++write) EXPECT_TRUE(store->put("key", {}));
  EXPECT_EQ(one.requests().size(), 6);
}

TEST(S3Faults, AnIgnoredRangeStillGivesTheRightBytes) {
  const ScriptedServer server(Replies{{200, "0123456789"}});
  EXPECT_EQ(must(store_at(server)->read("key", 2, 3)).text(), "234");
}

TEST(S3Faults, OnlyNoSuchKeyMeansAbsent) {
  for (const HttpReply& reply : {s3_error(404, "NoSuchBucket"), s3_error(403, "AccessDenied"),
                                 HttpReply{404, "<html>proxy</html>"}, s3_error(301, "PermanentRedirect")}) {
    const ScriptedServer server(Replies{reply});
    const auto store = store_at(server);
    const std::string status = fmt::format("HTTP {}", reply.status);
    EXPECT_TRUE(fails_with(store->read_all("key"), Code::kUnavailable, status));
    EXPECT_TRUE(fails_with(store->list("folder"), Code::kUnavailable, status));
    EXPECT_TRUE(fails_with(store->remove("key"), Code::kUnavailable, status));
    EXPECT_EQ(server.requests().size(), 3);
  }
}

TEST(S3Faults, ABadListingIsNeverTakenForAShortOne) {
  const char* no_token = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
  const char* endless =
      "<ListBucketResult><IsTruncated>true</IsTruncated>"
      "<NextContinuationToken>same</NextContinuationToken></ListBucketResult>";
  for (const char* body : {"", "<html/>", "<ListBucketResult><Contents>", no_token, endless}) {
    const ScriptedServer server(Replies{{200, body}});
    EXPECT_TRUE(fails_with(store_at(server)->list(""), Code::kUnavailable, "not a valid listing")) << body;
  }
}

TEST(S3Faults, FailsOverAndThenAvoidsBadGateways) {
  const ScriptedServer good(Replies{{200}});
  const ScriptedServer also_good(Replies{{200}});
  const ScriptedServer hangs_up(Replies{{HttpReply::kHangUp}});
  const ScriptedServer failing(Replies{{502}});
  const auto store = make_s3_store(
      location_of({hangs_up.endpoint(), good.endpoint(), failing.endpoint(), also_good.endpoint()}));
  for (int write = 0; write < 20; ++write) must(store->put("key", text("x")));
  EXPECT_EQ(hangs_up.requests().size(), 1);
  EXPECT_EQ(failing.requests().size(), 1);
  EXPECT_EQ(good.requests().size(), 10);
  EXPECT_EQ(good.connections(), 1);
}

TEST(S3Faults, AForkedChildOpensItsOwnConnection) {
  const ScriptedServer server(Replies{{200}});
  const auto store = store_at(server);
  must(store->put("key", {}));
  const pid_t child = ::fork();
  if (child == 0) ::_exit(store->put("key", {}) ? 0 : 1);
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  must(store->put("key", {}));
  EXPECT_EQ(server.connections(), 2);
}

TEST(S3Faults, AChildMayBeForkedWhileOtherThreadsRead) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers' own locks are not free in such a child";
#endif
  constexpr int kSeconds = 10;
  const ScriptedServer server(Replies{{200}});
  const auto store = store_at(server);
  must(store->read_all("key"));  // OpenSSL sets itself up, under locks that no fork takes.
  std::array<std::jthread, 8> readers;
  for (std::jthread& reader : readers) {
    reader = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) (void)store->read_all("key");
    });
  }
  for (const auto began = std::chrono::steady_clock::now(); std::chrono::steady_clock::now() - began < 3s;) {
    const pid_t child = ::fork();
    if (child == 0) {
      ::alarm(kSeconds);
      ::_exit(store->read_all("key") ? 0 : 1);
    }
    int status = -1;
    ::waitpid(child, &status, 0);
    ASSERT_EQ(status, 0);
  }
}

TEST(S3Faults, RefusesAServerThatIgnoresTheCondition) {
  const ScriptedServer honest(one_object(true));
  const ScriptedServer careless(one_object(false));
  EXPECT_TRUE(check_exclusive_create(*store_at(honest)));
  EXPECT_TRUE(fails_with(check_exclusive_create(*store_at(careless)), Code::kInvalid, "If-None-Match"));
  EXPECT_TRUE(careless.requests().back().head.starts_with("DELETE"));
}

TEST(S3Faults, AShardThatIgnoresTheConditionIsNeverTrustedWithACreate) {
  const ScriptedServer careless([objects = std::map<std::string, std::string>()](
                                    const HttpRequest& request, size_t) mutable -> HttpReply {
    const std::string key(split(request.head, ' ')[1]);
    if (request.head.starts_with("PUT")) objects[key] = request.body;
    if (!request.head.starts_with("GET")) return {200};
    if (key.find("list-type") != std::string::npos) return {200, "<ListBucketResult/>"};
    return objects.contains(key) ? HttpReply{200, objects[key]} : s3_error(404, "NoSuchKey");
  });
  const OpenShard open = [&](const std::string& prefix, ShardUse /*use*/) {
    S3Location location = location_of({careless.endpoint()});
    location.prefix = prefix;
    return make_s3_store(location);
  };
  const auto store = make_sharded_store(must(ShardSet::open({{"a/", "b/"}}, open, false)));
  EXPECT_TRUE(fails_with(store->create("manifest", {}), Code::kInvalid, "If-None-Match"));
  for (const HttpRequest& request : careless.requests()) EXPECT_FALSE(request.has("manifest"));
}

TEST(S3Faults, RefusesGatewaysOfDifferentBuckets) {
  const ScriptedServer one(one_object(true));
  const ScriptedServer other(one_object(true));
  const auto store = make_s3_store(location_of({one.endpoint(), other.endpoint()}));
  EXPECT_TRUE(fails_with(check_exclusive_create(*store), Code::kInvalid, "same bucket"));
}

TEST(Gateways, OneRequestTriesARestedGateway) {
  Gateways gateways(2, 0);
  const Gateways::Time start{};
  gateways.report(0, false, start);
  EXPECT_EQ(gateways.choose(start + 1s), 1);
  const Gateways::Time later = start + Gateways::kRest;
  EXPECT_EQ(gateways.choose(later), 0);
  EXPECT_EQ(gateways.choose(later), 1);
  EXPECT_EQ(gateways.choose(later), 1);
  gateways.report(0, true, later);
  EXPECT_EQ(gateways.choose(later), 0);
}

}  // namespace
}  // namespace tp
