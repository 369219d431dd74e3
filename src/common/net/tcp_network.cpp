#include "common/net/tcp_network.hpp"

namespace tp::net {
namespace {

constexpr size_t kMostStrangers = 16;
constexpr Duration kStrangersLast = 60s;

}  // namespace

TcpNetwork::~TcpNetwork() {
  for (const auto& [id, link] : std::exchange(links_, {})) link->close();
}

TcpNetwork::TcpNetwork(Reactor& reactor, const Key& pool_key, Socket listening,
                       std::function<void(int socket)> on_accepted)
    : reactor_(reactor),
      credentials_{"", pool_key},
      listener_(
          Listener::open(reactor, std::move(listening),
                         [this, on_accepted = std::move(on_accepted)](Socket socket, bool admits_users) {
                           if (on_accepted) on_accepted(socket.number());
                           add_link().accept(std::move(socket), credentials_.key, revoked_, admits_users);
                         })) {}

Link& TcpNetwork::add_link() {
  const auto link = std::make_shared<Link>(reactor_, static_cast<Network::Handler&>(*this));
  return *(links_[link->id()] = link);
}

LinkId TcpNetwork::connect(const Address& address) {
  Link& link = add_link();
  link.connect(address, credentials_);
  return link.id();
}

bool TcpNetwork::is_connecting(LinkId link) {
  const auto found = links_.find(link);
  return found != links_.end() && found->second->is_connecting();
}

bool TcpNetwork::is_stuck(LinkId link, Duration time) {
  const auto found = links_.find(link);
  return found != links_.end() && found->second->is_stuck(time);
}

void TcpNetwork::send(LinkId link, Frame frame) {
  if (const auto found = links_.find(link); found != links_.end()) found->second->send(std::move(frame));
}

void TcpNetwork::expedite(LinkId link) {
  if (const auto found = links_.find(link); found != links_.end()) found->second->expedite();
}

void TcpNetwork::copy_backlog(LinkId link) {
  if (const auto found = links_.find(link); found != links_.end()) found->second->copy_backlog();
}

void TcpNetwork::close(LinkId link) {
  if (const auto node = links_.extract(link)) node.mapped()->close();
}

void TcpNetwork::revoke(const TokenIds& tokens) {
  revoked_.insert(tokens.begin(), tokens.end());
  for (const auto& [id, link] : links_) link->end_if_among(revoked_);
}

void TcpNetwork::on_frame(LinkId link, const Principal& peer, Frame frame) {
  if (handler_ != nullptr) handler_->on_frame(link, peer, std::move(frame));
}

void TcpNetwork::on_closed(LinkId link, const Error& why) {
  links_.erase(link);
  if (handler_ != nullptr) handler_->on_closed(link, why);
}

// Anyone can pose as one, so only a few are kept.
void TcpNetwork::on_stranger(const Stranger& peer) {
  const Instant now = reactor_.now();
  std::erase_if(strangers_, [&](const auto& known) { return now - known.second > kStrangersLast; });
  const std::pair key(peer.host, peer.wire_version);
  if (!strangers_.contains(key) && strangers_.size() == kMostStrangers) return;
  if (strangers_.insert_or_assign(key, now).second && on_new_stranger) on_new_stranger(peer);
}

std::vector<Stranger> TcpNetwork::strangers() const {
  std::vector<Stranger> recent;
  for (const auto& [key, last] : strangers_) {
    const Duration age = reactor_.now() - last;
    if (age <= kStrangersLast) recent.push_back({key.first, key.second, age});
  }
  return recent;
}

}  // namespace tp::net
