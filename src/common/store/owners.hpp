// Who owns a simulation, and who else may read it. The store's files say so, and in a folder store the
// simulation's folder is made to follow them. Every call blocks.
#pragma once

#include <set>

#include "common/store/store.hpp"

namespace tp {

// Empty for the pool's key. kNotFound if nobody has opened the name.
Result<std::string> read_owner(Store& store, const std::string& name);

// Each tells of someone who should be able to read a simulation and cannot, and why.
using ShutOut = std::set<std::string>;

struct Ownership {
  std::string owner;
  ShutOut shut_out;
};

// Gives the name to `user`, unless it has an owner. A user's new simulation is private from before its folder
// exists. One that is not private stays so.
Result<Ownership> take_name(Store& store, const std::string& name, const std::string& user);

// Folders of marks: the readers of one simulation, and of all of a user's.
std::string readers_of_simulation(const std::string& name);
std::string readers_of_user(const std::string& user);
// The simulation whose windows these are. Otherwise `name`.
std::string source_of_windows(const std::string& name);
// All that are named for it.
Result<std::set<std::string>> named_readers(Store& store, const std::string& name, const std::string& owner);

// False for the pool's own, and for one of an earlier release that make_private() has not been called for.
Result<bool> is_private(Store& store, const std::string& name);

// Admits just its owner and its named readers to the simulation's folder, on every shard.
Result<ShutOut> make_private(Store& store, const std::string& name, const std::string& owner);

}  // namespace tp
