// Abstract Unix sockets, whose addresses are "@name". They leave nothing behind, and have no permissions.
#pragma once

#include <sys/types.h>

#include <optional>

#include "common/env/address.hpp"

namespace tp::net {

inline bool is_local(std::string_view address) { return address.starts_with('@'); }

// These give a non-blocking descriptor, or -1 with errno set. Listening fails if another has the name.
int listen_local(const Address& address);
int connect_local(const Address& address);

// The address, or if another user has that, the first with "-2", "-3" and so on that none has.
Address unless_anothers(const Address& address);

// True unless it is a Unix socket whose peer is another user.
bool peer_is_this_user(int socket);
// Of a Unix socket. Nothing if it is another user's, and 0 if this PID namespace lacks it.
std::optional<pid_t> peer_process(int socket);

}  // namespace tp::net
