#include "ledger/members.hpp"

#include <spdlog/spdlog.h>

#include "async/side_by_side.hpp"
#include "format/envelope.hpp"
#include "node/read_entry.hpp"

namespace tp {
namespace {

std::function<void(Result<>)> answer_to(const Caller& caller) {
  return [caller](const Result<>& done) { caller.reply(done.map([] { return NoReply{}; })); };
}

}  // namespace

Members::Members(Node& node, Journal& journal) : node_(node), journal_(journal) {
  node_.rpc.serve<Prepare>(Access::kPoolKey, [this](const Prepare& request, const Caller& caller) {
    const auto member = addressed(request.to);
    if (member) member->asked_to_vote = node_.loop.now();
    if (member) admit(*member);  // So that the vote need not wait.
    caller.expedite_next();      // The vote.
    // An earlier release's copy may count the published steps of a removed run.
    const bool answers =
        member && (member->standing() == Standing::kIntact || member->name().origin.id != ConfigId{});
    caller.reply(with_news(answers ? member->prepare(request) : VoteReply{}, request.to));
  });
  node_.rpc.serve<Published>(Access::kPoolKey, [this](const Published& notice, const Caller& /*caller*/) {
    const auto member = addressed(notice.to);
    if (!member) return;
    node_.published.note(member->name().origin, notice.published - 1, notice.blocks);
    if (notice.handoff && member->on_handoff) member->on_handoff(*notice.handoff);
    member->advance(notice.published);
  });
  node_.rpc.serve<Recall>(Access::kPoolKey, [this](const Recall& request, const Caller& caller) {
    caller.reply(node_.published.find(request.origin, request.step, request.slots));
  });
  node_.serve(this, &Members::on_accept);
  node_.serve(this, &Members::on_read);
  node_.serve(this, &Members::on_probe);
  node_.serve(this, &Members::on_install);
  node_.serve(this, &Members::on_pledge);
  node_.serve(this, &Members::on_nominate);
  node_.serve(this, &Members::on_superseded);
  node_.directory.observe([this] {
    for (const RunId& run : node_.directory.changed_runs()) follow_etcd(of_run(run));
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
    follow_etcd(all());
  }
}

// A restarted copy is handed over anyway.
std::optional<Journal::EntryId> Members::any_entry() const {
  for (const auto& [name, member] : members_) {
    if (member->standing() == Standing::kIntact && member->any_entry()) return member->any_entry();
  }
  return std::nullopt;
}

void Members::suspect_all() {
  for (const std::shared_ptr<Member>& member : all()) {
    member->suspect = true;
    notify(member->run());
  }
}

Task<> Members::recover() {
  constexpr size_t kReadsAtOnce = 16;  // Each is a round trip to the disk's thread.
  const std::vector<Journal::EntryId> entries = journal_.recovered();
  const auto recover_one = [&](size_t index) { return recover_entry(entries[index]); };
  co_await side_by_side(node_.loop, entries.size(), kReadsAtOnce, recover_one);
  node_.count("ledgers_recovered", members_.size());
  recovered_ = true;
  follow_etcd(all());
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
  // Also after a restart: a living sender must get the time to show that it wants the ledger.
  member->asked_to_vote = node_.loop.now();
  return *member;
}

std::shared_ptr<Member> Members::find(const RunId& run, ConfigId config) const {
  const auto found = members_.find({run, config});
  return found == members_.end() || !found->second->holds_votes() ? nullptr : found->second;
}

std::shared_ptr<Member> Members::addressed(const MemberRef& to) const {
  std::shared_ptr<Member> member = to.member == node_.self.id ? find(to.run, to.config) : nullptr;
  return member && (recovered_ || member->standing() == Standing::kIntact) ? member : nullptr;
}

std::optional<LedgerConfig> Members::successor_of(const MemberRef& to) const {
  const RunRef run = node_.hearsay.run(to.run);
  if (!run || run->ledger.id == to.config || run->unrecorded) return std::nullopt;
  return run->ledger;
}

VoteReply Members::with_news(VoteReply reply, const MemberRef& to) const {
  reply.view = node_.directory.view_version();
  if (reply.verdict == Verdict::kSealed) reply.newest = successor_of(to);
  return reply;
}

Admission Members::admit(const Member& member) {
  return screen_ != nullptr ? screen_->admit(member) : Admission::kNow;
}

void Members::on_accept(const Accept& request, const Caller& caller) {
  const auto member = addressed(request.to);
  if (!member) return caller.reply(with_news({}, request.to));
  member->asked_to_vote = node_.loop.now();
  if (!member->name().won && node_.hearsay.note(member->run(), config_of(member->name())))
    notify(member->run());
  const Admission admission = admit(*member);
  if (admission == Admission::kLater)
    return screen_->hold(member->run(), [this, request, caller] { on_accept(request, caller); });
  if (admission == Admission::kRefused)
    return caller.refuse({Code::kUnavailable, "another pool has adopted the run"});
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
  if (const Result<> known = check_driver(request.driver); request.seal && !known)
    return caller.refuse(known.error());
  if (request.seal && (!member || member->standing() != Standing::kIntact) && knows_later_than(request.to))
    return caller.refuse({Code::kUnavailable, "the ledger has moved on, and the store is yet to hear of it"});
  if (!member) return caller.reply(LedgerState{.newest = successor_of(request.to)});
  if (!request.seal) {
    LedgerState state = request.only ? member->state(*request.only) : member->state(request.most_steps);
    state.newest = successor_of(request.to);
    return caller.reply(state);
  }
  member->seal(request.turn);
  LedgerState state = member->state(0);
  state.votes = member->acceptor().votes(*request.seal);
  if (request.seal->step == 0 && request.seal->slot == 0) state.visits = member->roster.roster().visits();
  note_copying(member->run(), state.votes.size());
  caller.reply(state);
  notify(member->run());
}

// A copy of this pool's etcd lists this helper too. A handover whose swap goes there would fork the ledger.
Result<> Members::check_driver(Incarnation driver) const {
  if (driver == node_.self.incarnation || node_.directory.helper(driver) != nullptr) return {};
  return fail(Code::kUnavailable, "this helper's etcd does not list the driver");
}

Result<> Members::check_target(Incarnation to, Incarnation driver) const {
  if (to != node_.self.incarnation) return fail(Code::kUnavailable, "the helper has restarted");
  if (node_.draining) return fail(Code::kUnavailable, "the helper is draining");
  return check_driver(driver);
}

void Members::on_probe(const Probe& request, const Caller& caller) {
  if (const Result<> fit = check_target(request.to, request.driver); !fit) return caller.refuse(fit.error());
  journal_.append({wrap(FileKind::kLedgerEntry, LedgerPart{})},
                  [this, caller](const Result<Journal::EntryId>& entry) {
                    if (!entry) return caller.refuse(entry.error());
                    journal_.release(*entry);
                    caller.reply(NoReply{});
                  });
}

void Members::on_install(const Install& request, const Caller& caller) {
  if (const Result<> fit = check_target(request.to, request.driver); !fit) return caller.refuse(fit.error());
  journal_.append(
      {wrap(FileKind::kLedgerEntry, request.ledger)},
      [this, part = request.ledger, visits = request.visits, caller](const Result<Journal::EntryId>& entry) {
        if (!entry) return caller.refuse(entry.error());
        if (node_.draining) {
          journal_.release(*entry);
          return caller.refuse({Code::kUnavailable, "the helper is draining"});
        }
        Member& member = add(part, Standing::kIntact);
        member.load(part, *entry);
        member.roster.note(visits, [](const Result<>& /*synced*/) {});
        note_copying(part.run, part.votes.size());
        caller.reply(NoReply{});
        follow_etcd(of_run(part.run));
        notify(part.run);
      });
}

// A drainer can pledge too: it takes no new copy, and stays for those that it has.
void Members::on_pledge(const Pledge& request, const Caller& caller) {
  if (const Result<> known = check_driver(request.driver); !known) return caller.refuse(known.error());
  const auto member = addressed(request.to);
  if (!member || member->standing() != Standing::kIntact ||
      node_.directory.helper(node_.self.incarnation) == nullptr)
    return caller.refuse({Code::kUnavailable, "the helper cannot keep the ledger"});
  member->pledge(request.after, answer_to(caller));
}

void Members::on_nominate(const Nominate& request, const Caller& caller) {
  if (const Result<> known = check_driver(request.driver); !known) return caller.refuse(known.error());
  const auto member = addressed(request.to);
  if (!member) return caller.refuse({Code::kUnavailable, "the helper has no such ledger"});
  member->nominate(request.nominee, answer_to(caller));
  notify(member->run());
}

void Members::on_superseded(const Superseded& notice, const Caller& /*caller*/) {
  if (!addressed(notice.to) || !check_driver(notice.driver)) return;
  node_.hearsay.note(notice.to.run, notice.by);
  notify(notice.to.run);
}

void Members::note_copying(const RunId& run, size_t votes) {
  constexpr size_t kLargePage = 1024;
  const RunRef entry = node_.directory.run(run);
  if (!entry || votes < kLargePage) return;
  if (const auto member = find(run, entry->ledger.id)) member->copied = node_.loop.now();
}

size_t Members::size() const {
  return std::ranges::count_if(members_, [](const auto& item) { return item.second->holds_votes(); });
}

std::vector<std::shared_ptr<Member>> Members::all() const {
  std::vector<std::shared_ptr<Member>> found;
  found.reserve(members_.size());
  for (const auto& [name, member] : members_) found.push_back(member);
  return found;
}

std::vector<std::shared_ptr<Member>> Members::of_run(const RunId& run) const {
  std::vector<std::shared_ptr<Member>> found;
  for (auto it = members_.lower_bound({run, ConfigId{}}); it != members_.end() && it->first.first == run;
       ++it)
    found.push_back(it->second);
  return found;
}

// An old copy can come back from the disk, and an etcd that has gone back may name it.
bool Members::knows_later_than(const MemberRef& asked) const {
  const RunRef entry = node_.directory.run(asked.run);
  uint64_t generation = entry ? entry->ledger.generation : 0;
  if (const auto member = find(asked.run, asked.config)) generation = member->name().generation;
  return std::ranges::any_of(of_run(asked.run), [&](const std::shared_ptr<Member>& other) {
    return other->name().won && other->name().generation > generation && !other->recorded;
  });
}

Fate Members::fate(const Member& member) const {
  return fate_of(member.name(), member.standing(), node_.directory);
}

bool Members::awaits_handover() const {
  return std::ranges::any_of(members_, [this](const auto& item) {
    const RunRef run = node_.directory.run(item.first.first);
    return fate(*item.second) == Fate::kAwaited && !(run && run->ledger.parked());
  });
}

void Members::seal(Member& member) const {
  member.seal();
  notify(member.run());
}

void Members::drop(Member& member) {
  member.discard();
  const auto found = members_.find({member.run(), member.config()});
  if (found != members_.end() && found->second.get() == &member) members_.erase(found);
}

void Members::follow_etcd(const std::vector<std::shared_ptr<Member>>& members) {
  std::vector<std::shared_ptr<Member>> superseded;
  for (const std::shared_ptr<Member>& member : members) {
    if (!recovered_ && member->standing() != Standing::kIntact) continue;  // It has not been read in full.
    const Fate fate = this->fate(*member);
    const RunRef run = node_.directory.run(member->run());
    if (fate == Fate::kCurrent && run->takes_votes()) member->confirm(run->ledger);
    if (fate != Fate::kSuperseded) continue;
    member->seal();
    members_.erase({member->run(), member->config()});
    superseded.push_back(member);
    if (!member->name().won || !run || !run->takes_votes()) continue;
    const LedgerConfig& next = run->ledger;
    if (std::ranges::count(next.members, node_.self.id, &Identity::id) == 0)
      add({.run = member->run(), .config = next.id}, Standing::kRestarted).confirm(next);
  }
  if (superseded.empty()) return;
  // Only once the disk says what has replaced them.
  journal_.append_all({}, [superseded](const Result<Journal::EntryIds>& /*nothing*/) {
    for (const std::shared_ptr<Member>& member : superseded) member->discard();
  });
}

void Members::notify(const RunId& run) const {
  for (const auto& observer : observers_) observer(run);
}

}  // namespace tp
