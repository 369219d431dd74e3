#include "helper/core/idle_watch.hpp"

#include "common/protocol/keep_open.hpp"
#include "common/store/results.hpp"
#include "helper/ledger/placement.hpp"

namespace tp {
namespace {

constexpr Duration kObjectionPatience = 1s;
constexpr Duration kStorePatience = 5s;
constexpr int kTellingsInIdleTime = 12;

}  // namespace

IdleWatch::IdleWatch(Node& node, Members& members, Duration idle_time)
    : node_(node), members_(members), idle_time_(idle_time) {
  node_.rpc.serve<KeepOpen>(Access::kAnyKey, [this](const KeepOpen& request, const Caller& caller) {
    if (request.runs.size() > KeepOpen::kMostRuns) return caller.refuse({Code::kInvalid, "too many runs"});
    for (const RunId& run : request.runs) {
      if (node_.directory.writable_run(run, caller.principal())) keep(run);
      if (node_.directory.run(run)) continue;
      // Without etcd's hints, only those that have opened it are sure to know the run.
      for (const Identity& helper : choose_members(node_.directory, {.declaration = {.id = run}}, {}))
        node_.rpc.tell(node_.peers.link(helper.address), Wanted{run, caller.principal().user});
    }
    caller.reply(NoReply{});
  });
  node_.rpc.serve<Wanted>(Access::kPoolKey, [this](const Wanted& notice, const Caller& /*caller*/) {
    if (notice.by) {
      if (node_.directory.writable_run(notice.run, {*notice.by})) keep(notice.run);
    } else if (const auto member = current_member(notice.run)) {
      members_.want(*member);
    }
  });
  node_.rpc.serve<IsWanted>(Access::kPoolKey, [this](const IsWanted& question, const Caller& caller) {
    const auto member = current_member(question.run);
    caller.reply(member && (is_wanted(*member) || member->notes().assembling));
  });
}

std::shared_ptr<Member> IdleWatch::current_member(const RunId& run) const {
  const RunRef entry = node_.directory.run(run);
  return entry ? members_.find(run, entry->ledger.id) : nullptr;
}

void IdleWatch::keep(const RunId& run) {
  if (node_.loop.now() >= forget_told_) {
    told_.clear();
    forget_told_ = node_.loop.now() + idle_time_ / kTellingsInIdleTime;
  }
  const RunRef entry = node_.directory.run(run);
  if (!entry || entry->ledger.parked() || !told_.insert(run).second) return;
  for (const Identity& member : entry->ledger.members) {
    if (const HelperEntry* now = node_.directory.helper(member.id))
      node_.rpc.tell(node_.peers.link(now->identity.address), Wanted{run});
  }
}

bool IdleWatch::is_wanted(const Member& member) const {
  return node_.loop.now() < member.notes().wanted + idle_time_ * 3 / 4;
}

Task<Result<>> IdleWatch::confirm_idle(RunRef run) {
  const IsWanted question{run->declaration.id};
  const auto reading = node_.in_store(Lane::kControl, has_file, layout::closed(question.run));
  const std::optional<Result<bool>> read = co_await reading.within(kStorePatience);
  if (!read || !*read) co_return fail(Code::kUnavailable, "it is idle, and the store does not answer");
  const Inbox<Answer<bool>> answers(node_.loop);
  size_t awaited = 0;
  for (const Identity& member : run->ledger.members) {
    const HelperEntry* now = node_.directory.helper(member.id);
    if (now == nullptr) continue;
    node_.ask(now->identity.address, question, kObjectionPatience, answers);
    ++awaited;
  }
  size_t idle = 0;
  for (; awaited > 0; --awaited) {
    const Answer<bool> answer = co_await answers;
    if (answer.result.value_or(false))
      co_return fail(Code::kUnavailable, "a member has heard from its senders, or is publishing");
    if (answer.result) ++idle;
  }
  if (idle < run->ledger.quorum())
    co_return fail(Code::kUnavailable, "it is idle, and too few of its members answer");
  co_return Result<>();
}

}  // namespace tp
