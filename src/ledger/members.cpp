#include "ledger/members.hpp"

#include <spdlog/spdlog.h>

#include "async/side_by_side.hpp"
#include "format/envelope.hpp"
#include "node/read_entry.hpp"

namespace tp {

Members::Members(Node& node, Journal& journal) : node_(node), journal_(journal) {
  node_.rpc.serve<Prepare>(Access::kPoolKey, [this](const Prepare& request, const Caller& caller) {
    const auto member = addressed(request.to);
    if (member) member->asked_to_vote = node_.loop.now();
    caller.expedite_next();  // The vote.
    caller.reply(with_news(member ? member->prepare(request) : VoteReply{}, request.to));
  });
  node_.rpc.serve<Published>(Access::kPoolKey, [this](const Published& notice, const Caller& /*caller*/) {
    const auto member = addressed(notice.to);
    if (member && !notice.remark.message.empty()) member->remark = notice.remark;
    if (member) member->advance(notice.published);
  });
  node_.rpc.serve<Superseded>(Access::kPoolKey, [this](const Superseded& notice, const Caller& /*caller*/) {
    if (const auto member = addressed(notice.to)) member->successor = notice.by;
  });
  node_.serve(this, &Members::on_accept);
  node_.serve(this, &Members::on_read);
  node_.serve(this, &Members::on_probe);
  node_.serve(this, &Members::on_install);
  node_.directory.observe([this] {
    for (const RunId& run : node_.directory.changed_runs()) drop_superseded(run);
  });
  scope_.spawn(recover());
  scope_.spawn(retry_writes());
}

// In an idle run nothing else would show that a disk works again. Nor does etcd say that a run is absent.
Task<> Members::retry_writes() {
  constexpr Duration kPeriod = 5s;
  for (;;) {
    co_await sleep(node_.loop, kPeriod);
    for (const auto& [name, member] : members_) member->retry_write();
    drop_superseded();
  }
}

Task<> Members::recover() {
  constexpr size_t kReadsAtOnce = 16;  // Each is a round trip to the disk's thread.
  const std::vector<Journal::EntryId> entries = journal_.recovered();
  const auto recover_one = [&](size_t index) { return recover_entry(entries[index]); };
  co_await side_by_side(node_.loop, entries.size(), kReadsAtOnce, recover_one);
  node_.count("ledgers_recovered", members_.size());
  recovered_ = true;
  drop_superseded();
  for (const auto& [id, run] : node_.directory.runs()) notify(id);
}

Task<> Members::recover_entry(Journal::EntryId entry) {
  const Result<Buffer> bytes = co_await read_entry(node_.loop, journal_, entry);
  const Result<LedgerPart> part = bytes.and_then(
      [](const Buffer& read) { return unwrap<LedgerPart>(FileKind::kLedgerEntry, read.span()); });
  if (part) {
    add(*part, Standing::kRestarted).load(*part, entry);
  } else {  // A restarted copy is never trusted to be whole.
    spdlog::warn("skipping a damaged ledger entry: {}", part.error().message);
    node_.count("ledger_entry_damaged");
    journal_.release(entry);
  }
}

Member& Members::add(const LedgerPart& part, Standing standing) {
  std::shared_ptr<Member>& member = members_[{part.run, part.config}];
  if (!member) member = std::make_shared<Member>(journal_, part, standing);
  if (standing == Standing::kIntact) member->asked_to_vote = node_.loop.now();
  return *member;
}

std::shared_ptr<Member> Members::find(const RunId& run, ConfigId config) const {
  const auto found = members_.find({run, config});
  return found == members_.end() ? nullptr : found->second;
}

std::shared_ptr<Member> Members::addressed(const MemberRef& to) const {
  std::shared_ptr<Member> member = to.member == node_.self.id ? find(to.run, to.config) : nullptr;
  return member && (recovered_ || member->standing() == Standing::kIntact) ? member : nullptr;
}

VoteReply Members::with_news(VoteReply reply, const MemberRef& to) const {
  reply.view = node_.directory.view_version();
  if (reply.verdict != Verdict::kSealed) return reply;
  const RunRef run = node_.directory.run(to.run);
  if (run && run->ledger.id != to.config) {
    reply.newest = run->ledger;
  } else if (const auto member = addressed(to)) {
    reply.newest = member->successor;
  }
  return reply;
}

void Members::on_accept(const Accept& request, const Caller& caller) {
  const auto member = addressed(request.to);
  if (!member) return caller.reply(with_news({}, request.to));
  member->asked_to_vote = node_.loop.now();
  caller.expedite_next();
  member->accept(request, [this, to = request.to, caller](const Result<VoteReply>& reply) {
    if (reply) return caller.reply(with_news(*reply, to));
    node_.count("vote_write_failed");
    caller.refuse(reply.error());
    notify(to.run);
  });
}

void Members::on_read(const ReadLedger& request, const Caller& caller) {
  const auto member = addressed(request.to);
  if (!member && (!recovered_ || request.to.member != node_.self.id)) {
    return caller.refuse(
        {Code::kUnavailable, fmt::format("helper {} is not serving here", request.to.member)});
  }
  if (!member) return caller.reply(LedgerState{.standing = Standing::kWiped});
  if (!request.seal)
    return caller.reply(request.only ? member->state(*request.only) : member->state(request.most_steps));
  member->seal();
  LedgerState state = member->state(0);
  state.votes = member->acceptor().votes(*request.seal);
  if (request.seal->step == 0 && request.seal->slot == 0) state.visits = member->roster.visits();
  note_copying(member->run(), state.votes.size());
  caller.reply(state);
  notify(member->run());
}

Result<> Members::check_target(Incarnation to) const {
  if (to != node_.self.incarnation) return fail(Code::kUnavailable, "the helper has restarted");
  if (node_.draining) return fail(Code::kUnavailable, "the helper is draining");
  return {};
}

void Members::on_probe(const Probe& request, const Caller& caller) {
  if (const Result<> fit = check_target(request.to); !fit) return caller.refuse(fit.error());
  journal_.append({wrap(FileKind::kLedgerEntry, LedgerPart{})},
                  [this, caller](const Result<Journal::EntryId>& entry) {
                    if (!entry) return caller.refuse(entry.error());
                    journal_.release(*entry);
                    caller.reply(NoReply{});
                  });
}

void Members::on_install(const Install& request, const Caller& caller) {
  if (const Result<> fit = check_target(request.to); !fit) return caller.refuse(fit.error());
  journal_.append(
      {wrap(FileKind::kLedgerEntry, request.ledger)},
      [this, part = request.ledger, visits = request.visits, caller](const Result<Journal::EntryId>& entry) {
        if (!entry) return caller.refuse(entry.error());
        Member& member = add(part, Standing::kIntact);
        member.load(part, *entry);
        for (const Visit& visit : visits) member.roster.note(visit);
        note_copying(part.run, part.votes.size());
        caller.reply(NoReply{});
        drop_superseded(part.run);
        notify(part.run);
      });
}

void Members::note_copying(const RunId& run, size_t votes) {
  constexpr size_t kLargePage = 1024;
  const RunRef entry = node_.directory.run(run);
  if (!entry || votes < kLargePage) return;
  if (const auto member = find(run, entry->ledger.id)) member->copied = node_.loop.now();
}

bool Members::is_superseded(const Member& member) const {
  if (member.run().name.empty()) return true;  // A probe.
  const RunRef run = node_.directory.run(member.run());
  if (!run) return node_.directory.revision() > member.base();
  return run->modified > member.base() && run->ledger.id != member.config();
}

void Members::drop_superseded(const std::optional<RunId>& only) {
  auto it = only ? members_.lower_bound({*only, ConfigId{}}) : members_.begin();
  while (it != members_.end() && (!only || it->first.first == *only)) {
    const bool superseded = is_superseded(*it->second);
    if (superseded) it->second->discard();
    it = superseded ? members_.erase(it) : std::next(it);
  }
}

void Members::notify(const RunId& run) const {
  for (const auto& observer : observers_) observer(run);
}

}  // namespace tp
