// The input is a table of shards, a file's key and a store's location in turn.
#include "common/store/shard_list.hpp"
#include "common/store/shard_table.hpp"
#include "fuzz/enveloped.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  const std::string text(reinterpret_cast<const char*>(data), size);
  std::ignore = parse_shard_list("shards://" + text);
  invariant(shard_in_name(name_on_shard(text, 7)) == 7, "a name tells its shard");
  const Result<ShardTable> table = decode_shard_table(enveloped(FileKind::kShardMarker, data, size).span());
  const std::string key = "jet/0/steps/000000000001/" + text;
  for (ShardId id = 0; table && id < table->shards.size(); ++id)
    invariant(table->shards[table->stand_in_for(id, key)].has_files(), "every way through a table ends");
  if (table) std::ignore = table->named_by(key);
  return 0;
}
