// A listening network and a user's network on loopback.
#pragma once

#include "net/plain_socket.hpp"
#include "net/real_loop.hpp"

namespace tp {

struct Recorder : Network::Handler {
  struct Received {
    LinkId link;
    Principal peer;
    Frame frame;
  };
  void on_frame(LinkId link, const Principal& peer, Frame frame) override {
    frames.push_back({link, peer, std::move(frame)});
    if (react) react(frames.back());
  }
  void on_closed(LinkId /*link*/, const Error& why) override { closed.push_back(why); }

  std::vector<Received> frames;
  std::vector<Error> closed;
  std::function<void(const Received&)> react;
};

class LinkedTest : public RealLoopTest {
 protected:
  explicit LinkedTest(size_t haulers = 0) : RealLoopTest(haulers) {
    server = std::move(loop->listen(address, pool_key).value().network);
    server->set_handler(&at_server);
    use(derive_user_credentials(pool_key, "ada"));
  }

  void use(const Credentials& credentials) {
    client = loop->client_network(credentials);
    client->set_handler(&at_client);
  }

  Key pool_key = random_key();
  Recorder at_server;
  Recorder at_client;
  std::unique_ptr<Network> server;
  std::unique_ptr<Network> client;
  PlainSocket port_holder;  // Or another test's server could take the port once this one has gone.
  uint16_t port = port_holder.reserve();
  Address address = fmt::format("127.0.0.1:{}", port);
};

}  // namespace tp
