// Asks the pool for the default run of a launch. Use it only on the session's loop.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/protocol/find_run.hpp"
#include "rank/client/session.hpp"
#include "rank/launch/launcher.hpp"

namespace tp {

struct NamedRun {
  std::string run;
  bool has_outwaited = false;  // An earlier launch, which took time that is not the pool's fault.
};

class RunFinder {
 public:
  RunFinder(Loop& loop, Session& session) : loop_(loop), session_(session) {}

  // The declaration has the name that is wished for as its run.
  void find(Declaration declaration, Starter starter, Duration timeout,
            std::function<void(Result<NamedRun>)> done);

 private:
  Task<> pursue(Declaration declaration, Starter starter, Duration timeout,
                std::function<void(Result<NamedRun>)> done);
  Task<> show_life(Declaration declaration, Starter starter);
  Task<Result<FoundRun>> ask(const Declaration& declaration, const Starter& starter, Duration timeout,
                             bool only_shows_life = false);

  Loop& loop_;
  Session& session_;
  Scope scope_;
};

}  // namespace tp
