// The real Loop, Network and Workers.
#pragma once

#include <sys/types.h>

#include <memory>

#include "common/env/loop.hpp"
#include "common/env/network.hpp"
#include "common/env/workers.hpp"
#include "common/net/credentials.hpp"

namespace tp {

// post() and stop() may be called from any thread, the rest only from the one in run() (or before it).
// It installs no signal handler and raises no SIGPIPE.
class EventLoop : public Loop {
 public:
  // Up to `haulers` other threads copy the payloads of large frames. Those must then own their memory.
  // That moves raw blocks about a fifth faster. It is off because it costs a third more CPU, and a rank lends
  // its memory. Turn it on for a loop that carries a whole machine's bytes: journal/raw-path.md.
  static std::unique_ptr<EventLoop> create(size_t haulers = 0);

  // Until stop(). It may be run again afterwards.
  virtual void run() = 0;
  virtual void stop() = 0;

  // What these return must be destroyed before the loop.

  // A network that only connects. It is small: a loop may have tens of thousands.
  virtual std::unique_ptr<Network> client_network(const Credentials& credentials) = 0;

  struct Listening {
    std::unique_ptr<Network> network;
    uint16_t port = 0;
  };
  // A network that also accepts, from holders of the pool's key or of a key derived from it. Port 0 picks
  // one.
  virtual Result<Listening> listen(const Address& address, const Key& pool_key) = 0;

  // A network that accepts on a listening Unix socket, which it takes over, from this user's holders of
  // `key`. `on_peer` hears of each process of this user's that connects.
  virtual Result<std::unique_ptr<Network>> accept_local(int socket, const Key& key,
                                                        std::function<void(pid_t)> on_peer) = 0;

  // Starts its few threads when they are first needed.
  virtual std::unique_ptr<Workers> workers() = 0;
};

}  // namespace tp
