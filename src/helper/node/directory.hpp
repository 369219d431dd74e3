// A helper's copy of etcd. It may lag, and it stays as it was while etcd is away. Of each run it has the
// latest epoch that the helper has heard of, from etcd's hint or otherwise.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "common/protocol/view.hpp"
#include "helper/node/helper_order.hpp"

namespace tp {

using RunRef = std::shared_ptr<const RunEntry>;

// Pointers and references that it gives out are good until the next apply(), so never across a co_await.
class Directory {
 public:
  void apply(const KvUpdate& update);
  // These three must not be called by an observer. The first two ignore an epoch that is no news, and the
  // second a run that is unknown.
  void learn(RunEntry run);
  void learn(const RunId& id, const Epoch& epoch);
  void forget(const RunId& id);
  // `observer` runs after each update, and after news of a run.
  void observe(std::function<void()> observer) { observers_.push_back(std::move(observer)); }

  [[nodiscard]] bool loaded() const { return loaded_; }
  [[nodiscard]] Revision revision() const { return revision_; }

  // What the last update did, for observers.
  [[nodiscard]] const std::vector<RunId>& changed_runs() const { return changed_runs_; }
  [[nodiscard]] bool helpers_changed() const { return helpers_changed_; }
  [[nodiscard]] bool revoked_changed() const { return revoked_changed_; }
  // The incarnations that were listed before it, and are not now.
  [[nodiscard]] const std::vector<Identity>& departed() const { return departed_; }

  [[nodiscard]] const std::map<HelperId, HelperEntry>& helpers() const { return helpers_; }
  [[nodiscard]] const HelperEntry* helper(const HelperId& id) const;
  [[nodiscard]] const HelperEntry* helper(Incarnation incarnation) const;
  [[nodiscard]] HelperState state_of(const HelperEntry& entry) const;
  // True if it runs, but is of a release that this one cannot work with. It counts as silent.
  [[nodiscard]] bool is_foreign(const HelperEntry& entry) const;
  [[nodiscard]] bool is_active(Incarnation incarnation) const;
  // True if it is listed, or was while this copy was kept, or the entry of a later incarnation has named it.
  [[nodiscard]] bool has_listed(Incarnation incarnation) const;
  // The active helpers, in an order that mixes failure domains and that every node derives alike.
  [[nodiscard]] const std::vector<const HelperEntry*>& ring() const { return ring_.helpers(); }
  // The same helpers, in the order in which they joined.
  [[nodiscard]] const std::vector<const HelperEntry*>& by_age() const { return by_age_.helpers(); }
  [[nodiscard]] size_t domain_count() const { return active_in_domain_.size(); }  // Of the active helpers.
  [[nodiscard]] int64_t view_version() const { return view_version_; }
  [[nodiscard]] const View& view() const;
  [[nodiscard]] const HelperEntry& anchor() const { return anchor_; }  // Empty if there is none yet.
  // How many failures the pool is set to bear. A change of it counts as one of the helpers, and of the view.
  [[nodiscard]] uint32_t failures() const { return failures_.setting.failures; }
  [[nodiscard]] const FailuresEntry& failures_entry() const { return failures_; }
  // The wire version whose messages, fields and formats this helper may use.
  [[nodiscard]] uint8_t level() const { return level_.level; }
  [[nodiscard]] const LevelEntry& level_entry() const { return level_; }
  [[nodiscard]] const TokenIds& revoked() const { return revoked_; }

  [[nodiscard]] const std::map<RunId, RunRef>& runs() const { return runs_; }
  [[nodiscard]] RunRef run(const RunId& id) const;  // Null if unknown, or if it has left the pool.
  // Empty for the pool's key, and if the run is not known here.
  [[nodiscard]] std::string owner_of(const RunId& id) const {
    const RunRef known = run(id);
    return known ? known->owner : "";
  }
  // The same, but an id without a uid finds the newest run of its name.
  [[nodiscard]] RunRef find(const RunId& id, const std::set<RunUid>& other_than = {}) const;
  // What etcd has of the run, or null.
  [[nodiscard]] RunRef hint(const RunId& id) const;
  [[nodiscard]] bool is_to_close(const RunId& id) const { return hint(id) && hint(id)->is_to_close; }
  // The id of what find() gives, or else `id`.
  [[nodiscard]] RunId resolve(const RunId& id) const;
  // The run, if `who` may write to it. kNotFound if it is unknown: this copy may lag, or the run have left.
  [[nodiscard]] Result<RunRef> run_for(const RunId& id, const Principal& who) const;
  // The same, and kClosed if it takes no more blocks.
  [[nodiscard]] Result<RunRef> writable_run(const RunId& id, const Principal& who) const;

 private:
  void apply_helper(const KvChange& change);
  void remember(Incarnation incarnation);
  void apply_lease(const KvChange& change);
  void take_in(const HelperEntry& entry);
  void set_active(const HelperEntry& entry, bool active);
  void apply_revocation(const KvChange& change);
  void apply_run(const KvChange& change);
  void drop_hint(const RunId& id);
  void tell_of(const RunId& id);
  void tell_observers();

  bool loaded_ = false;
  Revision revision_ = 0;
  int64_t view_version_ = 0;
  std::map<HelperId, HelperEntry> helpers_;
  std::map<Incarnation, const HelperEntry*> by_incarnation_;
  std::set<Incarnation> alive_;
  std::set<Incarnation> remembered_;
  std::deque<Incarnation> remembered_by_age_;
  HelperEntry anchor_;
  FailuresEntry failures_;
  LevelEntry level_;
  TokenIds revoked_;
  HelperOrder ring_;
  HelperOrder by_age_;
  std::map<std::string, size_t> active_in_domain_;
  std::map<RunId, RunRef> hints_;
  std::map<RunId, RunRef> runs_;
  std::vector<RunId> changed_runs_;
  std::vector<Identity> departed_;
  bool helpers_changed_ = false;
  bool revoked_changed_ = false;
  bool is_telling_ = false;
  std::vector<std::function<void()>> observers_;

  // Made when asked for: a resize changes the pool hundreds of times.
  mutable std::optional<View> view_;
};

// kDenied unless `who` holds the pool's key or is the owner.
Result<> check_owner(const std::string& name, const std::string& owner, const Principal& who);

}  // namespace tp
