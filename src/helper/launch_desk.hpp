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

  using Mark = std::pair<RunId, std::string>;  // With the user.
  struct Life {
    uint64_t launch = 0;
    Instant alive;  // At this time or later.
  };

  void take(const FindRun& request, const Caller& caller);
  Task<> look(Key key, FindRun request, Principal who);
  Task<Result<std::optional<PlacedRun>>> find(FindRun request, Principal who);
  // Asks the helper that made the stamp how long ago that was. Gives its stamp of the present, or else this
  // helper's.
  Task<Stamp> date(Mark mark, uint64_t launch, Stamp stamp);
  Task<> ask_elders(Mark mark, Instant since);
  void tell_silence(const AskSilence& request, const Caller& caller);
  void note_silence(const Mark& mark, const Silence& silence, Instant asked);
  Task<> date_news(LaunchNews news);
  [[nodiscard]] Stamp present() const;
  [[nodiscard]] std::optional<uint64_t> alive_since(const Mark& mark, Instant since) const;
  void hear(const LaunchNews& news, const Caller& caller);
  void remember(const LaunchNews& news);

  Node& node_;
  std::map<Key, Known> known_;
  std::map<Key, std::vector<Caller>> waiting_;
  std::map<Mark, LaunchNews> news_;  // These two are of the newest launch.
  std::map<Mark, Life> lives_;
  Scope scope_;
};

}  // namespace tp
