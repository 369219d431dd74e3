// What a helper that has drained leaves in etcd.
#include <gtest/gtest.h>

#include "counted_pool.hpp"
#include "helper/node/entries.hpp"

namespace tp::testing {
namespace {

TEST(Leaving, AHelperRemovesItsEntryThoughItsWatchLagsBehindItsLastWrite) {
  const std::string key = keys::helper("h0");
  CountedPool pool(5);
  sim::Site& site = pool.process_of(pool.addresses().front()).site;
  std::optional<sim::Undo> cut;  // Or else a relay would bring the news.
  pool.etcd.before_transaction = [&](const KvTransaction& transaction) {
    if (std::ranges::count(transaction.deletes, key) == 0 || cut) return;
    cut.emplace(site.deaf.impose());
    site.watch_stalls_until = pool.scheduler.now() + 2s;
    pool.etcd.apply({.puts = {{key, pool.etcd.rows().at(key).value.value()}}});
  };
  pool.drain_oldest(1);
  EXPECT_TRUE(cut.has_value());
  EXPECT_FALSE(pool.etcd.rows().contains(key));
}

}  // namespace
}  // namespace tp::testing
