// pool.toml: how ranks, helpers and operators find a pool.
#pragma once

#include <filesystem>

#include "env/network.hpp"
#include "net/credentials.hpp"

namespace tp {

struct PoolFile {
  std::vector<Address> seeds;
  Credentials credentials;
  std::string store;  // For open_store(). Paths here are absolute, whatever the file says.

  // A user's token has none of these.
  std::vector<std::string> etcd_endpoints;
  std::string etcd_prefix;
  std::string etcd_ca_file;
  std::string etcd_cert_file;
  std::string etcd_key_file;
};

// `path` is a pool file, or a folder with a pool.toml. kInvalid or kNotFound names the file and the cause.
Result<PoolFile> read_pool_file(const std::filesystem::path& path);

}  // namespace tp
