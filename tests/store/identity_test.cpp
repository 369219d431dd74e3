#include "common/store/identity.hpp"

#include "common/store/store_root.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

TEST(SameBucket, TakesNoKindOfWriteOnceItsIdHasChanged) {
  const ScratchFolder scratch;
  const std::unique_ptr<Store> server = must(open_store(scratch.path));
  must(server->put(kStoreMarker, text("first")));
  const std::unique_ptr<Store> bucket = keeping_identity(must(open_store(scratch.path)));
  must(bucket->put("jet/0/steps/0/a", text("pack")));
  must(server->put(kStoreMarker, text("second")));
  EXPECT_FALSE(bucket->put_leaving("jet/0/steps/0/b", {}, 1));  // It gets no witness, so a look follows it.
  EXPECT_FALSE(bucket->put("jet/0/steps/0/c", text("pack")));
  EXPECT_FALSE(bucket->create("jet/0/manifests/0", text("manifest")));
}

}  // namespace
}  // namespace tp
