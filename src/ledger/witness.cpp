#include "ledger/witness.hpp"

#include <spdlog/spdlog.h>

#include "async/side_by_side.hpp"
#include "ledger/correction.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kFirstLook = 20ms;
constexpr Duration kPeriod = 1s;
constexpr size_t kAtOnce = 2;  // The store's other work must not wait for this.

}  // namespace

Witness::Witness(Node& node, Members& members, OldCopies& old_copies)
    : node_(node), members_(members), old_copies_(old_copies) {
  node_.rpc.serve<HasOtherEtcd>(Access::kPoolKey, [this](HasOtherEtcd request, const Caller& caller) {
    scope_.spawn(answer_other_etcd(node_, request, caller));
  });
  scope_.spawn(watch());
}

// Its copy of etcd is then newer than anything on its disk, unless etcd has gone back.
bool Witness::has_joined() const { return node_.directory.helper(node_.self.incarnation) != nullptr; }

bool Witness::is_free() const {
  return std::ranges::none_of(members_.all(), [this](const std::shared_ptr<Member>& member) {
    return member->holds_votes() && members_.fate(*member) == Fate::kInDoubt;
  });
}

bool Witness::is_due(const Member& member) const {
  return (member.name().won && !member.recorded) || members_.fate(member) == Fate::kInDoubt;
}

Task<> Witness::watch() {
  while (!members_.recovered() || !has_joined()) co_await sleep(node_.loop, kFirstLook);
  for (std::string last_error;;) {
    std::vector<std::shared_ptr<Member>> due = members_.all();
    std::erase_if(due, [this](const std::shared_ptr<Member>& member) { return !is_due(*member); });
    const auto take_up = [&](size_t index) -> Task<> {
      const Result<> done = co_await testify(due[index]);
      if (done || members_.fate(*due[index]) != Fate::kInDoubt) co_return;
      if (std::exchange(last_error, done.error().message) != done.error().message)
        spdlog::warn("keeping the votes of {}: {}", to_string(due[index]->run()), last_error);
    };
    co_await side_by_side(node_.loop, due.size(), kAtOnce, take_up);
    co_await sleep(node_.loop, jittered(node_.loop, kPeriod));
  }
}

Task<Result<>> Witness::testify(std::shared_ptr<Member> member) {
  const LedgerPart copy = member->name();
  if (members_.fate(*member) == Fate::kSuperseded) co_return Result<>();
  const Result<Whereabouts> run =
      co_await node_.in_store(Lane::kControl, whereabouts_of, copy.run, copy.origin);
  if (!run) co_return fail(run.error());
  if (*run != Whereabouts::kInStore) co_return let_go(*member, *run);
  if (copy.generation == 0) co_return co_await old_copies_.testify(member);
  if (copy.won && !member->recorded) {
    const Result<LedgerConfig> first =
        co_await node_.in_store(Lane::kControl, record_members, copy.run, config_of(copy), node_.pool);
    if (!first) co_return fail(first.error());
    member->recorded = true;
  }
  if (members_.fate(*member) == Fate::kInDoubt) {
    const Result<LedgerConfig> newest =
        co_await node_.in_store(Lane::kControl, newest_in_store, copy.run, node_.pool);
    if (!newest) co_return fail(newest.error());
    const bool is_newest = newest->id == copy.config;
    if (is_newest) member->confirm(*newest);
    // One that has not won, and was made from a snapshot, has nothing that the snapshot lacks.
    const bool is_spare = !copy.won && newest->parked() && newest->generation + 1 == copy.generation;
    if (members_.fate(*member) != Fate::kInDoubt) co_return Result<>();
    if (supersedes(*newest, copy) || is_spare) {
      node_.count("ledger_superseded_in_store");
      members_.drop(*member);
    } else if (is_newest && member->standing() != Standing::kIntact) {
      const Result<> done = co_await reinstate(copy.run);
      if (!done && done.error().code == Code::kConflict) co_await drop_if_duplicate(member, done.error());
      if (!done) co_return done;
    }
  }
  if (!member->holds_votes()) members_.drop(*member);
  co_return Result<>();
}

// The run of a member is no longer in the store.
Result<> Witness::let_go(Member& member, Whereabouts run) {
  if (member.holds_votes() && members_.fate(member) != Fate::kInDoubt) return {};
  if (member.acceptor().has_votes()) {
    if (run == Whereabouts::kRemoved && !node_.draining)
      return fail(Code::kNotFound, "its folder is not in the store, and may be put back");
    spdlog::warn("dropping the votes of {}, which has been removed from the store", to_string(member.run()));
  }
  members_.drop(member);
  return {};
}

// This helper's folder is a copy if a helper of its id is at work on the same ledger. Its votes are then
// stale.
Task<> Witness::drop_if_duplicate(std::shared_ptr<Member> member, Error conflict) {
  const std::vector<Identity>& members = member->name().members;
  const auto self = std::ranges::find(members, node_.self.id, &Identity::id);
  if (self == members.end()) co_return;
  const Inbox<Answer<LedgerState>> answers(node_.loop);
  const ReadLedger request{.to = {member->run(), member->config(), node_.self.id}, .most_steps = 0};
  node_.ask(self->address, request, kPeriod, answers);
  const Answer<LedgerState> answer = co_await answers;
  if (!answer.result || answer.result->standing != Standing::kIntact) co_return;
  spdlog::warn("dropping a copy of another helper's votes: {}", conflict.message);
  members_.drop(*member);
}

Task<Result<>> Witness::reinstate(RunId id) {
  RunEntry entry;
  if (const RunRef run = node_.directory.run(id)) {
    if (has_living_member(run->ledger, node_.directory))
      co_return fail(Code::kConflict, "the run has gone on without them, with members that were forgotten");
    entry = *run;
  } else {
    Result<RunInfo> info = co_await node_.in_store(Lane::kControl, read_run_info, id);
    if (!info) co_return fail(info.error());
    entry = entry_of(std::move(*info));
  }
  node_.count("ledger_found_on_disk");
  const Result<bool> corrected = co_await correct_entry(node_, std::move(entry));
  co_return corrected.map([](bool /*corrected*/) {});
}

}  // namespace tp
