#include "ledger/members.hpp"

#include <gtest/gtest.h>

#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "format/envelope.hpp"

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

  [[nodiscard]] ReadLedger seal(ConfigId config, VotePage page, Incarnation driver) const {
    return {.to = {run, config, self.id}, .seal = page, .driver = driver};
  }

  const Identity self{"h", Incarnation{1}, "node:0", "machine"};
  const RunId run{"jet", "0"};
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
  const ConfigId old_config{1};
  const ConfigId new_config{2};
  LedgerPart part{run, new_config, 1, 4};
  for (Slot slot = 0; slot < 5; ++slot) part.votes.push_back({0, slot, kDecided});
  EXPECT_TRUE(ask(Probe{self.incarnation, self.incarnation}));
  EXPECT_TRUE(ask(Install{self.incarnation, part, {}, self.incarnation}));

  const VotePage page{.most = 3};
  const Result<LedgerState> state = ask(seal(new_config, page, self.incarnation));
  ASSERT_TRUE(state);
  EXPECT_EQ(state->standing, Standing::kIntact);
  EXPECT_EQ(state->votes.size(), page.most);
  // It must not pass for wiped.
  EXPECT_EQ(ask(seal(old_config, page, self.incarnation)).error().code, Code::kUnavailable);
}

TEST_F(MembersTest, ALedgerFromTheDiskIsNotIdleAtOnce) {
  const LedgerPart part{.run = run, .config = ConfigId{1}, .base = 1, .window = 4, .generation = 1};
  scheduler.run_for(100s);
  const Instant restarted = process.now();
  journal.finish_read(wrap(FileKind::kLedgerEntry, part));
  scheduler.run_for(1s);
  ASSERT_TRUE(members.recovered());
  EXPECT_GE(members.find(run, part.config)->asked_to_vote, restarted);
}

TEST_F(MembersTest, TakesNoPartInAHandoverOfAnotherEtcd) {
  const ConfigId config{1};
  const Incarnation stranger{2};
  const LedgerPart part{.run = run, .config = config, .base = 1, .window = 4, .generation = 1};
  EXPECT_FALSE(ask(Install{self.incarnation, part, {}, stranger}));
  ASSERT_TRUE(ask(Install{self.incarnation, part, {}, self.incarnation}));
  EXPECT_FALSE(ask(seal(config, {.most = 1}, stranger)));
  EXPECT_FALSE(members.find(run, config)->acceptor().sealed());
}

}  // namespace
}  // namespace tp
