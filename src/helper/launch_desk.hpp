// Answers FindRun. The ranks of one machine share each look in the store.
#pragma once

#include "helper/launches.hpp"
#include "node/node.hpp"

namespace tp {

class LaunchDesk {
 public:
  explicit LaunchDesk(Node& node);

 private:
  using Key = std::tuple<RunId, uint64_t, std::string, bool>;  // The mark, starter, user and is_named.
  struct Known {
    PlacedRun placed;
    Instant noted;  // When the store last heard that the launch lives.
  };

  void take(const FindRun& request, const Caller& caller);
  Task<> look(Key key, FindRun request, Principal who);
  Task<Result<std::optional<PlacedRun>>> find(FindRun request, Principal who);
  void hear(const LaunchNews& news, const Caller& caller);
  void remember(const LaunchNews& news);

  Node& node_;
  std::map<Key, Known> known_;
  std::map<Key, std::vector<Caller>> waiting_;
  std::map<std::pair<RunId, std::string>, LaunchNews> news_;  // The newest, by mark and user.
  Scope scope_;
};

}  // namespace tp
