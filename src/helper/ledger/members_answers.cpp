// How Members answers proposers, publishers and drivers.
#include "common/format/envelope.hpp"
#include "helper/ledger/members.hpp"
#include "helper/ledger/placement.hpp"

namespace tp {

// No proposer knows of an epoch that is not decided.
std::shared_ptr<Member> Members::voter(const MemberRef& to) {
  std::shared_ptr<Member> member = to_change(to);
  if (!member || member->epoch().closed()) return nullptr;
  if (!member->life().is_decided()) learn(to.run, member->epoch());
  want(*member);
  return member;
}

std::optional<Epoch> Members::news_for(const MemberRef& to) const {
  std::optional<Epoch> epoch = newest(to.run);
  return epoch && epoch->id != to.config ? epoch : std::nullopt;
}

VoteReply Members::with_news(VoteReply reply, const MemberRef& to) const {
  reply.view = node_.directory.view_version();
  if (reply.verdict == Verdict::kSealed) reply.newest = news_for(to);
  return reply;
}

void Members::on_prepare(const Prepare& request, const Caller& caller) {
  const auto member = voter(request.to);
  caller.expedite_next();  // The vote.
  caller.reply(with_news(member ? member->prepare(request) : VoteReply{}, request.to));
}

void Members::on_accept(const Accept& request, const Caller& caller) {
  const auto member = voter(request.to);
  if (!member) return caller.reply(with_news({}, request.to));
  caller.expedite_next();
  member->accept(request, [this, to = request.to, caller](const Result<VoteReply>& reply) {
    if (reply) return caller.reply(with_news(*reply, to));
    node_.count("vote_write_failed");
    caller.refuse(reply.error());
    notify(to.run);
  });
}

void Members::on_published(const Published& notice, const Caller& /*caller*/) {
  const auto member = addressed(notice.to);
  if (!member) return;
  recent_digests_.note({member->run(), notice.published - 1}, notice.blocks);
  member->handle(member_event::Advanced{notice.published, notice.handoff});
}

void Members::on_read(const ReadLedger& request, const Caller& caller) {
  const auto member = addressed(request.to);
  if (!member && (!recovered_ || request.to.member != node_.self.id))
    return caller.refuse(
        {Code::kUnavailable, fmt::format("helper {} is not serving here", request.to.member)});
  if (request.to_copy && (!member || member->acceptor().sealed()))
    return caller.refuse({Code::kUnavailable, "the member does not vote"});
  LedgerState state;
  if (member) state = request.only ? member->state(*request.only) : member->state(request.most_steps);
  if (request.to_copy) {
    member->handle(member_event::Watched{});
    state.votes = member->acceptor().votes(*request.to_copy);
    note_copying(member->run(), state.votes.size());
  }
  state.newest = news_for(request.to);
  caller.reply(state);
}

void Members::on_seal(const Seal& request, const Caller& caller) {
  std::shared_ptr<Member> member = copy_of(request.run, request.epoch.id);
  if (request.to != node_.self.id || (!member && !recovered_))
    return caller.refuse({Code::kUnavailable, fmt::format("helper {} is not serving here", request.to)});
  if (const Result<> known = check_driver(request.ballot.proposer); !known)
    return caller.refuse(known.error());
  learn(request.run, request.epoch);
  if (std::optional<Epoch> later = newest(request.run); later && later->outranks(request.epoch))
    return caller.reply(LedgerState{.newest = std::move(later)});
  // The member's folder may have drained, and been deleted with the only word of its successor.
  if (!member && !request.epoch.has_folder_of(node_.self))
    return caller.refuse({Code::kUnavailable, fmt::format("helper {} has another folder now", request.to)});
  if (!member) member = add({request.run, request.epoch}, Standing::kWiped);
  handle(member, copy_event::Promise{request.ballot});
  LedgerState state = member->state(0);
  state.incarnation = node_.self.incarnation;
  state.may_lack_votes =
      state.standing != Standing::kIntact && (has_unread_entries_ || journal_.has_unread_parts());
  state.may_be_a_clone = state.standing != Standing::kIntact && may_be_a_clone();
  state.latest = recent_digests_.latest({request.run, state.published - 1});
  for (const Identity& fellow : request.epoch.members) {
    if (is_living(node_.directory, fellow)) state.living.insert(fellow.incarnation);
  }
  VotePage page = request.page;
  page.only_changes &= member->standing() == Standing::kIntact;
  state.votes = member->acceptor().votes(page);
  if (request.page.step == 0 && request.page.slot == 0) state.visits = member->roster().visits();
  note_copying(member->run(), state.votes.size());
  caller.reply(state);
}

// A successor that nobody has yet heard of as decided has no votes of its own. Once distrusted it gets none,
// and is handed over only after its link has met any rival in the store.
void Members::on_seek(const SeekSuccessor& request, const Caller& caller) {
  if (request.to != node_.self.incarnation || !recovered_)
    return caller.refuse({Code::kUnavailable, "the helper is not serving here"});
  if (std::optional<Epoch> later = newest(request.run); later && later->outranks(request.epoch))
    return caller.reply(later);
  if (has_unread_entries_ || journal_.has_unread_parts())
    return caller.refuse({Code::kUnavailable, "the helper could not read all its votes"});
  if (!has_forgotten_quorum(node_.directory, request.epoch))
    return caller.refuse({Code::kUnavailable, "the helper has not heard that those members are forgotten"});
  for (const std::shared_ptr<Member>& copy : of_run(request.run)) {
    if (copy->epoch().number == request.epoch.number + 1) copy->handle(member_event::Unlisted{});
  }
  caller.reply(std::optional<Epoch>());
}

// A copy of this pool's folder has the same helpers, and another etcd.
Result<> Members::check_driver(Incarnation driver) const {
  if (driver == node_.self.incarnation || node_.directory.helper(driver) != nullptr) return {};
  return fail(Code::kUnavailable, "this helper's etcd does not list the driver");
}

Result<> Members::check_target(Incarnation to, Incarnation driver, bool last_resort) const {
  if (to != node_.self.incarnation) return fail(Code::kUnavailable, "the helper has restarted");
  if (is_closed_ || (node_.draining() && !last_resort))
    return fail(Code::kUnavailable, "the helper is draining");
  return check_driver(driver);
}

void Members::on_probe(const Probe& request, const Caller& caller) {
  if (const Result<> fit = check_target(request.to, request.driver, request.last_resort); !fit)
    return caller.refuse(fit.error());
  journal_.append({wrap(FileKind::kLedgerCopy, LedgerPart{})},
                  [this, caller, last_resort = request.last_resort](const Result<Journal::EntryId>& entry) {
                    if (!entry) return caller.refuse(entry.error());
                    journal_.release(*entry);
                    // That room is for handing over the ledgers that it has.
                    if (journal_.is_on_reserve() && !last_resort)
                      return caller.refuse({Code::kUnavailable, "the helper's disk is full"});
                    caller.reply(NoReply{});
                  });
}

void Members::on_install(const Install& request, const Caller& caller) {
  const auto check = [this](const Install& install) -> Result<> {
    if (dropped_.contains(install.ledger.epoch.id)) return fail(Code::kUnavailable, "that epoch is over");
    return check_target(install.to, install.driver, install.last_resort);
  };
  if (const Result<> fit = check(request); !fit) return caller.refuse(fit.error());
  const auto take = [this, check, request, caller](const Result<Journal::EntryId>& entry) {
    if (!entry) return caller.refuse(entry.error());
    if (const Result<> fit = check(request); !fit) {
      journal_.release(*entry);
      return caller.refuse(fit.error());
    }
    const LedgerPart& part = request.ledger;
    const std::shared_ptr<Member> member = add(part, Standing::kIntact);
    member->handle(member_event::Loaded{&part, *entry});
    member->handle(member_event::Visited{&request.visits});
    if (request.latest) recent_digests_.note_latest({part.run, part.published - 1}, *request.latest);
    note_copying(part.run, part.votes.size());
    if (request.run) node_.directory.learn(*request.run);
    if (const std::optional<Epoch> epoch = newest(part.run)) learn(part.run, *epoch);
    notify(part.run);
    caller.reply(NoReply{});
  };
  journal_.append({wrap(FileKind::kLedgerCopy, request.ledger)}, take);
}

void Members::on_nominate(const Nominate& request, const Caller& caller) {
  if (const Result<> known = check_driver(request.nominee.ballot.proposer); !known)
    return caller.refuse(known.error());
  const auto member = request.to == node_.self.incarnation ? copy_of(request.run, request.config) : nullptr;
  if (!member || (request.as_intact && member->standing() != Standing::kIntact))
    return caller.refuse({Code::kUnavailable, "the helper has no such ledger"});
  handle(member, request.nominee,
         [caller](const Result<>& synced) { caller.reply(synced.map([] { return NoReply{}; })); });
}

void Members::on_decided(const Decided& notice, const Caller& caller) {
  if (notice.to != node_.self.id)
    return caller.refuse({Code::kUnavailable, "another helper is serving here"});
  if (const Result<> known = check_driver(notice.from); !known) return caller.refuse(known.error());
  learn(notice.run, notice.epoch);
  if (!recovered_) return caller.refuse({Code::kUnavailable, "the helper is reading its disk"});
  journal_.append_all({}, [this, notice, caller](const Result<Journal::EntryIds>& /*nothing*/) {
    const Copies copies = of_run(notice.run);
    if (std::ranges::any_of(copies, &Member::ailing))
      return caller.refuse({Code::kUnavailable, "the helper cannot write to its disk"});
    caller.reply(std::ranges::any_of(copies, [&](const std::shared_ptr<Member>& member) {
      if (member->standing() == Standing::kWiped) return false;  // A seal made it, and synced nothing.
      return member->decided() != nullptr && member->decided()->number >= notice.epoch.number;
    }));
  });
}

void Members::note_copying(const RunId& run, size_t votes) {
  constexpr size_t kLargePage = 1024;
  if (votes < kLargePage) return;
  for (const std::shared_ptr<Member>& member : of_run(run))
    member->handle(member_event::Copied{node_.loop.now()});
}

}  // namespace tp
