#pragma once

#include <filesystem>
#include <future>
#include <latch>

#include "common/store/exclusive.hpp"
#include "common/store/keys.hpp"
#include "common/store/open.hpp"
#include "format/expect.hpp"
#include "support/scratch_folder.hpp"

namespace tp {

inline Buffers text(std::string contents) { return {Buffer(std::move(contents))}; }

inline std::string text_at(Store& store, const std::string& key) {
  return std::string(must(store.read_all(key)).text());
}

// The names in a folder, with '/' after those of folders, and without hidden ones.
inline std::vector<std::string> names_in(Store& store, const std::string& folder) {
  std::vector<std::string> names;
  for (const StoreEntry& entry : must(store.list(folder))) {
    if (!entry.name.starts_with('.')) names.push_back(entry.name + (entry.is_folder ? "/" : ""));
  }
  return names;
}

// Runs work(0) to work(count - 1) on threads that start together.
inline void at_once(int count, const std::function<void(int)>& work) {
  std::latch start(count);
  std::vector<std::future<void>> threads;
  threads.reserve(count);
  for (int index = 0; index < count; ++index) {
    threads.push_back(std::async(std::launch::async, [&, index] {
      start.arrive_and_wait();
      work(index);
    }));
  }
  for (auto& thread : threads) thread.get();
}

}  // namespace tp
