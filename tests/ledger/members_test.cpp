#include "helper/ledger/members.hpp"

#include <gtest/gtest.h>

#include "common/format/envelope.hpp"
#include "common/store/results.hpp"
#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "format/samples.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/chain_store.hpp"
#include "helper/ledger/earlier_copies.hpp"
#include "helper/ledger/judging.hpp"
#include "helper/ledger/look_up.hpp"

namespace tp {
namespace {

// Takes every write. It gets to the end of what it held before only when the test says what that is.
class EndlessJournal final : public Journal {
 public:
  explicit EndlessJournal(Loop& loop) : loop_(loop) {}
  std::vector<EntryId> recovered() override { return {0}; }
  void append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) override {
    loop_.post([done, count = entries.size()] { done(EntryIds(count, 1)); });
  }
  void read(EntryId /*entry*/, std::function<void(Result<Buffer>)> done) override {
    finish_read = std::move(done);
  }
  void release(EntryId /*entry*/) override {}
  [[nodiscard]] uint64_t footprint() const override { return 0; }

  std::function<void(Result<Buffer>)> finish_read;

 private:
  Loop& loop_;
};

class MembersTest : public testing::Test {
 protected:
  MembersTest() { fabric.listen(self.address, network); }

  template <class Request>
  Result<typename Request::Reply> ask(const Request& request) {
    Result<typename Request::Reply> reply = fail(Code::kTimeout, "no answer");
    node.rpc.call(node.peers.link(self.address), request, {},
                  [&](auto answer) { reply = std::move(answer); });
    scheduler.run_for(2s);
    return reply;
  }

  [[nodiscard]] Epoch epoch(uint64_t number) const {
    return {.number = number,
            .kind = EpochKind::kOpen,
            .follows = number - 1,
            .id = ConfigId{number},
            .members = {self}};
  }
  [[nodiscard]] Install install(uint64_t number) const {
    return {self.incarnation, {run, epoch(number), 4}, {}, self.incarnation};
  }
  [[nodiscard]] Seal seal(uint64_t number, Incarnation driver, uint64_t most = 1) const {
    return {self.id, run, epoch(number), {1, driver, 1}, {.most = most}};
  }
  void finish_recovery(const LedgerPart& part = {}) {
    journal.finish_read(wrap(FileKind::kLedgerCopy, part));
    scheduler.run_for(1s);
  }

  const Identity self{"h", Incarnation{1}, "node:0", "machine"};
  const RunId run{"jet", "0", RunUid{7}};
  sim::Scheduler scheduler{1, false};
  sim::Fabric fabric{scheduler};
  sim::Etcd etcd;
  sim::Files files;
  sim::Site site{self.id};
  sim::Process process{scheduler, site};
  sim::Endpoint network{fabric, process};
  sim::EtcdClient kv{etcd, process};
  sim::StoreWorkers workers{files, process};
  Node node{self, process, network, kv, workers, workers};
  EndlessJournal journal{process};
  Members members{node, journal};
};

TEST_F(MembersTest, TakesNewLedgersWhileItReadsOldOnesBack) {
  Install request = install(2);
  for (Slot slot = 0; slot < 5; ++slot) request.ledger.votes.push_back({0, slot, kDecided});
  EXPECT_TRUE(ask(Probe{self.incarnation, self.incarnation}));
  EXPECT_TRUE(ask(request));

  const Result<LedgerState> state = ask(seal(2, self.incarnation, 3));
  ASSERT_TRUE(state);
  EXPECT_EQ(state->standing, Standing::kIntact);
  EXPECT_EQ(state->votes.size(), 3);
  // It must not pass for wiped.
  EXPECT_EQ(ask(seal(1, self.incarnation)).error().code, Code::kUnavailable);
}

TEST_F(MembersTest, ALedgerFromTheDiskIsNotIdleAtOnce) {
  scheduler.run_for(100s);
  const Instant restarted = process.now();
  finish_recovery(install(1).ledger);
  ASSERT_TRUE(members.recovered());
  EXPECT_GE(members.find(run, epoch(1).id)->notes().wanted, restarted);
}

TEST_F(MembersTest, VotesOnlyForAHelperThatItsEtcdHasListed) {
  const HelperEntry other{.identity = {"other", Incarnation{2}}, .wire_version = kWireVersion};
  const Accept vote{{run, epoch(1).id, self.id, other.identity.incarnation}, 0, {{.ballot = {1}}}};
  ASSERT_TRUE(ask(install(1)));
  EXPECT_NE(ask(vote)->verdict, Verdict::kYes);
  EXPECT_FALSE(members.find(run, epoch(1).id)->acceptor().has_votes());

  node.directory.apply(
      {.reset = true, .revision = 1, .changes = {{keys::helper("other"), serialize(other)}}});
  node.directory.apply({.reset = true, .revision = 1});  // Sends go on while etcd is emptied.
  EXPECT_EQ(ask(vote)->verdict, Verdict::kYes);
}

TEST_F(MembersTest, TakesNoPartInAHandoverOfAnotherEtcd) {
  const Incarnation stranger{2};
  Install foreign = install(1);
  foreign.driver = stranger;
  EXPECT_FALSE(ask(foreign));
  ASSERT_TRUE(ask(install(1)));
  EXPECT_FALSE(ask(seal(1, stranger)));
  EXPECT_FALSE(members.find(run, epoch(1).id)->acceptor().sealed());
}

TEST_F(MembersTest, OnlyTheMembersOwnFolderCanSayThatItHasNothing) {
  finish_recovery();
  Seal of_another = seal(1, self.incarnation);
  of_another.epoch.members[0].folder_id = 5;
  EXPECT_FALSE(ask(of_another));
  EXPECT_EQ(ask(seal(2, self.incarnation))->standing, Standing::kWiped);
}

TEST_F(MembersTest, AnOfferThatTheForgottenMayHaveChosenNeverVotesOnceItIsSought) {
  finish_recovery();
  ASSERT_TRUE(ask(install(2)));
  SeekSuccessor seek{self.incarnation, run, epoch(1)};
  seek.epoch.members = {{"a", Incarnation{2}}, {"b", Incarnation{3}}};
  EXPECT_FALSE(ask(seek));
  KvUpdate forgetting{.reset = true, .revision = 1};
  for (const Identity& member : seek.epoch.members)
    forgetting.changes.push_back(
        {keys::helper(member.id), serialize(HelperEntry{member, HelperState::kLost})});
  node.directory.apply(forgetting);
  EXPECT_FALSE(ask(seek).value());

  const Accept vote{{run, epoch(2).id, self.id, self.incarnation}, 0, {{.ballot = {1}}}};
  EXPECT_EQ(ask(vote)->verdict, Verdict::kSealed);
  EXPECT_EQ(ask(seek).value().value_or(Epoch()).id, epoch(2).id);
  EXPECT_EQ(ask(seal(2, self.incarnation))->standing, Standing::kRestarted);
}

TEST_F(MembersTest, ARetiredCopyForwardsThoughEtcdHasNoRun) {
  finish_recovery();
  ASSERT_TRUE(ask(install(1)));
  EXPECT_EQ(ask(Decided{self.id, run, epoch(3), self.incarnation}), true);
  EXPECT_EQ(members.size(), 0);
  EXPECT_EQ(ask(seal(1, self.incarnation))->newest->number, 3);
  EXPECT_EQ(ask(Prepare{{run, epoch(1).id, self.id, self.incarnation}})->newest->number, 3);
}

TEST_F(MembersTest, AnInstallThatComesAgainRevivesNothing) {
  finish_recovery();
  ASSERT_TRUE(ask(install(1)));
  members.learn(run, epoch(2));
  members.handle(members.of_run(run).at(0), copy_event::Released{});
  EXPECT_FALSE(ask(install(1)));
  EXPECT_EQ(ask(seal(1, self.incarnation))->standing, Standing::kWiped);
}

TEST_F(MembersTest, ACopyThatALateSealHasMadeDoesNotAcceptAsIntact) {
  finish_recovery();
  ASSERT_TRUE(ask(install(1)));
  members.handle(members.find(run, epoch(1).id), copy_event::Released{});
  const Seal late = seal(1, self.incarnation);
  ASSERT_EQ(ask(late)->standing, Standing::kWiped);
  Nominate request{self.incarnation, run, epoch(1).id, {late.ballot, epoch(2)}, true};
  EXPECT_FALSE(ask(request));
  request.as_intact = false;
  EXPECT_TRUE(ask(request));
}

TEST_F(MembersTest, AHelperThatFindsItselfForgottenIsNoLongerIntactAndKeepsNoPromise) {
  const auto list_as = [this](HelperState state, Revision revision) {
    const HelperEntry entry{.identity = self, .state = state, .wire_version = kWireVersion};
    node.directory.apply({.revision = revision, .changes = {{keys::helper(self.id), serialize(entry)}}});
  };
  finish_recovery();
  list_as(HelperState::kActive, 1);
  ASSERT_TRUE(ask(install(1)));
  const Seal request = seal(1, self.incarnation);
  EXPECT_EQ(ask(request)->standing, Standing::kIntact);
  list_as(HelperState::kLost, 2);
  EXPECT_FALSE(ask(Nominate{self.incarnation, run, epoch(1).id, {request.ballot, epoch(2)}}));
  EXPECT_EQ(ask(request)->standing, Standing::kRestarted);
}

TEST_F(MembersTest, ADrainerTakesALedgerOnlyAsALastResortAndUntilItIsFree) {
  node.begin_draining();
  Install request = install(1);
  EXPECT_FALSE(ask(request));
  request.last_resort = true;
  EXPECT_TRUE(ask(request));
  members.close();
  request.ledger.epoch = epoch(2);
  EXPECT_FALSE(ask(request));
}

// Its ledger is parked in epoch 2.
class ParkedRun : public MembersTest {
 protected:
  ParkedRun() {
    entry.declaration.id = run;
    EXPECT_TRUE(declare_run(files, {entry.declaration}));
    entry.ledger = create_epoch(files, entry, next(EpochKind::kOpen, 10)).value();
    entry.ledger = next(EpochKind::kParked, 20);
    EXPECT_TRUE(write_snapshot(files, run, entry.ledger, {}));
    EXPECT_TRUE(record_epoch(files, run, entry.ledger));
  }

  [[nodiscard]] Epoch next(EpochKind kind, uint64_t id) const {
    Epoch successor = successor_of(entry.ledger, kind, false);
    successor.id = ConfigId{id};
    if (has_members(kind)) successor.members = {self};
    return successor;
  }
  [[nodiscard]] Install offer(const Epoch& open) const {
    return {self.incarnation, {run, open, 4}, {}, self.incarnation};
  }
  void remove_folder() {
    for (const std::string& key : {layout::declaration(run), layout::intact(run), layout::claim(run, 0),
                                   layout::ledger(run, 2), layout::epoch(run, 2), layout::epoch(run, 3)})
      EXPECT_TRUE(files.remove(key));
  }
  Result<> look() {
    Result<> outcome = fail(Code::kTimeout, "it has not ended");
    const auto finish = [&]() -> Task<> { outcome = co_await look_up(node, members, run); };
    Scope scope;
    scope.spawn(finish());
    scheduler.run_for(60s);
    return outcome;
  }

  RunEntry entry{sample_declaration()};
};

TEST_F(ParkedRun, AnOfferGoesWithItsFolderOnlyOnceItCannotWin) {
  finish_recovery();
  const Epoch open = next(EpochKind::kOpen, 30);
  ASSERT_TRUE(ask(offer(open)));
  remove_folder();
  EXPECT_EQ(look().error().code, Code::kClosed);
  EXPECT_FALSE(members.find(run, open.id));
  EXPECT_NE(ChainStore(files, run).decide(open).value().id, open.id);
}

TEST_F(ParkedRun, ADrainerKeepsItsCopyOfALedgerWhoseFolderAndHintAreGone) {
  finish_recovery();
  const Epoch open = next(EpochKind::kOpen, 30);
  Install request = offer(open);
  request.ledger.votes.push_back({0, 0, kDecided});
  ASSERT_TRUE(ask(request));
  ASSERT_TRUE(create_epoch(files, entry, open));
  const HelperEntry listed{.identity = self, .wire_version = kWireVersion};
  node.directory.apply(
      {.reset = true, .revision = 1, .changes = {{keys::helper(self.id), serialize(listed)}}});
  remove_folder();
  node.begin_draining();
  EXPECT_TRUE(look());
  EXPECT_TRUE(members.find(run, open.id));
  ASSERT_TRUE(node.directory.run(run));
  EXPECT_EQ(node.directory.run(run)->declaration.fields.size(), entry.declaration.fields.size());
}

TEST_F(ParkedRun, ACopyOfAnAttemptThatAnEarlierReleaseAbandonedTeachesNobody) {
  Epoch abandoned = epoch(7);
  abandoned.opened = 7;
  finish_recovery({.run = run, .epoch = abandoned, .window = 4, .life = {.stage = CopyStage::kVoting}});
  const Epoch open = next(EpochKind::kOpen, 30);
  ASSERT_TRUE(ask(offer(open)));
  ASSERT_TRUE(create_epoch(files, entry, open));
  members.learn(run, open);
  Scope scope;
  scope.spawn(admit_earlier_copies(node, members));
  scheduler.run_for(60s);
  EXPECT_EQ(members.newest(run)->id, open.id);
  EXPECT_TRUE(members.find(run, open.id));

  node.begin_draining();
  scope.spawn(admit_earlier_copies(node, members));
  scheduler.run_for(60s);
  EXPECT_FALSE(members.find(run, abandoned.id));
}

}  // namespace
}  // namespace tp
