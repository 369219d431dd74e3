// A local pool's folder.
//
//   pool.toml            how to reach the pool
//   local.json           how `up` was asked to run it, and each process's port
//   command.lock         held by the one command that manages its processes
//   tls/                 etcd's certificates
//   etcd/etcd1/ ...      a folder for each etcd member
//   helpers/h0001/ ...   a folder for each helper that has not finished draining
//   members/             a link to the number of each, which outlasts its folder
//   autoscaler/          the lock of the process that follows the load
//   logs/                a file for each of them
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "common/env/network.hpp"
#include "operator/local/ports.hpp"
#include "operator/scaling/policy.hpp"

namespace tp::local {

struct Settings {
  int etcd_members = 1;
  int helpers = 4;  // The size last asked for.
  std::map<std::string, std::string> helper_options;
  std::map<std::string, uint16_t> ports;  // Kept after a helper is gone, so that older pool files work again.
  scaling::Limits limits;

  [[nodiscard]] bool follows_load() const { return limits.most > 0; }
};

class PoolFolder {
 public:
  // `path` is the folder, or the pool file in it.
  explicit PoolFolder(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& root() const { return root_; }
  [[nodiscard]] std::filesystem::path pool_file() const { return root_ / "pool.toml"; }
  [[nodiscard]] std::filesystem::path settings_file() const { return root_ / "local.json"; }
  [[nodiscard]] std::filesystem::path command_lock() const { return root_ / "command.lock"; }
  [[nodiscard]] std::filesystem::path tls() const { return root_ / "tls"; }
  [[nodiscard]] std::filesystem::path etcd_root() const { return root_ / "etcd"; }
  [[nodiscard]] std::filesystem::path autoscaler() const { return root_ / "autoscaler"; }
  [[nodiscard]] std::filesystem::path helper(int number) const;
  [[nodiscard]] std::filesystem::path log(const std::string& name) const;

  // Ascending.
  [[nodiscard]] std::vector<int> helper_numbers() const;
  [[nodiscard]] std::vector<std::filesystem::path> etcd_folders() const;
  [[nodiscard]] std::vector<std::filesystem::path> helper_folders() const;
  // Both of those.
  [[nodiscard]] std::vector<std::filesystem::path> process_folders() const;
  // True if a process that `up` starts may have this folder.
  [[nodiscard]] bool is_home(const std::filesystem::path& folder) const;
  void make_subfolders() const;

  // kNotFound if `up` has never run here.
  Result<> load_settings();
  [[nodiscard]] Result<> save_settings() const;

  // Gives each of these processes its last port if that is free, and otherwise another. Saves the settings.
  Result<> assign_ports(const std::vector<std::string>& names);
  [[nodiscard]] Address address(const std::string& name) const;

  Settings settings;

 private:
  std::filesystem::path root_;
  Ports ports_;
};

std::string helper_name(int number);
std::string etcd_name(int number);

}  // namespace tp::local
