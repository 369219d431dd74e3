#include "checks/epoch_checks.hpp"

#include <ranges>

#include "common/format/envelope.hpp"
#include "helper/ledger/chain_store.hpp"
#include "helper/ledger/drained_marks.hpp"
#include "helper/ledger/judging.hpp"
#include "helper/ledger/placement.hpp"

namespace tp::sim {
namespace {

struct OpenMark {
  RunId run;
  MSGPACK_DEFINE(run)
};

constexpr std::string_view kChains = ".ledgers/";

bool is_temporary(const std::string& key) { return key.find("/.") != std::string::npos; }

}  // namespace

EpochChecks::EpochChecks(History& history) : history_(history), scheduler_(history.scheduler) {
  history.world.files.observers.push_back(this);
  history.world.fabric.on_request.emplace_back(std::bind_front(&EpochChecks::on_request, this));
  history.world.fabric.on_reply.emplace_back(std::bind_front(&EpochChecks::on_reply, this));
  history.world.etcd.on_change = std::bind_front(&EpochChecks::on_etcd_change, this);
}

bool EpochChecks::is_intact(const Seat& seat, size_t life) const {
  const auto found = installed_.find(seat);
  return found != installed_.end() && found->second == life;
}

void EpochChecks::on_write(const Site& site, const LedgerPart& part) {
  const Seat seat{site.name, part.epoch.id};
  const CopyLife& life = part.life;
  if (life.stage == CopyStage::kOffered) installed_.try_emplace(seat, life_of(site));
  if (life.stage == CopyStage::kVoting || life.stage == CopyStage::kSealed)
    decide(part.run, part.epoch, site.name);
  if (life.head) decide(part.run, *life.head, site.name);
  if (!life.accepted) return;
  const Ballot& ballot = life.accepted->ballot;
  const Epoch& successor = life.accepted->epoch;
  const Accepts& accepts = accepts_[part.epoch.id].try_emplace(ballot, Accepts{successor.id}).first->second;
  scheduler_.require(accepts.successor == successor.id, "ballot_has_one_successor", "in epoch {} of {}",
                     part.epoch.number, to_string(part.run));
  Word& word = words_[{seat, life_of(site)}];
  const bool is_known =
      ballot == word.accepted || accepts.synced.contains(site.name) || !is_intact(seat, life_of(site));
  scheduler_.require(is_known || ballot >= word.promised, "member_keeps_its_word",
                     "{} accepts a successor of {} after a higher promise", site.name, to_string(part.run));
  word.accepted = ballot;
}

// A quorum that has forgotten nothing has chosen, whether or not a driver lives to hear it.
void EpochChecks::on_synced(const Site& site, const LedgerPart& part, size_t life) {
  if (part.life.stage != CopyStage::kOffered && part.life.stage != CopyStage::kStranded &&
      decided_.contains(part.epoch.id)) {
    uint64_t& carried = carried_[part.run][site.name];
    carried = std::max(carried, part.epoch.number);
  }
  if (!part.life.accepted) return;
  Accepts& accepts = accepts_.at(part.epoch.id).at(part.life.accepted->ballot);
  if (accepts.synced.insert(site.name).second && is_intact({site.name, part.epoch.id}, life))
    ++accepts.intact;
  const Epoch& next = part.life.accepted->epoch;
  if (accepts.intact >= part.epoch.quorum() && next.number == next.follows + 1)
    decide(part.run, next, "a quorum");
}

void EpochChecks::on_durable(const std::string& key, const Buffer& bytes) {
  if (is_temporary(key)) return;
  if (const Result<OpenMark> mark = unwrap<OpenMark>(FileKind::kLeftRun, bytes.span()))
    marks_[key] = mark->run;
  if (!key.starts_with(kChains)) return;
  for (const auto& [id, run] : history_.runs) {
    if (!ChainStore(history_.world.files, history_.whole_id(id)).number_of(key)) continue;
    const Epoch link = unwrap<Epoch>(FileKind::kEpoch, bytes.span()).value();
    stored_[id] = std::max(stored_[id], link.number);
    decide(history_.whole_id(id), link, "the store");
  }
}

void EpochChecks::on_removed(const std::string& key) {
  if (is_temporary(key)) return;
  if (const auto mark = marks_.extract(key)) unfinished_run_stays_listed(mark.mapped());
  // An exclusive create would succeed a second time.
  scheduler_.require(!key.starts_with(kChains), "links_stay", "{} is removed", key);
}

void EpochChecks::link_is_kept(const Site& site, const LedgerPart& tombstone, bool has_drained) {
  const uint64_t number = tombstone.epoch.number;
  const size_t carriers = std::ranges::count_if(carried_[tombstone.run], [&](const auto& item) {
    return item.second > number && history_.cluster->find(item.first)->state != Host::State::kDrained;
  });
  scheduler_.require(
      stored_[tombstone.run] > number || (has_drained && carriers >= tombstone.life.head->quorum()),
      "link_is_kept", "{} gives up epoch {} of {} too soon", site.name, number, to_string(tombstone.run));
}

void EpochChecks::unfinished_run_stays_listed(const RunId& run) {
  const auto is_it = [&](const RunId& other) { return other.by_name() == run.by_name(); };
  const auto is_unpublished = [&](const auto& item) {
    return is_it(item.first.run) && !history_.is_published(item.first);
  };
  const bool is_finished =
      history_.runs.at(run).entry.ledger.parked() && std::ranges::none_of(history_.decided, is_unpublished);
  scheduler_.require(is_finished || std::ranges::any_of(marks_ | std::views::values, is_it),
                     "unfinished_run_stays_listed", "{} has no mark in the store", to_string(run));
}

void EpochChecks::on_etcd_change(const KvChange& change) {
  scheduler_.trace("etcd {} {}", change.value ? "puts" : "deletes", change.key);
  if (change.key.starts_with(keys::kRuns)) {
    if (!change.value) return only_a_stored_run_leaves(change.key);
    const RunEntry hint = deserialize<RunEntry>(bytes_of(change.value.value())).value();
    decide(hint.declaration.id, hint.ledger, "etcd");
  } else if (change.key.starts_with(keys::kHelpers) && change.value) {
    const HelperEntry helper = deserialize<HelperEntry>(bytes_of(change.value.value())).value();
    if (helper.state != HelperState::kLost) return;
    forgotten_.insert(helper.identity.incarnation);
    forgotten_.insert(helper.former.begin(), helper.former.end());
    forgotten_.insert(helper.awaited.begin(), helper.awaited.end());
  }
}

void EpochChecks::only_a_stored_run_leaves(const std::string& key) {
  const auto changes = history_.world.etcd.back_up() | std::views::reverse;
  const auto put =
      std::ranges::find_if(changes, [&](const KvChange& one) { return one.key == key && one.value; });
  const RunEntry last = deserialize<RunEntry>(bytes_of(put->value.value_or(""))).value();
  const RunId& id = last.declaration.id;
  Files& files = history_.world.files;
  const bool is_stored =
      last.ledger.number == 0 || (files.is_durable(ChainStore(files, id).link_key(last.ledger.number)) &&
                                  files.is_durable(layout::epoch(id, last.ledger.number)));
  scheduler_.require(
      last.ledger.parked() && is_stored && (!last.closed() || files.is_durable(layout::closed(id))),
      "only_a_stored_run_leaves", "{} leaves before it is put away", to_string(id));
}

void EpochChecks::on_request(const Site& from, const Site* /*to*/, const Frame& request) {
  if (request.type == Decided::kType) {
    const Decided notice = deserialize<Decided>(request.head.span()).value();
    decide(notice.run, notice.epoch, from.name);
  } else if (request.type == Seal::kType) {
    const Seal seal = deserialize<Seal>(request.head.span()).value();
    decide(seal.run, seal.epoch, from.name);
  }
}

void EpochChecks::on_reply(const Site& from, const Frame& request, const Frame& reply) {
  if (request.type == Nominate::kType) {
    const Nominate accept = deserialize<Nominate>(request.head.span()).value();
    scheduler_.require(accepts_[accept.config][accept.nominee.ballot].synced.contains(from.name),
                       "member_keeps_its_word", "{} has not synced the successor that it accepts", from.name);
  } else if (request.type == Seal::kType) {
    const Seal seal = deserialize<Seal>(request.head.span()).value();
    const LedgerState state = deserialize<LedgerState>(reply.head.span()).value();
    if (state.newest) return decide(seal.run, *state.newest, from.name);
    const Seat seat{from.name, seal.epoch.id};
    Word& word = words_[{seat, life_of(from)}];
    word.promised = std::max(word.promised, seal.ballot);
    if (seal.ballot.round >= kPassingRound && is_bare(seal.epoch)) passed_on_.insert(seal.epoch.id);
    scheduler_.require(state.standing != Standing::kIntact || is_intact(seat, life_of(from)),
                       "only_the_installed_are_intact", "{} says so of {}", from.name, to_string(seal.run));
    scheduler_.require(state.standing != Standing::kIntact ||
                           word.accepted == (state.accepted ? state.accepted->ballot : Ballot()),
                       "seal_shows_every_vote", "{} leaves out the successor that it has accepted",
                       from.name);
  }
}

// Not by its id: if a living helper has that id, `forget` names only the member whose copy it lacks.
bool EpochChecks::was_forgotten(const Epoch& epoch, const Identity& member) const {
  return forgotten_.contains(member.incarnation) ||
         forgotten_.contains(as_member_of(epoch, member.incarnation));
}

// Members that are too few for a quorum decide only beside a vacancy or a forgotten fellow.
bool EpochChecks::has_its_judge(const RunId& run, const Epoch& from, const Epoch& next) const {
  Files& files = history_.world.files;
  const ChainStore chain(files, run);
  if (from.parked()) return files.is_durable(chain.link_key(next.number));
  const std::string key = chain.link_key(from.number + 1);
  const Result<Epoch> winner = files.read_all(key).and_then(
      [](const Buffer& bytes) { return unwrap<Epoch>(FileKind::kEpoch, bytes.span()); });
  const bool is_stored = files.is_durable(key) && winner && winner->id == next.id;
  if (next.number != from.number + 1) return is_stored;
  if (is_stored && passed_on_.contains(from.id)) return true;
  const auto ballots = accepts_.find(from.id);
  return ballots != accepts_.end() && std::ranges::any_of(ballots->second, [&](const auto& ballot) {
           const Accepts& accepts = ballot.second;
           const auto is_missed = [&](const Identity& member) {
             return !accepts.synced.contains(member.id) && !was_forgotten(from, member) &&
                    !has_drained(files, {"simulated"}, member).value_or(false);
           };
           return accepts.successor == next.id &&
                  (accepts.intact >= from.quorum() || std::ranges::none_of(from.members, is_missed));
         });
}

void EpochChecks::decide(const RunId& run, const Epoch& next, std::string_view witness) {
  if (run.uid != RunUid::kUnknown) history_.runs.at(run).entry.declaration.id = run;
  if (next.number == 0 || decided_.contains(next.id)) return;
  Epoch& head = history_.runs.at(run).entry.ledger;
  const std::string name = fmt::format("epoch {} of {}", next.number, to_string(run));
  scheduler_.trace("{} is decided, says {}: kind {}, {} members", name, witness, static_cast<int>(next.kind),
                   next.members.size());
  const bool is_sound =
      scheduler_.require(next.follows == head.number, "epoch_has_one_successor",
                         "{} has an {} that follows {}, when the newest is {}", witness, name, next.follows,
                         head.number) &&
      scheduler_.require(has_its_judge(run, head, next), "link_has_its_judge", "{} takes {} as decided",
                         witness, name) &&
      scheduler_.require(next.closed() || !head.closed(), "closed_run_stays_closed", "{} is open", name) &&
      scheduler_.require(next.parked() || !history_.world.files.has(layout::closed(run)),
                         "closed_run_stays_closed", "{} has members", name);
  if (!is_sound) return;
  decided_.insert(next.id);
  head = next;
  on_decided(run, next);
  unfinished_run_stays_listed(run);
}

}  // namespace tp::sim
