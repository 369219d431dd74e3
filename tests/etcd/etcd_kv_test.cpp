#include "etcd/etcd_cluster.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST_F(EtcdTest, TransactionsCompareAndWatchesFollow) {
  start_cluster(1);
  const std::unique_ptr<Kv> kv = open_etcd(*loop, config);
  const std::string binary = noise(1000);
  const KvOutcome created =
      transact(*kv, {.unchanged = {{"a", 0}}, .puts = {{"a", binary}, {"b", ""}}}).value();
  EXPECT_TRUE(created.won);
  EXPECT_FALSE(transact(*kv, {.unchanged = {{"a", 0}}, .puts = {{"a", "late"}}}).value().won);

  Follower follower(*loop, config);
  ASSERT_TRUE(run_until([&] { return follower.resets() == 1; }));
  EXPECT_THAT(follower.keys, ElementsAre(Pair("a", binary), Pair("b", "")));

  const KvOutcome changed =
      transact(*kv, {.unchanged = {{"a", created.revision}}, .puts = {{"a", "new"}}, .deletes = {"b"}})
          .value();
  EXPECT_TRUE(changed.won);
  ASSERT_TRUE(run_until([&] { return follower.revision >= changed.revision; }));
  EXPECT_THAT(follower.keys, ElementsAre(Pair("a", "new")));
  const KvChange& change = follower.updates.back().changes.at(0);
  EXPECT_EQ(std::pair(change.created, change.modified), std::pair(created.revision, changed.revision));
}

TEST_F(EtcdTest, ListsMoreThanGrpcsUsualLimitOfFourMegabytes) {
  start_cluster(1);
  const std::unique_ptr<Kv> kv = open_etcd(*loop, config);
  for (int key = 0; key < 12; ++key) put(*kv, std::to_string(key), noise(500'000));
  const Follower follower(*loop, config);
  EXPECT_TRUE(run_until([&] { return follower.keys.size() == 12; }));
}

TEST_F(EtcdTest, AListingInPagesShowsOneRevision) {
  start_cluster(1);
  const std::unique_ptr<Kv> kv = open_etcd(*loop, config);
  constexpr int kKeys = 3000;
  for (int first = 0; first < kKeys; first += 100) {
    KvTransaction some;
    for (int key = first; key < first + 100; ++key)
      some.puts.emplace_back(fmt::format("k{}", key), noise(2000));
    ASSERT_TRUE(run_until([&] { return transact(*kv, some).has_value(); }));
  }
  const KvTransaction first_and_last{.puts = {{"k0", "new"}, {"k999", "new"}}};
  ASSERT_TRUE(run_until([&] { return transact(*kv, first_and_last).has_value(); }));
  const Follower follower(*loop, config);
  for (int round = 0; follower.updates.empty(); ++round) {
    ASSERT_LT(round, 100'000);
    (void)transact(*kv, first_and_last);
  }
  const std::vector<KvChange>& listing = follower.updates.front().changes;
  ASSERT_GE(listing.size(), kKeys);
  EXPECT_EQ(listing[kKeys - 1].key, "k999");
  EXPECT_EQ(listing[0].modified, listing[kKeys - 1].modified);
}

TEST_F(EtcdTest, ALeaseIsRenewedUnderAFloodOfTransactions) {
  start_cluster(1);
  const std::unique_ptr<Kv> kv = open_etcd(*loop, config);
  kv->hold("alive/me", "yes");
  const Follower follower(*loop, config, "alive/");
  ASSERT_TRUE(run_until([&] { return follower.keys.size() == 1; }));
  const size_t updates = follower.updates.size();
  const Instant end = loop->now() + 8s;  // Well over a lease.
  size_t in_flight = 0;
  const auto top_up = [&] {
    for (; in_flight < 4000 && loop->now() < end; ++in_flight)
      kv->transact({.puts = {{"intent", "x"}}}, [&](const Result<KvOutcome>&) { --in_flight; });
    return in_flight == 0;
  };
  ASSERT_TRUE(run_until(top_up));
  for (const KvUpdate& update : std::span(follower.updates).subspan(updates))
    EXPECT_TRUE(update.changes.empty());
}

TEST_F(EtcdTest, ARequestTimesOutWhileItWaitsForAConnection) {
  start_cluster(1);
  members[0]->signal(SIGSTOP);
  etcd::Http http(*loop, config);
  const etcd::HttpRequest request{config.endpoints[0] + "/v3/maintenance/status", "{}", 60s};
  etcd::HttpRequest stuck = request;
  stuck.done = [](const etcd::HttpReply&) {};
  for (int connection = 0; connection < 8; ++connection) http.start(stuck);
  etcd::HttpRequest queued = request;
  queued.timeout = 50ms;
  const Instant began = loop->now();
  const etcd::HttpReply reply = http.perform(queued);
  EXPECT_LT(loop->now() - began, request.timeout / 2);
  ASSERT_TRUE(reply.failure);
  EXPECT_EQ(reply.failure->code, Code::kTimeout);
  EXPECT_EQ(reply.failure->message, "no connection was made in time");
}

TEST_F(EtcdTest, RefusesATransactionThatEtcdCannotTake) {
  start_cluster(1);
  const Result<KvOutcome> outcome = transact(*open_etcd(*loop, config), {.puts = {{"a", "1"}, {"a", "2"}}});
  EXPECT_EQ(outcome.error().code, Code::kInvalid);
  EXPECT_THAT(outcome.error().message, HasSubstr("duplicate key"));
}

TEST_F(EtcdTest, TheWatchReachesATransactionsRevisionWhenOthersShareEtcd) {
  start_cluster(1);
  Follower follower(*loop, config);
  put(*follower.kv, "ours", "1");
  put(*follower.kv, "gone", "1");
  ASSERT_TRUE(transact(*follower.kv, {.deletes = {"gone"}}));
  EtcdConfig other = config;
  other.prefix = "/tidepool0/";
  const Revision foreign = put(*open_etcd(*loop, other), "theirs", "1");
  EXPECT_EQ(transact(*follower.kv, {.unchanged = {{"ours", 0}}}).value().revision, foreign);
  ASSERT_TRUE(run_until([&] { return follower.revision == foreign; }));
  EXPECT_THAT(follower.keys, ElementsAre(Pair("ours", "1")));
}

TEST_F(EtcdTest, AWatchEndsAndAnotherBeginsFromAPosition) {
  start_cluster(1);
  Follower follower(*loop, config);
  Kv& kv = *follower.kv;
  put(kv, "a", "1");
  const Revision known = put(kv, "b", "1");
  ASSERT_TRUE(run_until([&] { return follower.revision == known; }));
  kv.end_watch();
  const Revision deleted = transact(kv, {.deletes = {"a"}}).value().revision;
  EXPECT_EQ(kv.newest_revision(), deleted);

  std::vector<KvUpdate> updates;
  kv.watch_from({known, 2}, "", [&](const KvUpdate& update) { updates.push_back(update); });
  EtcdConfig other = config;
  other.prefix = "/tidepool0/";
  const Revision foreign = put(*open_etcd(*loop, other), "theirs", "1");
  ASSERT_TRUE(transact(kv, {.unchanged = {{"b", 0}}}));
  // Only a watch that knows how many keys there are can prove that it has missed nothing.
  ASSERT_TRUE(run_until([&] { return !updates.empty() && updates.back().revision == foreign; }));
  EXPECT_FALSE(updates.front().reset);
  ASSERT_EQ(updates.front().changes.size(), 1);
  EXPECT_EQ(updates.front().changes.front().modified, deleted);
  EXPECT_EQ(follower.revision, known);
}

TEST_F(EtcdTest, BatchesEventsAndLosesNone) {
  start_cluster(1);
  Follower follower(*loop, config);
  ASSERT_TRUE(run_until([&] { return follower.resets() == 1; }));
  for (int round = 0; round < 10; ++round) {
    int done = 0;
    for (int i = 0; i < 30; ++i) {
      follower.kv->transact({.puts = {{fmt::format("{}/{}", round, i), noise(3000)}}},
                            [&](const Result<KvOutcome>& outcome) { done += outcome ? 1 : 0; });
    }
    ASSERT_TRUE(run_until([&] { return done == 30; }));
  }
  ASSERT_TRUE(run_until([&] { return follower.keys.size() == 300; }));
  EXPECT_LT(follower.updates.size(), 300);
  EXPECT_EQ(follower.resets(), 1);
}

TEST_F(EtcdTest, AHeldKeyLastsAsLongAsItsKv) {
  start_cluster(1);
  Follower follower(*loop, config);
  std::unique_ptr<Kv> kv = open_etcd(*loop, config);
  kv->hold("me", "active");
  ASSERT_TRUE(run_until([&] { return follower.keys.contains("me"); }));
  kv->hold("me", "draining");
  ASSERT_TRUE(run_until([&] { return follower.keys.at("me") == "draining"; }));
  const Revision settled = follower.revision;
  run_for(7s);
  EXPECT_EQ(follower.revision, settled);
  kv.reset();
  EXPECT_TRUE(transact(*follower.kv, {.unchanged = {{"me", 0}}}).value().won);
}

TEST_F(EtcdTest, AnOldLeaseLeavesItsSuccessorsKeyAlone) {
  start_cluster(1);
  Follower follower(*loop, config);
  std::unique_ptr<Kv> old = open_etcd(*loop, config);
  old->hold("me", "old");
  ASSERT_TRUE(run_until([&] { return follower.keys.contains("me"); }));
  const std::string old_lease = post(0, "/v3/lease/leases", "{}")["leases"][0].dump();
  follower.kv->hold("me", "new");
  ASSERT_TRUE(run_until([&] { return follower.keys.at("me") == "new"; }));
  const Revision settled = follower.revision;

  ASSERT_FALSE(post(0, "/v3/lease/revoke", old_lease).empty());
  ASSERT_TRUE(run_until([&] { return post(0, "/v3/lease/leases", "{}")["leases"].size() == 2; }));
  run_for(200ms);
  old.reset();
  EXPECT_TRUE(transact(*follower.kv, {.unchanged = {{"me", settled}}}).value().won);
}

TEST_F(EtcdTest, PutsTheKeyBackAfterAPauseLongerThanItsLease) {
  start_cluster(1);
  Follower follower(*loop, config);
  follower.kv->hold("me", "here");
  ASSERT_TRUE(run_until([&] { return follower.keys.contains("me"); }));
  const Revision first = follower.revision;
  // The loop does not run meanwhile.
  while (post(0, "/v3/lease/leases", "{}").contains("leases")) std::this_thread::sleep_for(200ms);
  EXPECT_TRUE(run_until([&] { return follower.revision > first && follower.keys.contains("me"); }));
}

TEST_F(EtcdTest, NeedsAClientCertificateOverTls) {
  const std::string cert = scratch.path / "cert.pem";
  const std::string key = scratch.path / "key.pem";
  // One certificate serves as authority, server and client: the gateway shows the server's to etcd itself.
  Process openssl(
      {"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj",
       "/O=Tidepool", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", cert},
      scratch.path / "openssl.log");
  ASSERT_EQ(openssl.wait(), 0);
  flags = {"--cert-file=" + cert, "--key-file=" + key, "--trusted-ca-file=" + cert, "--client-cert-auth"};
  config = {.ca_file = cert, .cert_file = cert, .key_file = key};
  start_cluster(1, "https");
  Follower follower(*loop, config);
  follower.kv->hold("me", "here");
  put(*follower.kv, "a", "1");
  EXPECT_TRUE(run_until([&] { return follower.keys.size() == 2; }));

  EXPECT_FALSE(
      transact(*open_etcd(*loop, {.endpoints = config.endpoints, .ca_file = cert}), {.deletes = {"a"}}));
  EXPECT_FALSE(
      transact(*open_etcd(*loop, {.endpoints = config.endpoints, .cert_file = cert, .key_file = key}), {}));
}

TEST_F(EtcdTest, FailsWithNoEndpoint) { EXPECT_FALSE(transact(*open_etcd(*loop, {}), {})); }

}  // namespace
}  // namespace tp
