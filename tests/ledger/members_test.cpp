#include "helper/ledger/members.hpp"

#include <gtest/gtest.h>

#include "common/format/envelope.hpp"
#include "common/store/forwarding_store.hpp"
#include "common/store/results.hpp"
#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "format/samples.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/judging.hpp"
#include "helper/ledger/look_up.hpp"
#include "helper/ledger/tombstones.hpp"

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

// As the store is to a piece of work that began while the pool went by an abandoned attempt.
class MisledStore final : public ForwardingStore {
 public:
  explicit MisledStore(Store& store) : store_(store) {}
  Result<> check_copy(const RunId& run) override { return is_misled ? fail(removed_error(run)) : Result<>(); }

  bool is_misled = false;

 private:
  [[nodiscard]] Result<Store*> target() const override { return &store_; }

  Store& store_;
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
  MisledStore store{workers};
  Node node{self, process, network, kv, workers, store};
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

// Its folder is parked in epoch 2.
class RestoredRun : public MembersTest {
 protected:
  RestoredRun() {
    finish_recovery();
    entry.declaration.id = run;
    EXPECT_TRUE(declare_run(files, {entry.declaration}));
    entry.ledger = create_epoch(files, entry, opening(1, 1)).value();
    entry.ledger = parking_of(entry.ledger);
    EXPECT_TRUE(write_snapshot(files, run, entry.ledger.snapshot, {}));
    EXPECT_TRUE(record_epoch(files, run, entry.ledger));
  }

  [[nodiscard]] Epoch opening(uint64_t number, uint64_t id) const {
    Epoch opened = epoch(number);
    opened.opened = number;
    opened.opened_id = opened.id = ConfigId{id};
    return opened;
  }
  static Epoch parking_of(const Epoch& open) {
    Epoch parked = successor_of(open, EpochKind::kParked, false);
    parked.id = ConfigId{static_cast<uint64_t>(open.id) + 1};
    return parked;
  }
  [[nodiscard]] Install offer(const Epoch& open) const {
    return {self.incarnation, {run, open, 4}, {}, self.incarnation};
  }
  Result<> await(Task<Result<>> task) {
    Result<> outcome = fail(Code::kTimeout, "it has not ended");
    const auto finish = [&](Task<Result<>> work) -> Task<> { outcome = co_await work; };
    Scope scope;
    scope.spawn(finish(std::move(task)));
    scheduler.run_for(60s);
    return outcome;
  }
  Result<> look_up_misled() {
    store.is_misled = true;
    return await(look_up(node, members, run));
  }

  RunEntry entry{sample_declaration()};
  const Epoch own = opening(3, 30);
  const Epoch abandoned = opening(7, 70);
};

TEST_F(RestoredRun, AnOfferThatAnAbandonedParkingEndsIsRefused) {
  node.directory.learn({.declaration = entry.declaration, .ledger = parking_of(abandoned)});
  Install request = offer(own);
  request.run = entry;
  EXPECT_FALSE(ask(request));

  node.directory.forget(run);
  request.ledger.epoch = opening(3, 40);
  EXPECT_TRUE(ask(request));
  EXPECT_TRUE(members.find(run, request.ledger.epoch.id));
}

TEST_F(RestoredRun, AnAbandonedParkingIsNotConfirmed) {
  node.directory.learn({.declaration = entry.declaration, .ledger = parking_of(abandoned)});
  store.is_misled = true;
  EXPECT_TRUE(await(confirm_entry(node, members, node.directory.run(run))));
  EXPECT_FALSE(node.directory.run(run));
}

TEST_F(RestoredRun, ALateLookDropsNeitherAnOfferNorAnEmptyCopy) {
  ASSERT_TRUE(ask(offer(own)));
  EXPECT_EQ(look_up_misled().error().code, Code::kClosed);
  ASSERT_TRUE(members.find(run, own.id));

  ASSERT_TRUE(create_epoch(files, entry, own));
  members.learn(run, own);
  EXPECT_EQ(look_up_misled().error().code, Code::kClosed);
  EXPECT_TRUE(members.find(run, own.id));
}

TEST_F(RestoredRun, ALateLookDropsNoVotesOfADrainer) {
  Install request = offer(own);
  request.ledger.votes.push_back({0, 0, kDecided});
  ASSERT_TRUE(ask(request));
  ASSERT_TRUE(create_epoch(files, entry, own));
  members.learn(run, own);
  node.begin_draining();
  EXPECT_EQ(look_up_misled().error().code, Code::kClosed);
  EXPECT_TRUE(members.find(run, own.id));
}

TEST_F(RestoredRun, ADrainerStillGivesUpAnAbandonedCopy) {
  ASSERT_TRUE(ask(offer(abandoned)));
  members.learn(run, abandoned);
  node.begin_draining();
  EXPECT_EQ(look_up_misled().error().code, Code::kClosed);
  EXPECT_FALSE(members.find(run, abandoned.id));
}

TEST_F(RestoredRun, OnlyAWitnessPutsALinkWithMembersAside) {
  const auto is_aside = [this](const Epoch& link) {
    EXPECT_TRUE(await(record_copies(node, members, run)));
    return has_file(files, aside(run, layout::epoch(run, link.number))).value();
  };
  ASSERT_EQ(ask(Seal{self.id, run, abandoned, {1, self.incarnation, 1}})->standing, Standing::kWiped);
  EXPECT_FALSE(is_aside(abandoned));

  const Epoch at_work = opening(9, 90);
  ASSERT_TRUE(ask(offer(at_work)));
  members.learn(run, at_work);
  EXPECT_TRUE(is_aside(at_work));
}

TEST_F(RestoredRun, AnAbandonedLinkThatIsAsideBarsNothingByItself) {
  ASSERT_TRUE(record_epoch(files, run, abandoned));
  ASSERT_TRUE(has_file(files, aside(run, layout::epoch(run, abandoned.number))).value());
  EXPECT_EQ(recall_run(files, run, {}).value().ledger.id, entry.ledger.id);
}

}  // namespace
}  // namespace tp
