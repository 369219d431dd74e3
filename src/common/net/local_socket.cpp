#include "common/net/local_socket.hpp"

#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "common/base/per_thread.hpp"
#include "common/env/loop.hpp"

namespace tp::net {
namespace {

constexpr Duration kChoiceLasts = 100ms;
constexpr int kSendBufferBytes = 2 << 20;  // The kernel lowers it to net.core.wmem_max.

// Makes sockets that a forked child closes. With its copies, an uplink would not see the parent end.
class ParentsOnly {
 public:
  static ParentsOnly& instance() {
    static auto& sockets = *new ParentsOnly;  // Never destroyed, since an exit handler may connect.
    return sockets;
  }
  int open() {
    const std::lock_guard lock(mutex_);
    const int socket = ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (socket >= 0) inodes_[socket] = inode_of(socket);
    return socket;
  }

 private:
  ParentsOnly() {
    const auto close_all = [] {
      for (const auto& [socket, inode] : instance().inodes_) {
        if (inode_of(socket) == inode) ::close(socket);  // Or else its number has been used again.
      }
      instance().mutex_.unlock();
    };
    if (::pthread_atfork([] { instance().mutex_.lock(); }, [] { instance().mutex_.unlock(); }, close_all) !=
        0)
      throw std::bad_alloc();
  }
  static ino_t inode_of(int socket) {
    struct stat status {};
    return ::fstat(socket, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
  }

  std::mutex mutex_;
  std::map<int, ino_t> inodes_;
};

// As the library loads: a fork in the midst of a first use would leave the child waiting for ever.
[[gnu::constructor]] void prepare() { (void)ParentsOnly::instance(); }

template <class Use>
int open_local(const Address& address, Use use) {
  sockaddr_un name{.sun_family = AF_UNIX};
  const size_t size = address.copy(&name.sun_path[1], sizeof name.sun_path - 1, 1);
  const int socket = ParentsOnly::instance().open();
  if (socket < 0) return socket;
  ::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof kSendBufferBytes);
  if (use(socket, reinterpret_cast<const sockaddr*>(&name), offsetof(sockaddr_un, sun_path) + 1 + size))
    return socket;
  const int error = errno;
  ::close(socket);
  errno = error;
  return -1;
}

void note_if_anothers(nlmsghdr* message, std::set<std::string>& names) {
  std::string name;
  bool is_anothers = false;
  size_t left = NLMSG_PAYLOAD(message, sizeof(unix_diag_msg));
  for (auto* fact = reinterpret_cast<rtattr*>(static_cast<unix_diag_msg*>(NLMSG_DATA(message)) + 1);
       RTA_OK(fact, left); fact = RTA_NEXT(fact, left)) {
    if (fact->rta_type == UNIX_DIAG_NAME) name.assign(static_cast<char*>(RTA_DATA(fact)), RTA_PAYLOAD(fact));
    if (fact->rta_type == UNIX_DIAG_UID) is_anothers = *static_cast<uid_t*>(RTA_DATA(fact)) != ::geteuid();
  }
  if (is_anothers && name.starts_with('\0')) names.insert(name.replace(0, 1, 1, '@'));
}

// Connecting would not show the owner of one that does not listen. Empty if the kernel does not tell.
std::set<std::string> others_addresses() {
  constexpr size_t kAnswerBytes = 32 << 10;
  const struct {
    nlmsghdr head{NLMSG_LENGTH(sizeof(unix_diag_req)), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP};
    unix_diag_req body{
        .sdiag_family = AF_UNIX, .udiag_states = ~0U, .udiag_show = UDIAG_SHOW_NAME | UDIAG_SHOW_UID};
  } request;
  std::set<std::string> names;
  std::vector<nlmsghdr> answer(kAnswerBytes / sizeof(nlmsghdr));
  const int kernel = ::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (kernel < 0) return names;
  ::send(kernel, &request, sizeof request, 0);
  for (ssize_t got = 0; (got = ::recv(kernel, answer.data(), kAnswerBytes, 0)) > 0;) {
    auto left = static_cast<size_t>(got);
    for (nlmsghdr* message = answer.data(); NLMSG_OK(message, left); message = NLMSG_NEXT(message, left)) {
      if (message->nlmsg_type == SOCK_DIAG_BY_FAMILY) note_if_anothers(message, names);
    }
  }
  ::close(kernel);
  return names;
}

}  // namespace

// The kernel lists every rank's socket, so a row of connections shares one listing.
Address unless_anothers(const Address& address) {
  struct Choice {
    Address wanted;
    Address free;
    Instant made;
  };
  auto& last = per_thread<Choice>();
  if (last.wanted == address && Instant::clock::now() - last.made < kChoiceLasts) return last.free;
  const std::set<std::string> taken = others_addresses();
  Address free = address;
  for (int count = 2; taken.contains(free); ++count) free = address + '-' + std::to_string(count);
  last = {address, free, Instant::clock::now()};
  return free;
}

int listen_local(const Address& address) {
  return open_local(address, [](int socket, const sockaddr* name, socklen_t size) {
    return ::bind(socket, name, size) == 0 && ::listen(socket, SOMAXCONN) == 0;
  });
}

int connect_local(const Address& address) {
  return open_local(address, [](int socket, const sockaddr* name, socklen_t size) {
    return ::connect(socket, name, size) == 0;
  });
}

bool peer_is_this_user(int socket) {
  int family = 0;
  socklen_t size = sizeof family;
  if (::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &family, &size) == 0 && family != AF_UNIX) return true;
  return peer_process(socket).has_value();
}

std::optional<pid_t> peer_process(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.uid != ::geteuid())
    return std::nullopt;
  return peer.pid;
}

}  // namespace tp::net
