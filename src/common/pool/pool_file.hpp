// pool.toml: how ranks, helpers and operators find a pool.
#pragma once

#include <filesystem>

#include "common/env/network.hpp"
#include "common/env/wire_version.hpp"
#include "common/net/credentials.hpp"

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
  std::string etcd_user;
  std::string etcd_password_file;
  uint32_t failures = 1;          // What helpers give an etcd that has no later setting.
  uint64_t failures_changed = 0;  // As FailureSetting::changes.
  uint8_t level = kFirstLevel;    // What helpers give an etcd that has a lower level.
};

// `path` is a pool file, or a folder with a pool.toml. kInvalid or kNotFound names the file and the cause.
Result<PoolFile> read_pool_file(const std::filesystem::path& path);

// Atomic and durable, with mode 0600. Paths are written as they are: a relative one will be read as relative
// to the file.
Result<> write_pool_file(const std::filesystem::path& file, const PoolFile& pool);

// These rewrite the file with one setting changed, and keep the others. `path` is as for
// read_pool_file().
Result<> replace_seeds(const std::filesystem::path& path, const std::vector<Address>& seeds);
Result<> replace_failures(const std::filesystem::path& path, uint32_t failures, uint64_t changed);
Result<> replace_level(const std::filesystem::path& path, uint8_t level);
Result<> replace_etcd_endpoints(const std::filesystem::path& path, const std::vector<std::string>& endpoints);

// The file that read_pool_file(path) reads.
std::filesystem::path pool_file_path(const std::filesystem::path& path);

// A store's location with each relative folder resolved against `base`. A URL stays as it is. kInvalid for
// one that begins with ~.
Result<std::string> absolute_store(const std::string& location, const std::filesystem::path& base);

// kInvalid unless `address` is "host:port", or "[v6 address]:port", with a port from 1 to 65535.
Result<> check_address(const Address& address);

}  // namespace tp
