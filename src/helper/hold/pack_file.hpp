// One attempt at a pack's file, on a worker's thread: its first sections ahead of time, or all of it.
#pragma once

#include <mutex>

#include "common/format/pack.hpp"
#include "common/store/abandonment.hpp"
#include "common/store/shards.hpp"
#include "common/store/upload.hpp"
#include "helper/hold/messages.hpp"

namespace tp {

struct PackPlace {
  std::string name;
  ShardId shard = 0;
};

// A pack's way into the store, which workers take turns at.
struct PackUpload {
  PackPlace place;
  Abandonment::Flag given_up{Abandonment::Why::kNot};
  std::mutex mutex;
  std::unique_ptr<Upload> upload;
  bool is_closed = false;  // It has failed, or the whole pack has had its turn.
};

// The first sections of a pack. Most packs have none.
struct PackStart {
  PackContents contents;
  uint64_t sent_bytes = 0;  // Of those, what the store has answered for.
  std::shared_ptr<PackUpload> way;
};

// Gives Upload::least_growth(). kNoSpace if the store has less than `least_free` bytes: its last room is for
// whole packs.
Result<uint64_t> send_pack_start(Store& store, const StepName& step, const PackStart& start,
                                 uint64_t least_free);
Result<> discard_pack_start(Store& store, const std::shared_ptr<PackUpload>& way);

// Has `put` write the start and then `records` under that name. kCorrupt if a record no longer has the
// checksums that it was staged with: the store then makes no file of it.
Result<PackWord> put_pack_file(const PackStart& start, std::span<const Record> records,
                               const std::string& name, const std::function<Result<>(const Buffers&)>& put);

}  // namespace tp
