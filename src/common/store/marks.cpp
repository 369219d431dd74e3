#include "common/store/marks.hpp"

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"

namespace tp {

Result<std::set<std::string>> read_marks(Store& store, const std::string& folder) {
  return store.list(folder).map([](const std::vector<StoreEntry>& entries) {
    std::set<std::string> names;
    for (const StoreEntry& entry : entries) {
      if (entry.is_folder) continue;
      if (const std::optional<std::string> name = layout::unescape(entry.name)) names.insert(*name);
    }
    return names;
  });
}

Result<> add_marks(Store& store, const std::string& folder, const std::set<std::string>& names) {
  return read_marks(store, folder).and_then([&](const std::set<std::string>& there) {
    Result<> done = store.sync(folder);
    for (const std::string& name : names) {
      if (done && !there.contains(name)) done = store.put(folder + '/' + layout::escape(name), {});
    }
    return done;
  });
}

// The folders may have gone with the file.
Result<> remove_mark(Store& store, const std::string& folder, const std::string& name) {
  std::string key = folder + '/' + layout::escape(name);
  Result<> done = store.remove(key);
  while (done && !key.empty()) done = store.sync(key = folder_of(key));
  return done;
}

}  // namespace tp
