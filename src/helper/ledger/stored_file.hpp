// Reading links and snapshots, wherever in the store they lie. These calls block.
#pragma once

#include "common/store/results.hpp"
#include "helper/node/epoch.hpp"

namespace tp {

template <class T>
Result<T> read_stored(Store& store, const std::string& key, FileKind kind) {
  return store.read_all(key).and_then([&](const Buffer& bytes) {
    return unwrap<T>(kind, bytes.span()).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{}: {}", key, error.message)};
    });
  });
}

// Of a folder whose files are named by their numbers. Epoch 0 if there is none.
inline Result<Epoch> read_highest_link(Store& store, const std::string& folder) {
  const auto links = list_numbered(store, folder);
  if (!links || links->empty()) return links.map([](const auto& /*none*/) { return Epoch(); });
  return store.sync(folder).and_then([&] {
    return read_stored<Epoch>(store, fmt::format("{}/{:012}", folder, links->rbegin()->first),
                              FileKind::kEpoch);
  });
}

}  // namespace tp
