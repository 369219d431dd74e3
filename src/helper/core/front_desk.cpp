#include "helper/core/front_desk.hpp"

#include "common/async/heartbeat.hpp"
#include "common/protocol/tuning.hpp"
#include "common/store/results.hpp"
#include "common/store/run_folder.hpp"

namespace tp {
namespace {

// Nothing unless the store has this very run, finished and not deleted.
Result<std::optional<RunUid>> find_finished(Store& store, const Declaration& declaration,
                                            const Principal& who) {
  const Result<RunInfo> info = read_run_info(store, declaration.id);
  if (!info && !is_damage(info.error())) return fail(info.error());
  if (!info || !check_owner(declaration.id.name, info->owner, who) ||
      !describe_difference(info->declaration, declaration).empty())
    return std::nullopt;
  const RunId& id = info->declaration.id;
  RunFolder folder(store, id);
  const Result<bool> finished = has_file(folder, layout::finished(id));
  const Result<bool> deleted = finished.and_then([&](bool) { return has_file(folder, layout::deleted(id)); });
  return deleted.map(
      [&](bool is_deleted) { return *finished && !is_deleted ? std::optional(id.uid) : std::nullopt; });
}

// Helpers that have failed count, since the pool is there to bear that. With the default setting it may be on
// one machine.
Result<> check_domains(const Directory& directory) {
  const uint32_t failures = directory.failures();
  std::set<std::string_view> domains;
  for (const auto& [id, helper] : directory.helpers()) domains.insert(helper.identity.domain);
  if (failures == 1 || domains.size() >= domains_to_bear(failures)) return {};
  return fail(
      Code::kUnavailable,
      "the pool is set to bear {} failures, which takes helpers in {} failure domains, and has them in {}. "
      "Its operator must start more, or run `tidepool failures POOL 1`",
      failures, domains_to_bear(failures), domains.size());
}

// An etcd that is out of space gives no leases. A helper that has lost its own can tell nothing from that.
View view_for_senders(const Node& node) {
  View view = node.directory.view();
  const auto is_silent = [&](const HelperEntry& entry) {
    return node.directory.state_of(entry) == HelperState::kSilent;
  };
  const HelperEntry* own = node.directory.helper(node.self.incarnation);
  if (own == nullptr || !is_silent(*own) || view.helpers.size() > view.failures) return view;
  for (const auto& [id, entry] : node.directory.helpers()) {
    const Identity& helper = entry.identity;
    if (is_silent(entry) && entry.state == HelperState::kActive)
      view.helpers.push_back(
          view_entry(helper.address, helper.domain, static_cast<uint64_t>(helper.incarnation)));
  }
  return view;
}

// Until it has joined, its etcd may be a copy of another pool's, whose helpers have the same key. But no
// helper of that pool can have had this one's address.
Result<> check_may_give_view(const Node& node) {
  if (!node.directory.loaded()) return fail(Code::kUnavailable, "the helper has not reached etcd yet");
  const HelperEntry* former = node.directory.helper(node.self.id);
  if (node.directory.has_listed(node.self.incarnation) ||
      (former != nullptr && former->identity.address == node.self.address))
    return {};
  return fail(Code::kUnavailable, "the helper has not joined the pool yet");
}

}  // namespace

FrontDesk::FrontDesk(Node& node, Opener& opener) : node_(node), opener_(opener) {
  node_.rpc.serve<GetView>(Access::kAnyKey, [this](GetView /*request*/, const Caller& caller) {
    if (const Result<> may = check_may_give_view(node_); !may) return caller.refuse(may.error());
    node_.count("views_sent");
    caller.reply(view_for_senders(node_));
  });
  node_.rpc.serve<Ping>(Access::kAnyKey,
                        [](Ping /*request*/, const Caller& caller) { caller.reply(NoReply{}); });
  node_.rpc.serve<Open>(Access::kAnyKey, [this](Open request, const Caller& caller) {
    scope_.spawn(answer_open(std::move(request), caller));
  });
}

Task<> FrontDesk::answer_open(Open request, Caller caller) {
  const auto view = [&] {
    const bool has_it = request.is_view_fresh || request.view == node_.directory.view_version();
    return has_it ? View() : view_for_senders(node_);
  };
  if (const Result<> may = check_may_give_view(node_); !may) co_return caller.refuse(may.error());
  Result<Declaration> normalized = normalize(std::move(request.declaration));
  if (!normalized) co_return caller.refuse(normalized.error());
  if (normalized->id.uid == RunUid::kUnknown && !node_.directory.find(normalized->id)) {
    if (const Result<> enough = check_domains(node_.directory); !enough)
      co_return caller.refuse(enough.error());
  }
  const Heartbeat heartbeat(node_.loop, caller, kMostLate);
  bool is_unproved = false;
  const Result<RunRef> run = co_await opener_.open(*normalized, request.awaits_store, caller, is_unproved);
  if (!run && run.error().code == Code::kClosed) {
    // A rank may come back to a run that a quicker one has finished.
    constexpr Duration kStorePatience = 3s;
    const auto looking = node_.in_store(Lane::kControl, find_finished, *normalized, caller.principal());
    const std::optional<Result<std::optional<RunUid>>> found = co_await looking.within(kStorePatience);
    if (!found || !*found) {
      co_return caller.refuse({Code::kUnavailable,
                               "the run is closed, and the store does not say whether "
                               "its writers finished it"});
    }
    if (**found) co_return caller.reply(Opened{view(), ***found, true});
  }
  caller.reply(run.map([&](const RunRef& entry) {
    return Opened{view(), entry->declaration.id.uid, false, is_unproved};
  }));
}

}  // namespace tp
