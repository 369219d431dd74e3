#include "helper/ledger/early_copy.hpp"

#include <gtest/gtest.h>

#include "helper/ledger/acceptor.hpp"

namespace tp {
namespace {

// The first two of three members are copied.
class EarlyCopies : public testing::Test {
 protected:
  using Found = std::vector<std::pair<Slot, Digest>>;

  void vote(std::initializer_list<size_t> on, Slot slot, uint64_t round, Digest digest,
            Holders holders = {}) {
    const Vote cast{0, slot, {round}, digest, std::move(holders)};
    for (const size_t member : on) {
      members.at(member).accept(0, {&cast, 1});
      members.at(member).mark_synced(cast);
    }
  }

  size_t copy_all(uint64_t most) {
    size_t installed = 0;
    while (std::optional<VotePage> page = copy.next()) {
      page->most = most;
      MemberStates pages(members.size());
      for (const size_t member : {0, 1}) {
        members[member].watch();
        pages[member] = LedgerState{.votes = members[member].votes(*page)};
      }
      installed += copy.take(std::move(pages), most).votes.size();
    }
    return installed;
  }

  MergedLedger seal(std::initializer_list<size_t> answering) {
    MemberStates states(members.size());
    for (const size_t member : answering) {
      const VotePage page{.most = UINT64_MAX, .only_changes = copy.sources().contains(member)};
      states[member] = LedgerState{.standing = Standing::kIntact, .votes = members[member].votes(page)};
    }
    copy.complete(states);
    return merge_states(states, 2);
  }

  static Found found_in(const MergedLedger& ledger) {
    Found found;
    for (const Vote& one : ledger.votes) found.emplace_back(one.slot, one.digest);
    return found;
  }

  const Digest first{1, 1};
  const Digest second{2, 2};
  std::vector<Acceptor> members{3, Acceptor(4)};
  EarlyCopy copy;
};

TEST_F(EarlyCopies, OnlyUnprovedAndLaterVotesAreLeftForTheSeal) {
  for (Slot slot = 3; slot < 1000; ++slot) vote({0, 1, 2}, slot, 1, first);
  vote({0, 2}, 0, 1, first);
  vote({0}, 1, 1, first);
  vote({1}, 2, 1, first);
  EXPECT_EQ(copy_all(7), 997);
  vote({1, 2}, 2, 2, second);
  vote({1, 2}, 1000, 1, first);
  const MergedLedger sealed = seal({0, 1});
  EXPECT_EQ(sealed.votes.size(), 4);
  EXPECT_EQ(found_in(copy.rest_of(sealed)), (Found{{0, first}, {1, first}, {2, second}, {1000, first}}));
  EXPECT_EQ(copy.whole_of(sealed).votes.size(), 1001);
}

TEST_F(EarlyCopies, AVoteThatHasLostDoesNotReplaceTheChosenOne) {
  vote({2}, 0, 1, first, {Incarnation{7}});
  vote({0, 1}, 0, 2, second);
  EXPECT_EQ(copy_all(1), 1);
  EXPECT_EQ(found_in(copy.rest_of(seal({0, 2}))), Found());
  EXPECT_EQ(found_in(copy.whole_of(seal({0, 2}))), (Found{{0, second}}));
}

TEST_F(EarlyCopies, ABlockThatIsSentAgainMeanwhileGetsItsNewHolders) {
  vote({0, 1}, 0, 1, first, {Incarnation{7}});
  copy_all(8);
  vote({0, 1}, 0, 2, first, {Incarnation{8}});
  EXPECT_EQ(copy.rest_of(seal({0, 1})).votes.at(0).holders, Holders{Incarnation{8}});
}

}  // namespace
}  // namespace tp
