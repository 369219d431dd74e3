#include "helper/ledger/members.hpp"

#include <spdlog/spdlog.h>

#include "common/async/side_by_side.hpp"
#include "common/format/envelope.hpp"
#include "helper/node/read_entry.hpp"

namespace tp {
namespace {

// To free a large ledger or a wide step at once would hold up every vote.
Task<> free_by_degrees(Loop& loop, Acceptor spent) {
  while (spent.shed(Acceptor::kRegistersAtOnce)) co_await sleep(loop, 1ms);
}

}  // namespace

Members::Members(Node& node, Journal& journal) : node_(node), journal_(journal) {
  node_.serve(this, &Members::on_prepare);
  node_.serve(this, &Members::on_accept);
  node_.serve(this, &Members::on_published);
  node_.serve(this, &Members::on_read);
  node_.serve(this, &Members::on_seal);
  node_.serve(this, &Members::on_seek);
  node_.serve(this, &Members::on_probe);
  node_.serve(this, &Members::on_install);
  node_.serve(this, &Members::on_nominate);
  node_.serve(this, &Members::on_decided);
  node_.directory.observe([this] {
    for (const RunId& run : node_.directory.changed_runs()) follow_directory(run);
    if (node_.directory.helpers_changed()) follow_own_entry();
  });
  scope_.spawn(recover());
  scope_.spawn(retry_writes());
}

// In an idle run nothing else would show that a disk works again.
Task<> Members::retry_writes() {
  constexpr Duration kPeriod = 5s;
  for (;;) {
    co_await sleep(node_.loop, kPeriod);
    for (const auto& [name, member] : members_) member->handle(member_event::RetryDue{});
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
    member->handle(member_event::ReadFailed{});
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
  for (const std::shared_ptr<Member>& member : all()) {
    const Epoch* known = member->standing() != Standing::kIntact ? member->decided() : nullptr;
    if (known != nullptr && known->is_of_earlier_release() && (known->parked() || known->opened > 1))
      held_back_.emplace(member->run(), member->config());
  }
  for (const std::shared_ptr<Member>& member : all()) {
    if (member->standing() != Standing::kIntact) handle(member, copy_event::Stopped{});
    if (const std::optional<Epoch> epoch = newest(member->run())) learn(member->run(), *epoch);
    notify(member->run());
  }
  for (const auto& [id, run] : node_.directory.runs()) notify(id);
}

Task<> Members::recover_entry(Journal::EntryId entry) {
  const Result<Buffer> bytes = co_await read_entry(node_.loop, journal_, entry);
  if (!bytes && bytes.error().code == Code::kUnavailable) {
    spdlog::error("{}; the entry is kept for the next start", bytes.error().message);
    has_unread_entries_ = true;
    co_return;
  }
  const Result<LedgerPart> part = bytes.and_then(
      [](const Buffer& read) { return unwrap<LedgerPart>(FileKind::kLedgerCopy, read.span()); });
  if (part && !part->run.name.empty()) {
    add(*part, Standing::kRestarted)->handle(member_event::Loaded{&*part, entry});
    co_return;
  }
  journal_.release(entry);
  if (part) co_return;  // A probe.
  // A restarted copy is never trusted to be whole.
  spdlog::warn("skipping a damaged ledger entry: {}", part.error().message);
  node_.count("ledger_entry_damaged");
}

const std::shared_ptr<Member>& Members::add(const LedgerPart& part, Standing standing) {
  std::shared_ptr<Member>& member = members_[{part.run, part.epoch.id}];
  const auto discard = [this](Acceptor spent) {
    scope_.spawn(free_by_degrees(node_.loop, std::move(spent)));
  };
  if (!member) member = std::make_shared<Member>(journal_, part, standing, discard);
  // Also after a restart: a living sender must get the time to show that it wants the ledger.
  member->handle(member_event::Wanted{node_.loop.now()});
  return member;
}

bool Members::is_whole(const Member& member) const {
  return recovered_ || member.standing() == Standing::kIntact;
}

std::shared_ptr<Member> Members::copy_of(const RunId& run, ConfigId config) const {
  const auto found = members_.find({run, config});
  return found != members_.end() && is_whole(*found->second) ? found->second : nullptr;
}

std::shared_ptr<Member> Members::find(const RunId& run, ConfigId config) const {
  std::shared_ptr<Member> member = copy_of(run, config);
  return member && member->holds_votes() ? member : nullptr;
}

std::shared_ptr<Member> Members::addressed(const MemberRef& to) const {
  return to.member == node_.self.id ? find(to.run, to.config) : nullptr;
}

// A copy of this pool has its key, and its etcd may list these members. But no block of its is held here.
std::shared_ptr<Member> Members::to_change(const MemberRef& to) const {
  const bool is_of_this_pool = to.asker == node_.self.incarnation || node_.directory.has_listed(to.asker);
  return is_of_this_pool ? addressed(to) : nullptr;
}

size_t Members::size() const {
  return std::ranges::count_if(members_, [](const auto& item) { return item.second->holds_votes(); });
}

Copies Members::all() const {
  Copies found;
  for (const auto& [name, member] : members_) {
    if (is_whole(*member)) found.push_back(member);
  }
  return found;
}

Copies Members::of_run(const RunId& run) const {
  Copies found;
  for (auto it = members_.lower_bound({run, ConfigId{}}); it != members_.end() && it->first.first == run;
       ++it) {
    if (is_whole(*it->second) && !held_back_.contains(it->first)) found.push_back(it->second);
  }
  return found;
}

std::optional<Epoch> Members::newest(const RunId& run) const {
  const RunRef entry = node_.directory.run(run);
  std::optional<Epoch> own = newest_on_disk(run);
  return entry && (!own || !own->outranks(entry->ledger)) ? entry->ledger : own;
}

std::optional<Epoch> Members::newest_on_disk(const RunId& run) const {
  const Epoch* newest = nullptr;
  for (const std::shared_ptr<Member>& member : of_run(run)) {
    const Epoch* known = member->decided();
    if (known != nullptr && (newest == nullptr || newest->number < known->number)) newest = known;
  }
  return newest == nullptr ? std::nullopt : std::optional(*newest);
}

void Members::handle(const std::shared_ptr<Member>& member, const CopyEvent& event, Member::Done done) {
  const CopyEffect effect = member->handle(event, std::move(done));
  if (member->life().stage == CopyStage::kGone && copy_of(member->run(), member->config()) == member) {
    constexpr size_t kMostDropped = 16'384;
    members_.erase({member->run(), member->config()});
    held_back_.erase({member->run(), member->config()});
    if (of_run(member->run()).empty()) recent_digests_.forget_latest(member->run());
    if (dropped_.insert(member->config()).second) dropped_by_age_.push_back(member->config());
    for (; dropped_.size() > kMostDropped; dropped_by_age_.pop_front())
      dropped_.erase(dropped_by_age_.front());
  }
  if (effect == CopyEffect::kChanged) notify(member->run());
}

Copies Members::held_back() const {
  Copies found;
  for (const auto& name : held_back_) found.push_back(members_.at(name));
  return found;
}

void Members::admit(const std::shared_ptr<Member>& copy) {
  if (held_back_.erase({copy->run(), copy->config()}) > 0) notify(copy->run());
}

void Members::learn(const RunId& run, const Epoch& epoch) {
  if (const std::shared_ptr<Member> named = copy_of(run, epoch.id)) admit(named);
  const copy_event::Learned event{epoch};
  for (const std::shared_ptr<Member>& member : of_run(run)) handle(member, event);
  node_.directory.learn(run, event.epoch);
}

void Members::follow_directory(const RunId& run) {
  const RunRef entry = node_.directory.run(run);
  if (!entry) return recent_digests_.forget(run);
  for (const std::shared_ptr<Member>& member : of_run(run))
    handle(member, copy_event::Learned{entry->ledger});
}

// Its fellows keep no tombstones for a helper that is forgotten, so it may have missed an epoch's end for
// good.
void Members::follow_own_entry() {
  const HelperEntry* own = node_.directory.helper(node_.self.incarnation);
  const bool is_listed = own != nullptr && own->state != HelperState::kLost;
  if (!std::exchange(is_listed_, is_listed) || is_listed) return;
  for (const std::shared_ptr<Member>& member : all()) {
    member->handle(member_event::Unlisted{});
    notify(member->run());
  }
}

void Members::want(Member& member) const {
  member.handle(member_event::Wanted{node_.loop.now()});
  if (member.acceptor().sealed()) notify(member.run());
}

void Members::notify(const RunId& run) const {
  for (const auto& observer : observers_) observer(run);
}

}  // namespace tp
