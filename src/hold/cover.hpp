// How well its partners protect something that this helper holds.
#pragma once

#include "hold/presence.hpp"

namespace tp {

enum class Cover : uint8_t {
  kNone,
  kNear,     // Only from this helper's own failure domain, although the pool has another.
  kUnknown,  // A partner is being asked.
  kSound,
};

inline bool has_other_domain(const Node& node) {
  const std::vector<const HelperEntry*>& active = node.directory.ring();
  return node.directory.domain_count() > 1 ||
         (!active.empty() && active.front()->identity.domain != node.self.domain);
}

// True if one domain's loss could take both, and need not.
inline bool is_near(const Node& node, Incarnation partner) {
  const HelperEntry* helper = node.directory.helper(partner);
  return helper != nullptr && helper->identity.domain == node.self.domain && has_other_domain(node);
}

// It takes one partner for each loss that is to be survived.
inline Cover cover_by(const Holders& partners, const Node& node, Presence& presence) {
  constexpr size_t kNeeded = kCopies - 1;
  size_t far = 0;
  size_t near = 0;
  size_t unknown = 0;
  for (const Incarnation partner : partners) {
    const std::optional<bool> is_there = presence.is_there(partner);
    if (!is_there) ++unknown;
    if (is_there == true) ++(is_near(node, partner) ? near : far);
  }
  if (far >= kNeeded) return Cover::kSound;
  if (far + unknown >= kNeeded) return Cover::kUnknown;
  return far + unknown + near >= kNeeded ? Cover::kNear : Cover::kNone;
}

}  // namespace tp
