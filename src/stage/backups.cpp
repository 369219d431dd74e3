#include "stage/backups.hpp"

namespace tp {
namespace {

constexpr Duration kCheckPeriod = 2s;
constexpr Duration kPatience = 5s;  // A silent origin still has its copy, and may only be short of CPU.
constexpr Duration kLongestTrust = kLongestWait + 10s;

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
  caller.expedite_next();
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
    if (is_gone(held)) return;
    held->role = Held::Role::kBackup;
    if (node_.draining) return write_back_.take_now(held);
    write_back_.take_if_alone(*held);
    if (watched_.insert(held->id.origin).second) scope_.spawn(watch_origin(held->id.origin));
  });
}

void Backups::on_stored(const Stored& notice, const Caller& /*caller*/) {
  std::vector<HeldRef> records;
  for (const CopyId& id : notice.ids) {
    const HeldRef held = holdings_.find(notice.step, id);
    if (!held || held->owes_tidying) continue;
    // The copier still needs a record that is being staged here.
    if (!(held->fresh && held->role == Held::Role::kStaging)) records.push_back(held);
  }
  write_back_.release(notice.step, records);
}

// In the order of their steps.
std::vector<HeldRef> Backups::backups_of(Incarnation origin) const {
  std::vector<HeldRef> records;
  for (const auto& [step, batch] : holdings_.batches()) {
    for (auto it = batch.lower_bound({origin, 0}); it != batch.end() && it->first.origin == origin; ++it) {
      if (it->second->role == Held::Role::kBackup) records.push_back(it->second);
    }
  }
  return records;
}

// Asking, rather than a bare timer, keeps a slow store from getting every record twice.
Task<> Backups::watch_origin(Incarnation origin) {
  for (;;) {
    co_await sleep(node_.loop, kCheckPeriod);
    const std::vector<HeldRef> records = backups_of(origin);
    if (records.empty()) break;
    const Instant asked = node_.loop.now();
    StillPacking question{origin, {}};
    for (const HeldRef& held : records) {
      if (question.steps.empty() || question.steps.back() != held->step) question.steps.push_back(held->step);
    }
    Result<std::vector<StepName>> answer;
    if (const HelperEntry* helper = node_.directory.helper(origin))
      answer = co_await node_.rpc.ask(node_.peers.link(helper->identity.address), question, kPatience);
    std::set<StepName> packing;
    if (answer) packing.insert(answer->begin(), answer->end());
    for (const HeldRef& held : records) {
      const Duration trust = packing.contains(held->step) ? kLongestTrust : kCheckPeriod / 2;
      if (held->role != Held::Role::kBackup || asked - held->since < trust) continue;
      node_.count("backup_promoted");
      write_back_.take_now(held);
    }
  }
  watched_.erase(origin);
}

}  // namespace tp
