#include "helper/daemon/addresses.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace tp {
namespace {

using testing::HasSubstr;

Ip ip(const std::string& text) { return asio::ip::make_address(text); }

// The machine host-a, with a management network, a fast one, and one for IPv6.
class Addresses : public testing::Test {
 protected:
  std::string plan(const AddressOptions& options, const std::vector<Address>& seeds) {
    const auto resolve = [this](const std::string& host) {
      asio::error_code is_name;
      const Ip numeric =
          asio::ip::make_address(host[0] == '[' ? host.substr(1, host.size() - 2) : host, is_name);
      return is_name ? hosts[host] : std::vector{numeric};
    };
    const auto source_for = [](const Ip& peer) -> std::optional<Ip> {
      const std::string text = peer.to_string();
      if (peer.is_v6()) return ip("2001:db8::1");
      return text.starts_with("10.") ? std::optional(ip(text.substr(0, 5) + "0.1")) : std::nullopt;
    };
    const NetworkFacts machine{"host-a",
                               {{"lo", ip("127.0.0.1")},
                                {"lo", ip("::1")},
                                {"eth0", ip("10.1.0.1")},
                                {"ib0", ip("2001:db8:2::1")},
                                {"ib0", ip("10.2.0.1")},
                                {"eth1", ip("fe80::1")},
                                {"eth1", ip("2001:db8::1")}},
                               resolve,
                               source_for};
    const Result<AddressPlan> plan = plan_addresses(options, seeds, machine);
    if (!plan) return plan.error().message;
    return fmt::format("{}:{} as {}:{}", plan->listen_host, fmt::join(plan->listen_ports, ","),
                       plan->advertised_host, plan->advertised_port);
  }

  std::map<std::string, std::vector<Ip>> hosts{{"host-a", {ip("10.1.0.1")}},
                                               {"host-a-ib", {ip("10.2.0.1")}},
                                               {"host-b", {ip("10.1.0.2")}},
                                               {"host-b-ib", {ip("10.2.0.2")}},
                                               {"localhost", {ip("::1"), ip("127.0.0.1")}}};
};

TEST_F(Addresses, AHelperTakesTheNameAndAPortThatTheSeedsGiveItsMachine) {
  EXPECT_EQ(plan({}, {"host-a:7400", "host-ab:7401", "host-a.example.org:7402"}),
            "0.0.0.0:7400,7402,0 as host-a:0");
  EXPECT_EQ(plan({}, {"host-b-ib:7400", "host-a-ib:7401", "10.2.0.1:7402"}),
            "0.0.0.0:7401,7402,0 as host-a-ib:0");
  EXPECT_EQ(plan({.advertise = "10.1.0.1"}, {"10.1.0.1:7400", "10.1.0.12:7401"}),
            "0.0.0.0:7400,0 as 10.1.0.1:0");
  EXPECT_EQ(plan({.listen = "10.2.0.1"}, {"host-a:7400", "host-a-ib:7401"}), "10.2.0.1:7401,0 as 10.2.0.1:0");
}

TEST_F(Addresses, OneThatIsNoSeedJoinsTheSeedsNetwork) {
  EXPECT_EQ(plan({}, {"host-b:7400"}), "0.0.0.0:0 as host-a:0");
  EXPECT_EQ(plan({}, {"gone:7400", "host-b-ib:7400"}), "0.0.0.0:0 as 10.2.0.1:0");
  EXPECT_EQ(plan({}, {"[2001:db8::2]:7400"}), "[::]:0 as [2001:db8::1]:0");
  EXPECT_EQ(plan({}, {"gone:7400"}), "0.0.0.0:0 as host-a:0");
}

TEST_F(Addresses, ItListensInTheFamilyOfItsName) {
  hosts["host-a"] = {ip("2001:db8::1")};
  EXPECT_EQ(plan({}, {"host-a:7400"}), "[::]:7400,0 as host-a:0");
}

TEST_F(Addresses, ANameThatOthersMayNotKnowIsUsedOnlyIfASeedHasIt) {
  hosts["host-a"] = {ip("127.0.1.1")};
  EXPECT_EQ(plan({}, {"host-b:7400", "host-a:7400"}), "0.0.0.0:7400,0 as host-a:0");
  EXPECT_EQ(plan({}, {"host-b:7400"}), "0.0.0.0:0 as 10.1.0.1:0");
  EXPECT_THAT(plan({}, {"gone:7400", "192.0.2.1:7400"}), HasSubstr("--interface or --advertise"));
}

TEST_F(Addresses, ALoopbackPoolStaysOnLoopback) {
  EXPECT_EQ(plan({}, {"127.0.0.1:7400"}), "127.0.0.1:7400,0 as 127.0.0.1:0");
  EXPECT_EQ(plan({}, {"localhost:7400"}), "127.0.0.1:7400,0 as 127.0.0.1:0");
  EXPECT_EQ(plan({}, {"[::1]:7400"}), "[::1]:7400,0 as [::1]:0");
}

TEST_F(Addresses, AnInterfaceIsChosenByNameOrSubnet) {
  EXPECT_EQ(plan({.interface = "ib0"}, {"host-a:7400"}), "0.0.0.0:7400,0 as 10.2.0.1:0");
  EXPECT_EQ(plan({.listen = ":9", .interface = "10.2.3.4/16"}, {"host-b:7400"}), "0.0.0.0:9 as 10.2.0.1:0");
  EXPECT_EQ(plan({.interface = "eth1"}, {"host-b:7400"}), "[::]:0 as [2001:db8::1]:0");
  EXPECT_EQ(plan({.interface = "2001:db8:2::/48"}, {"host-b:7400"}), "[::]:0 as [2001:db8:2::1]:0");
  for (const char* wrong : {"ib1", "10.3.0.0/16", "10.2.0.0/33", "10.2.0.0/", "::/129", "/", "{}"})
    EXPECT_THAT(plan({.interface = wrong}, {"host-b:7400"}), HasSubstr("ib0 (10.2.0.1)"));
}

TEST_F(Addresses, FlagsWin) {
  EXPECT_EQ(plan({"10.0.0.1:9"}, {"host-a:7400"}), "10.0.0.1:9 as 10.0.0.1:0");
  EXPECT_EQ(plan({"9", "gate:19"}, {"host-a:7400"}), "0.0.0.0:9 as gate:19");
  EXPECT_EQ(plan({"[::]", "gate:19"}, {"host-a:7400"}), "[::]:19 as gate:19");
}

TEST_F(Addresses, UnusableOnesAreRefused) {
  EXPECT_THAT(plan({"host-a:http"}, {}), HasSubstr("host:port"));
  EXPECT_THAT(plan({":70000"}, {}), HasSubstr("host:port"));
  EXPECT_THAT(plan({"", "0.0.0.0:1"}, {}), HasSubstr("cannot reach"));
  EXPECT_THAT(plan({"", "gate", "ib0"}, {}), HasSubstr("only a port"));
}

}  // namespace
}  // namespace tp
