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

enum class Claimant : uint8_t { kWriter, kWindows };

// Gives the name to `user`, unless it has an owner. Then it is private if that is a user, and a new one is so
// from before its folder exists. kInvalid if a writer asks for a free name of windows. It asks only the
// catalog.
Result<Ownership> take_name(Store& store, const std::string& name, const std::string& user,
                            Claimant claimant = Claimant::kWindows);

// Before a step's file is written to a shard. It asks the catalog only if that is the run's first file there.
Result<> follow_owner_on_shard(Store& catalog, Store& shard, const std::string& key);

// Makes every user's simulation private that is not. One that fails does not leave the others open.
Result<ShutOut> mend_access(Store& store);

// Folders of marks: the readers of one simulation, and of all of a user's.
std::string readers_of_simulation(const std::string& name);
std::string readers_of_user(const std::string& user);
// The simulation whose windows these are. Otherwise `name`.
std::string source_of_windows(const std::string& name);
// All that are named for it.
Result<std::set<std::string>> named_readers(Store& store, const std::string& name, const std::string& owner);

// Admits just its owner and its named readers to the simulation's folder, on every shard. If one is away, it
// fails once it has done the others.
Result<ShutOut> make_private(Store& store, const std::string& name, const std::string& owner);

}  // namespace tp
