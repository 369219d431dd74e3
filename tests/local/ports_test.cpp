#include "operator/local/ports.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <unistd.h>

namespace tp::local {
namespace {

TEST(Ports, OneThatAwaitsItsServerIsGivenToNoOtherPool) {
  Ports ours;
  Ports theirs;
  const uint16_t port = ours.pick({}).value();
  EXPECT_FALSE(theirs.take(port));
  EXPECT_TRUE(ours.keep(port));
  EXPECT_FALSE(theirs.take(port));

  const int server = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  setsockopt(server, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  EXPECT_EQ(bind(server, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  EXPECT_EQ(listen(server, 1), 0);
  EXPECT_FALSE(ours.keep(port));
  close(server);
}

}  // namespace
}  // namespace tp::local
