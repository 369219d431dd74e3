// The copies of ledgers that this helper has: it recovers them, answers for them, and tells each what
// happens.
#pragma once

#include "helper/ledger/member.hpp"
#include "helper/ledger/recent_digests.hpp"
#include "helper/node/disk_watch.hpp"

namespace tp {

using Copies = std::vector<std::shared_ptr<Member>>;

class Members {
 public:
  Members(Node& node, Journal& journal);

  std::function<bool()> may_be_a_clone = [] { return false; };  // As in LedgerOptions.

  // Until then it answers only for ledgers that it has been given since it started, since it could not tell a
  // restarted one from a wiped one.
  [[nodiscard]] bool recovered() const { return recovered_; }
  // Null if it has no votes in that epoch.
  [[nodiscard]] std::shared_ptr<Member> find(const RunId& run, ConfigId config) const;
  // Null too if the request is for another helper, or the copy has yet to be read back.
  [[nodiscard]] std::shared_ptr<Member> addressed(const MemberRef& to) const;
  // For a request that would change the copy. Null too if this helper's etcd has never listed the asker.
  [[nodiscard]] std::shared_ptr<Member> to_change(const MemberRef& to) const;
  [[nodiscard]] size_t size() const;
  [[nodiscard]] bool disk_failing() const { return disk_watch_.fails(); }
  // Its disk is full, and it has only the room that was kept for handing its ledgers over.
  [[nodiscard]] bool is_on_reserve() const { return journal_.is_on_reserve(); }
  [[nodiscard]] bool takes_no_votes() const {
    return disk_watch_.fails_now() || journal_.writes().has_last_failed || is_on_reserve();
  }
  // Then its votes may be in memory alone. A later copy is trusted, or two such helpers would pass a ledger
  // to and fro.
  [[nodiscard]] bool may_have_lost(const Member& member) const {
    return member.notes().suspect && disk_failing();
  }
  // What it answers a Recall from.
  RecentDigests& recent_digests() { return recent_digests_; }
  // These two give tombstones too, and nothing that has yet to be read back in full.
  [[nodiscard]] Copies all() const;
  [[nodiscard]] Copies of_run(const RunId& run) const;
  // The latest epoch that this helper knows to be decided, from its disk, or from its directory too.
  [[nodiscard]] std::optional<Epoch> newest_on_disk(const RunId& run) const;
  [[nodiscard]] std::optional<Epoch> newest(const RunId& run) const;

  // The one way in which a copy's life changes. As in Member::handle().
  void handle(const std::shared_ptr<Member>& member, const CopyEvent& event, Member::Done done = nullptr);
  // Tells the run's copies and the directory that an epoch is decided.
  void learn(const RunId& run, const Epoch& epoch);
  // A sender has shown that it wants the ledger.
  void want(Member& member) const;
  // This helper is about to exit, and takes no copy any more.
  void close() { is_closed_ = true; }
  // `observer` runs when a copy is installed, changes its life or fails to write or read, when a sender wants
  // a sealed one, and for every run after recovery.
  void observe(std::function<void(const RunId&)> observer) { observers_.push_back(std::move(observer)); }

  // A copy that an earlier release has left may be of an attempt that a restore abandoned
  // (earlier_chains.hpp). Until the store or the pool shows that it is not, of_run() leaves it out: it
  // teaches nobody, and keeps its votes.
  [[nodiscard]] Copies held_back() const;
  void admit(const std::shared_ptr<Member>& copy);

 private:
  Task<> recover();
  Task<> recover_entry(Journal::EntryId entry);
  Task<> retry_writes();
  [[nodiscard]] std::optional<Journal::EntryId> any_entry() const;
  void suspect_all();
  const std::shared_ptr<Member>& add(const LedgerPart& part, Standing standing);
  [[nodiscard]] bool is_whole(const Member& member) const;
  [[nodiscard]] std::shared_ptr<Member> copy_of(const RunId& run, ConfigId config) const;
  std::shared_ptr<Member> voter(const MemberRef& to);
  [[nodiscard]] std::optional<Epoch> news_for(const MemberRef& to) const;
  [[nodiscard]] VoteReply with_news(VoteReply reply, const MemberRef& to) const;
  [[nodiscard]] Result<> check_driver(Incarnation driver) const;
  [[nodiscard]] Result<> check_target(Incarnation to, Incarnation driver, bool last_resort) const;
  void on_prepare(const Prepare& request, const Caller& caller);
  void on_accept(const Accept& request, const Caller& caller);
  void on_published(const Published& notice, const Caller& caller);
  void on_read(const ReadLedger& request, const Caller& caller);
  void on_seal(const Seal& request, const Caller& caller);
  void on_seek(const SeekSuccessor& request, const Caller& caller);
  void on_probe(const Probe& request, const Caller& caller);
  void on_install(const Install& request, const Caller& caller);
  void on_nominate(const Nominate& request, const Caller& caller);
  void on_decided(const Decided& notice, const Caller& caller);
  void note_copying(const RunId& run, size_t votes);
  void follow_directory(const RunId& run);
  void follow_own_entry();
  void notify(const RunId& run) const;

  Node& node_;
  WatchedJournal journal_;
  std::set<std::pair<RunId, ConfigId>> held_back_;
  bool recovered_ = false;
  bool has_unread_entries_ = false;
  bool is_closed_ = false;
  bool is_listed_ = false;
  std::map<std::pair<RunId, ConfigId>, std::shared_ptr<Member>> members_;
  // The last that this incarnation has dropped. An install that comes again must not make one intact again.
  std::set<ConfigId> dropped_;
  std::deque<ConfigId> dropped_by_age_;
  RecentDigests recent_digests_{node_};
  std::vector<std::function<void(const RunId&)>> observers_;
  DiskWatch disk_watch_{node_, journal_, "votes", [this] { return any_entry(); }, [this] { suspect_all(); }};
  Scope scope_;
};

}  // namespace tp
