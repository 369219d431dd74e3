#include "checks/ledger_checks.hpp"

#include "format/envelope.hpp"
#include "ledger/left_runs.hpp"
#include "ledger/parked.hpp"

namespace tp::sim {

LedgerChecks::LedgerChecks(History& history) : history_(history), scheduler_(history.scheduler) {
  history.world.fabric.on_reply.emplace_back(std::bind_front(&LedgerChecks::on_reply, this));
  history.world.etcd.on_change = [this](const KvChange& change) {
    scheduler_.trace("etcd {} {}", change.value ? "puts" : "deletes", change.key);
    if (!change.key.starts_with(keys::kRuns)) return;
    if (!change.value) return on_run_left(change);
    RunEntry entry = deserialize<RunEntry>(bytes_of(change.value.value())).value();
    entry.modified = change.modified;
    on_run_changed(std::move(entry));
  };
}

Label LedgerChecks::on_write(const Site& site, const Buffer& entry) {
  const LedgerPart& part =
      parts_.emplace_back(unwrap<LedgerPart>(FileKind::kLedgerEntry, entry.span()).value());
  for (const Vote& vote : part.votes) {
    if (vote.ballot == kDecided) continue;
    const BlockName block{part.run, vote.step, vote.slot};
    const Tally& tally =
        tallies_.try_emplace({part.config, block, vote.ballot}, Tally{vote.digest}).first->second;
    scheduler_.require(tally.digest == vote.digest, "ballot_has_one_digest", "{}", to_text(block));
    scheduler_.require(history_.version(block, vote.digest).synced_on.size() >= kCopies,
                       "vote_is_for_staged_bytes", "{} was never on two disks", to_text(block));
    member_keeps_its_word(site, part, vote);
  }
  return parts_.size() - 1;
}

void LedgerChecks::member_keeps_its_word(const Site& site, const LedgerPart& part, const Vote& vote) {
  const BlockName block{part.run, vote.step, vote.slot};
  Conduct& conduct = conduct_[{site.name, part.config}];
  const bool outbid = vote.ballot < conduct.promised[{vote.step, vote.slot}];
  scheduler_.require(!conduct.sealed && (!outbid || history_.decision(block) == vote.digest),
                     "member_keeps_its_word", "{} votes on {} after a {}", site.name, to_text(block),
                     conduct.sealed ? "seal" : "higher promise");
  Ballot& voted = conduct.voted[{vote.step, vote.slot}];
  voted = std::max(voted, vote.ballot);
}

void LedgerChecks::on_synced(const Site& site, Label label) {
  const LedgerPart& part = parts_.at(label);
  conduct_[{site.name, part.config}].synced.push_back(&part);
  if (part.nominee.turn > 0) on_nominated(site, part);
  for (const Vote& vote : part.votes) {
    const BlockName block{part.run, vote.step, vote.slot};
    const ConfigId listed = history_.runs.at(part.run).entry.ledger.id;
    const bool is_current =
        (chosen_.contains(listed) ? chosen_.at(listed) : listed) == part.config ||
        (restored_.contains(part.config) && part.generation == newest_generation_[part.run]);
    const bool is_news = !history_.decision(block) && !history_.is_published(block);
    if (vote.ballot == kDecided) {
      scheduler_.require(!is_current || !is_news, "members_start_alike", "{} is told late that {} is decided",
                         site.name, to_text(block));
      continue;
    }
    Tally& tally = tallies_.at({part.config, block, vote.ballot});
    tally.synced.insert(site.name);
    if (tally.synced.size() < kQuorum) continue;
    scheduler_.require(is_current || !is_news, "handover_keeps_decisions",
                       "{} is decided in a configuration that has been replaced", to_text(block));
    decide(block, vote.digest);
  }
}

void LedgerChecks::on_nominated(const Site& site, const LedgerPart& part) {
  std::set<HelperId>& members = nominations_[{part.config, part.nominee.turn}];
  if (!members.insert(site.name).second || members.size() != kQuorum) return;
  const LedgerConfig& next = part.nominee.config;
  RunEntry entry = history_.runs.at(part.run).entry;
  const bool is_listed = entry.ledger.id == part.config;
  const bool is_only = chosen_.try_emplace(part.config, next.id).first->second == next.id;
  scheduler_.require(is_only && (is_listed || configs_.contains(next.id) || restored_.contains(part.config)),
                     "ledger_has_one_successor", "the members of {} choose a second", to_string(part.run));
  if (!is_listed || !configs_.insert(next.id).second) return;
  entry.ledger = next;
  uint64_t& newest = newest_generation_[part.run];
  newest = std::max(newest, next.generation);
  on_won(entry);
}

void LedgerChecks::decide(const BlockName& block, const Digest& digest) {
  const auto [place, is_new] = history_.decided.emplace(block, digest);
  scheduler_.require(place->second == digest, "block_has_one_digest", "{} is decided twice", to_text(block));
  if (!is_new) return;
  scheduler_.trace("{} is decided", to_text(block));
  const Version& version = history_.version(block, digest);
  scheduler_.require(version.sends_in_progress > 0 || version.in_doubt || version.saved,
                     "refused_block_is_not_saved", "{} is decided after its refusal", to_text(block));
}

void LedgerChecks::on_reply(const Site& from, const Frame& request, const Frame& reply) {
  if (request.type == Prepare::kType) {
    const VoteReply answer = deserialize<VoteReply>(reply.head.span()).value();
    if (answer.verdict != Verdict::kYes) return;
    const Prepare prepare = deserialize<Prepare>(request.head.span()).value();
    for (const Slot slot : prepare.slots) {
      if (std::ranges::count(answer.outbid, slot) > 0) continue;
      Ballot& promised = conduct_[{from.name, prepare.to.config}].promised[{prepare.step, slot}];
      promised = std::max(promised, prepare.ballot);
    }
  } else if (request.type == ReadLedger::kType) {
    const ReadLedger read = deserialize<ReadLedger>(request.head.span()).value();
    const LedgerState state = deserialize<LedgerState>(reply.head.span()).value();
    only_destroyed_blocks_are_lost(read.to.run, state.published, state.problem);
    if (!read.seal) return;
    Conduct& conduct = conduct_[{from.name, read.to.config}];
    conduct.sealed = true;
    if (state.standing == Standing::kIntact) seal_shows_every_vote(from, conduct, *read.seal, state);
  }
}

void LedgerChecks::seal_shows_every_vote(const Site& site, const Conduct& conduct, const VotePage& page,
                                         const LedgerState& state) {
  std::map<Register, Ballot> shown;
  for (const Vote& vote : state.votes) shown[{vote.step, vote.slot}] = vote.ballot;
  for (const auto& [place, ballot] : conduct.voted) {
    if (place < Register{page.step, page.slot}) continue;
    if (state.votes.size() == page.most && place > Register{state.votes.back().step, state.votes.back().slot})
      break;
    scheduler_.require(place.first < state.published || shown[place] >= ballot, "seal_shows_every_vote",
                       "{} calls itself intact, and leaves out step {} slot {}", site.name, place.first,
                       place.second);
  }
}

void LedgerChecks::only_destroyed_blocks_are_lost(const RunId& run, StepIndex step,
                                                  const StepProblem& problem) {
  if (!problem.message.starts_with("lost")) return;
  for (const Slot slot : problem.at_fault) {
    const BlockName block{run, step, slot};
    const std::optional<Digest> digest = history_.decision(block);
    scheduler_.require(!digest || history_.version(block, *digest).doomed, "only_destroyed_blocks_are_lost",
                       "{} is reported lost", to_text(block));
  }
}

void LedgerChecks::on_restored() {
  const auto& rows = history_.world.etcd.rows();
  for (auto& [id, run] : history_.runs) {
    restored_.insert(run.entry.ledger.id);
    if (const auto row = rows.find(keys::run(id)); row != rows.end())
      run.entry = deserialize<RunEntry>(bytes_of(row->second.value.value_or(""))).value();
    restored_.insert(run.entry.ledger.id);
  }
}

void LedgerChecks::on_run_changed(RunEntry entry) {
  RunFacts& run = history_.runs.at(entry.declaration.id);
  uint64_t& newest = newest_generation_[entry.declaration.id];
  const bool is_new = entry.ledger.id != ConfigId{} && configs_.insert(entry.ledger.id).second;
  const bool moved = is_new || entry.ledger.generation > newest;
  newest = std::max(newest, entry.ledger.generation);
  scheduler_.require(entry.ledger.parked() || !history_.world.files.has(layout::closed(entry.declaration.id)),
                     "closed_run_stays_closed", "{} has members again", to_string(entry.declaration.id));
  const auto chosen = chosen_.find(run.entry.ledger.id);
  scheduler_.require(!moved || chosen == chosen_.end() || restored_.contains(chosen->first),
                     "ledger_has_one_successor", "etcd overrules the members of {}",
                     to_string(run.declaration.id));
  scheduler_.require(!restored_.empty() || entry.ledger.id == ConfigId{} ||
                         entry.ledger.generation >= run.entry.ledger.generation,
                     "generation_never_falls", "{} goes from {} to {}", to_string(run.declaration.id),
                     run.entry.ledger.generation, entry.ledger.generation);
  const bool is_another = entry.ledger.id != run.entry.ledger.id;
  run.entry = std::move(entry);
  only_destroyed_blocks_are_lost(run.declaration.id, run.durable_steps, run.entry.problem);
  if (moved) return on_won(run.entry);
  if (is_another && restored_.empty()) members_have_not_left(run.entry);
}

void LedgerChecks::on_won(const RunEntry& entry) {
  members_have_not_left(entry);
  const std::vector<LedgerPart> starts = successors(entry);
  for (const LedgerPart& start : starts) {
    for (const Vote& vote : start.votes) decide({start.run, vote.step, vote.slot}, vote.digest);
  }
  for (const LedgerPart& start : starts) handover_keeps_decisions(start);
}

// The store is then all that there is, and listings must still find what was never published.
void LedgerChecks::on_run_left(const KvChange& change) {
  for (auto& [id, run] : history_.runs) {
    if (keys::run(id) != change.key) continue;
    run.entry.modified = change.modified;
    Files& files = history_.world.files;
    scheduler_.require(run.entry.ledger.parked() && run.entry.settlers.empty() &&
                           (!run.entry.closed || files.is_durable(layout::closed(id))),
                       "only_a_stored_run_leaves", "{} leaves before it is put away", to_string(id));
    const auto is_unpublished = [&, &id = id](const auto& item) {
      return id.finds(item.first.run) && !history_.is_published(item.first);
    };
    const auto is_about_it = [&, &id = id](const std::string& note) {
      return id.finds(read_note(files, note, false).value_or(RunId()));
    };
    scheduler_.require(std::ranges::none_of(history_.decided, is_unpublished) ||
                           std::ranges::any_of(list_notes(files, {}).value().present, is_about_it),
                       "unfinished_run_stays_listed", "{} leaves no note", to_string(id));
  }
}

// What each new member, or else the store, durably holds of the ledger.
std::vector<LedgerPart> LedgerChecks::successors(const RunEntry& entry) {
  const RunId& id = entry.declaration.id;
  Files& files = history_.world.files;
  if (entry.ledger.parked()) {
    if (!scheduler_.require(files.is_durable(layout::ledger(id, entry.ledger.generation)),
                            "handover_keeps_decisions", "the snapshot of {} is not durable", to_string(id)))
      return {};
    const MergedLedger parked = read_parked(files, id, entry.ledger.generation).value().ledger;
    return {{.run = id, .published = parked.published, .votes = parked.votes}};
  }
  std::vector<LedgerPart> starts;
  for (const Identity& member : entry.ledger.members) {
    LedgerPart& start = starts.emplace_back(LedgerPart{.run = id});
    for (const LedgerPart* part : conduct_[{member.id, entry.ledger.id}].synced) {
      if (part->run != id) continue;
      start.published = std::max(start.published, part->published);
      std::ranges::copy(part->votes, std::back_inserter(start.votes));
    }
  }
  return starts;
}

void LedgerChecks::handover_keeps_decisions(const LedgerPart& start) {
  scheduler_.require(start.published <= history_.runs.at(start.run).durable_steps, "handover_keeps_decisions",
                     "{} drops step {}, which has no durable manifest", to_string(start.run),
                     start.published - 1);
  std::set<Register> kept;
  for (const Vote& vote : start.votes) kept.emplace(vote.step, vote.slot);
  for (const auto& [block, digest] : history_.decided) {
    if (block.run != start.run || block.step < start.published || kept.contains({block.step, block.slot}))
      continue;
    scheduler_.require(false, "handover_keeps_decisions", "the new ledger lacks {}", to_text(block));
  }
}

void LedgerChecks::members_have_not_left(const RunEntry& run) {
  const bool is_old = run.ledger.generation < newest_generation_[run.declaration.id];
  if (restored_.contains(run.ledger.id) || (is_old && !restored_.empty())) return;
  for (const Identity& member : run.ledger.members) {
    scheduler_.require(history_.cluster->find(member.id)->state != Host::State::kDrained,
                       "members_have_not_left", "{} has drained, and is a member of {}", member.id,
                       to_string(run.declaration.id));
  }
}

std::optional<std::string> LedgerChecks::garbage_on(const Host& host) const {
  for (const Label label : host.votes.held()) {
    const LedgerPart& part = parts_.at(label);
    if (!history_.runs.contains(part.run)) return fmt::format("{} keeps a probe", host.site.name);
    const RunFacts& run = history_.runs.at(part.run);
    const bool is_current = run.entry.ledger.id == part.config;
    const auto is_open = [&](const Vote& vote) { return vote.step >= run.durable_steps; };
    // An install that has not won may yet, for all that its holder knows.
    if (is_current ? part.votes.empty() || std::ranges::any_of(part.votes, is_open)
                   : part.base >= run.entry.modified)
      continue;
    return fmt::format("{} keeps {} of {}", host.site.name, is_current ? "published votes" : "an old ledger",
                       to_string(part.run));
  }
  return std::nullopt;
}

}  // namespace tp::sim
