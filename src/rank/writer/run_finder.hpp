// Asks the pool for the default run of a launch. Use it only on the session's loop.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/protocol/find_run.hpp"
#include "rank/client/session.hpp"
#include "rank/launch/launcher.hpp"

namespace tp {

// A launch that this machine has begun in the pool, and whose other machines may yet ask for its run.
struct BegunLaunch {
  Declaration wish;
  Starter starter;
};

class RunFinder {
 public:
  RunFinder(Loop& loop, Session& session) : loop_(loop), session_(session) {}

  // The declaration has the name that is wished for as its run.
  void find(Declaration declaration, Starter starter, Duration timeout,
            std::function<void(Result<std::string>)> done);
  // For the machines that start late. find() does this if the launch is new.
  void show_life(const BegunLaunch& launch);
  std::vector<BegunLaunch> take_begun() { return std::move(begun_); }

 private:
  Task<> pursue(Declaration declaration, Starter starter, Duration timeout,
                std::function<void(Result<std::string>)> done);
  Task<> keep_showing_life(Declaration declaration, Starter starter);
  Task<Result<FoundRun>> ask(const Declaration& declaration, const Starter& starter, Duration timeout,
                             bool only_shows_life = false);

  Loop& loop_;
  Session& session_;
  std::vector<BegunLaunch> begun_;
  Scope scope_;
};

}  // namespace tp
