#include "store/open.hpp"

#include "store/keys.hpp"
#include "store/posix_store.hpp"

namespace tp {

Result<std::unique_ptr<Store>> open_store(const std::string& location) {
  if (location.find("://") != std::string::npos) {
    return fail(Code::kInvalid, "'{}' is not a kind of store that Tidepool knows", location);
  }
  return open_posix_store(location);
}

Result<> check_exclusive_create(Store& store) {
  // A key of this caller's own, so that any number can check at once.
  const std::string key = ".probe-" + random_name();
  const auto first = store.create(key, {Buffer(std::string("first"))});
  if (!first) return fail(first.error());
  const auto second = store.create(key, {Buffer(std::string("second"))});
  const auto kept = store.read_all(key);
  auto removed = store.remove(key);
  if (!second) return fail(second.error());
  if (!kept) return fail(kept.error());
  if (*second || kept->text() != "first") {
    return fail(Code::kInvalid,
                "the store does not create files exclusively: a second create replaced the first");
  }
  return removed;
}

}  // namespace tp
