// Whether the helpers that are said to hold something are still there. A helper that answers in the same
// incarnation has the same disk, and drops nothing that is not safe elsewhere.
#pragma once

#include "hold/messages.hpp"
#include "node/node.hpp"

namespace tp {

class Presence {
 public:
  explicit Presence(Node& node);

  // No if it has left or lost its lease, or if its link has closed and it does not answer on a new one.
  // Nothing while the first answer is awaited. It sends nothing while the link stays open.
  std::optional<bool> is_there(Incarnation helper);
  // For each block, whether one of its holders shows by the deadline that it is there now, or has drained.
  Task<std::vector<bool>> confirm(std::vector<Holders> blocks, Instant deadline);

 private:
  struct Sighting {
    LinkId link = 0;
    Instant asked;  // The last question that was answered or has failed.
    std::optional<Result<AreYouThere::Reply>> answer;
    bool is_asked = false;
  };

  void note_helpers();
  [[nodiscard]] bool is_lasting(const Sighting& sighting) const;
  bool vouches(const Holders& holders, Instant since);
  void ask(const HelperEntry& helper, Sighting& sighting);

  Node& node_;
  std::map<Incarnation, Sighting> sightings_;
  std::map<Incarnation, HelperId> known_;    // As of the directory's last update.
  std::map<Incarnation, Instant> replaced_;  // Lately, by a restart or by `forget`.
  Signal news_;
};

}  // namespace tp
