#include "helper/ledger/targets.hpp"

#include "common/async/side_by_side.hpp"
#include "helper/ledger/placement.hpp"

namespace tp {
namespace {

constexpr int kMostTargetRounds = 6;
constexpr int kSilentInHungDomain = 2;
constexpr size_t kPagesAtOnce = 8;  // Of an install. They share a sync.
constexpr Duration kDeference = 1s;
constexpr Duration kJoinTime = 200ms;
constexpr Duration kPatiencePerVote = 10us;

}  // namespace

template <class Request>
Task<bool> Targets::ask_all(const std::vector<Identity>& helpers, Request request, Duration patience) {
  const Inbox<Answer<NoReply>> answers(node_.loop);
  request.driver = node_.self.incarnation;
  request.last_resort = terms_.last_resort;
  for (size_t i = 0; i < helpers.size(); ++i) {
    request.to = helpers[i].incarnation;
    node_.ask(helpers[i].address, request, patience, answers, i);
  }
  bool all = true;
  for (size_t awaited = helpers.size(); awaited > 0; --awaited) {
    const Answer<NoReply> answer = co_await answers;
    if (answer.result) continue;
    node_.count("handover_target_replaced");
    unfit_.insert(helpers[answer.from].incarnation);
    if (answer.result.error().code == Code::kTimeout) ++silent_in_[helpers[answer.from].domain];
    all = false;
  }
  co_return all;
}

void Targets::choose() {
  failures_ = node_.directory.failures();
  found_ = choose_members(node_.directory, *run_, unfit_, terms_.last_resort);
}

// When a whole domain hangs, its helpers would cost a round each.
std::vector<Identity> Targets::suspects_now() {
  std::vector<Identity> suspects;
  for (const HelperEntry* helper : node_.directory.ring()) {
    const Identity& identity = helper->identity;
    if (silent_in_[identity.domain] >= kSilentInHungDomain && !unfit_.contains(identity.incarnation))
      suspects.push_back(identity);
  }
  return suspects;
}

Task<Result<>> Targets::find() {
  // A helper that refuses at once costs little, and in a large shrink most do.
  Instant give_up = node_.loop.now() + kMostTargetRounds * terms_.patience;
  const Probe probe{.ballast = std::string(terms_.ballast, '\0')};
  while (node_.loop.now() < give_up) {
    choose();
    if (found_.size() < quorum_to_bear(failures_)) break;
    const bool fit = co_await ask_all(found_, probe, terms_.patience);
    if (fit && found_.size() < domains_to_bear(failures_)) {
      // A vacancy costs dearly. A helper may be joining. If more are silent than the pool bears, it may be
      // this driver that is half cut off.
      const size_t reached = found_.size();
      const Duration wait = node_.directory.ring().size() > reached + failures_ ? kDeference : kJoinTime;
      co_await sleep(node_.loop, wait);
      give_up += wait;
      if (choose_members(node_.directory, *run_, unfit_, terms_.last_resort).size() > reached) continue;
    }
    if (fit) co_return Result<>();
    const std::vector<Identity> suspects = suspects_now();
    co_await ask_all(suspects, probe, terms_.patience);
  }
  found_.clear();
  co_return fail(Code::kUnavailable, "too few helpers answer");
}

bool Targets::are_better() const { return improves(node_.directory, *run_, found_, unfit_); }

bool Targets::are_members_of(const Epoch& epoch) const {
  return epoch.failures == failures_ &&
         std::ranges::is_permutation(epoch.members, found_, {}, &Identity::incarnation,
                                     &Identity::incarnation);
}

Epoch Targets::with_members(Epoch next) const {
  next.id = ConfigId{node_.loop.random()};
  if (next.opened == next.number) next.opened_id = next.id;
  next.members = found_;
  next.failures = failures_;
  return next;
}

Duration Targets::patience_for(size_t votes) const {
  return 2 * terms_.patience + kPatiencePerVote * static_cast<int64_t>(votes * kPagesAtOnce);
}

Task<bool> Targets::add(Epoch epoch, MergedLedger part) { co_return co_await install_pages(part, epoch); }

Task<Result<Epoch>> Targets::install(Epoch next, MergedLedger ledger) {
  for (int round = 0; round < kMostTargetRounds && found_.size() >= quorum_to_bear(failures_); ++round) {
    next = with_members(std::move(next));
    const bool installed = co_await install_pages(ledger, next);
    if (installed) co_return next;
  }
  co_return fail(Code::kUnavailable, "too few helpers took the ledger");
}

Task<bool> Targets::install_pages(const MergedLedger& ledger, const Epoch& epoch) {
  const LedgerPart empty{.run = run_->declaration.id,
                         .epoch = epoch,
                         .window = open_step_limit(run_->declaration),
                         .published = ledger.published,
                         .last = ledger.last};
  bool taken = true;
  const auto install_page = [&](size_t index) -> Task<> {
    if (!taken) co_return;
    const std::span<const Vote> rest = std::span(ledger.votes).subspan(index * terms_.page_votes);
    const std::span<const Vote> page = rest.first(std::min(rest.size(), terms_.page_votes));
    Install install{.ledger = empty};
    if (index == 0) {
      install.visits = ledger.visits;
      install.run = *run_;
      install.latest = ledger.latest;
    }
    install.ledger.votes.assign(page.begin(), page.end());
    for (Vote& vote : install.ledger.votes) vote.ballot = kDecided;
    const bool all_took_it = co_await ask_all(epoch.members, std::move(install), patience_for(page.size()));
    taken = taken && all_took_it;
  };
  co_await side_by_side(node_.loop, ledger.votes.size() / terms_.page_votes + 1, kPagesAtOnce, install_page);
  if (!taken) choose();
  if (found_.size() < epoch.members.size()) found_.clear();  // Only find() settles for a vacancy.
  co_return taken;
}

}  // namespace tp
