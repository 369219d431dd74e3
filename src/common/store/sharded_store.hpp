// One store over a catalog and its shards: see shards.hpp. It keeps three rules for every caller.
//
// - A file is reported absent only if its shard has shown its marker since, and the table is still the same.
// - A write to a shard succeeds only if the marker is read afterwards. If that is sealed, the file is written
// to
//   the shard's successor too, so no write that succeeds is missed by a retirement.
// - A run's first file on a shard that is a folder is written once that follows the simulation's owner and
// readers.
#pragma once

#include "common/store/shard_set.hpp"

namespace tp {

std::unique_ptr<Store> make_sharded_store(std::shared_ptr<ShardSet> shards);

// Writes a bulk file to that shard, or to the one that has taken its place, by those rules.
Result<> put_on_shard(ShardSet& shards, ShardId shard, const std::string& key, const Buffers& contents);

}  // namespace tp
