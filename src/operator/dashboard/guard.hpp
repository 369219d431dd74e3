// Who may see the dashboard.
#pragma once

#include <filesystem>
#include <set>

#include "common/net/credentials.hpp"

namespace tp::dashboard {

// The key in `file`, which is made if it is absent. With no file, a new one. kInvalid if it is the pool's
// key.
Result<Key> dashboard_key(const std::filesystem::path& file, const Key& pool_key);

class Guard {
 public:
  // `hosts` are accepted beside the loopback names.
  Guard(const Key& key, const std::vector<std::string>& hosts);

  // Keeps out a site that has pointed its own name at this address. The port may differ, as through a tunnel.
  [[nodiscard]] bool accepts_host(std::string_view header) const;
  // `header` must be "Bearer KEY". Its time does not depend on how much of the key is right.
  [[nodiscard]] bool accepts_authorization(std::string_view header) const;

 private:
  Key key_;
  std::set<std::string> hosts_{"localhost", "127.0.0.1", "[::1]"};
};

}  // namespace tp::dashboard
