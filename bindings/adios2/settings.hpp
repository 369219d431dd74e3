// The engine's parameters. docs/adios2.md lists them.
#pragma once

#include <tidepool/types.hpp>

#include "refuse.hpp"

namespace tp::adios {

struct Settings {
  // Throws for a bad value. Unknown names are ignored, since codes set those of other engines.
  explicit Settings(const std::map<std::string, std::string>& parameters);

  // The simulation that stands for the file at `path`.
  [[nodiscard]] std::string simulation(const std::string& path) const;

  // Sets the bound that is given for this variable, and says whether there is one.
  bool set_bound(const std::string& variable, tidepool::Field& field) const;

  // How many of so many steps an appending writer keeps.
  [[nodiscard]] int64_t kept_of(int64_t steps) const;

  struct Bound {
    std::string pattern;
    double tidepool::Field::*kind;
    double error;
  };

  std::string pool;
  std::optional<std::string> name;
  std::optional<std::string> run;
  std::optional<std::string> keep_if;
  bool finishes = true;
  bool skips_deleted = false;
  int64_t append_after = -1;
  double open_timeout_s = 0;
  tidepool_codec codec = TIDEPOOL_CODEC_FAST;
  std::vector<Bound> bounds;
  std::vector<tidepool::Derived> derived;
};

}  // namespace tp::adios
