// Starting processes that outlive their starter.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "common/base/result.hpp"

namespace tp::local {

struct Launch {
  std::vector<std::string> command;  // The program's full path comes first.
  std::filesystem::path folder;      // The process holds its lock before launch() returns.
  std::filesystem::path working_folder;
  std::filesystem::path log;  // Output is appended here.
};

// What it starts is not this process's child, and inherits none of its descriptors.
//
// The processes of one Launcher share a new session, which a small forked process leads meanwhile. Linux may
// divide the cores equally between sessions, and with one each, a thousand helpers would starve their etcd.
class Launcher {
 public:
  // `hides` picks, by name, the variables of this process's environment that its processes do not get.
  explicit Launcher(bool (*hides)(std::string_view name) = nullptr) : hides_(hides) {}
  Launcher(const Launcher&) = delete;
  Launcher& operator=(const Launcher&) = delete;
  ~Launcher();

  Result<> launch(const Launch& launch);

 private:
  // These return 0, or the errno of whichever step failed.
  int start_leader();
  int ask_leader(const Launch& launch);

  bool (*hides_)(std::string_view);
  pid_t leader_ = -1;
  int channel_ = -1;
};

}  // namespace tp::local
