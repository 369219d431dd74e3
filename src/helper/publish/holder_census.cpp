#include "helper/publish/holder_census.hpp"

#include <charconv>

namespace tp {
namespace {

constexpr size_t kOldestAsked = 4;  // They have seen the most.
constexpr Duration kCensusPatience = 500ms;

std::set<Incarnation> unknown_to(const Directory& directory, std::set<Incarnation> helpers) {
  std::erase_if(helpers, [&](Incarnation helper) { return directory.has_listed(helper); });
  return helpers;
}

}  // namespace

HelperId unlisted_id(Incarnation incarnation) {
  return fmt::format("{}{:016x}", kUnlistedPrefix, static_cast<uint64_t>(incarnation));
}

std::optional<Incarnation> unlisted_holder(const HelperId& id) {
  uint64_t number = 0;
  std::from_chars(id.data() + std::min(id.size(), kUnlistedPrefix.size()), id.data() + id.size(), number, 16);
  return id == unlisted_id(Incarnation{number}) ? std::optional(Incarnation{number}) : std::nullopt;
}

void serve_holder_census(Node& node) {
  node.rpc.serve<WhichAreUnknown>(Access::kPoolKey, [&node](WhichAreUnknown request, const Caller& caller) {
    caller.reply(unknown_to(node.directory, std::move(request.helpers)));
  });
}

Task<std::vector<HelperId>> unlisted_among(Node& node, std::set<Incarnation> holders) {
  WhichAreUnknown question{unknown_to(node.directory, std::move(holders))};
  const Inbox<Answer<WhichAreUnknown::Reply>> answers(node.loop);
  size_t awaited = question.helpers.empty() ? 0 : std::min(kOldestAsked, node.directory.by_age().size());
  for (size_t i = 0; i < awaited; ++i)
    node.ask(node.directory.by_age()[i]->identity.address, question, kCensusPatience, answers);
  for (; awaited > 0 && !question.helpers.empty(); --awaited) {
    const Answer<WhichAreUnknown::Reply> answer = co_await answers;
    if (answer.result)
      std::erase_if(question.helpers, [&](Incarnation helper) { return !answer.result->contains(helper); });
  }
  std::vector<HelperId> ids;
  ids.reserve(question.helpers.size());
  for (const Incarnation helper : question.helpers) ids.push_back(unlisted_id(helper));
  co_return ids;
}

}  // namespace tp
