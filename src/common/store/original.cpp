#include "common/store/original.hpp"

#include "common/store/identity.hpp"
#include "common/store/keys.hpp"
#include "common/store/open.hpp"

namespace tp {

Result<bool> has_original_at(Store& store, const std::string& location) {
  const Result<std::unique_ptr<Store>> former = open_store(location, StoreAge::kMustExist);
  if (!former) return false;
  const std::vector<Store*> parts = store.parts();
  const std::vector<Store*> others = (*former)->parts();
  const auto has_one_id = [](Store* part, Store* other) {
    const Result<std::string> id = read_store_id(*part);
    return id && read_store_id(*other) == *id;
  };
  if (!std::ranges::equal(parts, others, has_one_id)) return false;
  const std::string key = ".probe-" + random_name();
  for (size_t i = 0; i < parts.size(); ++i) {
    if (const Result<> left = parts[i]->put(key, {}); !left) return fail(left.error());
    const Result<Buffer> found = others[i]->read_all(key);
    std::ignore = parts[i]->remove(key);
    if (!found && found.error().code == Code::kNotFound) return true;
    if (!found) return fail(found.error());
  }
  return false;
}

}  // namespace tp
