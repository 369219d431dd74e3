#include "operator/admin/announce_take_over.hpp"

#include <fmt/ranges.h>

#include "helper/node/ended_peer.hpp"
#include "operator/admin/admin_client.hpp"

namespace tp {

Result<> announce_take_over(const PoolFile& pool, const std::map<std::string, Address>& helpers) {
  std::vector<Address> addresses;
  addresses.reserve(helpers.size());
  for (const auto& [id, address] : helpers) addresses.push_back(address);
  const std::vector<Result<NoReply>> answers = AdminClient(pool).tell_of_take_over(addresses);
  std::vector<std::string> silent;
  for (auto answer = answers.begin(); const auto& [id, address] : helpers) {
    const Result<NoReply>& reply = *answer++;
    // With kDenied, another pool has the port now.
    if (!reply && !shows_a_closed_port(reply.error()) && reply.error().code != Code::kDenied)
      silent.push_back(id);
  }
  if (silent.empty()) return {};
  return fail(Code::kUnavailable,
              "the store is taken over, but these helpers did not answer: {}. One that is paused or cut off "
              "may answer SAVED for a step that the store now lacks. Wake or end them, and repeat the "
              "command before you send any step again. If their machines are off, there is no more to do",
              fmt::join(silent, ", "));
}

}  // namespace tp
