// What `autoscale` takes, and `up` passes on to it.
#pragma once

#include <CLI/CLI.hpp>

#include "operator/local/local_pool.hpp"
#include "operator/scaling/policy.hpp"

namespace tp::cli {

// Returns --min, which the others need.
inline CLI::Option* add_scaling_options(CLI::App& app, scaling::Limits& limits) {
  const CLI::Range sizes(local::kMinHelpers, local::kMaxHelpers);
  CLI::Option* least =
      app.add_option("--min", limits.least, "Follow the load, with at least this many helpers");
  CLI::Option* most = app.add_option("--max", limits.most, "And at most this many");
  least->check(sizes)->needs(most);
  most->check(sizes)->needs(least);
  app.add_option("--target-stall", limits.stall_seconds, "Seconds in which a burst should be saved")
      ->check(CLI::Range(0.01, 3600.0))
      ->capture_default_str()
      ->needs(least);
  app.add_option("--hold", limits.hold_seconds, "Seconds of less load before the pool shrinks")
      ->check(CLI::Range(1.0, 86400.0))
      ->capture_default_str()
      ->needs(least);
  return least;
}

}  // namespace tp::cli
