// Answers FindRun. The ranks of one machine share each look in the store.
#pragma once

#include "helper/core/elders.hpp"
#include "helper/core/launches.hpp"

namespace tp {

class LaunchDesk {
 public:
  LaunchDesk(Node& node, Elders& elders);

 private:
  using Key = std::tuple<RunId, uint64_t, std::string, bool>;  // The mark, starter, user and is_named.
  struct Known {
    PlacedRun placed;
    Instant noted;  // When the store last heard that the launch lives.
  };

  using Mark = LaunchMark;
  struct Life {
    uint64_t launch = 0;
    Instant alive;  // At this time or later.
  };

  void take(const FindRun& request, const Caller& caller);
  Task<> look(Key key, FindRun request, Principal who);
  Task<Result<std::optional<PlacedRun>>> find(FindRun request, Principal who);
  // The helper that made the stamp, or else one that may have the same stopwatch. Null if there is none.
  [[nodiscard]] const HelperEntry* witness_of(const Stamp& stamp) const;
  // Asks that helper how long ago the stamp was made. Gives its stamp of the present, or else this helper's.
  Task<Stamp> date(Mark mark, uint64_t launch, Stamp stamp);
  // Ends early once it has `enough`.
  Task<> ask_elders(Mark mark, std::function<bool()> enough);
  void tell_known(const AskLaunches& request, const Caller& caller);
  void take_known(const KnownLaunches& known, Instant asked);
  void note_silence(const Silence& silence, Instant asked);
  Task<> date_news(LaunchNews news);
  [[nodiscard]] Stamp present() const;
  [[nodiscard]] std::optional<uint64_t> alive_since(const Mark& mark, Instant since) const;
  void hear(const LaunchNews& news);
  void remember(const LaunchNews& news);

  Node& node_;
  Elders& elders_;
  const uint64_t stopwatch_ = node_.loop.stopwatch();
  std::map<Key, Known> known_;
  std::map<Key, std::vector<Caller>> waiting_;
  std::map<Mark, LaunchNews> news_;  // These two are of the newest launch.
  std::map<Mark, Life> lives_;
  Scope scope_;
};

}  // namespace tp
