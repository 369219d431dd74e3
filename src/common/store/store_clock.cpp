#include "common/store/store_clock.hpp"

#include <sys/stat.h>

#include "common/store/store_root.hpp"

namespace tp {

// A file server dates a folder that is touched by its own clock. That takes no room.
Result<std::optional<int64_t>> read_store_clock(Store& store) {
  Store& part = *store.parts().front();
  const Result<StoreRoot*> root = part.root();
  if (root == nullptr) return part.server_unix_ms();
  const Result<Descriptor> folder = root.and_then(&StoreRoot::open);
  if (!folder) return fail(folder.error());
  struct stat status {};
  const auto dated = outcome_of(::utimensat(folder->number(), ".", nullptr, 0)).and_then([&] {
    return outcome_of(::fstat(folder->number(), &status));
  });
  if (dated) return int64_t{status.st_ctim.tv_sec} * 1000;
  return fail(Code::kUnavailable, "cannot read the clock of {}: {}", (*root)->path().string(),
              dated.error().message());
}

}  // namespace tp
