// Whether the helpers that are said to hold something are still there. A helper that answers in the same
// incarnation has the same disk, and drops nothing that is not stored or in its forwarding note.
#pragma once

#include <set>

#include "helper/hold/messages.hpp"
#include "helper/node/node.hpp"

namespace tp {

class Presence {
 public:
  Presence(Node& node, const ForwardingNotes& forwarding_notes);

  // For repairs, which ask again and again. No if it has left or lost its lease, refuses, or has
  // left a question unanswered for a second. Nothing while the first answer is awaited.
  std::optional<bool> is_there(Incarnation helper);

  // Its answer to a question that was put at `since` or later, on a link that is still open, or null.
  [[nodiscard]] const AreYouThere::Reply* answer_since(Incarnation helper, Instant since) const;
  // Gets such an answer on its way, unless it is there. A helper has only a few questions at a time, whose
  // answers serve all who wait, so call it again at each news.
  void ask(Incarnation helper, Instant since);
  [[nodiscard]] bool has_had_parity(Incarnation helper) const;  // By its last answer.
  // True if its last question has failed, or one is late.
  [[nodiscard]] bool is_overdue(Incarnation helper) const;
  [[nodiscard]] bool has_drained(Incarnation helper) const {
    return forwarding_notes_.last_of(helper) != nullptr;
  }
  // From such an answer, or the last if it has drained. Null if there is neither.
  [[nodiscard]] const ForwardingNote* forwarding_note_of(Incarnation helper, Instant since) const;
  [[nodiscard]] const ForwardingNote& own_forwarding_note() const { return forwarding_notes_.own(); }
  // To be awaited: an answer, or a change in the pool.
  [[nodiscard]] auto news(Instant deadline) { return news_.until(deadline); }

  // A helper that was there has closed its link, or has become a suspect. It must not call back at once.
  std::function<void()> on_doubt = [] {};

 private:
  struct Sighting {
    LinkId link = 0;
    Instant asked;  // The last question that was answered or has failed.
    std::optional<AreYouThere::Reply> answer;
    Instant suspected_until;
    std::multiset<Instant> unanswered;  // When they were asked.
  };

  void note_helpers();
  [[nodiscard]] bool is_lasting(const Sighting& sighting) const;
  Task<> question(Incarnation helper, LinkId link, Instant asked);

  Node& node_;
  const ForwardingNotes& forwarding_notes_;
  std::map<Incarnation, Sighting> sightings_;
  Signal news_;
  Scope scope_;
};

}  // namespace tp
