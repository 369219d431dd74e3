#include <gtest/gtest.h>

#include "node/directory.hpp"

namespace tp {
namespace {

// Helper i is on hosts[i]. Those before `silent` have lost their leases.
size_t machines_of(const std::vector<std::string>& hosts, size_t silent) {
  KvUpdate update{.reset = true};
  for (size_t i = 0; i < hosts.size(); ++i) {
    const Identity helper{fmt::format("h{}", i), Incarnation{i + 1}, fmt::format("{}:{}", hosts[i], i),
                          hosts[i]};
    for (const auto& [key, value] : replace(HelperEntry{helper}).puts)
      update.changes.push_back({.key = key, .value = value});
    if (i >= silent) update.changes.push_back({.key = keys::alive(helper.incarnation), .value = helper.id});
  }
  Directory directory;
  directory.apply(update);
  return directory.machines();
}

TEST(Machines, OneSilentHelperChangesNothing) {
  EXPECT_EQ(machines_of({"a", "b", "c"}, 0), 3U);
  EXPECT_EQ(machines_of({"a", "b", "c"}, 1), 3U);
  EXPECT_EQ(machines_of({"a", "a", "b", "c"}, 1), 3U);
}

TEST(Machines, SeveralSilentHelpersDo) {
  EXPECT_EQ(machines_of({"a", "a", "b", "c"}, 2), 2U);
  EXPECT_EQ(machines_of({"a", "b", "c", "d"}, 2), 3U);
}

}  // namespace
}  // namespace tp
