#include "stage/backups.hpp"

namespace tp {
namespace {

constexpr Duration kCheckPeriod = 2s;
constexpr Duration kPatience = 1s;
constexpr Duration kLongestTrust = 60s;

}  // namespace

Backups::Backups(Node& node, Holdings& holdings, WriteBack& write_back)
    : node_(node), holdings_(holdings), write_back_(write_back) {
  node_.serve(this, &Backups::on_copy);
  node_.serve(this, &Backups::on_stored);
}

void Backups::on_copy(const Copy& request, const Caller& caller, const Buffer& payload) {
  if (request.to != node_.self.incarnation)
    return caller.refuse({Code::kUnavailable, "the helper has restarted"});
  if (node_.draining) return caller.refuse({Code::kUnavailable, "the helper is draining"});
  if (holdings_.full()) return caller.refuse({Code::kUnavailable, "the helper's staging space is full"});
  Result<Record> record = decode_record(payload);
  if (!record) return caller.refuse({Code::kUnavailable, record.error().message});
  if (const HeldRef known = holdings_.find({record->run, record->header.step}, request.id)) {
    return known->entry ? caller.reply(NoReply{})
                        : caller.refuse({Code::kUnavailable, "the copy is being written"});
  }
  const HeldRef held = holdings_.add(std::move(*record), Held::Role::kStaging, request.id);
  held->partners.push_back(request.id.origin);
  holdings_.write(held, {payload}, [this, held, caller](const Result<>& written) {
    if (!written) {
      holdings_.drop(held);
      return caller.refuse(written.error());
    }
    caller.reply(NoReply{});
    if (held->role == Held::Role::kGone) return;
    held->role = Held::Role::kBackup;
    if (node_.draining) return write_back_.take_now(held);
    write_back_.take_if_alone(*held);
    if (watched_.emplace(held->step, held->id.origin).second)
      scope_.spawn(watch_origin(held->step, held->id.origin));
  });
}

void Backups::on_stored(const Stored& notice, const Caller& /*caller*/) {
  for (const CopyId& id : notice.ids) {
    if (const HeldRef held = holdings_.find(notice.step, id)) holdings_.drop(held);
  }
}

std::vector<HeldRef> Backups::backups_of(const StepName& step, Incarnation origin) const {
  std::vector<HeldRef> records = holdings_.of(step);
  std::erase_if(records, [&](const HeldRef& held) {
    return held->role != Held::Role::kBackup || held->id.origin != origin;
  });
  return records;
}

// Asking, rather than a bare timer, keeps a slow store from getting every record twice.
Task<> Backups::watch_origin(StepName step, Incarnation origin) {
  for (;;) {
    co_await sleep(node_.loop, kCheckPeriod);
    const std::vector<HeldRef> records = backups_of(step, origin);
    if (records.empty()) break;
    const Instant asked = node_.loop.now();
    Result<bool> packing = false;
    if (const HelperEntry* helper = node_.directory.helper(origin)) {
      const StillPacking question{origin, step};
      packing = co_await node_.rpc.ask(node_.peers.link(helper->identity.address), question, kPatience);
    }
    const Duration trust = packing.value_or(false) ? kLongestTrust : kCheckPeriod / 2;
    for (const HeldRef& held : records) {
      if (held->role != Held::Role::kBackup || asked - held->since < trust) continue;
      node_.count("backup_promoted");
      write_back_.take_now(held);
    }
  }
  watched_.erase({step, origin});
}

}  // namespace tp
