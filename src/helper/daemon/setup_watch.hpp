// A machine that was set up differently works like any other until a step needs its plug-in, or its power
// fails. This finds out what a helper has, so that operators can compare.
#pragma once

#include "common/async/task.hpp"
#include "common/env/workers.hpp"
#include "common/protocol/admin.hpp"

namespace tp {

class SetupWatch {
 public:
  // `dir` is the helper's folder.
  SetupWatch(Loop& loop, Workers& workers, std::string release, const std::string& dir,
             std::string plugin_dir);

  [[nodiscard]] HelperSetup setup() const { return setup_; }

 private:
  Task<> follow_plugins(Loop& loop, Workers& workers, std::string folder);

  HelperSetup setup_;
  Scope scope_;
};

}  // namespace tp
