// Mutual TLS for a local pool's etcd.
#pragma once

#include <filesystem>

#include "common/base/result.hpp"

namespace tp::local {

// Writes ca.pem, server.pem, server.key, client.pem and client.key, all with mode 0600, for 127.0.0.1. The
// authority's own key is thrown away, so no further certificate can ever be issued.
Result<> write_certificates(const std::filesystem::path& folder);

}  // namespace tp::local
