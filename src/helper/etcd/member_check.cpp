#include "helper/etcd/member_check.hpp"

#include <fmt/format.h>

#include <set>

#include "common/async/side_by_side.hpp"

namespace tp::etcd {
namespace {

constexpr Duration kPatience = 1500ms;

// A read needs a leader, so a member that is cut off from the others fails it too. One that denies it serves.
Task<std::string> fault_of(Gateway& gateway, ClusterMember member) {
  std::string fault = "a member has never started";
  for (const std::string& url : member.urls) {
    Task reading = gateway.call_at(url, gateway.messages().get("probe"), kPatience);
    const Result<Reply> read = co_await reading;
    if (read || read.error().code == Code::kDenied) co_return "";
    fault = fmt::format("{}: {}", url, read.error().message);
  }
  co_return fault;
}

}  // namespace

Task<Result<>> check_members(Loop& loop, Gateway& gateway) {
  Task listing = gateway.call(Messages::list_members(), kPatience);
  Result<Reply> listed = co_await listing;
  // The pool's own URLs are surer to be within reach than those that the members advertise.
  std::vector<ClusterMember> members;
  for (const std::string& url : std::set(gateway.endpoints().begin(), gateway.endpoints().end()))
    members.push_back({{url}});
  if (listed && listed->members.size() > members.size()) members = std::move(listed->members);
  std::vector<std::string> faults(members.size());
  const auto check = [&](size_t index) -> Task<> {
    Task checking = fault_of(gateway, members[index]);
    faults[index] = co_await checking;
  };
  co_await side_by_side(loop, members.size(), members.size(), check);
  std::erase(faults, "");
  if (faults.empty()) co_return Result<>();
  co_return fail(Code::kUnavailable, "{} of {} ({})", faults.size(), members.size(), fmt::join(faults, "; "));
}

}  // namespace tp::etcd
