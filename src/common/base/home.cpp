#include "common/base/home.hpp"

#include <pwd.h>
#include <unistd.h>

#include <cstdlib>
#include <vector>

namespace tp {

std::string expand_home(const std::string& path) {
  if (!path.starts_with('~')) return path;
  const std::string user = path.substr(1, path.find('/') - 1);
  const std::string rest = path.substr(1 + user.size());
  const char* home = std::getenv("HOME");  // NOLINT(concurrency-mt-unsafe)
  if (user.empty() && home != nullptr) return home + rest;
  passwd entry{};
  passwd* found = nullptr;
  std::vector<char> text(size_t{16} << 10);
  if (user.empty()) {
    getpwuid_r(getuid(), &entry, text.data(), text.size(), &found);
  } else {
    getpwnam_r(user.c_str(), &entry, text.data(), text.size(), &found);
  }
  return found == nullptr ? path : found->pw_dir + rest;
}

}  // namespace tp
