// One request to each member of an epoch.
#pragma once

#include "helper/ledger/messages.hpp"
#include "helper/node/node.hpp"

namespace tp {

inline MemberRef member_ref(const Node& node, const RunId& run, const Epoch& epoch, size_t position) {
  return {run, epoch.id, epoch.members[position].id, node.self.incarnation};
}

enum class MembersAt : uint8_t {
  kInstalled,  // Only there can one be intact, and that needs no etcd.
  kListed,     // One may have restarted elsewhere. Those that have left or are forgotten fail at once.
};

// Fills in `request.to`. One answer comes for each member, tagged with its position.
template <class Request>
auto ask_members(Node& node, const RunId& run, const Epoch& epoch, Request request, Duration patience,
                 MembersAt where = MembersAt::kInstalled) {
  const Inbox<Answer<typename Request::Reply>> answers(node.loop);
  for (size_t i = 0; i < epoch.members.size(); ++i) {
    request.to = member_ref(node, run, epoch, i);
    if (where == MembersAt::kInstalled) {
      node.ask(epoch.members[i].address, request, patience, answers, i);
    } else if (const HelperEntry* now = node.directory.helper(request.to.member);
               now != nullptr && now->state != HelperState::kLost) {
      node.ask(now->identity.address, request, patience, answers, i);
    } else {
      answers.push({i, fail(Code::kNotFound, "helper {} is not in the pool", request.to.member)});
    }
  }
  return answers;
}

}  // namespace tp
