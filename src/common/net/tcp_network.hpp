#pragma once

#include <map>
#include <unordered_map>

#include "common/net/link.hpp"
#include "common/net/listener.hpp"

namespace tp::net {

// The links that share one key and one handler. It may be destroyed from inside a callback.
class TcpNetwork final : public Network, private Network::Handler {
 public:
  TcpNetwork(Reactor& reactor, Credentials credentials)
      : reactor_(reactor), credentials_(std::move(credentials)) {}
  // One that also accepts.
  TcpNetwork(Reactor& reactor, const Key& pool_key, Socket listening,
             std::function<void(int socket)> on_accepted = {});
  TcpNetwork(const TcpNetwork&) = delete;
  TcpNetwork& operator=(const TcpNetwork&) = delete;
  ~TcpNetwork() override;

  void set_handler(Network::Handler* handler) override { handler_ = handler; }
  LinkId connect(const Address& address) override;
  [[nodiscard]] bool is_connecting(LinkId link) override;
  [[nodiscard]] bool is_stuck(LinkId link, Duration time) override;
  void send(LinkId link, Frame frame) override;
  void copy_backlog(LinkId link) override;
  void expedite(LinkId link) override;
  void close(LinkId link) override;
  void revoke(const TokenIds& tokens) override;
  [[nodiscard]] std::vector<Stranger> strangers() const override;

 private:
  Link& add_link();
  void on_frame(LinkId link, const Principal& peer, Frame frame) override;
  void on_closed(LinkId link, const Error& why) override;
  void on_stranger(const Stranger& peer) override;

  Reactor& reactor_;
  Credentials credentials_;
  TokenIds revoked_;
  Network::Handler* handler_ = nullptr;
  std::unordered_map<LinkId, std::shared_ptr<Link>> links_;
  std::shared_ptr<Listener> listener_;
  std::map<std::pair<std::string, uint8_t>, Instant> strangers_;  // By host and wire version.
};

}  // namespace tp::net
