// An etcd that was restored or emptied does not list the helpers that joined after its backup, until they
// start again. A block is lost only if each of its holders is one that this etcd has listed.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

struct WhichAreUnknown {
  static constexpr uint16_t kType = 101;
  using Reply = std::set<Incarnation>;
  std::set<Incarnation> helpers;
  MSGPACK_DEFINE(helpers)
};

// Begins what stands for the id of a helper that is known only as the holder of a block.
constexpr std::string_view kUnlistedPrefix = "unlisted-";
HelperId unlisted_id(Incarnation incarnation);
std::optional<Incarnation> unlisted_holder(const HelperId& id);

void serve_holder_census(Node& node);

// Those of `holders` that no living helper has seen listed, by the ids under which they can be forgotten.
Task<std::vector<HelperId>> unlisted_among(Node& node, std::set<Incarnation> holders);

}  // namespace tp
