#include "daemon/addresses.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace tp {
namespace {

std::string plan(const Address& listen, const Address& advertise, const std::vector<Address>& seeds) {
  const Result<AddressPlan> plan = plan_addresses(listen, advertise, seeds, "host-a");
  if (!plan) return plan.error().message;
  return fmt::format("{}:{} as {}:{}", plan->listen_host, fmt::join(plan->listen_ports, ","),
                     plan->advertised_host, plan->advertised_port);
}

TEST(Addresses, AHelperTakesAPortThatTheSeedsGiveItsHost) {
  EXPECT_EQ(plan("", "", {"host-a:7400", "host-ab:7401", "host-a.example.org:7402"}),
            "0.0.0.0:7400,7402,0 as host-a:0");
  EXPECT_EQ(plan("", "10.0.0.1", {"10.0.0.1:7400", "10.0.0.12:7401"}), "0.0.0.0:7400,0 as 10.0.0.1:0");
}

TEST(Addresses, ALoopbackPoolStaysOnLoopback) {
  EXPECT_EQ(plan("", "", {"127.0.0.1:7400"}), "127.0.0.1:7400,0 as 127.0.0.1:0");
}

TEST(Addresses, FlagsWin) {
  EXPECT_EQ(plan("10.0.0.1:9", "", {"host-a:7400"}), "10.0.0.1:9 as 10.0.0.1:0");
  EXPECT_EQ(plan("9", "gate:19", {"host-a:7400"}), "0.0.0.0:9 as gate:19");
  EXPECT_EQ(plan("[::]", "gate:19", {"host-a:7400"}), "[::]:19 as gate:19");
}

TEST(Addresses, UnusableOnesAreRefused) {
  EXPECT_THAT(plan("host-a:http", "", {}), testing::HasSubstr("host:port"));
  EXPECT_THAT(plan(":70000", "", {}), testing::HasSubstr("host:port"));
  EXPECT_THAT(plan("", "0.0.0.0:1", {}), testing::HasSubstr("cannot reach"));
}

}  // namespace
}  // namespace tp
