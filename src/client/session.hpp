// One rank's side of the protocol, with its own connections and its own view. It does no I/O of its own, so
// thousands can share a loop. Use it only on that loop's thread.
#pragma once

#include <memory>

#include "base/result.hpp"
#include "client/block.hpp"
#include "env/loop.hpp"
#include "env/network.hpp"

namespace tp {

// Who compresses a block. Under kAuto a rank does so once it has been told to wait.
enum class Encode : uint8_t { kHelper = 0, kRank = 1, kAuto = 2 };

struct SessionConfig {
  std::vector<Address> seeds;
  Encode encode = Encode::kHelper;
  Duration view_delay{0};  // How long it goes on with its view after hearing of a newer one. For load tests.
  // Optional: asked for the seeds as they are now, when none answers. It replies on the loop, or not at all.
  std::function<void(std::function<void(std::vector<Address>)>)> reload_seeds;
};

enum class Outcome : uint8_t { kSaved = 0, kBusy = 1, kInDoubt = 2 };

struct SendReport {
  Outcome outcome = Outcome::kBusy;
  std::string reason;  // Why it was not saved.
};

class Session {
 public:
  using RunHandle = uint32_t;

  // The network is this session's alone. Destroying the session abandons its calls, with no callback.
  Session(Loop& loop, Network& network, SessionConfig config);
  ~Session();

  // Declares the run or joins it, retrying until `timeout`. The declaration must be normalized.
  void open(Declaration declaration, Duration timeout, std::function<void(Result<RunHandle>)> done);

  // One attempt, answered within 2 s of `called` (the moment that the user's call began). Errors are
  // permanent: kInvalid, kConflict, kDenied or kClosed. After kBusy or kInDoubt, the same call may be made
  // again at once: pacing happens in here, and the block keeps its place and the chunks it has sent. No
  // buffer from block.values is read after `done`. Several sends may be in progress.
  void send(RunHandle run, OutgoingBlock block, Instant called, std::function<void(Result<SendReport>)> done);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace tp
