#include "helper/core/store_proof.hpp"

#include <spdlog/spdlog.h>

#include "common/protocol/send.hpp"
#include "common/store/identity.hpp"
#include "common/store/shards.hpp"
#include "helper/ledger/look_up.hpp"
#include "helper/node/ended_peer.hpp"

namespace tp {
namespace {

constexpr size_t kAskedAtOnce = 3;
constexpr int kClosuresOfAGoneAnchor = 2;
constexpr Duration kProofPause = 200ms;
constexpr Duration kLookPause = 500ms;
constexpr Duration kJoinPatience = 1s;
constexpr Duration kProofPatience = 10s;  // It ends early if the anchor changes.
constexpr Duration kPatienceWithSilent = 300ms;
constexpr Duration kPatienceWithLast = 5s;
constexpr Duration kLongestWrite = 15s;  // A longer one has met an outage or a pause.
constexpr Duration kMissedForCertain = 3s;

constexpr const char* kRestarted = "the helper has restarted";

bool shows_an_end(const Error& error) { return error.message == kRestarted || shows_a_closed_port(error); }

// Always a new name in a folder that exists, so that no cache can say that it is absent.
std::string key_of(ProofFile file) { return fmt::format(".probe-{:016x}", file.number); }

Store& catalog_of(Store& store) { return *store.parts().front(); }

template <class Work>
Result<> wherever(Store& store, ProofFile file, const Work& work) {
  if (!file.is_on_every_shard) return work(catalog_of(store));
  // Both helpers must go by the same table.
  Result<> done = read_shards(store).map([](const std::vector<ShardInfo>& /*table*/) {});
  for (Store* part : store.parts()) done = done.and_then([&] { return work(*part); });
  return done;
}

Result<> remove_file(Store& store, ProofFile file) {
  return wherever(store, file, [&](Store& part) { return part.remove(key_of(file)); });
}

// It names the `shards` that have it already. A catalog that is full may still take an empty file.
Result<uint64_t> leave_file(Store& store, ProofFile file, const ShardProof::Ids& shards) {
  const auto leave = [&](Store& part) {
    const bool has_named = !shards.empty() && part.put(key_of(file), {Buffer(serialize(shards))});
    return has_named ? Result<>() : part.put(key_of(file), {});
  };
  return wherever(store, file, leave).and_then([&] { return hash_store_id(store); });
}

Result<ShardProof::Ids> find_file(Store& store, ProofFile file) {
  Buffer names;
  const auto read = [&](Store& part) {
    return part.read_all(key_of(file)).map([&](Buffer&& contents) { names = std::move(contents); });
  };
  return wherever(store, file, read).and_then([&] {
    return names.empty() ? ShardProof::Ids() : deserialize<ShardProof::Ids>(names.span());
  });
}

// With contents, as in a helper's check at its start: a full file system takes an empty file.
Result<> try_file(Store& store, ProofFile file) {
  const Result<> left = catalog_of(store).put(key_of(file), {Buffer(std::string("1"))});
  const Result<> removed = remove_file(store, file);
  return left ? removed : left;
}

}  // namespace

StoreProof::StoreProof(Node& node, HeldWorkers& workers, std::string location)
    : node_(node), workers_(workers), location_(std::move(location)), changed_(node.loop) {
  node_.serve(this, &StoreProof::on_find);
  node_.directory.observe([this] {
    if (node_.directory.anchor().identity.incarnation == node_.self.incarnation)
      anchor_ = node_.self.incarnation;
    const Revision anchored = node_.directory.anchor().modified;
    if (std::exchange(anchored_, anchored) != anchored) unanswered_since_.reset();
    update();
    if (node_.directory.helper(node_.self.incarnation) != nullptr) workers_.release();
  });
  scope_.spawn(keep_proved());
  scope_.spawn(compare_with_fellows());
}

bool StoreProof::is_proved() const {
  return anchor_ != Incarnation{} && anchor_ == node_.directory.anchor().identity.incarnation;
}

bool StoreProof::may_join() const {
  return is_proved() || (!missed_since_ && (put_off_ || node_.draining()));
}

Trouble StoreProof::trouble() const {
  if (ever_proved_ || !put_off_) return {};
  return {WaitCause::kStoreFails,
          store_fails_ ? write_error_ : "no other helper has confirmed yet that it has the pool's store"};
}

void StoreProof::update() {
  workers_.gate().set_open(is_proved());
  if (is_proved()) {
    ever_proved_ = true;
    unanswered_since_ = missed_since_ = std::nullopt;
  } else {
    changed_.ring();
  }
  for (const auto& observer : observers_) observer();
}

// Those with a lease, or for want of them those without: they may only be cut off from etcd.
StoreProof::Witnesses StoreProof::witnesses() const {
  const Directory& directory = node_.directory;
  const HelperEntry& anchor = directory.anchor();
  Witnesses living;
  Witnesses silent{.have_leases = false};
  const auto add = [&](const HelperEntry& entry) {
    const auto closures = closures_.find(entry.identity.incarnation);
    const bool has_ended =
        !ever_proved_ && closures != closures_.end() && closures->second >= kClosuresOfAGoneAnchor;
    if (has_ended || entry.identity.id == node_.self.id || entry.state == HelperState::kLost) return;
    (directory.state_of(entry) == HelperState::kSilent ? silent : living).helpers.push_back(entry.identity);
  };
  if (anchor.modified == 0) return silent;
  for (const auto& [id, entry] : directory.helpers()) {
    if (entry.anchor == anchor.identity.incarnation ||
        entry.identity.incarnation == anchor.identity.incarnation)
      add(entry);
  }
  const HelperEntry* entry = directory.helper(anchor.identity.id);
  const bool is_joining = entry == nullptr || (entry->modified < anchor.modified &&
                                               entry->identity.incarnation != anchor.identity.incarnation);
  if (is_joining && directory.state_of(anchor) == HelperState::kActive) add(anchor);
  return living.helpers.empty() ? silent : living;
}

// A helper with another store may have become the anchor while the pool was paused or cut off.
bool StoreProof::has_larger_group() const {
  const Incarnation current = node_.directory.anchor().identity.incarnation;
  int64_t lead = 0;
  for (const HelperEntry* helper : node_.directory.ring()) {
    if (helper->anchor == current || helper->identity.incarnation == current) {
      --lead;
    } else if (helper->anchor == anchor_) {
      ++lead;
    }
  }
  return ever_proved_ && lead > 0;
}

bool StoreProof::may_have_other_shards() const {
  const std::string& anchors = node_.directory.anchor().store_location;
  return location_.starts_with("shards://") && !anchors.empty() && anchors != location_;
}

// A fellow needs about as long to find a file as this helper did to write it.
Duration StoreProof::allowing_for_store(Duration patience) const { return patience + 2 * write_time_; }

// One faulty helper must not keep all others from the store.
bool StoreProof::may_become_anchor() const {
  const Witnesses left = witnesses();
  if (!left.have_leases) return true;
  return left.helpers.size() == 1 && unanswered_since_ &&
         node_.loop.now() >= *unanswered_since_ + allowing_for_store(kPatienceWithLast);
}

template <class Work>
Inbox<std::invoke_result_t<Work, Store&, ProofFile>> StoreProof::in_store(Work work, ProofFile file) {
  const Inbox<std::invoke_result_t<Work, Store&, ProofFile>> outcome(node_.loop);
  offload(
      workers_.unheld(), Lane::kProof,
      [work, &store = workers_.gate().behind(), file] { return work(store, file); }, outcome);
  return outcome;
}

void StoreProof::on_find(const FindProof& request, const Caller& caller) {
  if (request.to != node_.self.incarnation) return caller.refuse({Code::kUnavailable, kRestarted});
  if (request.is_own) {
    askers_.push_back(caller);
    if (askers_.size() == 1) scope_.spawn(try_for_askers());
    return;
  }
  scope_.spawn(find_for(request, caller));
}

Task<> StoreProof::find_for(FindProof request, Caller caller) {
  using enum FindProof::Reply;
  Result<ShardProof::Ids> found = co_await in_store(find_file, request.file);
  if (found && !found->empty()) {
    const ShardProof::Ids lacking = co_await shards_.find_lacking(*found, key_of(request.file));
    if (!lacking.empty()) found = fail(Code::kNotFound, "shard {} lacks it", lacking.front());
  }
  const HelperEntry asker{.identity = {.incarnation = request.from}, .wire_version = kWireVersion};
  if (node_.directory.state_of(asker) == HelperState::kSilent) {
    const KvTransaction absent{.unchanged = {{keys::alive(request.from), 0}}};
    const Inbox<Result<KvOutcome>> looking = node_.transact(absent);
    const std::optional<Result<KvOutcome>> outcome = co_await looking.within(kProofPause);
    if (outcome && *outcome && (*outcome)->won) co_return caller.reply(kHasNoLease);
  }
  caller.reply(found ? kFound : found.error().code == Code::kNotFound ? kMissing : kStoreFails);
}

// A copy of a running pool's etcd has that pool's leases. Senders must not be led to its helpers.
Task<> StoreProof::part_from(Identity stranger, Revision anchored) {
  const Witnesses copied = witnesses();
  const bool is_copy = co_await has_other_etcd(node_, stranger);
  if (!is_copy) co_return;
  for (const Identity& helper : copied.helpers) {
    const KvTransaction removal{{{keys::anchor(), anchored}}, {}, {keys::alive(helper.incarnation)}};
    const Result<KvOutcome> outcome = co_await node_.transact(removal);
    if (!outcome || !outcome->won) co_return;
  }
  co_await become_anchor(anchored);
}

Task<> StoreProof::try_for_askers() {
  const Result<> tried = co_await in_store(try_file, {node_.loop.random()});
  for (const Caller& asker : std::exchange(askers_, {}))
    asker.reply(tried ? FindProof::Reply::kFound : FindProof::Reply::kStoreFails);
}

Task<> StoreProof::keep_proved() {
  // Whoever sees an anchor must see its lease.
  const HelperEntry own{.identity = node_.self, .wire_version = kWireVersion};
  while (!refusal_) {
    if (is_proved() || node_.directory.state_of(own) != HelperState::kActive) {
      co_await changed_;
      continue;
    }
    const Revision anchored = node_.directory.anchor().modified;
    co_await attempt();
    update();
    const Instant retry = node_.loop.now() + jittered(node_.loop, kProofPause);
    while (!is_proved() && node_.directory.anchor().modified == anchored && node_.loop.now() < retry)
      co_await changed_.until(retry);
  }
}

Task<> StoreProof::attempt() {
  const ProofFile file{node_.loop.random(), may_have_other_shards()};
  const ShardProof::Ids shards =
      ever_proved_ || file.is_on_every_shard ? ShardProof::Ids() : shards_.shards();
  const Result<> left = co_await write(file, shards);
  workers_.gate().set_trouble(left ? "" : left.error().message);
  const HelperEntry anchor = node_.directory.anchor();
  Verdict verdict;
  if (left && !file.is_on_every_shard && may_have_other_shards()) {  // The anchor has changed meanwhile.
    in_store(remove_file, file);
    shards_.remove(shards, key_of(file));
    co_return;
  }
  if (left) verdict = co_await show(file);
  const Inbox<Result<>> removal = in_store(remove_file, file);
  shards_.remove(shards, key_of(file));
  if (!left) {
    co_await join_if_all_fail(left.error());
    unanswered_since_.reset();
  } else if (verdict.found) {
    anchor_ = anchor.identity.incarnation;
  } else if (anchor.modified != node_.directory.anchor().modified) {
    if (verdict.missed_by) missed_since_.reset();
  } else if (verdict.unknown_to) {
    co_await part_from(*verdict.unknown_to, anchor.modified);
  } else if (verdict.denied_by) {
    unanswered_since_.reset();
    if (!std::exchange(has_told_why_, true)) {
      spdlog::error(
          "not joining, since the helper at {} has another key; give each pool its own prefix in etcd",
          verdict.denied_by->address);
    }
  } else if (verdict.missed_by ? has_larger_group() : may_become_anchor()) {
    co_await become_anchor(anchor.modified);
  } else if (verdict.missed_by) {
    co_await removal.within(kProofPatience);
    note_missing(*verdict.missed_by);
  } else {
    put_off_ = true;
    unanswered_since_ = unanswered_since_.value_or(node_.loop.now());
  }
}

Task<Result<>> StoreProof::write(ProofFile file, ShardProof::Ids shards) {
  if (!shards.empty()) shards = co_await shards_.leave(shards, key_of(file));
  const Instant began = node_.loop.now();
  const auto leave = [shards](Store& store, ProofFile own) { return leave_file(store, own, shards); };
  const Inbox<Result<uint64_t>> writing = in_store(leave, file);
  for (;;) {
    const std::optional<Result<uint64_t>> left = co_await writing.within(kJoinPatience);
    write_time_ = std::min(node_.loop.now() - began, kLongestWrite);
    store_fails_ = !left || !*left;
    if (store_fails_) write_error_ = left ? left->error().message : "it does not answer";
    if (!store_fails_) works_for_others_ = 0;
    if (left) co_return left->map([this](uint64_t store) { store_ = store; });
    const Error silence{Code::kTimeout, "it does not answer"};
    co_await join_if_all_fail(silence);
  }
}

// Blocks whose holders all lack the store would not be published, so this helper's own trouble keeps it out.
Task<> StoreProof::join_if_all_fail(Error trouble) {
  if (put_off_ || ever_proved_) co_return;
  const bool works = co_await works_for_a_fellow(kJoinPatience);
  bool is_alone = false;
  if (!works) is_alone = co_await is_cut_off();
  put_off_ = !works && !is_alone;
  if (std::exchange(last_trouble_, trouble.message) != trouble.message || put_off_) {
    spdlog::warn("{}: {}",
                 works      ? "not joining, since the store fails here and works for the others"
                 : is_alone ? "not joining, since it can reach neither the store nor the other helpers"
                            : "cannot check the store yet",
                 trouble.message);
  }
  update();
  if (!put_off_) co_await sleep(node_.loop, kJoinPatience);
}

// Fellows that it cannot reach say nothing of their store. One that has died or is paused soon loses its
// lease.
Task<bool> StoreProof::is_cut_off() {
  auto [fellows, have_leases] = witnesses();
  if (!have_leases || fellows.empty()) co_return false;
  std::ranges::rotate(fellows, fellows.begin() + static_cast<int64_t>(node_.loop.random() % fellows.size()));
  fellows.resize(std::min(fellows.size(), kAskedAtOnce));
  const Inbox<Answer<NoReply>> answers(node_.loop);
  for (const Identity& fellow : fellows) node_.ask(fellow.address, Ping{}, kJoinPatience, answers);
  size_t ended = 0;
  for (size_t awaited = fellows.size(); awaited > 0; --awaited) {
    const Answer<NoReply> answer = co_await answers;
    if (answer.result) co_return false;
    if (shows_an_end(answer.result.error())) ++ended;
  }
  co_return ended < fellows.size();
}

Task<bool> StoreProof::works_for_a_fellow(Duration patience) {
  const Answers answers(node_.loop);
  for (size_t awaited = ask_some({.is_own = true}, patience, answers).size(); awaited > 0; --awaited) {
    const Answer<FindProof::Reply> answer = co_await answers;
    if (answer.result == FindProof::Reply::kFound) co_return true;
  }
  co_return false;
}

// For a helper that has joined in an outage. It takes two fellows to relieve it of its blocks and ledgers.
Task<> StoreProof::compare_with_fellows() {
  while (!ever_proved_) {
    const Witnesses fellows = witnesses();
    bool works = put_off_ && store_fails_ && fellows.have_leases && fellows.helpers.size() >= kCopies;
    if (works) works = co_await works_for_a_fellow(kProofPatience);
    works_for_others_ = works && store_fails_ ? works_for_others_ + 1 : 0;
    co_await sleep(node_.loop, kLookPause);
  }
}

std::vector<Identity> StoreProof::ask_some(FindProof request, Duration patience, const Answers& answers) {
  auto [asked, have_leases] = witnesses();
  if (asked.empty()) return {};
  std::ranges::rotate(asked, asked.begin() + static_cast<int64_t>(node_.loop.random() % asked.size()));
  asked.resize(std::min(asked.size(), kAskedAtOnce));
  for (size_t i = 0; i < asked.size(); ++i) {
    request.to = asked[i].incarnation;
    request.from = node_.self.incarnation;
    node_.ask(asked[i].address, request, have_leases ? patience : kPatienceWithSilent, answers, i);
  }
  return asked;
}

// Asks a few at a time, and goes on to others at once only while they turn out to have ended.
Task<StoreProof::Verdict> StoreProof::show(ProofFile file) {
  const Revision anchored = node_.directory.anchor().modified;
  Verdict verdict;
  for (bool all_closed = true; all_closed && node_.directory.anchor().modified == anchored;) {
    const bool have_leases = witnesses().have_leases;
    const Answers answers(node_.loop);
    const std::vector<Identity> asked = ask_some({.file = file}, allowing_for_store(kProofPatience), answers);
    if (asked.empty()) break;
    all_closed = !ever_proved_;
    for (size_t awaited = asked.size(); awaited > 0;) {
      const std::optional<Answer<FindProof::Reply>> answer = co_await answers.within(kProofPause);
      if (!answer) {
        if (verdict.missed_by || node_.directory.anchor().modified != anchored) co_return verdict;
        unanswered_since_ = unanswered_since_.value_or(node_.loop.now());
        if (have_leases && may_become_anchor()) co_return verdict;
        put_off_ = put_off_ || node_.loop.now() > *unanswered_since_ + 2 * kJoinPatience;
        continue;
      }
      --awaited;
      const Result<FindProof::Reply>& reply = answer->result;
      if (reply == FindProof::Reply::kFound) co_return Verdict{.found = true};
      if (reply == FindProof::Reply::kMissing) verdict.missed_by = asked[answer->from];
      if (reply == FindProof::Reply::kHasNoLease) verdict.unknown_to = asked[answer->from];
      if (have_leases && !reply && reply.error().code == Code::kDenied)
        verdict.denied_by = asked[answer->from];
      const bool closed = !reply && shows_an_end(reply.error());
      int& closures = closures_[asked[answer->from].incarnation];
      closures = closed ? closures + 1 : 0;
      all_closed = all_closed && closed;
    }
  }
  co_return verdict;
}

// A helper that has not drained may hold blocks for its store, and would give them up on this one's word.
// One that has served before has been checked against its own folder, but a newcomer may have a copy.
std::optional<std::string> StoreProof::objection_to_store() const {
  const HelperEntry* former = node_.directory.helper(node_.self.id);
  const bool is_newcomer = !ever_proved_ && (former == nullptr || former->store == 0);
  for (const auto& [id, entry] : node_.directory.helpers()) {
    if (id == node_.self.id || entry.state == HelperState::kLost || entry.store == 0) continue;
    const bool is_elsewhere = !entry.store_location.empty() && entry.store_location != location_;
    // Earlier releases hashed the ids of all shards.
    const bool is_comparable = entry.wire_version >= kFirstLevel || !location_.starts_with("shards://");
    if ((is_comparable && entry.store != store_) || (is_newcomer && is_elsewhere)) {
      return fmt::format(
          "helper '{}' had another store. Use that store, or start, drain or forget that helper first", id);
    }
  }
  const uint64_t pools = node_.directory.anchor().store;
  if (pools == 0 || pools == store_) return std::nullopt;
  return "the pool has another store. Use that store, or give the pool this one by `tidepool take-over`";
}

Task<> StoreProof::become_anchor(Revision replaced) {
  if (const std::optional<std::string> objection = objection_to_store()) {
    if (!std::exchange(has_told_why_, true)) spdlog::error("not joining, since {}", *objection);
    co_return;
  }
  const std::string key = keys::anchor();
  const HelperEntry own{
      .identity = node_.self, .wire_version = kWireVersion, .store = store_, .store_location = location_};
  const KvTransaction change{.unchanged = {{key, replaced}}, .puts = {{key, serialize(own)}}};
  const Result<KvOutcome> outcome = co_await node_.transact(change);
  if (outcome && outcome->won && ever_proved_) node_.count("store_anchor_taken_over");
}

void StoreProof::note_missing(const Identity& fellow) {
  unanswered_since_.reset();
  missed_since_ = missed_since_.value_or(node_.loop.now());
  if (node_.loop.now() < *missed_since_ + kMissedForCertain) return;
  refusal_ = {
      Code::kConflict,
      fmt::format("this helper's store is not the one that the pool's running helpers use: '{}' at {} "
                  "does not find what this one writes there. Give every helper the same store",
                  fellow.id, fellow.address)};
}

}  // namespace tp
