// What a helper's folder notes of its count in the store: see store_counter.hpp.
#pragma once

#include <set>

#include "common/store/keys.hpp"
#include "helper/setup/file_stamp.hpp"

namespace tp {

constexpr const char* kCounters = ".pools/counters";

struct NotedCount {
  static constexpr const char* kFile = "count";
  std::string name = random_name();
  uint64_t count = 0;
  std::set<std::string> take_overs;  // Those that the store had by then.
  FileStamp stamp;
  std::string mounting;  // Of the folder: see twins.hpp.
  MSGPACK_DEFINE(name, count, take_overs, stamp, mounting)

  [[nodiscard]] std::string key() const { return fmt::format("{}/{}-{:012}", kCounters, name, count); }
};

}  // namespace tp
