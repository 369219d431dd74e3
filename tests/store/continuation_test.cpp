#include "common/store/continuation.hpp"

#include "common/format/layout.hpp"
#include "fixtures.hpp"

namespace tp {
namespace {

TEST(Continuation, OfWholeStepsIsOpenedAsTheFormerRunWas) {
  const ScratchFolder scratch;
  const std::unique_ptr<Store> store = must(open_store(scratch.path));
  const RunInfo former = must(declare_run(*store, {{.id = {"jet", "r", RunUid{7}}, .writers = 2}}));
  must(store->put(layout::manifest(former.declaration.id, 0), {Buffer(std::string("a manifest"))}));
  const RunInfo next = must(continue_run(*store, former, "s", RunUid{8}));
  EXPECT_EQ(describe_difference(next.declaration, {.id = {"jet", "s"}, .writers = 2}), "");
}

}  // namespace
}  // namespace tp
