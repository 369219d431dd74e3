// What one rank knows of the pool, and its few connections to it.
#pragma once

#include "async/task.hpp"
#include "client/session.hpp"
#include "client/stagger.hpp"
#include "client/tempo.hpp"
#include "protocol/send.hpp"

namespace tp {

constexpr uint32_t kSilencesToDoubtSeeds = 3;

class Rank {
 public:
  // A link that one call has to itself, so that no message waits behind another's block. It is closed, and
  // its unsent bytes dropped, unless keep() is called.
  class Lease {
   public:
    Lease(Rank& rank, Address address);
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease();

    void keep() { kept_ = true; }
    [[nodiscard]] LinkId link() const { return link_; }
    [[nodiscard]] const Address& address() const { return address_; }

   private:
    Rank& rank_;
    Address address_;
    LinkId link_;
    bool kept_ = false;
  };

  Rank(Loop& loop, Network& network, SessionConfig config);

  // The group's helper of that preference, or the next that is not shunned. Updates `preference` to match.
  [[nodiscard]] Address choose(uint64_t group, uint64_t& preference);
  [[nodiscard]] Address random_seed();
  // A random one, and not `last` if there is another.
  [[nodiscard]] Address seed_besides(const Address& last);
  // A helper that it is connected to, or else a seed. Empty if it shuns those.
  [[nodiscard]] Address likely_survivor();
  [[nodiscard]] bool has_idle_link(const Address& helper) const;
  // A random time to stay away from a pool that does not answer, after doing that so many times before. Calls
  // that come faster than links can carry them would otherwise never get through.
  [[nodiscard]] Duration retreat(uint32_t earlier) const;
  // Keeps new blocks away from a helper for a while.
  void shun(const Address& helper);
  [[nodiscard]] bool shuns(const Address& helper) const;
  [[nodiscard]] size_t pool_size() const { return view_.size(); }

  [[nodiscard]] const View& view() const { return view_; }

  void adopt(View view);
  // Fetches the view in the background if `version` is newer.
  void heard_of_view(int64_t version, const Address& from);
  // So many blocks for each of so many helpers. Older helpers give 0 for those, and then the view stands in.
  void heard_of_crowd(uint64_t crowd, uint64_t helpers);
  // For when helpers in the view do not answer.
  void doubt_view();
  // For the same in a crowd. It costs the pool a call only if the pool file has other seeds by now.
  void doubt_seeds() { scope_.spawn(follow_new_seeds()); }

  // From grant to STAGED, as learned before the rank last turned to `helper`: a slow one must not set its own
  // standard. 0 until a block has been through another.
  [[nodiscard]] double usual_seconds_per_byte(const Address& helper) const {
    return helper == last_helper_ ? earlier_seconds_per_byte_ : seconds_per_byte_;
  }
  void note_speed(const Address& helper, double seconds_per_byte);

  Loop& loop;
  Network& network;
  Rpc rpc;
  const SessionConfig config;
  Tempo tempo;
  Stagger stagger;

 private:
  // True if it shuns every helper in its view.
  [[nodiscard]] bool is_stranded() const;
  [[nodiscard]] bool shuns_on_machine_of(const Address& helper) const;
  Task<> reload_seeds();
  Task<> follow_new_seeds();
  Task<> fetch_at_leisure(int64_t version, Address from);
  Task<> fetch_view(Address from, int64_t wanted = 0);

  std::vector<Address> seeds_;
  View view_;
  bool means_to_fetch_ = false;
  bool fetching_ = false;
  Instant doubted_;
  Address last_helper_;  // That staged a block.
  double seconds_per_byte_ = 0;
  double earlier_seconds_per_byte_ = 0;
  std::vector<std::pair<Address, LinkId>> idle_;  // Oldest first.
  std::vector<std::pair<Address, Instant>> shunned_;
  Scope scope_;
};

// True if retrying cannot help. A denial may come from a stranger that has taken over a helper's address.
inline bool is_final(const Error& error) { return error.permanent() && error.code != Code::kDenied; }

// The error's message, naming the helper once.
inline std::string blame(const Address& helper, const Error& error) {
  return error.message.starts_with(helper) ? error.message : fmt::format("{}: {}", helper, error.message);
}

// How long to wait before the next helper. After a shrink most of an old view refuses at once, so the first
// failures cost no pause.
Duration pause_after(Rank& rank, uint32_t failures);

}  // namespace tp
