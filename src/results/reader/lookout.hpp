// Tells a waiting reader when to look at the store again. A look takes many requests, and thousands of
// readers may wait for minutes. So in between it makes one request at a time, ever more seldom, each for one
// sign that a look would find something. If the reader has a pool file, the pool tells it of new steps too.
//
// It only saves looks: a reader that looks at any other time gets the same answers. Not thread-safe.
#pragma once

#include "common/env/loop.hpp"
#include "results/reader/reader.hpp"

namespace tp {

class PoolNews;

class Lookout {
 public:
  Lookout();
  // It watches for new runs of the simulation too.
  Lookout(Reader reader, const std::string& simulation);
  ~Lookout();

  // For a reader that has just looked in vain, or whose last call gave false. True once a look is due, and
  // false after `period`. If `run` is not null, the reader awaits its end, or a step from the number `from`
  // on. An error of the store makes a look due, which then reports it.
  bool wait(const Run* run, int64_t from, Duration period);

 private:
  void aim_at(const Run* run, int64_t from);
  void hurry();
  [[nodiscard]] Duration pause() const;
  // True if the pool has published the awaited step.
  bool listen(const Run* run, Instant until);
  bool sees_a_sign(const Run* run);
  bool have_runs_changed();
  void plan_look();
  void forget_pool();

  std::optional<Reader> reader_;
  std::string folder_;                             // The simulation's.
  std::optional<std::vector<std::string>> names_;  // In it.
  Instant names_changed_ = std::chrono::steady_clock::now();

  RunId run_;
  int64_t from_ = 0;
  std::optional<StepIndex> index_;  // Of the awaited step.

  Instant quiet_since_ = names_changed_;
  Instant next_request_ = names_changed_;
  uint64_t requests_ = 0;
  Instant next_look_;  // For what gives no sign.

  std::unique_ptr<PoolNews> pool_;
  pid_t pool_process_ = 0;
  StepIndex told_ = 0;  // The pool's count when it last made a look due.
};

}  // namespace tp
