// The ledgers that this helper is a member of: it recovers them, answers for them and drops them.
#pragma once

#include "ledger/fate.hpp"
#include "ledger/member.hpp"
#include "node/disk_watch.hpp"

namespace tp {

enum class Admission : uint8_t { kNow, kLater, kRefused };

// Decides whether a member may vote.
class VoteScreen {
 public:
  virtual ~VoteScreen() = default;
  virtual Admission admit(const Member& member) = 0;
  // After kLater. It runs `retry` soon.
  virtual void hold(const RunId& run, std::function<void()> retry) = 0;
};

class Members {
 public:
  Members(Node& node, Journal& journal);

  // Until then it answers only for ledgers that it has been given since it started, since it could not tell a
  // restarted one from a wiped one.
  [[nodiscard]] bool recovered() const { return recovered_; }
  // Null if it has no copy in that configuration.
  [[nodiscard]] std::shared_ptr<Member> find(const RunId& run, ConfigId config) const;
  // Null too if the request is for another helper, or the copy has yet to be read back.
  [[nodiscard]] std::shared_ptr<Member> addressed(const MemberRef& to) const;
  [[nodiscard]] size_t size() const;
  [[nodiscard]] bool disk_failing() const { return disk_watch_.fails(); }
  // Then its votes may be in memory alone. A later copy is trusted, or two such helpers would pass a ledger
  // to and fro.
  [[nodiscard]] bool may_have_lost(const Member& member) const { return member.suspect && disk_failing(); }
  // Its copies, and its notes of where ledgers have gone.
  [[nodiscard]] std::vector<std::shared_ptr<Member>> all() const;
  [[nodiscard]] Fate fate(const Member& member) const;
  // True while it has a copy that may win without etcd.
  [[nodiscard]] bool awaits_handover() const;
  // So that the ledger is handed over.
  void seal(Member& member) const;
  // Call it only on proof that its votes are not needed.
  void drop(Member& member);
  // `observer` runs when a copy is installed, sealed, wins or fails to write or read, and for every run after
  // recovery.
  void observe(std::function<void(const RunId&)> observer) { observers_.push_back(std::move(observer)); }
  void screen_votes(VoteScreen& screen) { screen_ = &screen; }

 private:
  Task<> recover();
  Task<> recover_entry(Journal::EntryId entry);
  Task<> retry_writes();
  [[nodiscard]] std::optional<Journal::EntryId> any_entry() const;
  void suspect_all();
  Member& add(const LedgerPart& part, Standing standing);
  [[nodiscard]] std::optional<LedgerConfig> successor_of(const MemberRef& to) const;
  [[nodiscard]] VoteReply with_news(VoteReply reply, const MemberRef& to) const;
  [[nodiscard]] Result<> check_driver(Incarnation driver) const;
  [[nodiscard]] Result<> check_target(Incarnation to, Incarnation driver) const;
  Admission admit(const Member& member);
  void on_accept(const Accept& request, const Caller& caller);
  void on_read(const ReadLedger& request, const Caller& caller);
  void on_probe(const Probe& request, const Caller& caller);
  void on_install(const Install& request, const Caller& caller);
  void on_pledge(const Pledge& request, const Caller& caller);
  void on_nominate(const Nominate& request, const Caller& caller);
  void on_superseded(const Superseded& notice, const Caller& caller);
  void note_copying(const RunId& run, size_t votes);
  [[nodiscard]] std::vector<std::shared_ptr<Member>> of_run(const RunId& run) const;
  [[nodiscard]] bool knows_later_than(const MemberRef& asked) const;
  void follow_etcd(const std::vector<std::shared_ptr<Member>>& members);
  void notify(const RunId& run) const;

  Node& node_;
  Journal& journal_;
  bool recovered_ = false;
  std::map<std::pair<RunId, ConfigId>, std::shared_ptr<Member>> members_;
  std::vector<std::function<void(const RunId&)>> observers_;
  VoteScreen* screen_ = nullptr;
  DiskWatch disk_watch_{node_, journal_, "votes", [this] { return any_entry(); }, [this] { suspect_all(); }};
  Scope scope_;
};

}  // namespace tp
